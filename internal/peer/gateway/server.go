package gateway

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
)

const (
	// DefaultStallTimeout is below the 120 s timeout that docs/guides/fleet.md gives to containers,
	// because apt repeats a request eight times after its own timeout.
	DefaultStallTimeout = 100 * time.Second

	// maxConnectionCount limits client connections. Further ones wait in the listen backlog.
	maxConnectionCount = 4096
	// A waiting client replaces one that has neither sent a request nor read a response for minBlockedTime.
	minBlockedTime = 5 * time.Second
	// maxLargeBufferCount limits the responses that have a buffer of largeBufferSize.
	maxLargeBufferCount = 16
	// maxReadAheadCount limits the requests that are read and opened ahead of their response, over all connections.
	maxReadAheadCount = 4096
)

// Config configures a gateway.
type Config struct {
	Archive Archive
	// Key signs the apt method's challenges, and IsOnHold selects its hold header. Both may be nil.
	Key      ed25519.PrivateKey
	IsOnHold func() bool
	// PollRebuild describes the rebuild of the content that a client waits for next. It may be nil.
	PollRebuild func(index.Hash) RebuildProgress
	// StartRequest is called with the archive path of each file, and finish with the bytes sent. It may be nil.
	StartRequest func(path string) (finish func(deliveredBytes int64))
	// Admin serves the paths under /-/. It may be nil.
	Admin http.Handler
	// AllowedNetworks lists the clients that may connect besides loopback ones.
	AllowedNetworks []netip.Prefix
	// StallTimeout limits the time that a response makes no progress. Zero selects [DefaultStallTimeout].
	StallTimeout time.Duration
	// Logger defaults to [slog.Default].
	Logger *slog.Logger

	// connectionLimit, unless zero, replaces the result of [transport.ComputeConnectionLimit].
	connectionLimit int
}

// gateway is the state shared by all connections.
type gateway struct {
	Config
	connectionSlots  *transport.EvictingLimiter
	largeBufferSlots *semaphore.Weighted
	// readAheadSlots has one element for each queued request that holds a slot.
	readAheadSlots chan struct{}
	// workers tracks the goroutines that may use Archive.
	workers sync.WaitGroup
}

type connectionContextKey struct{}

// localClientContextKey has the value true if the client's address is a loopback one.
type localClientContextKey struct{}

// Serve answers HTTP requests on the TCP listener until ctx is canceled, and
// then returns nil. Every file is closed when it returns.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	config.StallTimeout = cmp.Or(config.StallTimeout, DefaultStallTimeout)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.Admin == nil {
		config.Admin = http.NotFoundHandler()
	}
	connectionLimit := cmp.Or(config.connectionLimit, transport.ComputeConnectionLimit(maxConnectionCount))
	g := &gateway{
		Config:           config,
		connectionSlots:  transport.NewEvictingLimiter(connectionLimit, connectionLimit, minBlockedTime),
		largeBufferSlots: semaphore.NewWeighted(maxLargeBufferCount),
		readAheadSlots:   make(chan struct{}, maxReadAheadCount),
	}
	defer g.workers.Wait()
	server := &http.Server{
		Handler: g,
		// The handler must see every request to keep its position in the connection's queue.
		DisableGeneralOptionsHandler: true,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionContextKey{}, connection)
		},
	}
	listener = transport.DeferLateConnections(listener, config.Logger, nil)
	return service.ServeHTTP(
		ctx,
		server,
		&clientListener{Listener: listener, ctx: ctx, gateway: g, refusalLog: rate.Sometimes{Interval: time.Minute}},
	)
}

// clientListener applies the allow list and the connection limit.
type clientListener struct {
	net.Listener
	ctx        context.Context
	gateway    *gateway
	refusalLog rate.Sometimes
}

func (l *clientListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if isClientAllowed(connection.RemoteAddr(), l.gateway.AllowedNetworks) {
			return l.gateway.startReadAhead(l.ctx, connection)
		}
		l.refusalLog.Do(func() {
			l.gateway.Logger.Warn("gateway refused a client",
				"client", connection.RemoteAddr(), "reason", "the address is not in --http-allow")
		})
		connection.Close()
	}
}

func isClientAllowed(client net.Addr, allowedNetworks []netip.Prefix) bool {
	tcpAddress, ok := client.(*net.TCPAddr)
	if !ok {
		return false
	}
	address := tcpAddress.AddrPort().Addr().Unmap().WithZone("")
	return address.IsLoopback() || slices.ContainsFunc(allowedNetworks, func(network netip.Prefix) bool {
		return network.Contains(address)
	})
}
