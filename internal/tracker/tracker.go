// Package tracker runs the tracker role. On one port it serves peers (signed
// state, sources, leases and connect requests), links to the other trackers, and
// votes on publishes. See docs/reference/tracker-protocol.md.
package tracker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/concurrency/syncmap"
	daemonconfig "pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/usage"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/tracker/sourcetable"
	"pkgswarm/internal/tracker/usagerelay"
)

// Defaults of [Config].
const (
	DefaultMaxConnections           = 150_000
	DefaultMaxConnectionsPerAddress = 2048
)

// VoterDirectoryName is the name of the votes' directory in a state directory.
const VoterDirectoryName = "quorum"

// Config configures [Run].
type Config struct {
	StateDirectory string
	SwarmPath      string
	KeyPath        string
	// Listen is HOST:PORT or [service.ActivatedAddress].
	Listen string
	// Listener, unless nil, replaces Listen.
	Listener                 net.Listener
	MaxConnections           uint
	MaxConnectionsPerAddress uint
	// DescriptorCount is the tracker's part of the process's file descriptors. Zero selects all.
	DescriptorCount int
	Logger          *slog.Logger
}

type server struct {
	// Immutable after newServer.
	logger      *slog.Logger
	identity    *transport.Identity
	swarm       *index.Swarm
	voter       *quorum.Voter
	startedAt   time.Time
	descriptors descriptorBudget
	// probeSlots limits the concurrent reachability tests.
	probeSlots chan struct{}
	lateDeltas *lateDeltaTable
	usage      *usagerelay.Relay
	admission  *admission
	table      *sourcetable.Table
	// rosterChanged signals maintainLinks.
	rosterChanged chan struct{}

	// stateMutex orders the changes of state.
	stateMutex sync.Mutex
	state      atomic.Pointer[index.SignedState]
	downloads  downloadCounters
	// clientTasks counts the peers' connections and their goroutines.
	clientTasks sync.WaitGroup
	// inputWatcher is set before the first connection.
	inputWatcher *transport.InputWatcher

	// One of registrationMutexes, which the ID selects, orders what the connections of one peer do to clients and to
	// the table.
	registrationMutexes [4096]sync.Mutex
	clients             syncmap.Map[discovery.PeerID, client]
	clientCount         atomic.Int64
	// links holds the streams that the table uses. A link in newestLinks may still wait for its predecessor.
	links       syncmap.Map[sourcetable.TrackerID, trackerwire.Stream]
	newestLinks syncmap.Map[sourcetable.TrackerID, link]
}

// Run serves until ctx is canceled, and then returns nil.
func Run(ctx context.Context, config Config) error {
	if err := durable.MkdirAll(config.StateDirectory, 0o700); err != nil {
		return err
	}
	lock, err := durable.LockDirectory(config.StateDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	s, err := newServer(config)
	if err != nil {
		return err
	}
	listener := config.Listener
	if listener == nil {
		if listener, err = service.Listen(config.Listen); err != nil {
			return err
		}
	}
	s.logger.Info("tracker is listening", "address", listener.Addr(), "generation", s.state.Load().Version().Generation)
	return s.serveListener(ctx, listener, config)
}

func (s *server) serveListener(ctx context.Context, listener net.Listener, config Config) error {
	controlServer := control.NewServer()
	control.Handle(controlServer, control.StatusMethod,
		func(context.Context, control.Empty, control.ProgressFunc) (Status, error) {
			return s.buildStatus(), nil
		})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.voter.Run(ctx) })
	group.Go(func() error { return s.acceptConnections(ctx, listener, config) })
	group.Go(func() error { return controlServer.Serve(ctx, config.StateDirectory) })
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	maintenance.Go(func() { s.maintainLinks(ctx) })
	maintenance.Go(func() { s.maintainTable(ctx) })
	maintenance.Go(func() { s.closeSilentClients(ctx) })
	maintenance.Go(func() { s.pollOriginState(ctx) })
	return group.Wait()
}

func (s *server) maintainTable(ctx context.Context) {
	for notify.WaitForDelay(ctx, sourcetable.MaintenanceInterval) {
		s.table.Maintain()
	}
}

