package scheduler

import (
	"math"
	"time"
)

// A download that no client awaits takes from servers only first copies, and from peers only what no client needs.

const (
	// backgroundPenalty exceeds the sum of all terms of an upload's priority.
	backgroundPenalty = 3 * maxPriority
	// backgroundFallbackDelay is the total time for which a background download may be overdue, because its sources
	// serve clients, before it uses servers.
	backgroundFallbackDelay = 45 * time.Second
	// Without a tracker, that time is half to all of outageDelayPerPeer for each peer of the swarm, up to maxRetryWait.
	outageDelayPerPeer = time.Millisecond
)

// isBackground excludes the indexes, which a client may need at any moment, and the downloads of a mirror.
func (s *Scheduler) isBackground(d *download) bool {
	return !d.hasClient() && !d.isIndex && !s.IsMirror
}

// reportsBackground returns the class of d that n is told. A relay has that of its most urgent subscriber, and so
// does a download at a content server. Between downloaders, an inherited class would circulate and never end.
// A seed has the origin, so it takes only the idle capacity of peers.
func (s *Scheduler) reportsBackground(n *neighbor, d *download) bool {
	inheritsClass := (d.relay.active && !d.relay.isSeed) || n.kind == contentServerNeighbor
	return s.isBackground(d) && (!inheritsClass || d.countAwaitingSubscribers() == 0)
}

func (d *download) countAwaitingSubscribers() (subscriberCount int) {
	for _, sub := range d.subscriptions {
		if !sub.isBackground {
			subscriberCount++
		}
	}
	return subscriberCount
}

// maintainBackground follows each maintenance interval of d. It repeats the progress of d if its class has changed.
func (s *Scheduler) maintainBackground(d *download) {
	isBackground := s.isBackground(d)
	if isBackground && s.isOverdue(d) {
		d.background.overdueTime += activeMaintenanceInterval
	}
	isInherited := isBackground && d.countAwaitingSubscribers() > 0
	hasChanged := isBackground != d.background.isReported
	if !hasChanged && isInherited == d.background.isInherited {
		return
	}
	d.background.isReported, d.background.isInherited = isBackground, isInherited
	for _, n := range s.neighbors.values {
		if d.isSubscribedAt(n) && (hasChanged || d.relay.active || n.kind == contentServerNeighbor) {
			s.reportProgress(n, d)
		}
	}
}

// backgroundState is the part of a download that concerns its class.
type backgroundState struct {
	// isReported repeats isBackground at the last report, and isInherited is set if a subscriber overrode that.
	isReported, isInherited bool
	overdueTime             time.Duration
}

// defersFallback reports whether an overdue d keeps waiting for the peers that have or fetch its blob.
func (s *Scheduler) defersFallback(d *download) bool {
	if !s.tracker.connected {
		// No lease limits the fallbacks of a whole swarm. The first peer that falls back supplies its neighbors.
		delay := min(time.Duration(s.estimateSwarmSize())*outageDelayPerPeer, maxRetryWait)
		return s.isBackground(d) && d.background.overdueTime < scaleDuration(delay, (1+math.Sqrt(d.servers.jitter))/2)
	}
	return s.isBackground(d) && d.request.countConnectableSources() > 0 &&
		!s.lacksSessionSource(d) && d.background.overdueTime < backgroundFallbackDelay
}
