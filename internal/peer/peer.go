// Package peer is the daemon on each machine. It follows the swarm's signed
// state, serves one generation of the archive to apt, and connects the catalog,
// the store and the piece exchange. docs/internals/peer.md describes its behavior.
package peer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/notify"
	daemonconfig "pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/peer/answer"
	"pkgswarm/internal/peer/connectivity"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/export"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/peer/generation"
	"pkgswarm/internal/peer/headsource"
	"pkgswarm/internal/peer/latedelta"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/peer/rebuild"
	"pkgswarm/internal/peer/resolver"
	"pkgswarm/internal/peer/retention"
	"pkgswarm/internal/peer/storedkeys"
	"pkgswarm/internal/peer/uploadpolicy"
	"pkgswarm/internal/peer/usagemeter"
	"pkgswarm/internal/peer/usedindexes"
	"pkgswarm/internal/peer/verification"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/exchange"
	"pkgswarm/internal/transfer/mirror"
	"pkgswarm/internal/transfer/trackerclient"
)

// Names in the state directory.
const (
	localStateName  = "peer.json"
	signedStateName = aptprotocol.SignedStateName
	catalogName     = "catalog.db"
	storeName       = "store"
	stagingTreeName = "export-spare"
	exportStateName = "export-state"
)

// peer holds the components of one daemon. The pointers are immutable once it runs.
type peer struct {
	config         Config
	logger         *slog.Logger
	swarm          *index.Swarm
	gatewayAddress string
	// replicaKey is zero unless this peer runs as one of the roster's replicas.
	replicaKey index.PublicKey

	local   *localstate.File
	states  *index.StateHolder
	catalog *catalog.Catalog
	store   *store.Store
	// isStoreNew is set if the store had no record at the start, so that this process has verified every blob.
	isStoreNew bool
	// exporter is nil without an export directory.
	exporter *export.Exporter
	// replica is nil without a key.
	replica *replicaRole

	servers    *mirror.Pool
	endpoint   *transport.Endpoint
	tracker    *trackerclient.Client
	exchange   *exchange.Exchange
	network    *connectivity.Monitor
	siteCache  *connectivity.SiteCache
	fetcher    *content.Fetcher
	rebuilder  *rebuild.Rebuilder
	lateDeltas *latedelta.Resolver
	usage      *usagemeter.Meter

	heads       *headsource.Source
	switcher    *generation.Switcher
	retention   *retention.Policy
	regenerator *retention.Regenerator
	usedIndexes *usedindexes.Record
	storedKeys  *storedkeys.Reconciler
	verifier    *verification.Verifier
	resolver    *resolver.Resolver
	archive     *answer.Archive
	// hasParts is set once the pointers above are.
	hasParts atomic.Bool

	// keyChanges is notified when stored content may have other keys than the catalog gives it.
	keyChanges        notify.Broadcast
	storeRebuildCount atomic.Uint64
	// changes is notified when an input of the port mapping, the LAN discovery or the prefetch changes.
	changes      notify.Broadcast
	policy       policyState
	restrictions restrictionState
	heldReleases heldReleaseState
	// lastWithdrawals is nil until the first call of updateWithdrawals.
	lastWithdrawals atomic.Pointer[map[index.Hash]string]
	// hasCaughtUp is set once the peer has served the newest generation since its start.
	hasCaughtUp atomic.Bool
	// firstSwitchDeadline is zero if the peer started without a generation.
	firstSwitchDeadline time.Time
	// overridesMutex serializes saveOverrides.
	overridesMutex sync.Mutex
}

