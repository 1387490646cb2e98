package scheduler

import (
	"time"

	"pkgswarm/internal/transfer/pacer"
)

// mirrorBypassTime is how long the origin replaces slow mirrors, and the pause after it has done no better.
const mirrorBypassTime = time.Minute

// mirrorBypass decides when fallback requests go to the origin although the mirrors have not failed.
type mirrorBypass struct {
	// progressAt advances with all verified bytes, and while no server request is open.
	progressAt      time.Duration
	endsAt, retryAt time.Duration
}

func (b *mirrorBypass) suspendBypass(now time.Duration) {
	b.endsAt, b.retryAt = 0, now+mirrorBypassTime
}

func (s *Scheduler) shouldBypassMirrors(d *download) bool {
	b := &s.servers.bypass
	return d.level == fallbackLevel && s.now >= b.retryAt && (s.now < b.endsAt || d.servers.overdueMirrorCount > 0)
}

// precedesBypass reports whether request went to the mirrors before the current bypass began.
// Such requests leave the window, or the bypass could end before the origin was asked.
func (s *Scheduler) precedesBypass(request *ServerRequest) bool {
	endsAt := s.servers.bypass.endsAt
	return !request.FromOrigin && s.now < endsAt && request.sentAt < endsAt-mirrorBypassTime
}

// maintainMirrorBypass changes between the mirrors and the origin while the node stays below minProgressRate.
func (s *Scheduler) maintainMirrorBypass() {
	b := &s.servers.bypass
	switch {
	case len(s.servers.requests) == 0, s.InboundLimit != nil && s.InboundLimit() <= 0:
	case s.now-b.progressAt < maxFallbackDelay:
		return
	case s.now < b.endsAt:
		b.suspendBypass(s.now)
	case s.now >= b.retryAt:
		b.endsAt = s.now + mirrorBypassTime
		// Bytes that arrive that slowly may fill the downlink, so one request shows whether the origin is faster.
		s.servers.isSlow = s.servers.isSlow || s.isReceivingFromServers()
	}
	b.progressAt = s.now
}

// checkDeadline marks request as overdue if its own verified bytes are maxFallbackDelay behind minProgressRate.
func (s *Scheduler) checkDeadline(request *ServerRequest) {
	d := request.download
	timeout := maxFallbackDelay + pacer.ComputeTransferTime(int64(d.PieceSize()), minProgressRate)
	if request.isOverdue || s.now-request.progressAt < timeout {
		return
	}
	request.isOverdue, d.servers.isDelivering = true, false
	if !request.FromOrigin {
		d.servers.overdueMirrorCount++
	}
}

// isStarvedByWindow reports whether a client has waited so long for d that one request may exceed the window.
func (s *Scheduler) isStarvedByWindow(d *download) bool {
	interval := stallThreshold
	if s.servers.isSlow || s.now < max(s.servers.bypass.endsAt, s.servers.bypass.retryAt) {
		interval = starvationTimeout
	}
	return d.hasClient() && d.demandRank <= 1 && d.servers.requestCount == 0 &&
		len(s.servers.requests) < maxServerRequests && s.now-s.servers.excessRequestAt >= interval &&
		s.now-max(d.startedAt, d.lastPieceAt) >= maxFallbackDelay
}
