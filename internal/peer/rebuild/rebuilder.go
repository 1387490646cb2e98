// Package rebuild fetches a package by applying deltas to an older version that the machine has.
//
// A rebuild is one more source of a download. Its output enters the store only through the store's verification, and
// whatever it fails to supply is downloaded. docs/internals/deltas.md describes the design.
package rebuild

import (
	"context"
	"iter"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/delta"
	"pkgswarm/internal/delta/deltaworker"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/rebuild/planner"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/demand"
)

// Mode selects when a peer uses deltas.
type Mode string

// The values of Mode.
const (
	// ModeAuto minimizes the wait of a client, and the bytes of a prefetch.
	ModeAuto Mode = "auto"
	// ModeAlways minimizes the bytes.
	ModeAlways Mode = "always"
	ModeOff    Mode = "off"
)

const (
	maxWorkerCount = 8
	// planningInterval separates the samples of the network's rate, and the plans that no event causes.
	planningInterval = 25 * time.Millisecond
	// samplingInterval replaces it while there is no job and the rate is measured.
	samplingInterval = 250 * time.Millisecond
)

// Network is the part of the piece exchange that a [Rebuilder] uses.
type Network interface {
	content.Downloader
	// SetReservedPieces replaces the pieces of key that the network must not fetch.
	SetReservedPieces(key index.BlobKey, pieces *bitset.BitSet)
	// NotifyStored reports pieces that were stored without the network.
	NotifyStored(key index.BlobKey, pieceIndexes ...int)
	// ReceivedBytes returns the total of all downloads.
	ReceivedBytes() int64
	// HasPeerSource reports whether a peer is known to have what the running download of key lacks.
	HasPeerSource(key index.BlobKey) bool
}

// Config configures a [Rebuilder].
type Config struct {
	Mode    Mode
	Store   *store.Store
	Network Network
	// ListEntries returns the live entries whose path starts with prefix.
	ListEntries func(prefix string) iter.Seq2[index.Entry, error]
	// LookupGeneration returns the generation that published a content, or zero.
	LookupGeneration func(index.Hash) uint64
	LateDeltas       LateDeltas
	DpkgStatusPath   string
	// ScratchDirectory receives unnamed files.
	ScratchDirectory string
	Logger           *slog.Logger
}

// Statistics counts since the start of the process.
type Statistics struct {
	// BytesRebuilt is the size of the verified pieces that came from rebuilds.
	BytesRebuilt int64 `json:"bytes_rebuilt"`
	// BytesSaved is BytesRebuilt minus the bytes of the deltas that were downloaded for them.
	BytesSaved int64 `json:"bytes_saved_with_deltas"`
	// FailureTotal counts the packages of which a failure made the peer download any part.
	FailureTotal int64 `json:"rebuild_failure_total"`
	// PlainPackageTotal counts the packages that were rebuilt in the plain form. BytesRebuilt has their published size.
	PlainPackageTotal int64 `json:"plain_package_total"`
}

// Rebuilder is a [content.Downloader] that uses deltas. Its methods are safe for concurrent use.
type Rebuilder struct {
	Network
	config       Config
	installed    installedPackages
	reservations reservations
	workers      deltaworker.Pool
	// planRequests wakes Run.
	planRequests chan struct{}
	// progressCount grows while any job advances.
	progressCount atomic.Int64

	// mutex guards the fields below, and the packages in planner.
	mutex   sync.Mutex
	planner planner.Planner
	jobs    map[index.Hash]*job
	// wholeCount counts the downloads without a job. wholeBytes estimates the remainder of the awaited ones.
	wholeCount int
	wholeBytes int64
	// scratchBytes is the sum of the scratchBytes of all workers.
	scratchBytes int64
	// plainTimes holds the time of each recent rebuild of a plain form, by the hash of the published file.
	plainTimes map[index.Hash]time.Time
	statistics Statistics
	logTime    time.Time
}

