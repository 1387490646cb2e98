package scheduler

import "slices"

// Other downloads extend the timeouts of a blob that may be queued at a source. A lost blob is queued nowhere.
// A majority of the content servers has each acknowledged blob, so a denial by fewer than half only shows their lag.

// sourcelessTimeout is the time without a peer source after which an awaited download asks a content server's
// session for its blob. That session sends each piece once, so the question costs no second copy.
const sourcelessTimeout = 2 * maxFallbackDelay

// HandleServerDenial reports, before the result of request, that half of the content servers lack its blob.
func (s *Scheduler) HandleServerDenial(request *ServerRequest) {
	request.download.servers.isDenied = true
}

// isLost reports whether half of the content servers have denied the blob of d, and no source may have it queued.
// A server that fails or is in backoff is no such source.
func (s *Scheduler) isLost(d *download) bool {
	f := &d.servers
	return f.isDenied && !f.isMirrorBusy && !f.isOriginBusy && d.lacksPeerSource() && !s.awaitsContentServer(d)
}

// IsLastResort reports whether a client waits for the blob, the content servers have failed, and no neighbor offers it.
func (r *ServerRequest) IsLastResort() bool {
	d := r.download
	return d != nil && d.hasClient() && d.servers.hasOriginFailed &&
		(!d.hasOfferedMissingPiece() || d.lastOfferer.removed)
}

// lacksPeerSource reports whether the tracker knows no holder of d, and no neighbor offers a missing piece.
func (d *download) lacksPeerSource() bool {
	return d.request.answered && d.request.holderCount == 0 &&
		(!d.hasOfferedMissingPiece() || d.lastOfferer.removed)
}

// awaitsContentServer reports whether d has, or is opening, a working session with a server that has not denied it.
func (s *Scheduler) awaitsContentServer(d *download) bool {
	c := d.servers.contentServer
	if c == nil || c.hasFailed || slices.Contains(d.servers.lackingServers, c) {
		return false
	}
	return c.neighbor == nil || s.now-c.neighbor.lastMessageAt <= maxFallbackDelay
}

// detectLostBlob grants origin access to a d that other downloads would keep from the servers for starvationTimeout.
// The downloaders of a storm are too many for that, so the tracker selects among them.
func (s *Scheduler) detectLostBlob(d *download) {
	if d.hasClient() && s.now-max(d.startedAt, d.lastPieceAt) >= sourcelessTimeout && d.lacksPeerSource() &&
		d.locality.isFetcher && d.countOtherDownloaders() < minStormDownloaderCount {
		s.grantOriginAccess(d)
	}
}
