// Package replica holds what a peer with --key adds to one that stores every file: it receives the origin's copies,
// keeps what the origin pins, and serves on its address as the origin does.
package replica

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/peer/generation"
	"pkgswarm/internal/peer/headsource"
	"pkgswarm/internal/replication"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/contentserver"
	"pkgswarm/internal/transfer/exchange"
)

const (
	// stagingTimeout limits the wait of a request for the index of a generation that the replica has just learned.
	stagingTimeout = 3 * time.Second
	// retiredListInterval separates two checks for retired lists that the catalog lacks.
	retiredListInterval = time.Second
	retiredListTimeout  = time.Minute
)

// Config holds the dependencies of a [Replica]. All are required.
type Config struct {
	Identity *transport.Identity
	// Directory exists, and holds Pins and the origin's records.
	Directory string
	// StoreDirectory is that of Store.
	StoreDirectory string
	TrustedProxies []netip.Prefix
	Pins           *replication.Pins
	States         *index.StateHolder
	Heads          *headsource.Source
	Catalog        *catalog.Catalog
	Store          *store.Store
	Switcher       *generation.Switcher
	Gossip         exchange.Gossip
	// OpenObject fetches a retired list.
	OpenObject catalog.FetchFunc
	Logger     *slog.Logger
}

// Replica is safe for concurrent use.
type Replica struct {
	config   Config
	receiver *replication.Receiver
	// exchange has the origin's upload policy. The peer's own exchange only downloads.
	exchange *exchange.Exchange
	server   *contentserver.Server
	// retiredListRequests starts a load of the retired lists. retiredListLoads is notified when one ends.
	retiredListRequests chan struct{}
	retiredListLoads    notify.Broadcast
}

// New returns a replica, which does nothing until it runs.
func New(config Config) *Replica {
	r := &Replica{config: config, retiredListRequests: make(chan struct{}, 1)}
	r.receiver = replication.NewReceiver(replication.ReceiverConfig{
		Identity: config.Identity, Store: config.Store, Pins: config.Pins, States: config.States,
		ReceiveState: config.Heads.Receive, RecordDirectory: config.Directory, Logger: config.Logger,
		DataDirectories: []string{config.Directory, config.StoreDirectory},
	})
	r.exchange = exchange.New(exchange.Config{
		ID: config.Identity.ID(), Store: config.Store, Logger: config.Logger, IsOrigin: true, Gossip: config.Gossip,
		IsRefused: r.mayBeWithdrawn,
	})
	r.server = contentserver.New(contentserver.Config{
		Store: config.Store, Logger: config.Logger, MaxTransfers: contentserver.DefaultMaxTransfers,
		TrustedProxies: config.TrustedProxies,
		Handlers: map[string]http.Handler{
			index.SessionPath: transport.UpgradeHandler(config.Identity, r.exchange.AddSession),
			replication.Path:  r.receiver.UpgradeHandler(),
		},
		ReadState: r.readState, LookupPath: r.lookupPath, IsRecovering: r.isRecovering,
		HasState:       func() bool { return r.config.States.State() != nil },
		MayLackEntries: r.mayLackEntries, ReportMissing: r.receiver.ReportMissing, IsKnownHash: r.isKnownHash,
		ConfirmWithdrawals: r.confirmWithdrawals, ConfirmGeneration: config.Heads.ConfirmByAuthority,
		MayBeWithdrawn: r.mayBeWithdrawn,
		IsWithdrawn:    func(contentHash index.Hash) bool { return config.States.Roster().IsWithdrawn(contentHash) },
	})
	return r
}

// Run serves on listener until ctx is canceled.
func (r *Replica) Run(ctx context.Context, listener net.Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.server.Serve(ctx, listener) })
	group.Go(func() error { return r.receiver.Run(ctx) })
	group.Go(func() error { return r.exchange.Run(ctx) })
	group.Go(func() error { r.forwardStates(ctx); return nil })
	group.Go(func() error { r.loadRetiredLists(ctx); return nil })
	return group.Wait()
}

// HandleRemoval must be called for each blob that leaves the store.
func (r *Replica) HandleRemoval(blob index.Blob) {
	if blob.Key != 0 {
		r.exchange.Forget(blob)
	}
	r.receiver.HandleRemoval(blob.SHA256)
}

// Statistics counts since the start of the process.
type Statistics struct {
	// UploadedBytes counts content sent over HTTP and in sessions. CopiedBytes counts the origin's requests.
	UploadedBytes, CopiedBytes int64
	NeighborCount              int
}

// Statistics returns the current counts.
func (r *Replica) Statistics() Statistics {
	stats := r.exchange.Stats()
	return Statistics{
		UploadedBytes: stats.BytesUploaded + r.server.SentBytes(), CopiedBytes: r.receiver.ReceivedBytes(),
		NeighborCount: stats.NeighborCount,
	}
}

