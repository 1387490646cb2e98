package scheduler

import (
	"math"
	"time"

	"pkgswarm/internal/format/index"
)

const (
	// maxFallbackDelay is the longest time without progress from any session before servers are used without a lease.
	maxFallbackDelay = 10 * time.Second
	// starvationTimeout is the same for one download while others progress.
	starvationTimeout = 45 * time.Second
	// mirrorRetryInterval is the time for which a download avoids the mirrors after a miss.
	mirrorRetryInterval = 10 * time.Second
	// serverRetryInterval is the pause after both the mirrors and the origin have failed.
	serverRetryInterval = time.Second
	// unreachableTimeout is the time for which a download retries servers that do not answer.
	unreachableTimeout = 20 * time.Second

	// Limits of the concurrent server requests of a node, of those without a lease, and of one download.
	maxServerRequests      = 16
	maxUnleasedRequests    = 4
	maxRequestsPerDownload = 4
	// A request covers requestTime at the measured server rate, and at least minRequestSize.
	minRequestSize = 256 << 10
	requestTime    = 500 * time.Millisecond
)

// ServerRequest is an HTTP request for consecutive pieces.
type ServerRequest struct {
	Key index.BlobKey
	// FromOrigin selects the origin instead of the mirrors.
	FromOrigin bool
	// UsesSpareCapacity is set if the request only shortens a client's wait. Its failure does not lead to the origin.
	UsesSpareCapacity bool
	FirstPiece        int
	PieceCount        int

	download *download
	sentAt   time.Duration
	// isHedged is set once sessions may deliver the same pieces.
	isHedged bool
	// refund returns the request's part of the lease.
	refund func()
}

// ServerResult is the outcome of a ServerRequest.
type ServerResult int

// The outcomes of a ServerRequest.
const (
	ServerDelivered ServerResult = iota
	// ServerNotFound means that the server answered that it lacks the blob.
	ServerNotFound
	ServerFailed
	// ServerBusy means that the mirrors work but refuse more requests at present.
	ServerBusy
)

// serverState holds the totals of all server requests.
type serverState struct {
	requests []*ServerRequest
	rate     rateMeter
	// forwardedAt is when the uplink will have forwarded the leased pieces requested so far.
	forwardedAt time.Duration
}

// fallbackState is one download's use of servers.
type fallbackState struct {
	hasOriginAccess bool
	// isIndexUpdate is set for a small blob that starts with an index object. Every upgrade
	// waits for it and no mirror has it yet, so all peers with origin access take a whole copy.
	isIndexUpdate bool
	// asksForResend and reportedSubscriberCount are what the origin was last told.
	asksForResend           bool
	reportedSubscriberCount int
	isMissingAtOrigin       bool
	requestCount            int
	// isDelivering is set if a server has sent a piece since the last failure.
	isDelivering bool
	// jitter, from 0 to 1, spreads the deadlines of the peers that wait for the same blob.
	jitter        float64
	mirrorRetryAt time.Duration
	retryAt       time.Duration
	// failingSince is the time of the first of the consecutive failures at the origin, or zero.
	failingSince time.Duration
}

// isLeftToHolders reports whether d uses the origin only if its holders deliver nothing.
func (d *download) isLeftToHolders() bool { return d.isRetired && d.request.holderCount > 0 }

// isOverdue reports whether d has waited for sessions so long that it may use
// servers without a lease. Only verified bytes extend the wait, so no tracker
// or peer can block the fallback.
func (s *Scheduler) isOverdue(d *download) bool {
	low, high := 4*time.Second, maxFallbackDelay
	switch {
	case !s.tracker.connected && len(s.neighbors.values) == 0:
		return true
	case !s.tracker.connected && d.subscriberTotal == 0:
		low, high = 500*time.Millisecond, 2*time.Second
	case !s.tracker.connected:
		low, high = 500*time.Millisecond, 5*time.Second
	case d.isLeftToHolders():
		low = maxFallbackDelay - time.Second
	case d.request.answered && d.request.downloaderCount == 0 && d.subscriberTotal == 0:
		low, high = 3*time.Second, 4*time.Second
	}
	// The square root makes early deadlines rare: the first peer to fetch a blob supplies the others.
	delay := low + time.Duration(math.Sqrt(d.fallback.jitter)*float64(high-low))
	return s.now-max(s.downlink.progressAt, d.startedAt) >= delay ||
		(s.now-d.awaitedAt >= starvationTimeout && d.isAwaited()) ||
		s.now-max(d.progressAt, s.downlink.busyAt) >= starvationTimeout+delay
}

