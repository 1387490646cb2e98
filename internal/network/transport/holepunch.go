package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
)

// In a hole punch both ends dial, so the end with the lower PeerID is the TLS
// client. A dial may also reach the other end's listener, which does not know
// the dialer's PeerID. The end with the higher PeerID therefore first sends
// serverRoleMarker, which no TLS record starts with.
const serverRoleMarker = 0x00

// A router may reject a SYN until its own host has dialed, and the rejection closes the sender's NAT again.
// Between two such routers the SYNs must cross, so a rejected end keeps one SYN in flight for holePunchRedialDuration.
const (
	holePunchRedialDuration = 4 * time.Second
	// An ICMP error leaves the NAT open. A SYN that arrives between two dials then reaches the listener, whose
	// sequence number the NAT refuses. So only the dials after immediateRedialCount have a pause, and over IPv4 the
	// second dial ignores ICMP errors.
	immediateRedialCount = 100
	maxRedialPause       = 40 * time.Millisecond
)

// filteredTTL is half of the usual initial TTL, so paths of up to 31 hops work in both directions.
const filteredTTL = 32

// setICMPFilter makes an IPv4 socket ignore ICMP errors, or undoes that. Linux applies IP_MINTTL to the header that
// an error quotes, which is the socket's own. A SYN with the usual TTL still passes. A kernel that checks the
// error's outer header instead rejects the dial as it would without the filter.
func setICMPFilter(rawConn syscall.RawConn, isEnabled bool) error {
	ttl, minTTL := -1, 0
	if isEnabled {
		ttl, minTTL = filteredTTL, filteredTTL+1
	}
	return controlRawConn(rawConn, func(descriptor int) error {
		return errors.Join(unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_TTL, ttl),
			unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MINTTL, minTTL))
	})
}

// dialWithICMPFilter ignores ICMP errors until the dial ends. Two such sockets also drop each other's SYNs, so the
// filter lasts at most holePunchRedialDuration.
func dialWithICMPFilter(ctx context.Context, dialer net.Dialer, address string) (net.Conn, error) {
	prepareSocket, removeFilter := dialer.Control, func() {}
	var timer *time.Timer
	dialer.Control = func(network, address string, rawConn syscall.RawConn) error {
		// Without the filter, the dial is an ordinary one. A closed socket needs no removal.
		_ = setICMPFilter(rawConn, true)
		removeFilter = func() { _ = setICMPFilter(rawConn, false) }
		timer = time.AfterFunc(holePunchRedialDuration, removeFilter)
		return prepareSocket(network, address, rawConn)
	}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if timer != nil && timer.Stop() {
		removeFilter()
	}
	return socket, err
}

// isRejection reports whether err comes from a reset, or from an ICMP error that a firewall sends.
func isRejection(err error) bool {
	errno, _ := errors.AsType[unix.Errno](err)
	return errno == unix.ECONNREFUSED || errno == unix.ECONNRESET || errno == unix.EHOSTUNREACH || errno == unix.EACCES
}

// punchHole performs this end's half of a TCP simultaneous open. The first SYN
// opens the local NAT or firewall, and the socket then waits for the SYN of the other end.
func (e *Endpoint) punchHole(dialContext context.Context, contact discovery.Contact) (*Conn, error) {
	dialer := e.newBoundDialer(e.Port())
	for dialIndex, startTime := 0, time.Now(); ; dialIndex++ {
		var socket net.Conn
		var err error
		// Only a reset can reject the filtered dial, and then the SYNs must cross.
		if dialIndex == 1 && contact.Address.Addr().Is4() {
			socket, err = dialWithICMPFilter(dialContext, *dialer, contact.Address.String())
		} else {
			socket, err = dialer.DialContext(dialContext, "tcp", contact.Address.String())
		}
		if err == nil {
			conn, err := e.config.Identity.authenticatePunchedSocket(e.lifetime, socket, contact.ID)
			if err == nil {
				conn.isPunched = true
			}
			return conn, err
		}
		if !isRejection(err) || time.Since(startTime) >= holePunchRedialDuration {
			return nil, err
		}
		if dialIndex >= immediateRedialCount && !notify.WaitForDelay(dialContext, rand.N(maxRedialPause)) {
			return nil, err
		}
	}
}

func (i *Identity) authenticatePunchedSocket(
	ctx context.Context,
	socket net.Conn,
	remoteID discovery.PeerID,
) (*Conn, error) {
	if i.id < remoteID {
		return i.Client(ctx, &markedSocket{Conn: socket}, SessionProtocol)
	}
	if _, err := socket.Write([]byte{serverRoleMarker}); err != nil {
		socket.Close()
		return nil, err
	}
	return i.Server(ctx, socket, SessionProtocol)
}

// authenticateAcceptedSocket is [Identity.Server] for a listener that hole punches can reach.
func (i *Identity) authenticateAcceptedSocket(
	ctx context.Context,
	socket net.Conn,
	protocols ...string,
) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	marked := &markedSocket{Conn: socket}
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	hasMarker, err := marked.readMarker()
	stopClosing()
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("read first byte from %s: %w", socket.RemoteAddr(), err)
	}
	if hasMarker {
		return i.Client(ctx, marked, SessionProtocol)
	}
	return i.Server(ctx, marked, protocols...)
}

// markedSocket removes an optional serverRoleMarker from the start of a stream.
type markedSocket struct {
	net.Conn
	isMarkerChecked bool
	unreadBytes     []byte
}

func (s *markedSocket) readMarker() (hasMarker bool, err error) {
	firstByte := make([]byte, 1)
	if _, err := io.ReadFull(s.Conn, firstByte); err != nil {
		return false, err
	}
	s.isMarkerChecked = true
	if firstByte[0] == serverRoleMarker {
		return true, nil
	}
	s.unreadBytes = firstByte
	return false, nil
}

func (s *markedSocket) Read(buffer []byte) (int, error) {
	if !s.isMarkerChecked {
		if _, err := s.readMarker(); err != nil {
			return 0, err
		}
	}
	if len(s.unreadBytes) > 0 {
		byteCount := copy(buffer, s.unreadBytes)
		s.unreadBytes = s.unreadBytes[byteCount:]
		return byteCount, nil
	}
	return s.Conn.Read(buffer)
}

func (s *markedSocket) NetConn() net.Conn { return s.Conn }
