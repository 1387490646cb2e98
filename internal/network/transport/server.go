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
	"time"
)

// Defaults of [ServerConfig].
const (
	DefaultMaxConnections = 1024
	DefaultMaxHandshakes  = 256
)

// acceptRetryDelay follows a failed accept, such as one without a free file descriptor.
const acceptRetryDelay = 100 * time.Millisecond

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
	maxConnections := cmp.Or(config.MaxConnections, DefaultMaxConnections)
	maxHandshakes := cmp.Or(config.MaxHandshakes, DefaultMaxHandshakes)
	connections := NewSourceLimiter(maxConnections, cmp.Or(config.MaxConnectionsPerSource, maxConnections))
	handshakes := NewSourceLimiter(maxConnections, max(1, maxHandshakes/4))
	handshakeSlots := make(chan struct{}, maxHandshakes)
	runHandshake := config.Identity.Server
	if config.acceptsHolePunch {
		runHandshake = config.Identity.authenticateAcceptedSocket
	}

	authenticateSocket := func(socket net.Conn) (*Conn, error) {
		defer func() { <-handshakeSlots }()
		source := convertAddress(socket.RemoteAddr()).Addr()
		if config.IsAllowed != nil && !config.IsAllowed(source) {
			return nil, fmt.Errorf("source %s: %w", source, ErrForbiddenAddress)
		}
		releaseHandshake, err := handshakes.AcquireSlot(source)
		if err != nil {
			return nil, err
		}
		defer releaseHandshake()
		return connections.admitConnection(source, func() (*Conn, error) {
			return runHandshake(ctx, socket, config.Protocols...)
		})
	}

	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		default:
			logger.Warn("accept failed", "address", listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		handshakeSlots <- struct{}{} // Canceling ctx ends every handshake, so this cannot block forever.
		handlers.Go(func() {
			conn, err := authenticateSocket(socket)
			if err != nil {
				socket.Close()
				logger.Debug("refused connection", "error", err)
				return
			}
			// A new goroutine, because the handshake has grown this one's stack.
			handlers.Go(func() { config.Handle(conn) })
		})
	}
}
