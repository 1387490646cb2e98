// Package restore keeps the origin's store complete. It finds the live and retained content that is missing, and
// gets it from the trackers, the archive, the replicas, the mirrors, the peers or a new delta build.
package restore

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/origin/deltabuild"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/mirror"
)

const (
	// maxConcurrentRestores limits the blobs that are fetched at once.
	maxConcurrentRestores = 256
	// While files are lost, the delay between attempts doubles within these limits.
	minRestoreDelay = 5 * time.Second
	maxRestoreDelay = time.Hour
)

var restoreRetryPolicy = backoff.Policy{Initial: minRestoreDelay, Max: maxRestoreDelay}

// Config holds the dependencies of a [Restorer]. Only RebuildDelta and FindLastExpired may be nil.
type Config struct {
	Store   *store.Store
	Catalog *catalog.Catalog
	States  *index.StateHolder
	Logger  *slog.Logger
	// Requests starts a pass. The restorer sends to it too, so it needs a buffer.
	Requests           chan struct{}
	TemporaryDirectory string

	// ArchiveMonitor runs each access to the directory that SelectArchivePath returns.
	ArchiveMonitor    *archiveaccess.Monitor
	SelectArchivePath func() string
	// Servers has the mirrors, and the replicas as its content servers.
	Servers *mirror.Pool
	// FetchFromPeers is normally [PeerSource.Fetch].
	FetchFromPeers Source
	// FetchFromTrackers writes an object of the committed head to output.
	FetchFromTrackers func(ctx context.Context, object index.Blob, output io.Writer) error
	// RebuildDelta builds the delta of pair again, and passes one segment to write. It is nil without deltas.
	RebuildDelta func(
		ctx context.Context, pair deltabuild.Pair, segment int, target *os.File, write func(io.Reader) error,
	) error

	// ListIndexObjects returns the objects of the catalog's head.
	ListIndexObjects func(context.Context) []index.Location
	// LoadRetiredLists applies the stored retired lists to Catalog.
	LoadRetiredLists func(context.Context) error
	// FindLastExpired returns a generation up to which retired files are requested, but not reported as lost.
	FindLastExpired func() uint64
	// OnPass is called at the end of each pass.
	OnPass func(context.Context)
}

// Restorer is safe for concurrent use.
type Restorer struct {
	config Config
	// archiveRequests wakes runArchiveRestoreLoop.
	archiveRequests chan struct{}
	// archiveRestoreMutex serializes the calls of restoreFromArchiveExclusively.
	archiveRestoreMutex sync.Mutex
	// lostFilesMutex keeps an earlier search for lost files from overwriting the result of a later one.
	lostFilesMutex sync.Mutex

	isRestoring atomic.Bool
	// lostFiles and missingHashes are the result of the last search.
	lostFiles     atomic.Pointer[LostFiles]
	missingHashes atomic.Pointer[map[index.Hash]bool]
	// unrestoredHashes holds the contents that the last complete pass requested from every source and did not get.
	unrestoredHashes atomic.Pointer[map[index.Hash]bool]
}

// New returns a restorer, which starts no pass until it runs.
func New(config Config) *Restorer {
	return &Restorer{config: config, archiveRequests: make(chan struct{}, 1)}
}

// Run restores at the start, after each request, and with a backoff while files are lost, until ctx is canceled.
func (r *Restorer) Run(ctx context.Context) {
	var archiveLoop sync.WaitGroup
	defer archiveLoop.Wait()
	archiveLoop.Go(func() { r.runArchiveRestoreLoop(ctx) })
	r.runRestoreLoop(ctx)
}

// IsRestoring reports whether a pass is running.
func (r *Restorer) IsRestoring() bool { return r.isRestoring.Load() }

// HandleRecoveredIndex starts the restore of a generation that the catalog has taken from the trackers.
func (r *Restorer) HandleRecoveredIndex() {
	if r.IsRestoring() {
		notify.SendSignal(r.archiveRequests)
	}
	notify.SendSignal(r.config.Requests)
}

