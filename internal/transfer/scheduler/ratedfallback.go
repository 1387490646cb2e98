package scheduler

import (
	"slices"

	"pkgswarm/internal/transfer/pacer"
)

// No tracker may block the fallback, so the node itself keeps the mirrors' signed rates while a peer delivers the blob
// too. A slow peer gains nothing by that: at minProgressRate, it could prevent the fallback.

const minRatedFallbackRate = 2 * minProgressRate

// keepsMirrorRates is false once a request within the rates has failed, so that every server is tried.
func (s *Scheduler) keepsMirrorRates(d *download) bool {
	rates := s.mirrorPolicy.Rates
	return len(rates) > 0 && !slices.Contains(rates, 0) && d.servers.spareRetryAt == 0 && !s.IsMirror &&
		d.lastOfferer != nil && d.lastOfferer.hasDelivered && s.now-d.lastOfferer.lastPieceAt < maxFallbackDelay
}

// planRatedFallback fills request with up to pieceLimit pieces, if this downloader's share of the rates permits that.
func (s *Scheduler) planRatedFallback(pieceLimit int, request *ServerRequest) {
	d, allowedAt := request.download, &s.servers.ratedFallbackAt
	if s.now < *allowedAt {
		return
	}
	rate := max(s.mirrorPolicy.estimateCapacity()/float64(1+d.countOtherDownloaders()), minRatedFallbackRate)
	request.FirstPiece, request.PieceCount = s.findMissingRun(d, min(pieceLimit, int(rate)/d.PieceSize()+1))
	request.UsesSpareCapacity = true
	size := min(int64(request.PieceCount*d.PieceSize()), d.Size)
	*allowedAt = max(*allowedAt, s.now-activeMaintenanceInterval) + pacer.ComputeTransferTime(size, rate)
}
