package exchange

import (
	"errors"
	"slices"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/mirror"
	"pkgswarm/internal/transfer/scheduler"
)

// buildPoolRequest translates a request of the scheduler for d.
func (e *Exchange) buildPoolRequest(d *download, request *scheduler.ServerRequest) mirror.Request {
	poolRequest := mirror.Request{
		Source: mirror.Mirrors, Location: d.location, File: d.file,
		FirstPiece: request.FirstPiece, PieceCount: request.PieceCount,
		OnPiece: func(pieceIndex int) {
			e.postEvent(func() { e.scheduler.HandleServerPiece(request, pieceIndex) })
		},
		OnLatency: func(latency, maxRoundTrip time.Duration) {
			e.postEvent(func() { e.scheduler.HandleServerLatency(request, latency, maxRoundTrip) })
		},
		// A waiter that permits plain HTTP would reveal the file's name by its own download.
		RequiresTLS: len(d.waiters) > 0 &&
			!slices.ContainsFunc(d.waiters, func(w *waiter) bool { return !w.requiresTLS }),
		UsesSpareCapacity: request.UsesSpareCapacity,
		EndsAtFirstMiss:   request.EndsAtFirstMiss,
		IgnoresStalls:     request.IgnoresStalls,
		IsInterruptible:   true,
		IgnoresMisses:     request.IsRetry || (request.UsesSpareCapacity && d.location.IsRetired),
	}
	if request.FromOrigin {
		poolRequest.Source = mirror.ContentServers
	} else if request.IsLastResort() {
		poolRequest.LastResort = &d.lastResort
	}
	return poolRequest
}

func (e effects) FetchFromServer(request *scheduler.ServerRequest) {
	d := e.downloads[request.Key]
	poolRequest := e.buildPoolRequest(d, request)
	e.stats.ServerTransferCount++
	e.workers.Go(func() {
		err := d.useFile(func() error { return e.config.Servers.FetchPieces(d.ctx, poolRequest) })
		if err != nil && d.ctx.Err() == nil {
			e.config.Logger.Debug("server request failed",
				"paths", d.location.Paths, "from_origin", request.FromOrigin, "error", err)
		}
		e.postEvent(func() { e.finishServerRequest(d, request, err) })
	})
}

func (e *Exchange) finishServerRequest(d *download, request *scheduler.ServerRequest, err error) {
	e.stats.ServerTransferCount--
	d.serverErr = err
	hasExcludedServer := errors.Is(err, mirror.ErrTLSRequired) && e.scheduler.MayUseOriginSession(request)
	if hasExcludedServer && request.FromOrigin {
		e.scheduler.RequireOriginSession(request)
	}
	if errors.Is(err, mirror.ErrDenied) {
		e.scheduler.HandleServerDenial(request)
	}
	switch {
	case err == nil:
		e.scheduler.HandleServerResult(request, scheduler.ServerDelivered)
	case errors.Is(err, mirror.ErrInterrupted):
		e.scheduler.HandleServerResult(request, scheduler.ServerInterrupted)
	case hasExcludedServer && errors.Is(err, mirror.ErrNotFound):
		e.scheduler.HandleServerResult(request, scheduler.ServerExcluded)
		if e.scheduler.IsOriginSessionOverdue(request) {
			d.cancelWaitersWithMirror(ErrNoOriginSession)
		}
	case errors.Is(err, mirror.ErrNotFound):
		e.scheduler.HandleServerResult(request, scheduler.ServerNotFound)
	case errors.Is(err, mirror.ErrPending) && request.FromOrigin:
		e.scheduler.HandleServerResult(request, scheduler.ServerPending)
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
		return servers.BytesReceived(mirror.Mirrors) + servers.BytesReceived(mirror.ContentServers)
	}
	return 0
}