// runRestoreLoop fetches the live and retained content that the store lacks. It never blocks a publish.
func (r *Restorer) runRestoreLoop(ctx context.Context) {
	var retry <-chan time.Time
	// The archive and the mirrors need no tracker majority.
	notify.SendSignal(r.config.Requests)
	_, stateChanged := r.config.States.Watch()
	withdrawn := r.config.States.Roster().Withdrawn
	for failureCount := 1; ; {
		select {
		case <-ctx.Done():
			return
		case <-stateChanged:
			// A withdrawal also ends through another origin, or through a command that fails afterward.
			_, stateChanged = r.config.States.Watch()
			roster := r.config.States.Roster()
			undone := slices.DeleteFunc(slices.Clone(withdrawn), roster.IsWithdrawn)
			if withdrawn = roster.Withdrawn; len(undone) == 0 {
				continue
			}
		case <-r.config.Requests:
		case <-retry:
			failureCount++
		}
		r.isRestoring.Store(true)
		err := r.restoreContents(ctx)
		if err == nil {
			err = r.loadRestoredRetiredLists(ctx)
		}
		r.config.OnPass(ctx)
		r.isRestoring.Store(false)
		if lostCount := r.LostFiles().Count; (lostCount > 0 || err != nil) && ctx.Err() == nil {
			delay := restoreRetryPolicy.ComputeDelay(failureCount)
			r.config.Logger.Warn("restore is incomplete; see 'pkgswarm status'",
				"lost_file_count", lostCount, "retry_delay", delay, "error", err)
			retry = time.After(delay)
		} else {
			retry = nil
			failureCount = 1
		}
	}
}

// loadRestoredRetiredLists applies the retired lists that a synchronization did not find, and restores their files.
func (r *Restorer) loadRestoredRetiredLists(ctx context.Context) error {
	if !r.config.Catalog.LacksRetired() {
		return nil
	}
	err := r.config.LoadRetiredLists(ctx)
	return errors.Join(err, r.restoreContents(ctx))
}

// Source stores those of the missing blobs that one source has.
type Source func(ctx context.Context, missing []index.Location) error

// listServerSources returns the sources that need neither a peer nor a delta build, the cheapest first.
func (r *Restorer) listServerSources() []Source {
	return []Source{
		r.restoreFromTrackers, r.restoreFromArchiveExclusively, r.restoreFromReplicas, r.restoreFromMirrors,
		r.restoreFromFullCopies,
	}
}

// restoreContents tries each source in turn, the cheapest first, and then updates unrestoredHashes.
func (r *Restorer) restoreContents(ctx context.Context) error {
	sources := append(r.listServerSources(),
		r.rebuildDeltasIfNothingElseIsMissing, r.config.FetchFromPeers, r.rebuildDeltas)
	var unrestored map[index.Hash]bool
	isArchiveStalled := false
	for sourceIndex := 0; ; sourceIndex++ {
		missing, err := r.findMissingBlobs(ctx)
		if err != nil {
			return err
		}
		// The earlier sources were not asked for a blob that became missing during this call.
		remaining := map[index.Hash]bool{}
		for _, location := range missing {
			// A stalled archive may have the blob. A delta is optional, so no client should wait for it.
			isUndecided := isArchiveStalled && findDeltaPath(location) == ""
			if sourceIndex == 0 || unrestored[location.SHA256] && !isUndecided {
				remaining[location.SHA256] = true
			}
		}
		unrestored = remaining
		if len(missing) == 0 || sourceIndex == len(sources) {
			r.unrestoredHashes.Store(&unrestored)
			return nil
		}
		err = sources[sourceIndex](ctx, missing)
		isArchiveStalled = isArchiveStalled || errors.Is(err, archiveaccess.ErrStalled)
		if err := errors.Join(ignoreArchiveStall(err), ctx.Err()); err != nil {
			return err
		}
	}
}
