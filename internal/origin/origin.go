// Package origin implements the publishing role. It turns an archive into a
// generation, commits it on the trackers, and serves its content over HTTP and
// in sessions. docs/guides/publishing.md describes its operation.
package origin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"pkgswarm/internal/concurrency/confirmation"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/daemon/monitoring"
	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/account"
	"pkgswarm/internal/origin/archivedir"
	"pkgswarm/internal/origin/deltabuild"
	"pkgswarm/internal/origin/deltaplan"
	"pkgswarm/internal/origin/dirscan"
	"pkgswarm/internal/origin/garbage"
	"pkgswarm/internal/origin/latedelta"
	"pkgswarm/internal/origin/publishlog"
	"pkgswarm/internal/origin/report"
	"pkgswarm/internal/origin/restore"
	"pkgswarm/internal/origin/rostersigner"
	"pkgswarm/internal/origin/upstream"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/replication"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/contentserver"
	"pkgswarm/internal/transfer/exchange"
	"pkgswarm/internal/transfer/mirror"
)

// Defaults of [Config].
const (
	DefaultRetainedGenerations = 28
	DefaultMaxTransfers        = contentserver.DefaultMaxTransfers
	DefaultScrubInterval       = 24 * time.Hour
)

// Config configures [Run].
type Config struct {
	StateDirectory string
	// ArchiveDirectory is the absolute path of the directory that mirrors copy. It gets each roster change.
	// If it is empty, the directory of the last publish does.
	ArchiveDirectory string
	// Listen is the HOST:PORT of the HTTP server.
	Listen string
	// Listener, unless nil, replaces Listen.
	Listener net.Listener
	// Upstream, unless nil, is an archive whose releases the origin publishes by itself. The origin sets its
	// Directory, Publish and Logger.
	Upstream *upstream.Config
	// RetainedGenerations is how many generations a retired file is kept. Zero selects the default.
	RetainedGenerations uint64
	// MaxTransfers limits the concurrent HTTP transfers. Zero selects the default.
	MaxTransfers int
	// TrustedProxies lists the reverse proxies besides loopback ones.
	TrustedProxies []netip.Prefix
	// ScrubInterval separates two verifications of the whole store. Zero selects the default.
	ScrubInterval time.Duration
	// DeltaThreadCount limits the threads that build deltas. Zero disables deltas.
	DeltaThreadCount int
	// DeltaTimeout limits the time for which a publish waits for its deltas.
	DeltaTimeout time.Duration
	// PrefetchDeltaWait limits the time for which the peers' prefetch waits for a pending delta.
	PrefetchDeltaWait time.Duration
	// DiscardMissedWithdrawals makes the first start after a key rotation ignore the previous key's newest roster.
	DiscardMissedWithdrawals bool
	// DiscardMissedGenerations makes that start continue without the replicas, so that lost ones can be removed. It is
	// off because the files that only they have end; see journal/bugs/rotation-precedes-replicas.md.
	DiscardMissedGenerations bool
	Logger                   *slog.Logger
}

// origin is a running daemon. Its fields are immutable unless stated otherwise.
type origin struct {
	Config
	*stateDirectory
	key          ed25519.PrivateKey
	catalog      *catalog.Catalog
	store        *store.Store
	proposer     *quorum.Proposer
	mirrors      *mirror.Pool
	exchange     *exchange.Exchange
	replicas     *replication.Set
	records      *replicaRecords
	server       *contentserver.Server
	confirmation *confirmation.Shared
	log          *publishlog.Log
	deltas       *deltabuild.Builder
	deltaPlanner *deltaplan.Planner
	lateDeltas   *latedelta.Publisher
	archive      *archivedir.Directory
	restorer     *restore.Restorer
	peerSource   *restore.PeerSource
	rosterSigner rostersigner.Signer
	reporter     *report.Reporter
	// follower is nil without Upstream.
	follower *upstream.Follower

	// generationLock is held to change the catalog or to collect garbage. It guards the next three fields.
	generationLock *semaphore.Weighted
	hashCache      *dirscan.HashCache
	// hasCaughtUp is set once a publish of this process has consulted the mirrors and the trackers' peers.
	hasCaughtUp bool
	// mayBeRestored is that of the last [quorum.Recovery].
	mayBeRestored bool
	// rosterMutex serializes roster changes, which do not wait for a publish.
	rosterMutex sync.Mutex
	// adoptionMutex keeps an earlier roster from being applied after a later one.
	adoptionMutex sync.Mutex

	collector    garbage.Collector
	listingCache dirscan.ListingCache

	// stateReleased is closed once the signed state may leave this process. A key rotation delays that.
	stateReleased chan struct{}
	// pendingCause holds what a rotation waits for, or nil.
	pendingCause atomic.Pointer[error]
	// waitingPublishCount is the number of publishes that wait for generationLock.
	waitingPublishCount atomic.Int32

	// needsDeltaPlan is set while the builder's queue may not be that of the catalog's generation.
	needsDeltaPlan atomic.Bool

	// These channels wake the background loops.
	synchronizationRequests chan struct{}
	collectionRequests      chan struct{}
	restoreRequests         chan struct{}
	statistics              statistics
}

// Run runs an origin until ctx is canceled. The running program must handle mirrormetadata.WriterCommandName.
func Run(ctx context.Context, config Config) error {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.RetainedGenerations = cmp.Or(config.RetainedGenerations, DefaultRetainedGenerations)
	config.MaxTransfers = cmp.Or(config.MaxTransfers, DefaultMaxTransfers)
	config.ScrubInterval = cmp.Or(config.ScrubInterval, DefaultScrubInterval)
	o := &origin{
		Config: config, generationLock: semaphore.NewWeighted(1),
		synchronizationRequests: make(chan struct{}, 1), collectionRequests: make(chan struct{}, 1),
		restoreRequests: make(chan struct{}, 1), stateReleased: make(chan struct{}),
	}
	return o.openAndServe(ctx)
}

