package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/format/index"
)

const (
	// maxRelays limits the blobs that one node relays at a time.
	maxRelays = 16
	// relayIdleTimeout ends a relay that neither receives nor offers a piece.
	relayIdleTimeout = 30 * time.Second
	// minRelayFanOut is the number of subscribers from which a relay is worth an upload of a downloader.
	minRelayFanOut = 7
	// A relay keeps unsent copies for relayBacklogFactor times the time in which it could get another piece.
	// Its subscribers have already received most of those from other peers.
	relayBacklogFactor = 3
)

// relayState concerns a blob that this node fetches only to forward it. A relay
// takes pieces that many of its subscribers lack, and sends each to all of those.
type relayState struct {
	active  bool
	sources relaySources
	// isSeed is set while the relay follows the rules of seed.go, and hasLeftOrigin afterward.
	isSeed, hasLeftOrigin bool
	// exceedsCacheLimit repeats the [Download].
	exceedsCacheLimit bool
	// offeredAt is when the relay last offered a piece.
	offeredAt time.Duration
	// isSubscribedAsCache is set from the first maintenance without a subscriber until the next one with one.
	isSubscribedAsCache bool
}

// relaySources is the set of nodes from which a relay takes pieces. Each includes the ones before it.
type relaySources int

const (
	originSource relaySources = iota
	holderSources
	downloaderSources
)

func (s *Scheduler) extendRelaySources(d *download, sources relaySources) {
	if sources > d.relay.sources {
		d.relay.sources = sources
		s.subscribeAtNeighbors(d)
	}
}

// handleRelayRequest handles the request of n to relay the blob with key, or to cache it if n has not subscribed.
func (s *Scheduler) handleRelayRequest(n *neighbor, key index.BlobKey) {
	sub := n.subscriptions.get(key)
	if sub != nil && sub.blob.pieceCount == 0 && s.CanRelay() {
		s.Effects.StartRelay(key, false)
	} else if sub == nil && key.IsNumbered() && s.canCache() {
		s.Effects.StartRelay(key, true)
	}
}

// CanRelay reports whether another relay may start. The machines of a LAN
// share one wide-area link, which their relays would fill.
func (s *Scheduler) CanRelay() bool {
	return s.relayCount < maxRelays && !s.uploadLimit.isRestricted() && s.tracker.connected && !s.sharesLink()
}

func (s *Scheduler) maintainRelay(d *download) {
	for _, sub := range slices.Backward(d.subscriptions) {
		if sub.isRelay {
			s.removeSubscription(sub)
		}
	}
	s.maintainSeedRole(d)
	isNeeded := s.maintainCaching(d) || len(d.subscriptions) > 0
	if !isNeeded || s.uploadLimit.isRestricted() || s.now-max(d.progressAt, d.relay.offeredAt) > relayIdleTimeout {
		s.endDownload(d, ErrRelayIdle)
	} else if len(d.subscriptions) >= minRelayFanOut || d.isNATBlocked() {
		s.extendRelaySources(d, downloaderSources)
	}
}

// updateRelayUpgradePriority records the urgency that this node reports while it only relays.
// Neighbors extrapolate it, so a relay's priority keeps up with that of its subscribers.
func (s *Scheduler) updateRelayUpgradePriority() {
	s.relayUpgradePriority = reportedPriority{reportedAt: s.now}
	for _, d := range s.downloads.values {
		if d.relay.active {
			for _, sub := range d.subscriptions {
				s.relayUpgradePriority.value = max(s.relayUpgradePriority.value,
					sub.neighbor.upgradePriority.read(s.now))
			}
		}
	}
}

// computeRelayPriority returns the scarcity that ranks the relay d like its first subscriber.
func (s *Scheduler) computeRelayPriority(d *download) time.Duration {
	var priority time.Duration
	for _, sub := range d.subscriptions {
		priority = max(priority, sub.neighbor.upgradePriority.read(s.now)+sub.priority)
	}
	urgency := s.relayUpgradePriority.read(s.now)
	if s.downlink.remainingBytes > 0 {
		urgency = s.computeUpgradePriority()
	}
	return priority - urgency
}

// admitRelayPiece reports whether the relay d accepts a piece from a peer.
func (s *Scheduler) admitRelayPiece(d *download, pieceIndex int) bool {
	if d.isCaching() {
		return d.request.answered && s.shouldCache(d) && s.downlink.awaitedBytes == 0
	}
	if d.relay.isSeed {
		return s.admitSeedPiece(d, pieceIndex)
	}
	if !d.shouldRelayPiece(pieceIndex) {
		return false
	} else if d.isNATBlocked() {
		// A blocked subscriber needs every piece, whatever the others lack.
		return s.admitFirstCopy(d, pieceIndex)
	}
	return s.needsRelayPiece(d)
}

// needsRelayPiece reports whether the copies that the relay d can still send would leave its uplink idle. Each piece
// costs another peer's upload, so the relay takes the next one only after it has sent the earlier ones to everybody.
func (s *Scheduler) needsRelayPiece(d *download) bool {
	u := &s.uplinks[wideAreaLink]
	backlogTime := relayBacklogFactor * (firstCopyBacklogTime + s.downlink.pieceLatency)
	neededCount := 1 + int(max(u.PredictRate(s.now), u.PeakRate())*backlogTime.Seconds())/d.PieceSize()
	unsentCount := 0
	for _, sub := range d.subscriptions {
		// One subscriber that accepts nothing cannot stop the relay.
		unsentCount += min(int(d.excluded.DifferenceCardinality(&sub.excluded)), (neededCount+1)/2)
	}
	return unsentCount <= neededCount
}

// shouldRelayPiece reports whether so many subscribers lack the piece that the relay d multiplies a source's uplink
// with it.
func (d *download) shouldRelayPiece(pieceIndex int) bool {
	copyCount := int(d.availability[pieceIndex])
	if copyCount <= len(d.subscriptions)/minRelayFanOut || len(d.subscriptions)-copyCount >= minRelayFanOut {
		return true
	}
	// A blocked subscriber may have no session with the subscribers that have the piece.
	return slices.ContainsFunc(d.subscriptions, func(sub *subscription) bool {
		return sub.isNATBlocked && !sub.excluded.Test(uint(pieceIndex))
	})
}
