package trackerload

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
)

const (
	// carrierCount Unix sockets carry the streams of all peers to one tracker.
	carrierCount = 32
)

// A stream from trafficQueryAddress gets the number of bytes on the accepted TCP connections instead of a session.
var trafficQueryAddress = netip.IPv4Unspecified()

func formatCarrierAddress(trackerAddress string) string {
	return "@pkgswarm-trackerload-" + trackerAddress
}

// streamConn is a multiplexed stream with TCP addresses.
type streamConn struct {
	*stream
	local, remote netip.AddrPort
}

func (c *streamConn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *streamConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

// multiplexedDialer opens streams to the [ListenMultiplexed] listener of one tracker.
type multiplexedDialer struct {
	address  netip.AddrPort
	carriers []*carrier
}

// newMultiplexedDialer connects the carriers, which are closed when ctx is canceled.
func newMultiplexedDialer(ctx context.Context, trackerAddress string) (*multiplexedDialer, error) {
	address, err := netip.ParseAddrPort(trackerAddress)
	if err != nil {
		return nil, err
	}
	d := &multiplexedDialer{address: address}
	for range carrierCount {
		socket, err := net.Dial("unix", formatCarrierAddress(trackerAddress))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { socket.Close() })
		d.carriers = append(d.carriers, newCarrier(socket, nil))
	}
	return d, nil
}

func (d *multiplexedDialer) openStream(source netip.Addr) (net.Conn, error) {
	s, err := d.carriers[source.As4()[3]%carrierCount].openStream(source)
	if err != nil {
		return nil, err
	}
	return &streamConn{stream: s, local: netip.AddrPortFrom(source, 1), remote: d.address}, nil
}

func (d *multiplexedDialer) fetchLinkBytes() (byteCount int64, err error) {
	stream, err := d.openStream(trafficQueryAddress)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	err = binary.Read(stream, binary.BigEndian, &byteCount)
	return byteCount, err
}

// multiplexedListener merges the streams of peers with the TCP connections of the origin and the other trackers.
type multiplexedListener struct {
	net.Listener
	backlog    chan net.Conn
	failures   chan error
	tcpTraffic trafficCounters
}

// ListenMultiplexed returns the listener of a tracker process for [Config.MultiplexedTrackerBinary].
// The goroutines that serve the Unix sockets end with the process.
func ListenMultiplexed(address string) (net.Listener, error) {
	tcpListener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	carrierListener, err := net.Listen("unix", formatCarrierAddress(address))
	if err != nil {
		return nil, errors.Join(err, tcpListener.Close())
	}
	l := &multiplexedListener{Listener: tcpListener, backlog: make(chan net.Conn), failures: make(chan error)}
	go l.acceptSockets(tcpListener, func(socket net.Conn) { l.backlog <- countingConn{socket, &l.tcpTraffic} })
	go l.acceptSockets(carrierListener, func(socket net.Conn) {
		newCarrier(socket, func(s *stream) { go l.serveStream(s) })
	})
	return l, nil
}

func (l *multiplexedListener) Accept() (net.Conn, error) {
	select {
	case err := <-l.failures:
		return nil, err
	case conn := <-l.backlog:
		return conn, nil
	}
}

func (l *multiplexedListener) acceptSockets(listener net.Listener, serveSocket func(net.Conn)) {
	for {
		socket, err := listener.Accept()
		if err != nil {
			l.failures <- err
			return
		}
		go serveSocket(socket)
	}
}

func (l *multiplexedListener) serveStream(s *stream) {
	if s.source != trafficQueryAddress {
		l.backlog <- &streamConn{
			stream: s, local: l.Addr().(*net.TCPAddr).AddrPort(), remote: netip.AddrPortFrom(s.source, 1),
		}
		return
	}
	defer s.Close()
	// The reader reports a failed write as a missing answer.
	_ = binary.Write(s, binary.BigEndian, l.tcpTraffic.readBytes.Load()+l.tcpTraffic.writtenBytes.Load())
}