func (o *origin) openAndServe(ctx context.Context) (err error) {
	o.stateDirectory, err = openStateDirectory(o.StateDirectory)
	if err != nil {
		return err
	}
	defer o.lock.Close()
	defer o.states.Close()
	o.key, err = index.LoadKey(o.joinPath(SigningKeyFileName))
	if err != nil {
		return fmt.Errorf("%w: restore the key from a backup, or replace it with 'pkgswarm rotate-key'", err)
	}
	listener := o.Listener
	if listener == nil {
		if listener, err = service.Listen(o.Listen); err != nil {
			return err
		}
	}
	defer listener.Close()
	if err := o.openFollower(); err != nil {
		return err
	}
	o.log = publishlog.Load(o.joinPath(publishLogFileName))
	if o.catalog, err = o.openCatalog(); err != nil {
		return err
	}
	defer o.catalog.Close()
	o.catalog.ReadExpiry = func() index.Expiry { return o.states.Roster().LastExpiry() }
	storeOptions := store.Options{
		IsProtected: o.collector.IsReferenced, OnRemove: o.handleRemoval, Logger: o.Logger,
		OnRestore: func(index.Blob) { notify.SendSignal(o.restoreRequests) },
		OnRebuild: func() { notify.SendSignal(o.restoreRequests) },
	}
	o.store, err = store.Open(o.joinPath(storeDirectoryName), storeOptions)
	if err != nil {
		return err
	}
	defer o.store.Close()
	o.collector.Catalog, o.collector.Store = o.catalog, o.store
	o.collector.RetainedGenerations, o.collector.IsStoreRebuilding = o.RetainedGenerations, o.isStoreRebuilding
	o.exchange = exchange.New(exchange.Config{
		ID: o.identity.ID(), Store: o.store, Logger: o.Logger, IsOrigin: true, Gossip: o.states,
		IsRefused: o.mayHaveExpired,
	})
	o.confirmation = confirmation.NewShared(o.confirmState)
	o.server = o.newContentServer()
	if err := o.openDeltaBuilder(); err != nil {
		return err
	}
	o.hashCache = dirscan.LoadHashCache(o.joinPath(hashCacheFileName))
	o.migrateArchiveDirectory()
	o.archive = o.newArchiveDirectory()
	defer o.archive.Monitor.Close()
	if err := o.openReplicaSet(); err != nil {
		return err
	}
	var suites mirror.SuiteCache
	o.mirrors = mirror.NewPool(mirror.Options{
		Logger: o.Logger, ProbesLaggingMirrors: true,
		ListSuites: func() []mirror.Suite { return suites.ListSuites(o.catalog.Reader) },
	})
	defer o.mirrors.Close()

	if err := o.loadState(ctx); err != nil {
		return err
	}
	o.proposer, err = quorum.NewProposer(quorum.ProposerConfig{
		Swarm: o.swarm, Key: o.key, State: o.states.State(), OnState: o.receiveState, Logger: o.Logger,
	})
	if err != nil {
		return err
	}
	defer o.proposer.Close()
	o.rosterSigner = rostersigner.Signer{
		Swarm: o.swarm, Key: o.key, StartTime: time.Now(), Countersign: o.proposer.CountersignRoster,
	}
	o.createRestorer(listener)
	swarmAccount := account.Open(o.joinPath(accountFileName), o.Logger)
	defer swarmAccount.Close()
	if err := o.createReporter(swarmAccount); err != nil {
		return err
	}
	return o.runServices(ctx, listener)
}

func (o *origin) runServices(ctx context.Context, listener net.Listener) error {
	server := control.NewServer()
	control.Handle(server, control.StatusMethod, o.buildStatus)
	control.Handle(server, PublishMethod, o.handlePublish)
	control.Handle(server, PrepareDeltasMethod, requireRelease(o, o.prepareDeltas))
	control.Handle(server, RosterMethod, o.changeRoster)
	control.Handle(server, ReplicasMethod, requireRelease(o, o.changeReplicas))
	control.Handle(server, GenerationsMethod, requireRelease(o, o.listGenerations))
	control.Handle(server, monitoring.ReportMethod, o.reporter.HandleReport)
	control.Handle(server, report.MirrorsMethod, o.reporter.HandleMirrors)

	o.Logger.Info("origin started", "swarm", o.swarm.Name, "listen", listener.Addr().String(),
		"generation", o.catalog.Generation())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(ctx, o.StateDirectory) })
	group.Go(func() error { return o.serveContent(ctx, listener) })
	group.Go(func() error { return o.exchange.Run(ctx) })
	loops := []func(context.Context){
		o.runStateLoop, o.runSynchronizationLoop, o.runRosterLoop, o.runRemovalLoop,
		o.runCollectionLoop, o.restorer.Run, o.runScrubLoop, o.deltas.Run,
		o.runDeltaPlanLoop, o.lateDeltas.Run, o.archive.RunRefreshLoop, o.replicas.Run, o.reporter.Run,
		o.runInitialSync, o.runFollower,
	}
	group.Go(func() error { return o.runReleaseAttempts(ctx) })
	for _, runLoop := range loops {
		group.Go(func() error {
			select {
			case <-o.stateReleased:
				runLoop(ctx)
			case <-ctx.Done():
			}
			return nil
		})
	}
	return group.Wait()
}
