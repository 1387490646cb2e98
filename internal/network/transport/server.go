package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// Defaults of [ServerConfig].
const (
	DefaultMaxConnections = 1024
	DefaultMaxHandshakes  = 256
)

// acceptRetryDelay follows a failed accept, such as one without a free file descriptor.
const acceptRetryDelay = 100 * time.Millisecond

// minUnauthenticatedTime is the time after which a connection without a ClientHello, or a reserved one without a
// trusted key, may be evicted at its limit.
const minUnauthenticatedTime = 2 * time.Second

// minSourceBurst connections of one source may await their admission, even if MaxHandshakes is low.
const minSourceBurst = 64

// ServerConfig configures [Serve].
type ServerConfig struct {
	Identity  *Identity
	Protocols []string
	// Handle runs in its own goroutine and owns the connection, which may outlive the call.
	Handle func(*Conn)
	// MaxConnections limits accepted connections until they are closed. Further
	// ones are closed before the handshake. Zero selects DefaultMaxConnections.
	MaxConnections int
	// MaxConnectionsPerSource is the same limit for one IPv4 address or IPv6 /64,
	// except loopback. Zero selects MaxConnections.
	MaxConnectionsPerSource int
	// MaxHandshakes limits concurrent handshakes; further connections wait in the
	// kernel's backlog. One source may use a quarter of it. Zero selects DefaultMaxHandshakes.
	MaxHandshakes int
	// Admission is optional. With it, only a connection beyond the connection limits counts toward MaxHandshakes,
	// until its ClientHello shows whether it is reserved.
	Admission *HandshakeAdmission
	// IsAllowed, if not nil, filters remote addresses before the handshake.
	IsAllowed func(netip.Addr) bool
	Logger    *slog.Logger

	acceptsHolePunch bool
}

// Serve accepts and authenticates connections until ctx is canceled. It then
// closes listener, waits for the calls of config.Handle and returns nil.
func Serve(ctx context.Context, listener net.Listener, config ServerConfig) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()

	logger := cmp.Or(config.Logger, slog.Default())
	acceptor := newAcceptor(config)
	err := acceptSockets(listener, logger, func(socket net.Conn) {
		refuseSocket := func(cause error) {
			socket.Close()
			logger.Debug("refused connection", "error", cause)
		}
		authenticate, err := acceptor.acquireSlot(ctx, socket)
		if err != nil {
			refuseSocket(err)
			return
		}
		handlers.Go(func() {
			conn, err := authenticate()
			if err != nil {
				refuseSocket(err)
				return
			}
			// A new goroutine, because the handshake has grown this one's stack.
			handlers.Go(func() { config.Handle(conn) })
		})
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// acceptSockets calls handleSocket for each connection until listener is closed, and returns that error.
func acceptSockets(listener net.Listener, logger *slog.Logger, handleSocket func(net.Conn)) error {
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			handleSocket(socket)
		case errors.Is(err, net.ErrClosed), errors.Is(err, syscall.EINVAL): // EINVAL follows a shutdown.
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		default:
			logger.Warn("accept failed", "address", listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// acceptor applies the limits of a [ServerConfig].
type acceptor struct {
	ServerConfig
	connections *SourceLimiter
	handshakes  *EvictingLimiter
	// reserved is nil without Admission.
	reserved *EvictingLimiter
}

func newAcceptor(config ServerConfig) *acceptor {
	maxConnections := cmp.Or(config.MaxConnections, DefaultMaxConnections)
	maxHandshakes := cmp.Or(config.MaxHandshakes, DefaultMaxHandshakes)
	a := &acceptor{
		ServerConfig: config,
		connections:  NewSourceLimiter(maxConnections, cmp.Or(config.MaxConnectionsPerSource, maxConnections)),
	}
	minBlockedTime, maxHandshakesPerSource := handshakeTimeout, max(1, maxHandshakes/4)
	if admission := config.Admission; admission != nil {
		minBlockedTime, maxHandshakesPerSource = minUnauthenticatedTime, max(maxHandshakesPerSource, minSourceBurst)
		a.reserved = NewEvictingLimiter(admission.ReservedCount, max(1, admission.ReservedCount/2), minBlockedTime)
	}
	a.handshakes = NewEvictingLimiter(maxHandshakes, maxHandshakesPerSource, minBlockedTime)
	return a
}

// acquireSlot waits until socket may start its handshake, and returns the function that performs it.
func (a *acceptor) acquireSlot(ctx context.Context, socket net.Conn) (authenticate func() (*Conn, error), _ error) {
	source := convertAddress(socket.RemoteAddr()).Addr()
	if a.IsAllowed != nil && !a.IsAllowed(source) {
		return nil, fmt.Errorf("source %s: %w", source, ErrForbiddenAddress)
	}
	if a.Admission != nil {
		// After an overflow of the backlog, many ClientHellos await a retransmission. They must not stall the accepts.
		if release, err := a.connections.AcquireSlot(source); err == nil {
			return func() (*Conn, error) { return a.authenticateAfterAdmission(ctx, socket, release, func() {}) }, nil
		}
	}
	slot, err := a.handshakes.WaitForSlot(ctx, source, func() { socket.Close() })
	if err != nil {
		return nil, err
	}
	return func() (*Conn, error) {
		defer slot.Release()
		if a.Admission != nil {
			return a.authenticateAfterAdmission(ctx, socket, nil, slot.Release)
		}
		return a.connections.admitConnection(source, func() (*Conn, error) {
			if a.acceptsHolePunch {
				return a.Identity.authenticateAcceptedSocket(ctx, socket, a.Protocols...)
			}
			return a.Identity.Server(ctx, socket, a.Protocols...)
		})
	}, nil
}

// authenticateAfterAdmission takes a nil releaseConnection for a socket beyond the connection limits, and calls
// releaseHandshake once that has a reserved slot.
func (a *acceptor) authenticateAfterAdmission(
	ctx context.Context, socket net.Conn, releaseConnection, releaseHandshake func(),
) (*Conn, error) {
	var reservedSlot *Slot
	admitHello := func(ctx context.Context, protocols []string) (_ func(), err error) {
		if releaseConnection == nil {
			if !a.Admission.IsReserved(protocols) {
				return nil, errConnectionLimit
			}
			source := convertAddress(socket.RemoteAddr()).Addr()
			if reservedSlot, err = a.reserved.AcquireSlot(source, func() { socket.Close() }); err != nil {
				return nil, err
			}
			releaseConnection = reservedSlot.Release
			releaseHandshake()
		}
		return a.Admission.AcquireSlot(ctx, protocols)
	}
	conn, err := a.Identity.serveAfterAdmission(ctx, socket, a.Protocols, admitHello)
	if err != nil {
		if releaseConnection != nil {
			releaseConnection()
		}
		return nil, err
	}
	if reservedSlot != nil && a.Admission.IsTrusted(conn) {
		reservedSlot.AddWork(1)
	}
	conn.closeHooks = append(conn.closeHooks, releaseConnection)
	return conn, nil
}