// Run runs a peer until ctx is canceled.
func Run(ctx context.Context, config Config, logger *slog.Logger) (err error) {
	if err := config.validate(); err != nil {
		return err
	}
	p := &peer{config: config, logger: logger}
	p.swarm, err = index.LoadSwarm(config.SwarmPath)
	if err != nil {
		return daemonconfig.ClassifyError("swarm", config.SwarmPath, err)
	}
	if err := index.CheckNameForm(p.swarm.Name); err != nil {
		p.logger.Warn("the swarm file may differ from the origin's", "path", config.SwarmPath, "error", err)
	}
	// apt's sandbox user reads the hold and the withdrawals in this directory.
	if err := durable.MkdirAllPublic(config.StateDirectory); err != nil {
		return fmt.Errorf("create state directory: %w", err)
	}
	lock, err := durable.LockDirectory(config.StateDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()

	p.catalog, err = catalog.OpenOrDefer(p.formatStatePath(catalogName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.catalog.Close()) }()
	if head, hasHead := p.catalog.Head(); hasHead {
		if err := export.Selection(config.ExportArchitectures).CheckArchitectures(head); err != nil {
			return daemonconfig.ValueError{
				Key: "export-architecture", Value: config.ExportArchitectures, Reason: err.Error(),
			}
		}
	}
	p.local, err = localstate.OpenWithDefaults(p.formatStatePath(localStateName), p.swarm, p.readLocalDefaults(),
		logger)
	if err != nil {
		return err
	}
	p.restrictions.quota = uploadpolicy.NewQuota(int64(config.MonthlyUploadLimit), p.local.State().UploadUsage)
	p.states, err = index.OpenRedundantStateHolder(p.swarm, p.formatStatePath(signedStateName))
	if err != nil {
		return err
	}
	defer p.states.Close()
	if config.KeyPath != "" || config.ExportDirectory != "" {
		p.catalog.ReadExpiry = p.readExpiry
	}
	closeReplicaRole, err := p.openReplicaRole()
	if err != nil {
		return err
	}
	defer closeReplicaRole()
	minFreeSpace, err := config.selectMinFreeSpace()
	if err != nil {
		return err
	}
	p.store, err = store.Open(p.formatStatePath(storeName), store.Options{
		MaxSize: int64(config.MaxStoreSize), MinFreeSpace: minFreeSpace, DefersCreation: true,
		IsProtected: p.isProtected, OnRemove: p.handleRemoval, OnRemoveRelayed: p.forgetBlob,
		RemoveLinks: p.removeExportedLinks, Logger: logger,
		OnRestore: p.handleRestore, OnRebuild: p.handleStoreRebuild, HasKeyConflict: p.hasKeyConflict,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.store.Close()) }()
	p.isStoreNew = p.store.UsedBytes() == 0
	if config.ExportDirectory != "" {
		p.exporter, err = export.Open(config.ExportDirectory, p.formatStatePath(stagingTreeName), p.store, p.offerBlob)
		if err != nil {
			return daemonconfig.ClassifyError("export-directory", config.ExportDirectory, err)
		}
		defer p.exporter.Close()
	}
	p.removeUnusedStagingTree()
	p.heads = p.createHeadSource()
	if err := p.createNetworkComponents(); err != nil {
		return err
	}
	defer p.servers.Close()
	defer p.endpoint.Close()
	p.switcher = p.createSwitcher()
	p.retention = p.createRetentionPolicy()
	p.regenerator = p.createRegenerator()
	p.createFileParts()
	p.resolver = p.createResolver()
	p.archive = p.createArchive()
	p.createReplica()
	p.hasParts.Store(true)
	return p.runComponents(ctx)
}

func (p *peer) formatStatePath(name string) string {
	return filepath.Join(p.config.StateDirectory, name)
}

// createNetworkComponents connects components that refer to each other. None calls another before it runs.
func (p *peer) createNetworkComponents() error {
	identity, err := transport.NewIdentity()
	if err != nil {
		return err
	}
	p.endpoint, err = transport.Listen(transport.EndpointConfig{
		Identity: identity, Address: p.selectEndpointAddress(), LANOnly: p.config.Sharing == SharingLAN,
		Logger:             p.logger,
		Site:               p.config.describeSite(),
		OnSession:          p.addSession,
		SendConnectRequest: func(target discovery.Contact) { p.tracker.SendConnectRequest(target) },
	})
	if err != nil {
		return err
	}
	p.siteCache = p.createSiteCache()
	var suites mirror.SuiteCache
	p.servers = mirror.NewPool(mirror.Options{
		Logger: p.logger, OnMirrorReachability: p.heads.SetMirrorsReachable,
		ListSuites: func() []mirror.Suite { return suites.ListSuites(p.switcher.Newest()) },
	})
	var serverDialer transport.UpgradeDialer
	p.exchange = exchange.New(exchange.Config{
		ID: identity.ID(), Store: p.store, Logger: p.logger, Servers: p.servers,
		IsMirror:            p.exporter != nil || p.replicaKey != index.PublicKey{},
		HasSite:             p.config.hasSite(),
		HasSiteCache:        p.config.SiteCache != "",
		OnFetch:             p.siteCache.RequestSession,
		LimitsOriginSession: p.config.Sharing == SharingLAN,
		Announce:            func(announce discovery.Announce) { p.tracker.Announce(announce) },
		Connect:             p.endpoint.Connect,
		DialContentServer: func(ctx context.Context, server index.ContentServer) (*transport.Conn, error) {
			return serverDialer.Dial(ctx, identity, server.SessionURL)
		},
		ResolveKey:        p.locateKey,
		OnMissing:         func(key index.BlobKey) { p.regenerator.RequestObject(key) },
		OnContact:         p.heads.AddContact,
		Gossip:            gossip{p.states, p.heads},
		IsStateCurrent:    func() bool { return !p.network.HasUnreportedSuspension() && p.heads.IsCurrent() },
		OnCurrentNeighbor: p.heads.HandleCurrentNeighbor,
	})
	p.exchange.SetMaxDownloadRate(int64(p.config.MaxDownloadRate))
	p.lateDeltas = p.newLateDeltaResolver()
	p.usage = p.newUsageMeter()
	p.tracker = trackerclient.New(trackerclient.Config{
		Identity: identity, ListenPort: p.endpoint.Port(), DialContext: p.endpoint.DialContext,
		Region: p.config.Region, Sharing: announcedSharing[p.selectSharing()], Logger: p.logger,
		Site:             p.config.describeSite(),
		OnAuthenticated:  p.endpoint.SetTrackerAddress,
		StateVersion:     p.states.StateVersion,
		States:           p.states,
		Generation:       p.catalog.Generation,
		DownloadedBytes:  p.countDownloadedBytes,
		HeldKeys:         p.iterateHeldKeys,
		OnState:          func(encodedState []byte) { _ = p.heads.Receive(encodedState) },
		OnReply:          p.exchange.HandleReply,
		OnConnect:        p.handleTrackerConnect,
		OnDisconnect:     p.handleTrackerDisconnect,
		OnPong:           p.handleTrackerPong,
		OnLateDeltas:     p.lateDeltas.HandleResults,
		UsageProfile:     p.usage.Profile,
		OnUsageReceipt:   p.usage.HandleReceipt,
		OnConnectRequest: p.endpoint.HandleConnectRequest,
	})
	p.network = p.createNetworkMonitor()
	p.rebuilder = p.newRebuilder()
	p.fetcher = &content.Fetcher{
		Store: p.store, Downloader: p.rebuilder, CountProgress: p.rebuilder.CountProgress, LocateKey: p.locateKey,
		TemporaryDirectory: p.config.StateDirectory, Logger: p.logger,
		CountUnverifiedPieces: p.exchange.CountUnverifiedPieces,
	}
	return nil
}

func (p *peer) runComponents(ctx context.Context) error {
	listener, err := service.Listen(p.config.HTTPListen)
	if err != nil {
		return err
	}
	p.gatewayAddress = listener.Addr().String()
	p.adoptExportedState()
	p.applyPolicy()
	_ = p.saveOverrides() // runOverrideExport reports a failure, and tries again.
	p.regenerator.OfferObjects()
	p.logger.Info("peer started", "swarm", p.swarm.Name, "generation", p.catalog.Generation(),
		"listen", p.endpoint.Address(), "gateway", p.gatewayAddress)

	if p.catalog.Generation() > 0 {
		p.firstSwitchDeadline = time.Now().Add(firstSwitchTimeout)
	}

	group, ctx := errgroup.WithContext(ctx)
	for _, run := range []func(context.Context) error{
		p.exchange.Run, p.endpoint.Run, p.tracker.Run, p.network.WatchHost,
	} {
		group.Go(func() error { return run(ctx) })
	}
	group.Go(func() error { return p.runReplica(ctx) })
	var loops sync.WaitGroup
	defer loops.Wait()
	for _, runLoop := range []func(context.Context){
		p.network.RunPortMapping, p.network.RunLANDiscovery, p.watchHostConditions, p.runUploadQuota,
		p.heads.Run, p.switcher.Run, p.retention.Run, p.regenerator.Run, p.runContactSaving, p.local.Run,
		p.runScrubs, p.storedKeys.Run,
		p.rebuilder.Run, p.runPrefetch, p.runOverrideExport, p.runSwarmServerPolls, p.runNeighborRedials,
		p.runHeldReleaseReads, p.siteCache.Run, p.usage.Run,
	} {
		loops.Go(func() { runLoop(ctx) })
	}
	group.Go(func() error {
		return gateway.Serve(ctx, listener, gateway.Config{
			Archive: p.archive, Admin: p.newAdminHandler(), AllowedNetworks: p.config.HTTPAllow,
			Key: p.local.State().GatewayKey, IsOnHold: p.isOnHold, PollRebuild: p.pollRebuild, Logger: p.logger,
			StartRequest: p.usage.StartRequest,
		})
	})
	controlServer := p.newControlServer()
	group.Go(func() error { return controlServer.Serve(ctx, p.config.StateDirectory) })
	loops.Go(func() {
		if err := controlServer.ServeStatus(ctx, p.config.StateDirectory); err != nil {
			p.logger.Warn("'pkgswarm status' needs root", "error", err)
		}
	})
	return group.Wait()
}

// adoptExportedState makes a peer whose state directory is older than its export catch up with that.
func (p *peer) adoptExportedState() {
	if p.exporter == nil {
		return
	}
	if encodedState, err := p.exporter.ReadState(); err == nil {
		_ = p.heads.Receive(encodedState) // The export may belong to an earlier swarm.
	}
}

func (p *peer) iterateHeldKeys() iter.Seq[index.BlobKey] {
	return func(yield func(index.BlobKey) bool) {
		for _, key := range p.regenerator.ListOfferedKeys() {
			if !yield(key) {
				return
			}
		}
		for blob := range p.store.Blobs() {
			if blob.Key != 0 && !yield(blob.Key) {
				return
			}
		}
	}
}

// locateKey finds a blob in the newest index that the peer has, among the objects of the newest head, or among the
// late deltas.
func (p *peer) locateKey(key index.BlobKey) (index.Location, bool) {
	if location, isFound, _ := p.switcher.Newest().LocateKey(key); isFound {
		return location, true
	}
	if state := p.states.State(); state != nil && state.Head != nil {
		for _, object := range state.Head.Objects() {
			if object.Key == key {
				return object, true
			}
		}
	}
	return p.lateDeltas.LocateKey(key)
}
