package scheduler

import "time"

// considerIdleRelay makes a node without downloads of its own relay the absent
// blob to which the most neighbors subscribe. It fetches the blob from peers.
func (s *Scheduler) considerIdleRelay() {
	if tIdleRelaySubscribers == 0 || s.Seed || s.downlink.remainingBytes > 0 || (tIdleRelayShare > 0 && s.downlink.activeAt-s.downlink.upgradeStartedAt > 2*time.Second) || !s.CanRelay() ||
		!s.uploadLimit.enabled || !s.tracker.connected || !s.uplinks[wideAreaLink].needsOffer(s.now) {
		return
	}
	var best *blobState
	activeCount := 0
	for _, n := range s.neighbors.values {
		activeCount += min(len(n.subscriptions.values), 1)
		for _, sub := range n.subscriptions.values {
			if b := sub.blob; b.pieceCount == 0 && !b.isRelayedFromPeers && (best == nil || len(b.subscriptions) > len(best.subscriptions)) &&
				(tIdleRelaySize == 0 || sub.urgency.value > 0) {
				best = b
			}
		}
	}
	if best != nil && len(best.subscriptions) >= int(tIdleRelaySubscribers) && float64(len(best.subscriptions)) >= tIdleRelayShare*float64(activeCount) {
		best.isRelayedFromPeers = true
		s.Effects.StartRelay(best.Key)
	}
}
