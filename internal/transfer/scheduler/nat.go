package scheduler

import (
	"slices"
	"time"
)

// This file holds the rules for sources with which NATs prevent a session. The tracker counts them for
// each request. A download that has too few others asks reachable neighbors to relay its blob, as bridges.

const (
	// blockedSourceBonus applies to the share of the sources that NATs block.
	blockedSourceBonus = 25 * time.Second
	// A download with blocked sources needs one source, another for each bytesPerBridge
	// that it lacks and for each bridgeStallTime without progress, and at most maxBridgeCount.
	bytesPerBridge  = 1_000_000
	bridgeStallTime = 5 * time.Second
	maxBridgeCount  = 12
	// bridgeAnswerTimeout is the time in which a neighbor that accepts to relay subscribes to the blob.
	bridgeAnswerTimeout = time.Second
)

func (r *requestState) countConnectableSources() int {
	return max(r.holderCount+r.downloaderCount-r.blockedCount, 0)
}

// computeConnectableShare returns the share of the sources with which a session is possible.
func (r *requestState) computeConnectableShare() float64 {
	return max(1-float64(r.blockedCount)/float64(max(r.holderCount+r.downloaderCount, 1)), 0)
}

// computeBlockedBonus returns what blocked sources add to the scarcity of d.
func (s *Scheduler) computeBlockedBonus(d *download) time.Duration {
	return scaleDuration(blockedSourceBonus, 1-d.request.computeConnectableShare())
}

// isIsolated reports whether NATs leave too few sources to d or, for a relay, to one of its subscribers.
func (d *download) isIsolated() bool {
	if d.relay.active {
		return slices.ContainsFunc(d.subscriptions, func(sub *subscription) bool { return sub.isIsolated })
	}
	return d.request.blockedCount > 0 && len(d.recruitment.relays) > 0
}

// recruitBridge asks a neighbor to relay d if NATs block so many of its sources that
// the others and its relays are too few. It reports whether they are.
func (s *Scheduler) recruitBridge(d *download) bool {
	if d.request.blockedCount == 0 || int(d.excluded.Count()) == d.pieceCount {
		return false
	}
	neededCount := 1 + min(int(d.remainingBytes/bytesPerBridge), d.request.blockedCount) + int((s.now-d.progressAt)/bridgeStallTime)
	if d.request.countConnectableSources()+s.countBridges(d) >= min(neededCount, maxBridgeCount) {
		return false
	}
	s.recruitRelay(d, func(n *neighbor) float64 {
		if !n.isReachable {
			return 0
		}
		return float64(n.uploadRate+slowUplinkRate) * s.Random.Float64()
	})
	return true
}

// countBridges returns the number of neighbors that relay d or may yet start to. One that declines
// says nothing, but one that accepts subscribes at the requester, until it has the whole blob.
func (s *Scheduler) countBridges(d *download) (bridgeCount int) {
	for _, n := range d.recruitment.relays {
		if !n.removed && (n.subscriptions.get(d.Key) != nil || s.now-d.recruitment.updatedAt < bridgeAnswerTimeout) {
			bridgeCount++
		}
	}
	return bridgeCount
}

// isBridgedPiece reports whether an isolated subscriber of the relay d lacks the piece. The subscribers that have it may be out of its reach.
func (d *download) isBridgedPiece(pieceIndex int) bool {
	return slices.ContainsFunc(d.subscriptions, func(sub *subscription) bool { return sub.isIsolated && !sub.excluded.Test(uint(pieceIndex)) })
}

// isStalledByNAT reports whether d needs a supplementary lease for a small remainder that its few connectable sources do not deliver.
func (s *Scheduler) isStalledByNAT(d *download) bool {
	return d.request.blockedCount > 0 && d.remainingBytes < minRequestSize && d.request.countConnectableSources() < minSourceCount &&
		s.now-d.progressAt > maxFallbackDelay
}

// lacksFirstCopies reports whether d is late because the origin's pieces go to peers that it cannot connect to.
func (s *Scheduler) lacksFirstCopies(d *download) bool {
	age := s.now - d.startedAt
	return d.request.blockedCount > 0 && d.subscriberTotal < minSourceCount && age > bridgeStallTime &&
		float64(d.remainingBytes) > d.rate.read(s.now)*(slowUpgradeTime-age).Seconds()
}

// takesSecondCopies reports whether d accepts every piece from the origin, whether or not it can forward it.
func (d *download) takesSecondCopies() bool {
	return d.request.blockedCount > 0 && d.fallback.asksForResend
}

// wouldStrandFirstCopy reports whether a first copy that d takes without a subscriber would be lost to blocked downloaders.
func (d *download) wouldStrandFirstCopy() bool {
	return d.request.blockedCount > 0 && !d.fallback.asksForResend
}
