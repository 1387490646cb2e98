package scheduler

import (
	"time"

	"pkgswarm/internal/transfer/pacer"
)

const (
	originRetryInterval = time.Second
	// originIdleTimeout keeps the session open from the index fetch until the upgrade.
	originIdleTimeout = 6 * time.Second
	// maxExchangeTime is the longest that a client waits for a few other downloaders beside an idle origin.
	maxExchangeTime = 30 * time.Second
	// maxIndexUpdateSize is the size up to which a blob is worth several copies from the origin.
	maxIndexUpdateSize = 256 << 10
)

// MayUseOriginSession reports, before the result of request, whether a session could replace the servers without https.
// With [Config.LimitsOriginSession], that needs a waiting client, and a blob that the mirrors lack.
func (s *Scheduler) MayUseOriginSession(request *ServerRequest) bool {
	d := request.download
	return !s.LimitsOriginSession || d.hasClient() && (!request.FromOrigin || d.servers.isMissingAtMirrors)
}

// RequireOriginSession reports, before the result of request, that its download must not use the origin's HTTP
// interface. The encrypted session replaces it, even on a passive node.
func (s *Scheduler) RequireOriginSession(request *ServerRequest) {
	if d := request.download; !d.ended {
		d.servers.requiresOriginSession = true
		s.grantOriginAccess(d)
	}
}

// IsOriginSessionOverdue reports, after the result ServerExcluded for request, whether its
// download would have failed by now, were it not for a session with the origin that is not open.
func (s *Scheduler) IsOriginSessionOverdue(request *ServerRequest) bool {
	d := request.download
	f := &d.servers
	if !request.FromOrigin || d.ended || f.failingSince == 0 || f.requestCount > 0 ||
		s.findContentServerSession(d) != nil {
		return false
	}
	deadline, _ := s.computeFailureDeadline(d, ServerExcluded)
	return s.now >= deadline
}

// IsOriginOverdue is like IsOriginSessionOverdue, for a failed request for a blob that the mirrors lack.
func (s *Scheduler) IsOriginOverdue(request *ServerRequest) bool {
	return request.download.servers.isMissingAtMirrors && s.IsOriginSessionOverdue(request)
}

// allowsOriginSession is false for a passive node that can use HTTP, because it would not forward a first copy.
func (s *Scheduler) allowsOriginSession(d *download) bool {
	if s.LimitsOriginSession {
		return d.servers.requiresOriginSession && d.hasClient()
	}
	return !s.isPassive() || d.servers.requiresOriginSession || d.servers.bypassesPeers
}

func (s *Scheduler) grantOriginAccess(d *download) {
	d.servers.replacesMirrors = false
	if !d.hasOriginAccess() && !d.isCaching() && !d.relay.hasLeftOrigin && s.allowsOriginSession(d) {
		s.assignContentServer(d)
	}
}

// hasOriginAccess reports whether d may use the session of a content server.
func (d *download) hasOriginAccess() bool { return d.servers.contentServer != nil }

// maintainOriginSession opens the session that d needs, and tells the origin what has changed.
func (s *Scheduler) maintainOriginSession(d *download) {
	f := &d.servers
	if !d.hasOriginAccess() || d.ended {
		return
	}
	s.detectSilence(d)
	s.assignContentServer(d)
	f.outlastsSwarm = d.hasClient() && !d.isCommon() && (f.outlastsSwarm || s.wouldOutlastSwarm(d))
	isOnlyDownloader := d.lease.isHolder && d.peakSubscriberCount == 0
	asksForResend := !d.relay.active && (d.needsOriginResend() || d.lease.supplementBytes > 0 || isOnlyDownloader)
	hasChanged := asksForResend != f.asksForResend || d.peakSubscriberCount > 2*f.reportedSubscriberCount
	f.asksForResend = asksForResend
	if c := f.contentServer; c.neighbor != nil && f.hasExcludedAvailable && !s.declinesAvailablePieces(c.neighbor, d) {
		f.hasExcludedAvailable = false
		s.subscribe(c.neighbor, d)
	} else if c.neighbor != nil && hasChanged {
		s.reportProgress(c.neighbor, d)
	} else if c.neighbor == nil && !c.isConnecting && s.allowsOriginSession(d) && s.now >= c.retryAt &&
		!s.isInBackoff(d) {
		c.isConnecting, c.dialedAt = true, s.now
		s.Effects.ConnectContentServer(c.id)
	}
}

// declinesAvailablePieces reports whether n is a content server from which d takes no piece that a neighbor has.
// The first copy of such a piece may have come from a mirror, of which the server knows nothing.
func (s *Scheduler) declinesAvailablePieces(n *neighbor, d *download) bool {
	return n.kind == contentServerNeighbor && !d.servers.asksForResend && !d.relay.active &&
		s.isSpreading(d) && s.now-d.progressAt < stallThreshold
}

// wouldOutlastSwarm reports whether d and a few other downloads would keep exchanging pieces long after all others.
func (s *Scheduler) wouldOutlastSwarm(d *download) bool {
	return s.now-d.startedAt > stallThreshold && !d.seeds.isSupplied &&
		pacer.ComputeTransferTime(d.countNetworkBytes(), d.rate.Read(s.now)) > maxExchangeTime &&
		s.countDownloadingNeighbors() < minRelayFanOut
}

// admitOriginPiece reports whether to accept a piece on the origin session.
func (s *Scheduler) admitOriginPiece(d *download, pieceIndex int, budget acceptBudget) bool {
	// A supplement must not take the only copy of a piece to an uplink that cannot forward it.
	if d.lease.supplementBytes > 0 && (!budget.hasPieceSet || d.request.holderCount > 0) {
		d.lease.supplementBytes -= int64(d.PieceSize())
		return true
	}
	if s.shouldDeclineFirstCopies(d) {
		return false
	}
	if d.relay.isSeed {
		return s.admitSeedPiece(d, pieceIndex)
	}
	// A few downloaders forward slowly, and a piece that has not left the origin is lost with it.
	return d.needsOriginResend() || s.admitFirstCopy(d, pieceIndex) ||
		(budget.isIdle && !d.relay.active && !d.isCommon())
}

// needsOriginResend reports whether d takes every piece from the origin, even without a lease.
// That includes a late download that NATs separate from the receivers of the first copy.
func (d *download) needsOriginResend() bool {
	isSeparated := d.request.blockedCount > 0 && d.peakSubscriberCount < minSourceCount && d.level >= supplementLevel
	f := &d.servers
	return f.isIndexUpdate || f.bypassesPeers || f.outlastsSwarm || d.level == fallbackLevel || isSeparated
}

// usesOriginSession reports whether d leaves the origin's HTTP interface alone. In a session the origin
// orders the requests of all peers, so HTTP serves only small blobs in an idle swarm, and as a fallback.
func (s *Scheduler) usesOriginSession(d *download) bool {
	switch n := s.findContentServerSession(d); {
	case !d.hasOriginAccess() || d.servers.contentServer.hasFailed || d.servers.isMissingAtOrigin ||
		s.isReaderStarved(d):
		return false
	case n == nil && !s.allowsOriginSession(d), n != nil && s.now-n.lastMessageAt > maxFallbackDelay:
		return false
	case d.Size < largeBlobSize && d.lease.isHolder && d.isOnlyDownloader() && s.scale.loadTime == 0 &&
		!d.servers.requiresOriginSession:
		return false
	}
	return s.now-max(d.startedAt, s.downlink.lastPieceAt) < starvationTimeout
}
