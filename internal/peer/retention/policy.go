// Package retention alone decides which stored content is protected from deletion. It deletes
// expired content, enforces the store's limits, and restores content that is lost or derived.
package retention

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// Switcher reports the progress of the switch to the incoming generation.
type Switcher interface {
	// IsPending reports whether there is an incoming generation.
	IsPending() bool
	// Staged returns its index, if that is loaded.
	Staged() (catalog.Reader, bool)
	// IsReplicatedObject reports whether content is an index object that a replica must store.
	IsReplicatedObject(index.Hash) bool
}

// Config holds the dependencies of a [Policy]. All are required.
type Config struct {
	Local    *localstate.File
	Catalog  *catalog.Catalog
	Store    *store.Store
	Switcher Switcher
	Logger   *slog.Logger

	// RetainedGenerations returns the number of generations for which a retired file is kept.
	RetainedGenerations func() uint64
	// MaxStoreSize is the size limit of Store, or zero.
	MaxStoreSize int64
	// FetchEntry returns when a file is complete and durable.
	FetchEntry func(context.Context, index.Entry) error
	// OpenObject fetches a retired list.
	OpenObject catalog.FetchFunc
	// IsLateDelta reports whether content is a late delta of the current generation. The store's rules for
	// IsProtected apply.
	IsLateDelta func(index.Hash) bool
}

// Policy applies the retention rules to one store. It is safe for concurrent use.
type Policy struct {
	config Config
	// changes is notified after a switch and after the loss of a live file.
	changes notify.Broadcast
	// republished holds the stored contents that the current generation has retired and the
	// last aborted one contains. It is nil until a switch has ended since the start.
	republished atomic.Pointer[map[index.Hash]bool]
	// isShrinking is set while a lowered size limit deletes live files.
	isShrinking atomic.Bool

	// mutex guards lostHashes, the live contents that wait for a refetch, and failedHashes, whose last refetch failed.
	mutex        sync.Mutex
	lostHashes   []index.Hash
	failedHashes map[index.Hash]bool
	// unrepairedHashes has both, and those whose refetch is running. mutex guards it.
	unrepairedHashes map[index.Hash]bool
}

// New returns a policy, which deletes nothing until it runs.
func New(config Config) *Policy {
	failedHashes := map[index.Hash]bool{}
	for _, contentHash := range config.Local.State().LostHashes {
		failedHashes[contentHash] = true
	}
	return &Policy{config: config, failedHashes: failedHashes, unrepairedHashes: maps.Clone(failedHashes)}
}

// Run collects and repairs until ctx is canceled.
func (p *Policy) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { p.runRepairs(ctx) })
	workers.Go(func() { p.runRepairRetries(ctx) })
	workers.Go(func() { p.runRepairSaves(ctx) })
	workers.Go(func() { p.applySizeLimit(ctx) })
	p.runCollections(ctx)
}

// IsProtected reports whether content may belong to the incoming generation, the current one, the one whose
// InRelease was last served, or a retained one whose InRelease was served. Only a lowered size limit evicts it.
func (p *Policy) IsProtected(contentHash index.Hash) bool {
	// The incoming generation is read first, so that a concurrent commit cannot hide it.
	return p.mayBeIncoming(contentHash) || p.isCurrent(contentHash) || p.mayBeServed(contentHash) ||
		p.config.Switcher.IsReplicatedObject(contentHash)
}

// isCurrent reports whether content belongs to the current generation. The late deltas are read first, because a
// switch moves them to the catalog.
func (p *Policy) isCurrent(contentHash index.Hash) bool {
	return p.config.IsLateDelta(contentHash) || p.config.Catalog.IsLive(contentHash)
}

func (p *Policy) mayBeIncoming(contentHash index.Hash) bool {
	if staged, isStaged := p.config.Switcher.Staged(); isStaged {
		isLive := staged.IsLive(contentHash)
		// After an abort, staged has read the current generation.
		if _, isStillStaged := p.config.Switcher.Staged(); isLive || isStillStaged {
			return isLive
		}
	}
	if !p.config.Switcher.IsPending() {
		// An empty catalog knows none of the stored files.
		return p.config.Catalog.Generation() == 0
	}
	// An earlier attempt, or an earlier process, may have stored files of the incoming generation.
	republished := p.republished.Load()
	return republished == nil || (*republished)[contentHash] || !p.config.Catalog.IsReferenced(contentHash)
}

// mayBeServed reports whether the lists of a client may name content.
func (p *Policy) mayBeServed(contentHash index.Hash) bool {
	local := p.config.Local.State()
	newest, isStaged := p.config.Switcher.Staged()
	if !isStaged {
		newest = p.config.Catalog.Reader
	}
	// The catalog does not list the files of a generation before its history. They are
	// among those that were numbered earlier, or that lost their key with the store's database.
	if start := newest.HistoryStart(); local.ServedHistory.Intersects(0, start.Generation) ||
		0 < local.ServedGeneration && local.ServedGeneration < start.Generation {
		blob, isStored := p.config.Store.LookupHash(contentHash)
		if isStored && uint64(blob.Key) < start.NextPieceNumber {
			return true
		}
	}
	if local.ServedGeneration > 0 && p.config.Catalog.IsLiveIn(contentHash, local.ServedGeneration) {
		return true
	}
	records, err := p.config.Catalog.ListRecordsByHash(contentHash)
	// The history keeps an expired generation until the next collection.
	firstRetained := p.config.Catalog.FindLastExpiredGeneration(p.config.RetainedGenerations())
	return err != nil || slices.ContainsFunc(records, func(record catalog.Record) bool {
		return !record.Revoked && !p.isExpiredIndex(record) &&
			local.ServedHistory.Intersects(max(record.Generation, firstRetained), record.RetiredGeneration)
	})
}

// HandleAbort keeps the files of a staged generation protected after its switch has failed.
// staged is the current generation if the switch staged none.
func (p *Policy) HandleAbort(staged catalog.Reader) {
	republished := map[index.Hash]bool{}
	if staged.Generation() == p.config.Catalog.Generation() && p.republished.Load() != nil {
		republished = maps.Clone(*p.republished.Load())
	}
	for blob := range p.config.Store.Blobs() {
		isRetired := !p.config.Catalog.IsLive(blob.SHA256) && p.config.Catalog.IsReferenced(blob.SHA256)
		if isRetired && staged.IsLive(blob.SHA256) {
			republished[blob.SHA256] = true
		}
	}
	p.republished.Store(&republished)
}

// HandleSwitch schedules the collection that follows a commit.
func (p *Policy) HandleSwitch() {
	p.republished.Store(&map[index.Hash]bool{})
	p.config.Local.UpdateOrLog(func(state *localstate.State) {
		state.BoundServedHistory(p.config.Catalog.Generation())
	})
	p.changes.NotifyAll()
}
