package scheduler

import (
	"slices"
	"time"
)

const (
	recruitInterval = 300 * time.Millisecond
	// A download recruits one fast relay for each bytesPerRelay that it lacks:
	// at most initialRelayCount at first, and one more in each relayGrowthInterval.
	bytesPerRelay       = 3_000_000
	initialRelayCount   = 2
	relayGrowthInterval = 3 * time.Second
	// minCommonRelaySize is the size from which even a blob that most downloading neighbors need gets relays.
	minCommonRelaySize = 20_000_000
	// minRelayRate is the least upload rate of a fast relay, in bytes per second.
	minRelayRate = 800_000
	// A blob with holders gets fast relays only if its remainder has this size and takes this time.
	minHolderRelaySize = 12_000_000
	minHolderRelayTime = 10 * time.Second
)

// recruitment lists the neighbors that a download has asked to relay its blob.
type recruitment struct {
	relays    []*neighbor
	updatedAt time.Duration
}

// recruitRelays asks for a relay that bridges NATs, or for one that adds a fast uplink.
func (s *Scheduler) recruitRelays(d *download) {
	switch {
	case s.now-d.recruitment.updatedAt < recruitInterval:
	case s.recruitBridge(d):
	case s.needsFastRelay(d):
		s.recruitRelay(d, func(n *neighbor) float64 {
			if n.uploadRate == 0 && n.isReachable && d.request.holderCount == 0 {
				// An unmeasured uplink is better than an idle origin.
				return 1
			}
			return float64(n.uploadRate - minRelayRate)
		})
	}
}

// needsFastRelay reports whether the uplinks of the holders and downloaders of d would take too long.
func (s *Scheduler) needsFastRelay(d *download) bool {
	relayLimit := min(initialRelayCount+int((s.now-d.startedAt)/relayGrowthInterval), int(d.remainingBytes/bytesPerRelay), maxSourceCount)
	if len(d.subscriptions) == 0 || len(d.recruitment.relays) >= relayLimit || (d.Size < minCommonRelaySize && s.mayBeCommon(d)) {
		return false
	}
	holderCount := d.request.holderCount
	if holderCount == 0 {
		return d.fallback.hasOriginAccess || len(d.subscriptions) >= minRelayFanOut
	}
	// The downloaders forward what a single holder sends without help. Many holders suffice unless the downloaders are many too.
	return holderCount > 1 && (holderCount < maxSourceCount || s.isPopular(d)) && d.remainingBytes >= minHolderRelaySize &&
		s.predictRemainingTime(d, 1+holderCount/(1+len(d.subscriptions))) > minHolderRelayTime
}

// mayBeCommon reports whether few of the downloading neighbors are known not to need d.
func (s *Scheduler) mayBeCommon(d *download) bool {
	downloadingCount := 0
	for _, n := range s.neighbors.values {
		if len(n.subscriptions.values) > 0 {
			downloadingCount++
		}
	}
	return downloadingCount-d.subscriberTotal < max(minRelayFanOut, downloadingCount/3)
}

// recruitRelay asks the neighbor with the highest positive score to relay d.
func (s *Scheduler) recruitRelay(d *download, computeScore func(*neighbor) float64) {
	var best *neighbor
	var bestScore float64
	for _, n := range s.neighbors.values {
		if n.kind == RemoteNeighbor && !n.site.isMember && n.subscriptions.get(d.Key) == nil && !slices.Contains(d.recruitment.relays, n) {
			if score := computeScore(n); score > bestScore {
				best, bestScore = n, score
			}
		}
	}
	if d.recruitment.updatedAt = s.now; best != nil {
		d.recruitment.relays = append(d.recruitment.relays, best)
		s.reportProgress(best, d)
		message := s.prepareMessage(best)
		message.RelayKeys = append(message.RelayKeys, uint64(d.Key))
	}
}
