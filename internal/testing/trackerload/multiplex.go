package trackerload

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/yamux"
)

const (
	// carrierCount Unix sockets carry the streams of all peers to one tracker.
	carrierCount = 32
)

// A stream starts with its peer's IPv4 address. One from trafficQueryAddress
// gets the number of bytes on the accepted TCP connections instead of a session.
var trafficQueryAddress = netip.IPv4Unspecified()

func formatCarrierAddress(trackerAddress string) string {
	return "@pkgswarm-trackerload-" + trackerAddress
}

func newCarrierConfig() *yamux.Config {
	config := yamux.DefaultConfig()
	config.EnableKeepAlive, config.StreamOpenTimeout, config.LogOutput = false, 0, io.Discard
	config.ConnectionWriteTimeout = phaseTimeout
	return config
}

// streamConn is a multiplexed stream with TCP addresses.
type streamConn struct {
	*yamux.Stream
	local, remote netip.AddrPort
	isClosed      atomic.Bool
}

func (c *streamConn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *streamConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

// Read frees the stream's buffer once it is empty, as the kernel does for a socket.
func (c *streamConn) Read(buffer []byte) (int, error) {
	if c.isClosed.Load() {
		return 0, net.ErrClosed
	}
	c.Shrink()
	return c.Stream.Read(buffer)
}

// Close does not wait for the carrier, because closing a socket never blocks.
func (c *streamConn) Close() error {
	c.isClosed.Store(true)
	go c.Stream.Close()
	return c.SetDeadline(time.Now())
}

// multiplexedDialer opens streams to the [ListenMultiplexed] listener of one tracker.
type multiplexedDialer struct {
	address  netip.AddrPort
	carriers []*yamux.Session

	mu      sync.Mutex
	streams []*streamConn
}

// carrierSocket closes the dialer's streams before it reports a failure. In a failed yamux
// session, each reader spins until the session has reached its stream, and thousands starve the session.
type carrierSocket struct {
	net.Conn
	dialer *multiplexedDialer
}

func (s carrierSocket) Read(buffer []byte) (int, error) { return s.checkResult(s.Conn.Read(buffer)) }
func (s carrierSocket) Write(data []byte) (int, error)  { return s.checkResult(s.Conn.Write(data)) }

func (s carrierSocket) checkResult(length int, err error) (int, error) {
	if d := s.dialer; err != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		for _, stream := range d.streams {
			stream.Close()
		}
		d.streams = nil
	}
	return length, err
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
		carrier, err := yamux.Client(carrierSocket{socket, d}, newCarrierConfig())
		if err != nil {
			return nil, errors.Join(err, socket.Close())
		}
		context.AfterFunc(ctx, func() { socket.Close() })
		d.carriers = append(d.carriers, carrier)
	}
	return d, nil
}

func (d *multiplexedDialer) openStream(source netip.Addr) (net.Conn, error) {
	header := source.As4()
	stream, err := d.carriers[header[3]%carrierCount].OpenStream()
	if err != nil {
		return nil, err
	}
	if _, err := stream.Write(header[:]); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	conn := &streamConn{Stream: stream, local: netip.AddrPortFrom(source, 1), remote: d.address}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.streams = append(d.streams, conn)
	return conn, nil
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
	go l.acceptSockets(carrierListener, l.serveCarrier)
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

func (l *multiplexedListener) serveCarrier(socket net.Conn) {
	defer socket.Close()
	carrier, err := yamux.Server(socket, newCarrierConfig())
	for err == nil {
		var stream *yamux.Stream
		if stream, err = carrier.AcceptStream(); err == nil {
			go l.serveStream(stream)
		}
	}
}

func (l *multiplexedListener) serveStream(stream *yamux.Stream) {
	var header [4]byte
	_, err := io.ReadFull(stream, header[:])
	if source := netip.AddrFrom4(header); err == nil && source != trafficQueryAddress {
		l.backlog <- &streamConn{
			Stream: stream, local: l.Addr().(*net.TCPAddr).AddrPort(), remote: netip.AddrPortFrom(source, 1),
		}
		return
	}
	defer stream.Close()
	// The reader reports a failed write as a missing answer.
	_ = binary.Write(stream, binary.BigEndian, l.tcpTraffic.readBytes.Load()+l.tcpTraffic.writtenBytes.Load())
}