// New returns a Rebuilder, which rebuilds only while [Rebuilder.Run] runs.
func New(config Config) *Rebuilder {
	workerCount := deltaworker.LimitThreadCount(min(runtime.GOMAXPROCS(0), maxWorkerCount), deltaworker.RebuildMemory)
	return &Rebuilder{
		Network: config.Network, config: config, installed: installedPackages{statusPath: config.DpkgStatusPath},
		planRequests: make(chan struct{}, 1), planner: planner.Planner{WorkerCount: workerCount},
		jobs: map[index.Hash]*job{}, plainTimes: map[index.Hash]time.Time{},
	}
}

// Statistics returns the current counters.
func (r *Rebuilder) Statistics() Statistics {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.statistics
}

// CountProgress returns a number that grows while the queue that holds contentHash advances, or zero if that
// content is not being rebuilt. A package has no pieces until its turn.
func (r *Rebuilder) CountProgress(contentHash index.Hash) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.jobs[contentHash] == nil {
		return 0
	}
	return int(r.progressCount.Load())
}

// PollProgress returns the finished share of the rebuild of contentHash, multiplied by the package's size.
// The caller waits for this package before any other, so a long time without progress acts like [Rebuilder.Prioritize].
func (r *Rebuilder) PollProgress(contentHash index.Hash) (doneBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	j := r.jobs[contentHash]
	if j == nil {
		return 0
	}
	if doneBytes = j.doneBytes.Load(); doneBytes != j.polledBytes || j.pollTime.IsZero() {
		j.polledBytes, j.pollTime = doneBytes, time.Now()
	} else if time.Since(j.pollTime) > content.PrioritizeDelay {
		j.plan.BlocksReader, j.pollTime = true, time.Now()
		j.needsPriority.Store(true)
	}
	return doneBytes
}

// Prioritize reports that a reader waits for a piece. For a package that has a job, the plan selects the pieces.
func (r *Rebuilder) Prioritize(key index.BlobKey, pieceIndex int) {
	r.mutex.Lock()
	hasJob := false
	for _, j := range r.jobs {
		if j.target.Key == key {
			hasJob, j.plan.BlocksReader = true, true
			j.needsPriority.Store(true)
		}
	}
	r.mutex.Unlock()
	if !hasJob {
		r.Network.Prioritize(key, pieceIndex)
	}
}

// updateState calls update with mutex held, and requests a new plan.
func (r *Rebuilder) updateState(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
	notify.SendSignal(r.planRequests)
}

// Fetch returns when the blob at location is complete and durable in the store.
func (r *Rebuilder) Fetch(ctx context.Context, location index.Location) error {
	if r.config.Mode == ModeOff {
		return r.Network.Fetch(ctx, location)
	}
	if ctx.Value(withoutDeltasKey{}) == nil {
		r.rebuildPackage(ctx, location, plainlist.Form{})
		if r.config.Store.IsComplete(location.SHA256) {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	// A download that has not ended is half complete on average. One in the background does not delay a client.
	var remainingBytes int64
	if isAwaited(ctx) {
		remainingBytes = location.Size / 2
	}
	r.countWholeDownload(1, remainingBytes)
	defer r.countWholeDownload(-1, -remainingBytes)
	return r.Network.Fetch(ctx, location)
}

// rebuildPackage returns when the package is complete or has no usable delta, or with its plain form.
func (r *Rebuilder) rebuildPackage(ctx context.Context, location index.Location, plain plainlist.Form) *PlainFile {
	pending := r.listPendingDeltas(location)
	if len(pending) > 0 {
		r.config.LateDeltas.FetchResults(ctx, pending)
	}
	form := delta.FormPublished
	if plain.Size > 0 {
		form = delta.FormPlain
	}
	for r.config.Mode != ModeOff && ctx.Err() == nil {
		if !isAwaited(ctx) && !r.waitForInstallation(ctx, location.SHA256) {
			break
		}
		var file *PlainFile
		var isFailed bool
		if len(pending) > 0 {
			pending = r.listPendingDeltas(location)
		}
		if chain, isFound := r.findChain(location, form); isFound {
			file, isFailed = r.runOrAwaitJob(ctx, location, chain, plain)
		} else if len(pending) > 0 && isAwaited(ctx) {
			isFailed = r.downloadUntilChain(ctx, location, form, pending)
		} else {
			break
		}
		if file != nil || isFailed || r.config.Store.IsComplete(location.SHA256) {
			return file
		}
	}
	return nil
}

// downloadUntilChain downloads the package at location until it is complete, or pending gives it a chain for form.
func (r *Rebuilder) downloadUntilChain(
	ctx context.Context, location index.Location, form delta.Form, pending []index.Entry,
) (isFailed bool) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		if r.waitForChain(ctx, location, form, pending) {
			cancel()
		}
	})
	pendingChain := chain{deltas: make([]chainDelta, 1), isPending: true}
	_, isFailed = r.runOrAwaitJob(ctx, location, pendingChain, plainlist.Form{})
	return isFailed
}

