package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/discovery"
)

// In a hole punch both ends dial, so the end with the lower PeerID is the TLS
// client. A dial may also reach the other end's listener, which does not know
// the dialer's PeerID. The end with the higher PeerID therefore first sends
// serverRoleMarker, which no TLS record starts with.
const serverRoleMarker = 0x00

// A NAT may answer a SYN with a reset until its own host has dialed.
const (
	holePunchDialCount         = 5
	initialHolePunchRetryDelay = 100 * time.Millisecond
)

// punchHole performs this end's half of a TCP simultaneous open. The first SYN
// opens the local NAT or firewall, and the socket then waits for the SYN of the other end.
func (e *Endpoint) punchHole(dialContext context.Context, contact discovery.Contact) (*Conn, error) {
	dialer := e.newBoundDialer(e.Port())
	for dialIndex := 0; ; dialIndex++ {
		socket, err := dialer.DialContext(dialContext, "tcp", contact.Address.String())
		if err == nil {
			conn, err := e.config.Identity.authenticatePunchedSocket(e.lifetime, socket, contact.ID)
			if err == nil {
				conn.isPunched = true
			}
			return conn, err
		}
		if !errors.Is(err, unix.ECONNREFUSED) || dialIndex == holePunchDialCount-1 {
			return nil, err
		}
		select {
		case <-time.After(initialHolePunchRetryDelay << dialIndex):
		case <-dialContext.Done():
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
