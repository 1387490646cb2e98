package scheduler

// considerIdleRelay makes a node without downloads of its own relay the absent
// blob to which the most neighbors subscribe. It fetches the blob from peers.
func (s *Scheduler) considerIdleRelay() {
	if tIdleRelaySubscribers == 0 || s.Seed || s.downlink.remainingBytes > 0 || !s.CanRelay() ||
		!s.uploadLimit.enabled || !s.tracker.connected || !s.uplinks[wideAreaLink].needsOffer(s.now) {
		return
	}
	var best *blobState
	for _, n := range s.neighbors.values {
		for _, sub := range n.subscriptions.values {
			if b := sub.blob; b.pieceCount == 0 && !b.isRelayedFromPeers && (best == nil || len(b.subscriptions) > len(best.subscriptions)) &&
				(tIdleRelaySize == 0 || sub.urgency.value > 0) {
				best = b
			}
		}
	}
	if best != nil && len(best.subscriptions) >= int(tIdleRelaySubscribers) {
		best.isRelayedFromPeers = true
		s.Effects.StartRelay(best.Key)
	}
}