func isAwaited(ctx context.Context) bool { return demand.FromContext(ctx).Client != 0 }

func (r *Rebuilder) countWholeDownload(countChange int, byteChange int64) {
	r.updateState(func() {
		r.wholeCount += countChange
		r.wholeBytes += byteChange
	})
}

// runOrAwaitJob runs a job with the demand of ctx, or waits for the end of another caller's. A client replaces a
// background job, whose worker cannot regain its priority.
func (r *Rebuilder) runOrAwaitJob(
	ctx context.Context, location index.Location, chain chain, plain plainlist.Form,
) (_ *PlainFile, isFailed bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	j := newJob(r, location, chain, plain, cancel)
	j.plan.IsAwaited, j.plan.Position = isAwaited(ctx), demand.FromContext(ctx).Position

	r.mutex.Lock()
	previous := r.jobs[location.SHA256]
	isOwner := previous == nil || j.plan.IsAwaited && !previous.plan.IsAwaited
	if isOwner {
		r.jobs[location.SHA256] = j
	}
	r.mutex.Unlock()

	if !isOwner {
		select {
		case <-previous.done:
		case <-ctx.Done():
		}
		return nil, false
	}
	if previous != nil {
		previous.cancel()
		<-previous.done
	}
	r.updateState(func() { r.planner.Add(&j.plan, time.Now()) })
	err := j.run(ctx)
	isFailed = err != nil && ctx.Err() == nil
	if isFailed {
		j.reportFailure(err)
	}
	r.updateState(func() {
		r.planner.Remove(&j.plan)
		if r.jobs[location.SHA256] == j {
			delete(r.jobs, location.SHA256)
		}
	})
	close(j.done)
	return j.plainFile, isFailed
}

// Run plans the jobs until ctx ends.
func (r *Rebuilder) Run(ctx context.Context) {
	defer r.workers.CloseIdle()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.planRequests:
		case <-timer.C:
		}
		if delay := r.planJobs(time.Now()); delay > 0 {
			timer.Reset(delay)
		}
	}
}

// planJobs updates the plan and wakes the jobs that it concerns. It returns the delay of the next plan, or
// zero if nothing is being fetched.
func (r *Rebuilder) planJobs(now time.Time) time.Duration {
	receivedBytes := r.ReceivedBytes()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.planner.Update(now, r.wholeBytes)
	r.planner.Network.AddSample(now, receivedBytes, r.wholeCount > 0 || r.planner.CountRequestedBytes() > 0)
	if len(r.jobs) > 0 && now.Sub(r.logTime) >= time.Second {
		r.logTime = now
		r.config.Logger.Debug("rebuilds planned", append(r.planner.Describe(now), "other_bytes", r.wholeBytes)...)
	}
	for _, j := range r.jobs {
		isActive := slices.ContainsFunc(j.plan.Parts, func(part planner.Part) bool {
			return part.Request != planner.RequestNothing || part.State == planner.Running
		})
		if isActive || j.wasActive {
			notify.SendSignal(j.planChanges)
		}
		j.wasActive = isActive
	}
	switch {
	case len(r.jobs)+r.wholeCount == 0:
		return 0
	case len(r.jobs) == 0 && r.planner.Network.IsMeasured(now):
		return samplingInterval
	default:
		return planningInterval
	}
}
