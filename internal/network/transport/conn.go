package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"pkgswarm/internal/format/discovery"
)

// dialTimeout covers the first SYN and three retransmissions.
const dialTimeout = 10 * time.Second

// keepAlive refreshes NAT mappings and detects a vanished remote end within three minutes.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Minute, Interval: 15 * time.Second, Count: 4}

func newDialer() *net.Dialer {
	return &net.Dialer{Timeout: dialTimeout, KeepAliveConfig: keepAlive}
}

// Conn is an encrypted connection whose remote end has proved that it owns RemoteKey.
type Conn struct {
	net.Conn
	socket     net.Conn
	sendBuffer *bufferedSocket
	remoteKey  ed25519.PublicKey
	remoteID   discovery.PeerID
	protocol   string
	outbound   bool
	// polled is nil unless a [Poller] watches the connection.
	polled *polledSocket
	// isPunched marks a simultaneous open, whose first round-trip sample can be near zero on any path.
	isPunched bool
	// isSiteMember marks a session with a member of the endpoint's site.
	isSiteMember bool
	// clientAddress is valid for an accepted upgrade. It differs from the socket's behind a reverse proxy.
	clientAddress netip.Addr
	// closeHooks are idempotent, and are set before the connection is handed out.
	closeHooks []func()
}

// RemoteID returns the identifier derived from RemoteKey.
func (c *Conn) RemoteID() discovery.PeerID { return c.remoteID }

// RemoteKey returns the public key of the remote end.
func (c *Conn) RemoteKey() ed25519.PublicKey { return c.remoteKey }

// RemoteAddrPort returns the remote TCP address, with IPv4 in its 4-byte form.
// It is invalid if the connection does not use TCP. Behind a reverse proxy, it has the client's IP address.
func (c *Conn) RemoteAddrPort() netip.AddrPort {
	address := convertAddress(c.RemoteAddr())
	return netip.AddrPortFrom(cmp.Or(c.clientAddress, address.Addr()), address.Port())
}

// Protocol returns the negotiated ALPN protocol.
func (c *Conn) Protocol() string { return c.protocol }

// Outbound reports whether this end is the TLS client. It is true at exactly
// one end, also after a TCP simultaneous open.
func (c *Conn) Outbound() bool { return c.outbound }

// NetConn returns the connection beneath TLS, for socket options. It is a
// *net.TCPConn for every connection that this package dials or accepts, until [Poller.Add].
func (c *Conn) NetConn() net.Conn { return unwrapSocket(c.socket) }

func unwrapSocket(socket net.Conn) net.Conn {
	for {
		wrapper, isWrapper := socket.(interface{ NetConn() net.Conn })
		if !isWrapper {
			return socket
		}
		socket = wrapper.NetConn()
	}
}

// Close closes the socket and never blocks. It omits the TLS close_notify
// alert, which would wait for a full send buffer; message framing detects truncation.
func (c *Conn) Close() error {
	for _, hook := range c.closeHooks {
		hook()
	}
	return c.socket.Close()
}

func (c *Conn) verifyRemoteID(expectedID discovery.PeerID) error {
	if c.remoteID != expectedID {
		return fmt.Errorf(
			"%s: %w: expected peer %016x, actual %016x",
			c.RemoteAddr(),
			ErrUnexpectedIdentity,
			uint64(expectedID),
			uint64(c.remoteID),
		)
	}
	return nil
}

func completeHandshake(ctx context.Context, tlsConn *tls.Conn, outbound bool) (conn *Conn, err error) {
	defer func() {
		if err != nil {
			tlsConn.NetConn().Close()
			err = fmt.Errorf("TLS handshake with %s: %w", tlsConn.RemoteAddr(), err)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := tlsConn.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	state := tlsConn.ConnectionState()
	if state.NegotiatedProtocol == "" {
		return nil, errors.New("no ALPN protocol was negotiated")
	}
	certificate := state.PeerCertificates[0]
	remoteKey, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return nil, fmt.Errorf("certificate key algorithm is %v, expected Ed25519", certificate.PublicKeyAlgorithm)
	}
	if state.NegotiatedProtocol == SessionProtocol {
		_ = controlSocket(tlsConn, disablePacing)
	}
	return &Conn{
		Conn:       tlsConn,
		socket:     tlsConn.NetConn(),
		sendBuffer: tlsConn.NetConn().(*recordSocket).bufferedSocket,
		remoteKey:  remoteKey,
		remoteID:   DeriveID(remoteKey),
		protocol:   state.NegotiatedProtocol,
		outbound:   outbound,
	}, nil
}

func convertAddress(address net.Addr) netip.AddrPort {
	tcpAddress, _ := address.(*net.TCPAddr)
	addressPort := tcpAddress.AddrPort()
	return netip.AddrPortFrom(addressPort.Addr().Unmap(), addressPort.Port())
}
