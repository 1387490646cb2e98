package exchange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/demand"
	"pkgswarm/internal/transfer/mirror"
	"pkgswarm/internal/transfer/scheduler"
)

const (
	// maxFetchAttempts limits the restarts of a download whose stored pieces turn out corrupt.
	maxFetchAttempts = 3
	// maxStartingRelays limits the relays that wait for the disk before they start.
	maxStartingRelays = 16
	// maxCachedBytes is the size of all relayed and partial files from which the peer accepts no more cached copies.
	maxCachedBytes = 1 << 30
	// A long transfer that cannot be resumed outlives a canceled Fetch by rejoinTimeout,
	// because the gateway makes its client repeat a request that has had no data for long.
	rejoinTimeout = 15 * time.Second
)

// download is one blob in transfer, shared by all Fetch calls for it. It owns a store file, a
// slot, its waiters and its server requests. Only [Exchange.finishDownload] releases them.
type download struct {
	// Immutable.
	location index.Location
	file     *store.File
	// ctx ends with the download. Its cause is errComplete or the failure.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// fileLock is held for reading during each use of file, and for writing to release it.
	fileLock sync.RWMutex
	// hasPeerSource is the scheduler's answer at the last check for stalls.
	hasPeerSource atomic.Bool

	// The remaining fields are owned by the event loop. A relay has no waiters and no slot.
	waiters []*waiter
	hasSlot bool
	// isScheduled is set once the scheduler has the download. A relay stays scheduled while it waits for a slot.
	isScheduled bool
	// exceedsCacheLimit is set for a relay that acquireForCache has refused.
	exceedsCacheLimit bool
	// serverErr is the result of the last server request.
	serverErr  error
	lastResort mirror.LastResort
	// loggedCause is the cause of the last stall that was logged.
	loggedCause scheduler.StallCause
}

var errComplete = errors.New("download complete")

// useFile calls use unless the download has ended.
func (d *download) useFile(use func() error) error {
	if err := d.ctx.Err(); err != nil {
		// The release of the file may hold fileLock while it waits for the disk.
		return err
	}
	d.fileLock.RLock()
	defer d.fileLock.RUnlock()
	if err := d.ctx.Err(); err != nil {
		return err
	}
	return use()
}

// Fetch returns when the blob at location is complete and durable in the store. It returns an
// error wrapping [ErrUnavailable] or [ErrUnreachable] if nobody delivers the blob. The values that package demand
// stores in ctx set the download's priority, and restrict its servers.
func (e *Exchange) Fetch(ctx context.Context, location index.Location) error {
	for attempt := 1; ; attempt++ {
		err := e.fetchOnce(ctx, location)
		if err == nil {
			return nil
		}
		isDataLoss := errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrMissing)
		// A caller gets ErrRelayIdle if it joins a relay that the scheduler has just ended.
		isRetryable := isDataLoss || errors.Is(err, scheduler.ErrRelayIdle)
		if attempt == maxFetchAttempts || !isRetryable {
			return fmt.Errorf("fetch blob %s: %w", location.SHA256, err)
		}
	}
}

func (e *Exchange) fetchOnce(ctx context.Context, location index.Location) error {
	acquire := e.config.Store.Acquire
	if demand.IsIntermediate(ctx) {
		acquire = e.config.Store.AcquireForRelay
	}
	file, err := acquire(location.Blob)
	if err != nil {
		return err
	}
	if file.IsComplete() || location.Size == 0 {
		defer file.Release()
		return file.Commit()
	}
	if e.config.OnFetch != nil {
		e.config.OnFetch()
	}
	w := newWaiter(ctx)
	if demand.HasClientMirror(ctx) {
		ctx, w.cancelForMirror = context.WithCancelCause(ctx)
		defer w.cancelForMirror(nil)
	}
	joined := make(chan *download, 1)
	if !e.postEvent(func() { joined <- e.joinDownload(location, file, w) }) {
		file.Release()
		return ErrStopped
	}
	d, joinTime := <-joined, time.Now()
	if d == nil {
		return fmt.Errorf("key %d is in use for the download of another blob", location.Key)
	}
	select {
	case <-ctx.Done():
		leave := func() { e.postEvent(func() { e.leaveDownload(d, w) }) }
		if time.Since(joinTime) > 2*rejoinTimeout && e.CountUnverifiedPieces(location.SHA256) > 0 {
			time.AfterFunc(rejoinTimeout, leave)
		} else {
			leave()
		}
		return context.Cause(ctx)
	case <-d.ctx.Done():
	}
	if err := context.Cause(d.ctx); !errors.Is(err, errComplete) {
		return err
	}
	return nil
}

// CountUnverifiedPieces is [mirror.Pool.CountUnverifiedPieces] for the exchange's servers.
func (e *Exchange) CountUnverifiedPieces(content index.Hash) int {
	if e.config.Servers == nil {
		return 0
	}
	return e.config.Servers.CountUnverifiedPieces(content)
}

// joinDownload adds w to the download of location. It takes ownership of file.
// It returns nil if the key's download has other content.
func (e *Exchange) joinDownload(location index.Location, file *store.File, w *waiter) *download {
	d, _ := e.addDownload(location, file)
	if d.location.SHA256 != location.SHA256 {
		return nil
	}
	d.waiters = append(d.waiters, w)
	e.slots.addWaiter(w)
	if d.hasSlot {
		e.scheduler.SetDemand(location.Key, e.slots.selectDemand(d))
	} else if e.slots.requestSlot(d) {
		e.scheduleDownload(d)
	}
	return d
}