// forwardStates tells the neighbors of each new state.
func (r *Replica) forwardStates(ctx context.Context) {
	for {
		_, changed := r.config.States.Watch()
		r.exchange.NotifyStateChanged()
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

// loadRetiredLists gives the retained files of skipped generations their paths.
func (r *Replica) loadRetiredLists(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.retiredListRequests:
		case <-time.After(retiredListInterval):
		}
		loadContext, cancel := context.WithTimeout(ctx, retiredListTimeout)
		if err := r.config.Catalog.LoadRetired(loadContext, r.config.OpenObject); err != nil {
			r.config.Logger.Debug("retired paths not loaded", "error", err)
		}
		cancel()
		r.retiredListLoads.NotifyAll()
	}
}

// waitForRetiredLists returns after one attempt to load the retired lists that the catalog lacks, or when ctx ends.
func (r *Replica) waitForRetiredLists(ctx context.Context) {
	loaded := r.retiredListLoads.Changed()
	if !r.config.Catalog.LacksRetired() {
		return
	}
	notify.SendSignal(r.retiredListRequests)
	select {
	case <-ctx.Done():
	case <-loaded:
	}
}

// readState returns nil until the other servers have been asked, because the replica's disk may be old.
func (r *Replica) readState() *index.SignedState {
	if !r.config.Heads.IsCurrent() && !r.config.Heads.IsFirstQueryDone() {
		return nil
	}
	return r.config.States.State()
}

func (r *Replica) confirmWithdrawals(ctx context.Context) {
	r.config.Heads.WaitForFirstAnswer(ctx)
	r.config.Heads.Confirmation().StartQuery().Wait(ctx)
}

// mayBeWithdrawn reports whether blob may be a file whose withdrawal has expired, or the late delta of a withdrawn one.
func (r *Replica) mayBeWithdrawn(blob index.Blob) bool {
	roster, newest := r.config.States.Roster(), r.config.Switcher.Newest()
	// An origin on an empty disk cannot name the late deltas of its predecessor, but it ends their pins.
	if blob.Key == index.DeriveLateKey(blob.SHA256) && !r.config.Pins.IsPinned(blob.SHA256) &&
		!newest.IsReferenced(blob.SHA256) && slices.ContainsFunc(roster.Withdrawn, r.hasPendingDelta) {
		return true
	}
	return newest.MayHaveExpired(blob, roster.LastExpiry(), r.config.Catalog.HasUnappliedExpiry())
}

// hasPendingDelta reports whether a live or retained entry may announce a late delta of target.
func (r *Replica) hasPendingDelta(target index.Hash) bool {
	for record, err := range r.config.Catalog.Records(deltapath.FormatTargetPrefix(target)) {
		if err != nil || deltapath.IsPending(record.Entry) {
			return true
		}
	}
	return false
}

// lookupPath finds a mutable path in the current generation. It finds an immutable one in the incoming generation too,
// whose files the origin has already copied.
func (r *Replica) lookupPath(ctx context.Context, archivePath string) (catalog.Record, bool, error) {
	if !debian.IsImmutablePath(archivePath) {
		if r.readState() == nil || r.isBehind() && !r.waitForSwitch(ctx) {
			return catalog.Record{}, false, nil
		}
		return r.config.Catalog.Lookup(archivePath)
	}
	record, isFound, err := r.config.Switcher.Newest().Lookup(archivePath)
	if isFound || err != nil {
		return record, isFound, err
	}
	ctx, cancel := context.WithTimeout(ctx, stagingTimeout)
	defer cancel()
	if r.isBehind() {
		_ = r.config.Switcher.WaitUntilStaged(ctx) // After a failure the client is told to retry.
	}
	r.waitForRetiredLists(ctx)
	return r.config.Switcher.Newest().Lookup(archivePath)
}

// waitForSwitch reports whether the replica shows its newest generation within stagingTimeout.
func (r *Replica) waitForSwitch(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, stagingTimeout)
	defer cancel()
	return r.config.Switcher.WaitForTarget(ctx) == nil
}

func (r *Replica) isBehind() bool {
	return r.config.Catalog.Generation() < r.config.States.StateVersion().Generation
}

func (r *Replica) isRecovering() bool {
	expired, cancel := context.WithTimeout(context.Background(), 0)
	defer cancel()
	return r.readState() == nil || r.isBehind() || r.config.Store.WaitForRebuild(expired) != nil
}

// mayLackEntries reports whether the catalog may lack a retained entry, or the replica may have missed a generation.
func (r *Replica) mayLackEntries() bool {
	return r.config.Catalog.LacksRetired() || r.config.Catalog.HasUnappliedExpiry() ||
		r.config.Heads.IsTrackerUnreliable()
}

func (r *Replica) isKnownHash(contentHash index.Hash) bool {
	_, isFile, _ := r.config.Catalog.LookupHash(contentHash)
	return isFile || r.config.Store.IsWithdrawn(contentHash)
}
