package scheduler

import (
	"slices"
	"time"
)

// indexMirrorDelay keeps the lease holder of an index update from waiting for a hanging mirror while the origin
// delivers.
const indexMirrorDelay = 2 * time.Second

// startIndexMirrorDelay directs the first requests for an index update to the origin.
func (s *Scheduler) startIndexMirrorDelay(d *download) {
	prefersMirrors := d.hasClient() && (s.haveMirrorsDeliveredInWait() || s.now < s.servers.indexDelayResumesAt)
	if d.servers.isIndexUpdate && s.tracker.connected && !prefersMirrors {
		d.servers.mirrorRetryAt, d.servers.hasSkippedMirrors = s.now+indexMirrorDelay, true
	}
}

// expireIndexMirrorDelay lets the mirrors deliver an index update for which only a silent
// origin was asked. The requests to the origin stay open, because the mirrors may lack the index.
func (s *Scheduler) expireIndexMirrorDelay(d *download) {
	f := &d.servers
	if !f.hasSkippedMirrors {
		return
	}
	timeout, progressAt := indexMirrorDelay, max(d.startedAt, d.lastPieceAt, f.requestedAt)
	if d.hasClient() && !s.servers.isSlow {
		timeout = minStallTime
	}
	if s.servers.mirrorPieceAt < d.startedAt {
		// On a slow link, the origin's bytes take seconds to form a piece.
		progressAt = max(progressAt, s.servers.deliveredAt)
	}
	isOriginRequest := func(request *ServerRequest) bool { return request.download == d && request.FromOrigin }
	awaitsSession := d.lease.hasPieces() && s.now < f.mirrorRetryAt
	if s.now-progressAt < timeout || !awaitsSession && !slices.ContainsFunc(s.servers.requests, isOriginRequest) {
		return
	}
	f.mirrorRetryAt, f.hasSkippedMirrors, f.isDelivering = 0, false, false
	s.servers.indexDelayResumesAt = s.now + indexMirrorDelay
	for _, request := range s.servers.requests {
		if isOriginRequest(request) {
			request.refund()
			request.refund, request.isHedged, request.isHedgedByMirrors = func() {}, true, true
			f.hedgedOriginCount++
			for pieceIndex := request.FirstPiece; pieceIndex < request.FirstPiece+request.PieceCount; pieceIndex++ {
				d.releasePiece(pieceIndex)
			}
		}
	}
}
