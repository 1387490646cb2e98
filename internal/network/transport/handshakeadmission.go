package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// A client may offer a hint after its ALPN protocol. No server selects a hint, and one of 0.3.0 ignores it.
const (
	// HintBackground marks a connection for which no user waits.
	HintBackground = "pkgswarm-background"
	// HintAnonymous marks a client whose key the server does not know.
	HintAnonymous = "pkgswarm-anonymous"
)

var errClientLeft = errors.New("the client has closed the connection before its handshake")

// HandshakeAdmission decides on each connection of [Serve] after its ClientHello, which precedes all cryptography.
// Its functions are called concurrently, and protocols is the ALPN list that the client offers.
type HandshakeAdmission struct {
	// ReservedCount connections beyond the limits of [ServerConfig] are admitted if IsReserved accepts them.
	ReservedCount int
	IsReserved    func(protocols []string) bool
	// IsTrusted checks the key of a reserved connection. Anybody can offer a protocol, so another connection
	// may evict one that is not trusted.
	IsTrusted func(*Conn) bool
	// AcquireSlot waits until the server may compute its part of the handshake. release is called once, after that.
	AcquireSlot func(ctx context.Context, protocols []string) (release func(), err error)
}

// admittedSocket releases the slot of a handshake at the first write, after which the server waits for the client.
type admittedSocket struct {
	net.Conn
	// admitHello and releaseSlot are nil after the handshake.
	admitHello  helloAdmissionFunc
	releaseSlot func()
}

type helloAdmissionFunc func(ctx context.Context, protocols []string) (releaseSlot func(), err error)

func (s *admittedSocket) NetConn() net.Conn { return s.Conn }

func (s *admittedSocket) Write(data []byte) (int, error) {
	if s.releaseSlot != nil {
		s.releaseSlot()
	}
	return s.Conn.Write(data)
}

// admitClientHello is the GetConfigForClient of every [tls.Config].
func admitClientHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	socket, needsAdmission := hello.Conn.(*recordSocket).Conn.(*admittedSocket)
	if !needsAdmission {
		return nil, nil
	}
	releaseSlot, err := socket.admitHello(hello.Context(), hello.SupportedProtos)
	if err != nil {
		return nil, err
	}
	socket.releaseSlot = sync.OnceFunc(releaseSlot)
	// A client that has ended its input cannot complete a handshake.
	if state := readTCPInfo(socket).State; state == unix.BPF_TCP_CLOSE_WAIT || state == unix.BPF_TCP_CLOSE {
		return nil, errClientLeft
	}
	return nil, nil
}

// serveAfterAdmission is like [Identity.Server], but calls admitHello between the ClientHello and the key exchange.
func (i *Identity) serveAfterAdmission(
	ctx context.Context, socket net.Conn, protocols []string, admitHello helloAdmissionFunc,
) (*Conn, error) {
	admitted := &admittedSocket{Conn: socket, admitHello: admitHello}
	conn, err := i.Server(ctx, admitted, protocols...)
	if admitted.releaseSlot != nil {
		admitted.releaseSlot()
	}
	admitted.admitHello, admitted.releaseSlot = nil, nil
	return conn, err
}
