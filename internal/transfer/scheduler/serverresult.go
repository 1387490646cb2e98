package scheduler

import (
	"slices"

	"pkgswarm/internal/transfer/pacer"
)

// HandleServerPiece reports a verified and stored piece of request.
func (s *Scheduler) HandleServerPiece(request *ServerRequest, pieceIndex int) {
	if d := request.download; !d.ended {
		d.servers.failingSince, d.servers.isDelivering = 0, true
		if size := s.recordPiece(d, pieceIndex); size > 0 {
			s.servers.rate.Add(s.now, size)
			s.servers.deliveredAt = s.now
			s.recordNetworkBytes(size)
			if !request.FromOrigin {
				s.spare.mirrorBytes += int64(size)
				s.servers.mirrorPieceAt = s.now
			}
			if !request.UsesSpareCapacity {
				d.markScarce(pieceIndex)
			}
		}
		request.outstandingBytes -= d.pieceLength(pieceIndex)
	}
}

// HandleServerResult reports the end of request.
func (s *Scheduler) HandleServerResult(request *ServerRequest, result ServerResult) {
	d := request.download
	f := &d.servers
	f.requestCount--
	slowTime := pacer.ComputeTransferTime(int64(request.PieceCount*d.PieceSize()), minProgressRate)
	s.servers.isSlow = result == ServerDelivered && s.now-request.sentAt > max(slowTime, serverWindowTime)
	s.servers.requests = slices.DeleteFunc(s.servers.requests, func(r *ServerRequest) bool { return r == request })
	defer s.fillServerRequests()
	for pieceIndex := request.FirstPiece; pieceIndex < request.FirstPiece+request.PieceCount && !d.ended; pieceIndex++ {
		if result == ServerDelivered {
			s.recordPiece(d, pieceIndex)
		} else {
			d.releasePiece(pieceIndex)
		}
	}
	if d.ended {
		return
	}
	if result != ServerDelivered {
		request.refund()
		s.spare.wereMirrorsIdle = s.spare.wereMirrorsIdle || result == ServerNotFound
		f.isDelivering = false
		switch {
		case request.UsesSpareCapacity:
			s.handleSpareFailure(d, result)
		case request.FromOrigin:
			s.handleOriginMiss(d, result)
		case result == ServerBusy && s.now-max(d.startedAt, s.servers.mirrorPieceAt) < maxFallbackDelay:
			f.retryAt = s.now + s.drawDuration(serverRetryInterval/2, serverRetryInterval)
		default:
			s.handleMirrorMiss(d)
		}
	}
	s.maintainOriginSession(d)
	s.maintainRequest(d)
}

func (s *Scheduler) handleMirrorMiss(d *download) {
	d.servers.mirrorRetryAt = s.now + mirrorRetryInterval
	if d.lease.hasPieces() && !d.servers.hasOriginAccess {
		s.requestSources(d, 0, false)
	}
	s.grantOriginAccess(d)
	if n := s.origin.neighbor; n != nil && d.servers.hasOriginAccess {
		s.reportProgress(n, d)
	}
}

// handleOriginMiss schedules another round of servers, or ends a download that nobody serves.
func (s *Scheduler) handleOriginMiss(d *download, result ServerResult) {
	f := &d.servers
	f.mirrorRetryAt, f.retryAt = 0, s.now+s.drawDuration(serverRetryInterval/2, serverRetryInterval)
	if f.failingSince == 0 {
		f.failingSince = s.now
	}
	// Servers that fail while other data arrives are probably overloaded rather than unreachable.
	timeout, progressAt := unreachableTimeout, s.downlink.lastPieceAt
	if !d.isOnlyDownloader() {
		timeout = 2 * starvationTimeout
	}
	if result == ServerNotFound {
		timeout, progressAt = maxFallbackDelay, d.lastPieceAt
		if d.request.holderCount == 0 && len(d.sources) == 0 {
			timeout = serverRetryInterval
		}
	}
	if s.now-max(f.failingSince, progressAt) >= timeout {
		s.endDownload(d, ErrUnavailable)
	}
}

// expireServerRequests lets neighbors deliver what silent servers withhold. The origin's
// session may deliver a lease then. A request continues until its own timeout.
func (s *Scheduler) expireServerRequests() {
	isSilent := false
	for _, request := range s.servers.requests {
		request.releaseIfOvertaken()
		d := request.download
		timeout := stallThreshold + pacer.ComputeTransferTime(int64(d.PieceSize()), minProgressRate)
		isOverdue := s.now-max(request.sentAt, s.servers.deliveredAt) >= timeout
		isSilent = isSilent || isOverdue
		if d.ended || request.isHedged || !isOverdue {
			continue
		}
		request.isHedged, d.servers.isDelivering = true, false
		for pieceIndex := request.FirstPiece; pieceIndex < request.FirstPiece+request.PieceCount; pieceIndex++ {
			d.releasePiece(pieceIndex)
		}
		if !request.UsesSpareCapacity {
			s.grantOriginAccess(d)
		}
	}
	for _, d := range s.downloads.values {
		if isSilent && d.lease.hasPieces() {
			s.grantOriginAccess(d)
		}
	}
}