func (e *Exchange) leaveDownload(d *download, w *waiter) {
	if e.downloads[d.location.Key] != d {
		return
	}
	d.waiters = slices.DeleteFunc(d.waiters, func(other *waiter) bool { return other == w })
	e.slots.removeWaiter(w)
	if len(d.waiters) == 0 {
		e.finishDownload(d, context.Canceled)
	} else {
		e.scheduler.SetDemand(d.location.Key, e.slots.selectDemand(d))
	}
}

// startRelay acquires the file of a relay on a worker, because that reads the catalog and may evict files.
func (e *Exchange) startRelay(key index.BlobKey, isCached bool) {
	if e.downloads[key] != nil || e.startingRelays[key] || len(e.startingRelays) == maxStartingRelays {
		return
	}
	e.startingRelays[key] = true
	e.postEvent(func() {
		if e.ctx.Err() == nil && e.scheduler.CanRelay() {
			e.workers.Go(func() { e.acquireRelay(key, isCached) })
		} else {
			delete(e.startingRelays, key)
		}
	})
}

func (e *Exchange) acquireRelay(key index.BlobKey, isCached bool) {
	defer e.postEvent(func() { delete(e.startingRelays, key) })
	location, isFound := e.config.ResolveKey(key)
	if !isFound {
		return
	}
	// Any relay may continue as a cached copy, so each is checked against that limit.
	file, err := e.acquireForCache(location.Blob)
	exceedsCacheLimit := errors.Is(err, store.ErrNoSpace)
	if exceedsCacheLimit && !isCached {
		file, err = e.config.Store.AcquireForRelay(location.Blob)
	}
	if err != nil {
		return
	}
	isPosted := e.postEvent(func() {
		if !e.scheduler.CanRelay() {
			e.workers.Go(file.Release)
		} else if d, isNew := e.addDownload(location, file); isNew {
			d.exceedsCacheLimit = exceedsCacheLimit
			e.scheduleDownload(d)
		}
	})
	if !isPosted {
		file.Release()
	}
}

// acquireForCache returns [store.ErrNoSpace] if blob would exceed maxCachedBytes or need an eviction.
func (e *Exchange) acquireForCache(blob index.Blob) (*store.File, error) {
	e.cacheMutex.Lock()
	defer e.cacheMutex.Unlock()
	if e.config.Store.SumRelayedAndPartialBytes()+blob.Size > maxCachedBytes || !e.config.Store.HasRoom(blob.Size) {
		return nil, store.ErrNoSpace
	}
	return e.config.Store.AcquireForRelay(blob)
}

// addDownload returns the download of location, which it creates if necessary. It takes ownership of file.
func (e *Exchange) addDownload(location index.Location, file *store.File) (d *download, isNew bool) {
	if d = e.downloads[location.Key]; d != nil {
		e.workers.Go(file.Release)
		return d, false
	}
	d = &download{location: location, file: file}
	d.ctx, d.cancel = context.WithCancelCause(e.ctx)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.downloads[location.Key] = d
	return d, true
}

func (e *Exchange) scheduleDownload(d *download) {
	d.isScheduled = true
	var stored bitset.BitSet
	for pieceIndex := range d.location.PieceCount() {
		if d.file.HasPiece(pieceIndex) {
			stored.Set(uint(pieceIndex))
		}
	}
	e.scheduler.StartDownload(scheduler.Download{
		Blob: d.location.Blob, Stored: &stored, IsRetired: d.location.IsRetired,
		HasPieceHashes: d.file.HasPieceHashes(), Relay: len(d.waiters) == 0,
		ExceedsCacheLimit: d.exceedsCacheLimit, IsIndex: d.isIndex(), Demand: e.slots.selectDemand(d),
	})
	for firstIndex, endIndex := range iterateRuns(e.reservations[d.location.Key]) {
		e.scheduler.ReservePieces(d.location.Key, firstIndex, endIndex)
	}
}

// finishDownload ends d, releases all that it owns and wakes its waiters. A nil err means that the blob is durable.
func (e *Exchange) finishDownload(d *download, err error) {
	key := d.location.Key
	if e.downloads[key] != d {
		return
	}
	if d.file.IsComplete() {
		// A reader of the file sees the commit first, and may cancel its fetch.
		err = nil
	}
	e.mutex.Lock()
	delete(e.downloads, key)
	e.mutex.Unlock()
	if d.isScheduled {
		e.config.Logger.Debug("download ended", append(e.scheduler.DescribeDownload(key), "key", key, "error", err)...)
		e.scheduler.StopDownload(key, err == nil)
	} else if err == nil {
		e.scheduler.AddComplete(d.location.Blob)
	}
	if next := e.slots.releaseDownload(d); next != nil {
		e.scheduleDownload(next)
	}
	// A caller of Fetch sees the download's bytes in Stats.
	e.publishStats()
	if err == nil {
		e.recordCompletion(d.location.Blob)
		err = errComplete
	}
	d.cancel(err)
	e.workers.Go(func() {
		d.fileLock.Lock()
		defer d.fileLock.Unlock()
		d.file.Release()
	})
}