func newServer(config Config) (*server, error) {
	swarm, err := index.LoadSwarm(config.SwarmPath)
	if err != nil {
		return nil, daemonconfig.ClassifyError("swarm", config.SwarmPath, err)
	}
	logger := cmp.Or(config.Logger, slog.Default())
	if err := index.CheckNameForm(swarm.Name); err != nil {
		logger.Warn("the swarm file may differ from the origin's", "path", config.SwarmPath, "error", err)
	}
	key, err := index.LoadKey(config.KeyPath)
	if err != nil {
		return nil, daemonconfig.ClassifyError("key", config.KeyPath, err)
	}
	identity, err := transport.NewIdentityFromKey(key)
	if err != nil {
		return nil, err
	}
	descriptors := computeDescriptorBudget(cmp.Or(config.DescriptorCount, transport.ReadDescriptorLimit()))
	s := &server{
		logger: logger, identity: identity, swarm: swarm, startedAt: time.Now(), lateDeltas: newLateDeltaTable(),
		descriptors: descriptors, probeSlots: make(chan struct{}, descriptors.probeCount),
		rosterChanged: make(chan struct{}, 1),
	}
	readClock := func() time.Duration { return time.Since(s.startedAt) }
	s.admission = newAdmission(runtime.GOMAXPROCS(0), readClock, readProcessCPUTime)
	s.usage = s.newUsageRelay()
	s.table = sourcetable.New(sourcetable.Config{
		ID: identity.ID(), Now: readClock, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Effects: s,
		IsLateDelta: s.lateDeltas.hasSegment,
	})
	s.voter, err = quorum.OpenVoter(quorum.VoterConfig{
		Directory: filepath.Join(config.StateDirectory, VoterDirectoryName), Swarm: swarm, Key: key,
		OnRelease: s.pushState, BeforeCatchUp: s.mergeMirrorStates, Logger: s.logger,
	})
	if err != nil {
		return nil, fmt.Errorf("open voter: %w", err)
	}
	s.adoptState()
	if _, isListed := s.findTracker(identity.PublicKey()); !isListed {
		s.logger.Warn("the roster does not list this tracker's key; no peer connects until it does",
			"key", config.KeyPath)
	}
	return s, nil
}

func (s *server) acceptConnections(ctx context.Context, listener net.Listener, config Config) (err error) {
	if s.inputWatcher, err = transport.NewInputWatcher(); err != nil {
		return errors.Join(err, listener.Close())
	}
	defer s.inputWatcher.Close()
	defer s.clientTasks.Wait()
	context.AfterFunc(ctx, s.closeClients)
	maxConnections := int(cmp.Or(config.MaxConnections, DefaultMaxConnections))
	if maxConnections > s.descriptors.connectionCount {
		maxConnections = s.descriptors.connectionCount
		s.logger.Info("the limit of open files lowers --max-connections", "max_connections", maxConnections)
	}
	return transport.Serve(ctx, listener, transport.ServerConfig{
		Identity: s.identity,
		Protocols: []string{
			trackerwire.ClientProtocol, trackerwire.LinkProtocol, trackerwire.StatisticsProtocol, quorum.Protocol,
			trackerwire.LateDeltaProtocol, usage.Protocol,
		},
		MaxConnections:          maxConnections,
		MaxConnectionsPerSource: int(cmp.Or(config.MaxConnectionsPerAddress, DefaultMaxConnectionsPerAddress)),
		MaxHandshakes:           s.descriptors.pendingCount,
		Admission:               s.newHandshakeAdmission(),
		Logger:                  s.logger,
		Handle: func(conn *transport.Conn) {
			switch conn.Protocol() {
			case trackerwire.ClientProtocol:
				s.startClient(ctx, conn)
			case trackerwire.LinkProtocol:
				s.serveLink(ctx, conn)
			case trackerwire.StatisticsProtocol:
				s.logger.Debug("statistics connection ended", "error", s.serveStatistics(conn))
			case trackerwire.LateDeltaProtocol:
				s.logger.Debug("late delta connection ended", "error", s.serveLateDeltas(ctx, conn))
			case usage.Protocol:
				err := s.usage.Serve(ctx, conn, func() bool { return s.hasSigningKey(conn) })
				s.logger.Debug("usage connection ended", "error", err)
			default:
				s.voter.ServeConn(ctx, conn)
			}
		},
	})
}
