package exchange

import (
	"context"
	"errors"
	"slices"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/mirror"
	"pkgswarm/internal/transfer/scheduler"
)

func (e effects) FetchFromServer(request *scheduler.ServerRequest) {
	d := e.downloads[request.Key]
	ctx := mirror.AllowInterruption(d.ctx)
	// A waiter that permits plain HTTP would reveal the file's name by its own download.
	if len(d.waiters) > 0 && !slices.ContainsFunc(d.waiters, func(w *waiter) bool { return !w.requiresTLS }) {
		ctx = mirror.RequireTLS(ctx)
	}
	if request.UsesSpareCapacity {
		ctx = mirror.UseSpareCapacity(ctx)
	}
	e.stats.ServerTransferCount++
	e.workers.Go(func() {
		err := d.useFile(func() error { return e.fetchFromServer(ctx, d, request) })
		if err != nil && ctx.Err() == nil {
			e.config.Logger.Debug("server request failed",
				"paths", d.location.Paths, "from_origin", request.FromOrigin, "error", err)
		}
		e.postEvent(func() { e.finishServerRequest(d, request, err) })
	})
}

func (e *Exchange) fetchFromServer(ctx context.Context, d *download, request *scheduler.ServerRequest) error {
	source := mirror.Mirrors
	if request.FromOrigin {
		source = mirror.Origin
	}
	onPiece := func(pieceIndex int) {
		e.postEvent(func() {
			if request.UsesSpareCapacity {
				_, length := d.location.PieceRange(pieceIndex)
				e.stats.BytesFromSpareMirrors += int64(length)
			}
			e.scheduler.HandleServerPiece(request, pieceIndex)
		})
	}
	location := d.location
	if request.IsRetry || (request.UsesSpareCapacity && location.IsRetired) {
		// Without a generation, the pool asks the mirrors that it assumes to be stale too, and a miss marks none.
		location.Generation = 0
	}
	return e.config.Servers.FetchPieces(ctx, source, location, d.file, request.FirstPiece, request.PieceCount, onPiece)
}

func (e *Exchange) finishServerRequest(d *download, request *scheduler.ServerRequest, err error) {
	e.stats.ServerTransferCount--
	d.serverErr = err
	switch {
	case err == nil:
		e.scheduler.HandleServerResult(request, scheduler.ServerDelivered)
	case errors.Is(err, mirror.ErrInterrupted):
		e.scheduler.HandleServerResult(request, scheduler.ServerInterrupted)
	case errors.Is(err, mirror.ErrTLSRequired) && !e.config.ForbidsOriginSession:
		if request.FromOrigin {
			e.scheduler.RequireOriginSession(request)
		}
		e.scheduler.HandleServerResult(request, scheduler.ServerExcluded)
		if e.scheduler.IsOriginSessionOverdue(request) {
			d.cancelWaitersWithMirror(ErrNoOriginSession)
		}
	case errors.Is(err, mirror.ErrNotFound):
		e.scheduler.HandleServerResult(request, scheduler.ServerNotFound)
	case errors.Is(err, mirror.ErrBusy):
		e.scheduler.HandleServerResult(request, scheduler.ServerBusy)
	case errors.Is(err, mirror.ErrUnavailable):
		e.scheduler.HandleServerResult(request, scheduler.ServerFailed)
		if e.scheduler.IsOriginOverdue(request) {
			d.cancelWaitersWithMirror(ErrNoOriginSession)
		}
	default:
		// The store failed, or d has ended. StopDownload releases the request.
		e.finishDownload(d, err)
	}
}

// reportServerBytes tells the scheduler about data that does not form a piece yet.
func (e *Exchange) reportServerBytes() {
	byteCount := e.countServerBytes()
	if byteCount-e.reportedServerBytes >= index.MinPieceSize/2 {
		e.reportedServerBytes = byteCount
		e.scheduler.HandleServerBytes()
	}
}

func (e *Exchange) countServerBytes() int64 {
	if servers := e.config.Servers; servers != nil {
		return servers.BytesReceived(mirror.Mirrors) + servers.BytesReceived(mirror.Origin)
	}
	return 0
}
