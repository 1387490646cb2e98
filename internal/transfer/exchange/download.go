package exchange

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/mirror"
	"pkgswarm/internal/transfer/scheduler"
)

// maxFetchAttempts limits the restarts of a download whose stored pieces turn out corrupt.
const maxFetchAttempts = 3

// download is one blob in transfer, shared by all Fetch calls for it.
type download struct {
	// Immutable.
	location index.Location
	file     *store.File
	// ctx ends with the download. Its cause is errComplete or the failure.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// fileLock is held for reading during each use of file, and for writing to release it.
	fileLock sync.RWMutex

	// waiterCount is owned by the event loop. It is zero for a relay.
	waiterCount int
}

var errComplete = errors.New("download complete")

// useFile calls use unless the download has ended.
func (d *download) useFile(use func() error) error {
	d.fileLock.RLock()
	defer d.fileLock.RUnlock()
	if err := d.ctx.Err(); err != nil {
		return err
	}
	return use()
}

// Fetch returns when the blob at location is complete and durable in the store.
// It returns an error wrapping [ErrUnavailable] if nobody delivers the blob.
func (e *Exchange) Fetch(ctx context.Context, location index.Location) error {
	select {
	case e.downloadSlots <- struct{}{}:
		defer func() { <-e.downloadSlots }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for attempt := 1; ; attempt++ {
		err := e.fetchOnce(ctx, location)
		if err == nil {
			return nil
		}
		// A caller gets ErrRelayIdle if it joins a relay that the scheduler has just ended.
		isRetryable := errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrMissing) || errors.Is(err, scheduler.ErrRelayIdle)
		if attempt == maxFetchAttempts || !isRetryable {
			return fmt.Errorf("fetch blob %s: %w", location.SHA256, err)
		}
	}
}

func (e *Exchange) fetchOnce(ctx context.Context, location index.Location) error {
	file, err := e.config.Store.Acquire(location.Blob)
	if err != nil {
		return err
	}
	if file.IsComplete() || location.Size == 0 {
		defer file.Release()
		return file.Commit()
	}
	joined := make(chan *download, 1)
	if !e.postEvent(func() { joined <- e.joinDownload(location, file) }) {
		file.Release()
		return ErrStopped
	}
	d := <-joined
	select {
	case <-ctx.Done():
		e.postEvent(func() {
			if d.waiterCount--; d.waiterCount == 0 {
				e.finishDownload(d, context.Canceled)
			}
		})
		return context.Cause(ctx)
	case <-d.ctx.Done():
	}
	if err := context.Cause(d.ctx); !errors.Is(err, errComplete) {
		return err
	}
	if d.location.SHA256 != location.SHA256 {
		return fmt.Errorf("key %d was in use for blob %s: %w", location.Key, d.location.SHA256, store.ErrMissing)
	}
	return nil
}

// joinDownload adds a waiter to the download of location. It takes ownership of file.
func (e *Exchange) joinDownload(location index.Location, file *store.File) *download {
	d := e.downloads[location.Key]
	if d == nil {
		d = e.addDownload(location, file)
	} else {
		file.Release()
	}
	if d.waiterCount++; d.waiterCount == 1 {
		e.scheduleDownload(d)
	}
	return d
}

func (e *Exchange) startRelay(key index.BlobKey) {
	if e.downloads[key] != nil || !e.scheduler.CanRelay() {
		return
	}
	if location, found := e.config.ResolveKey(key); found {
		if file, err := e.config.Store.AcquireForRelay(location.Blob); err == nil {
			e.scheduleDownload(e.addDownload(location, file))
		}
	}
}

func (e *Exchange) addDownload(location index.Location, file *store.File) *download {
	d := &download{location: location, file: file}
	d.ctx, d.cancel = context.WithCancelCause(e.ctx)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.downloads[location.Key] = d
	return d
}

func (e *Exchange) scheduleDownload(d *download) {
	var stored bitset.BitSet
	for pieceIndex := range d.location.PieceCount() {
		if d.file.HasPiece(pieceIndex) {
			stored.Set(uint(pieceIndex))
		}
	}
	e.scheduler.StartDownload(scheduler.Download{
		Blob: d.location.Blob, Stored: &stored, IsRetired: d.location.IsRetired,
		HasPieceHashes: d.file.PieceHashes() != nil, Relay: d.waiterCount == 0,
	})
}

// finishDownload ends d and wakes its waiters. A nil err means that the blob is durable.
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
	e.config.Logger.Debug("download ended", append(e.scheduler.DescribeDownload(key), "key", key, "error", err)...)
	e.scheduler.StopDownload(key, err == nil)
	// A caller of Fetch sees the download's bytes in Stats.
	e.publishStats()
	if err == nil {
		err = errComplete
	}
	d.cancel(err)
	e.workers.Go(func() {
		d.fileLock.Lock()
		defer d.fileLock.Unlock()
		d.file.Release()
	})
}

func (e *Exchange) fetchFromServer(d *download, request *scheduler.ServerRequest) {
	source := mirror.Mirrors
	if request.FromOrigin {
		source = mirror.Origin
	}
	err := d.useFile(func() error {
		return e.config.Servers.FetchPieces(d.ctx, source, d.location, d.file, request.FirstPiece, request.PieceCount, func(pieceIndex int) {
			e.postEvent(func() { e.scheduler.HandleServerPiece(request, pieceIndex) })
		})
	})
	if err != nil && d.ctx.Err() == nil {
		e.config.Logger.Debug("server request failed", "paths", d.location.Paths, "from_origin", request.FromOrigin, "error", err)
	}
	e.postEvent(func() {
		switch {
		case err == nil:
			e.scheduler.HandleServerResult(request, scheduler.ServerDelivered)
		case errors.Is(err, mirror.ErrNotFound):
			e.scheduler.HandleServerResult(request, scheduler.ServerNotFound)
		case errors.Is(err, mirror.ErrUnavailable):
			e.scheduler.HandleServerResult(request, scheduler.ServerFailed)
		default:
			// StopDownload releases the request.
			e.finishDownload(d, err)
		}
	})
}
