package scheduler

import (
	"math"
	"time"

	"pkgswarm/internal/index"
)

const (
	// maxFallbackDelay is the longest time without progress from any session before servers are used without a lease.
	maxFallbackDelay = 10 * time.Second
	// starvationTimeout is the same for one download while others progress.
	starvationTimeout = 45 * time.Second
	// mirrorRetryInterval is the time for which a download avoids the mirrors after a miss.
	mirrorRetryInterval = 10 * time.Second
	originRetryInterval = time.Second
	// serverRetryInterval is the pause after both the mirrors and the origin have failed.
	serverRetryInterval = time.Second
	// unreachableTimeout is the time for which a download retries servers that do not answer.
	unreachableTimeout = 20 * time.Second

	maxServerRequests = 4
	// Range requests are short while sessions may deliver the same pieces sooner.
	sharedRequestSize    = 512 << 10
	exclusiveRequestSize = 16 << 20
)

// ServerRequest is an HTTP request for consecutive pieces.
type ServerRequest struct {
	Key index.BlobKey
	// FromOrigin selects the origin instead of the mirrors.
	FromOrigin bool
	FirstPiece int
	PieceCount int

	download *download
	// leaseBytes is the part of the lease that a failure returns.
	leaseBytes int64
}

// ServerResult is the outcome of a ServerRequest.
type ServerResult int

// The outcomes of a ServerRequest.
const (
	ServerDelivered ServerResult = iota
	// ServerNotFound means that the server answered that it lacks the blob.
	ServerNotFound
	ServerFailed
)

// originState is the session with the origin.
type originState struct {
	neighbor   *neighbor
	connecting bool
	failed     bool
	retryAt    time.Duration
}

// fallbackState is one download's use of servers.
type fallbackState struct {
	leaseBytes      int64
	hasOriginAccess bool
	// asksForResend and reportedSubscriberCount are what the origin was last told.
	asksForResend           bool
	reportedSubscriberCount int
	// isSupplementary is set if the lease is for pieces that other peers have too.
	isSupplementary   bool
	isMissingAtOrigin bool
	requestCount      int
	// isDelivering is set if a server has sent a piece since the last failure.
	isDelivering bool
	// jitter, from 0 to 1, spreads the deadlines of the peers that wait for the same blob.
	jitter        float64
	mirrorRetryAt time.Duration
	retryAt       time.Duration
	// failingSince is the time of the first of the consecutive failures at the origin, or zero.
	failingSince time.Duration
}

// HandleOriginFailure reports that ConnectOrigin opened no session.
func (s *Scheduler) HandleOriginFailure() {
	s.origin = originState{failed: true, retryAt: s.now + s.drawDuration(originRetryInterval/2, originRetryInterval)}
}

func (s *Scheduler) grantOriginAccess(d *download) {
	if !d.fallback.hasOriginAccess && s.uploadLimit.enabled {
		d.fallback.hasOriginAccess = true
		if s.origin.neighbor != nil {
			s.subscribe(s.origin.neighbor, d)
		}
	}
}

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
	case d.request.answered && d.request.downloaderCount == 0 && d.subscriberTotal == 0:
		low, high = 3*time.Second, 4*time.Second
	}
	// The square root makes early deadlines rare: the first peer to fetch a blob supplies the others.
	delay := low + time.Duration(math.Sqrt(d.fallback.jitter)*float64(high-low))
	return s.now-max(s.downlink.progressAt, d.startedAt) >= delay ||
		s.now-max(d.progressAt, s.downlink.busyAt) >= starvationTimeout+delay
}

// maintainOriginSession opens the session that d needs, and tells the origin what has changed.
func (s *Scheduler) maintainOriginSession(d *download) {
	f := &d.fallback
	asksForResend := !d.relay.active && ((f.isSupplementary && f.leaseBytes > 0) || s.isOverdue(d))
	hasChanged := asksForResend != f.asksForResend || d.subscriberTotal > 2*f.reportedSubscriberCount
	f.asksForResend = asksForResend
	if n := s.origin.neighbor; n != nil && hasChanged {
		s.reportProgress(n, d)
	} else if n == nil && !s.origin.connecting && s.now >= s.origin.retryAt {
		s.origin.connecting = true
		s.Effects.ConnectOrigin()
	}
}