// maintainFallback makes the use of servers that d is entitled to.
func (s *Scheduler) maintainFallback(d *download) {
	f := &d.fallback
	if f.hasOriginAccess && !d.ended {
		s.maintainOriginSession(d)
	}
	for !d.relay.active && !d.ended && s.now >= f.retryAt && f.requestCount < maxRequestsPerDownload && len(s.servers.requests) < maxServerRequests {
		// The first request also fetches the piece hash list and shows whether the server has the blob.
		if (f.requestCount > 0 && !f.isDelivering) || (s.now < f.mirrorRetryAt && s.usesOriginSession(d)) {
			return
		}
		request := s.planServerRequest(d)
		if request.PieceCount == 0 {
			return
		}
		for pieceIndex := request.FirstPiece; pieceIndex < request.FirstPiece+request.PieceCount; pieceIndex++ {
			d.excluded.Set(uint(pieceIndex))
		}
		f.requestCount++
		request.sentAt, s.servers.requests = s.now, append(s.servers.requests, &request)
		s.Effects.FetchFromServer(&request)
	}
}

// planServerRequest returns the next request that d is entitled to. It has no pieces if there is none.
func (s *Scheduler) planServerRequest(d *download) ServerRequest {
	request := ServerRequest{Key: d.Key, FromOrigin: s.now < d.fallback.mirrorRetryAt, download: d, refund: func() {}}
	limit := (minRequestSize + int(s.servers.rate.read(s.now)*requestTime.Seconds())) / d.PieceSize()
	switch {
	case s.takeLeasedPieces(d, limit, &request):
	case d.lease.supplementBytes > 0:
		request.FirstPiece, request.PieceCount = d.findMissingRun(min(limit, int(d.lease.supplementBytes-1)/d.PieceSize()+1))
		size := int64(request.PieceCount * d.PieceSize())
		d.lease.supplementBytes -= size
		request.refund = func() { d.lease.supplementBytes += size }
	case (d.subscriberTotal == 0 || len(s.servers.requests) < maxUnleasedRequests) && s.isOverdue(d):
		request.FirstPiece, request.PieceCount = d.findMissingRun(limit)
	}
	return request
}

// findMissingRun returns the run of at most limit needed pieces that has the
// most pieces unknown among the neighbors, and then the most pieces.
func (d *download) findMissingRun(limit int) (firstPiece, pieceCount int) {
	bestScore := 0
	for start := findFirstClear(&d.excluded); start < d.pieceCount && bestScore < 4*limit; {
		end, score := start, 0
		for ; end < min(d.pieceCount, start+limit) && !d.excluded.Test(uint(end)); end++ {
			score++
			if d.availability[end] == 0 {
				score += 3
			}
		}
		if score > 0 && start < d.awaitedEndIndex {
			return start, end - start
		}
		if score > bestScore {
			firstPiece, pieceCount, bestScore = start, end-start, score
		}
		start = max(end, start+1)
	}
	return firstPiece, pieceCount
}

// HandleServerPiece reports a verified and stored piece of request.
func (s *Scheduler) HandleServerPiece(request *ServerRequest, pieceIndex int) {
	if d := request.download; !d.ended {
		d.fallback.failingSince, d.fallback.isDelivering = 0, true
		if size := s.recordPiece(d, pieceIndex); size > 0 {
			s.servers.rate.add(s.now, size)
			d.markScarce(pieceIndex, s.now)
		}
	}
}

// HandleServerResult reports the end of request.
func (s *Scheduler) HandleServerResult(request *ServerRequest, result ServerResult) {
	d := request.download
	f := &d.fallback
	f.requestCount--
	s.servers.removeRequest(request)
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
		f.isDelivering = false
		if request.FromOrigin {
			s.handleOriginMiss(d, result)
		} else if result == ServerBusy && s.now-max(d.startedAt, s.downlink.lastPieceAt) < maxFallbackDelay {
			f.retryAt = s.now + s.drawDuration(serverRetryInterval/2, serverRetryInterval)
		} else {
			s.handleMirrorMiss(d)
		}
	}
	s.maintainRequest(d)
}

// fillServerRequests gives free request slots to the waiting downloads, in the order of demand.
func (s *Scheduler) fillServerRequests() {
	for _, d := range s.listByDemand() {
		if len(s.servers.requests) >= maxServerRequests {
			return
		}
		if d.started {
			s.maintainFallback(d)
		}
	}
}

func (s *Scheduler) handleMirrorMiss(d *download) {
	d.fallback.mirrorRetryAt = s.now + mirrorRetryInterval
	if d.lease.hasPieces() && !d.fallback.hasOriginAccess {
		s.requestSources(d, 0, false)
	}
	s.grantOriginAccess(d)
}

// handleOriginMiss schedules another round of servers, or ends a download that nobody serves.
func (s *Scheduler) handleOriginMiss(d *download, result ServerResult) {
	f := &d.fallback
	f.mirrorRetryAt, f.retryAt = 0, s.now+s.drawDuration(serverRetryInterval/2, serverRetryInterval)
	if f.failingSince == 0 {
		f.failingSince = s.now
	}
	timeout := unreachableTimeout
	if result == ServerNotFound {
		timeout = maxFallbackDelay
		if d.request.holderCount == 0 && len(d.sources) == 0 {
			timeout = serverRetryInterval
		}
	}
	if s.now-max(f.failingSince, d.rate.updatedAt) >= timeout {
		s.endDownload(d, ErrUnavailable)
	}
}