// admitOriginPiece reports whether to accept a piece on the origin session.
func (s *Scheduler) admitOriginPiece(d *download, pieceIndex int) bool {
	if f := &d.fallback; f.isSupplementary && f.leaseBytes > 0 {
		f.leaseBytes = max(f.leaseBytes-int64(d.PieceSize()), 0)
		return true
	}
	return s.admitFirstCopy(d, pieceIndex)
}

// usesOriginSession reports whether d leaves the origin's HTTP interface alone. In a
// session the origin orders the requests of all peers, so HTTP is only its fallback.
func (s *Scheduler) usesOriginSession(d *download) bool {
	isSilent := s.origin.neighbor != nil && s.now-s.origin.neighbor.lastMessageAt > maxFallbackDelay
	return d.fallback.hasOriginAccess && !s.origin.failed && !isSilent && !d.fallback.isMissingAtOrigin &&
		s.now-d.progressAt < starvationTimeout
}

// maintainFallback makes the use of servers that d is entitled to.
func (s *Scheduler) maintainFallback(d *download) {
	f := &d.fallback
	if f.hasOriginAccess {
		s.maintainOriginSession(d)
	}
	for !d.relay.active && !d.ended && s.now >= f.retryAt && f.requestCount < maxServerRequests {
		isLeased := f.leaseBytes > 0
		// The first request also fetches the piece hash list and shows whether the server has the blob.
		if (!isLeased && !s.isOverdue(d)) || (f.requestCount > 0 && !f.isDelivering) || (s.now < f.mirrorRetryAt && s.usesOriginSession(d)) {
			return
		}
		size := int64(sharedRequestSize)
		if d.request.holderCount == 0 && len(d.sources) == 0 && (isLeased || d.subscriberTotal == 0) {
			size = exclusiveRequestSize
		}
		if isLeased {
			size = min(size, f.leaseBytes)
		} else if size == sharedRequestSize && f.requestCount > 0 {
			return
		}
		if !s.startServerRequest(d, size) {
			return
		}
	}
}

// startServerRequest requests up to size bytes. It returns false if every piece is stored or in flight.
func (s *Scheduler) startServerRequest(d *download, size int64) bool {
	firstPiece, pieceCount := d.findMissingRun(int(max(size/int64(d.PieceSize()), 1)))
	if pieceCount == 0 {
		return false
	}
	// Rounding down must not leave the blob's short last piece for a request of its own.
	if last := firstPiece + pieceCount; last == d.pieceCount-1 && !d.excluded.Test(uint(last)) {
		pieceCount++
	}
	for pieceIndex := firstPiece; pieceIndex < firstPiece+pieceCount; pieceIndex++ {
		d.excluded.Set(uint(pieceIndex))
	}
	request := &ServerRequest{
		Key: d.Key, FromOrigin: s.now < d.fallback.mirrorRetryAt,
		FirstPiece: firstPiece, PieceCount: pieceCount, download: d,
		leaseBytes: min(d.fallback.leaseBytes, int64(pieceCount)*int64(d.PieceSize())),
	}
	d.fallback.leaseBytes -= request.leaseBytes
	d.fallback.requestCount++
	s.Effects.FetchFromServer(request)
	return true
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
		if s.recordPiece(d, pieceIndex) > 0 {
			d.markScarce(pieceIndex)
		}
	}
}

// HandleServerResult reports the end of request.
func (s *Scheduler) HandleServerResult(request *ServerRequest, result ServerResult) {
	d := request.download
	f := &d.fallback
	f.requestCount--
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
		f.leaseBytes += request.leaseBytes
		f.isDelivering = false
		if request.FromOrigin {
			s.handleOriginMiss(d, result)
		} else {
			s.handleMirrorMiss(d)
		}
	}
	s.maintainFallback(d)
	s.maintainRequest(d)
}

func (s *Scheduler) handleMirrorMiss(d *download) {
	d.fallback.mirrorRetryAt = s.now + mirrorRetryInterval
	if d.fallback.leaseBytes > 0 && !d.fallback.isSupplementary && !d.fallback.hasOriginAccess {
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
