package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Terms of a downloader's urgency. journal/upload-priority.md has their measured effects.
const (
	// elapsedTimeWeight lets upgrades finish in the order of their starts.
	// Remaining and accepted bytes count as their time at these rates, in bytes per second.
	nominalDownlinkRate = 4_000_000
	// urgencyOffset keeps urgencies positive.
	urgencyOffset = 5 * time.Second
	// starvedTime is the time without progress after which a node is served ahead of others.
	starvedTime = time.Second
	// shortUpgradeSize is the remainder below which an upgrade is served ahead of longer ones.
	shortUpgradeSize  = 128 << 10
	shortUpgradeBonus = 20 * time.Second
)

// Terms that an uploader adds to the urgency, in seconds.
const (
	scarcePieceBonus = 100 * time.Second
	// Each doubling of a blob's subscribers, up to maxRaritySubscriberCount, costs rarityWeight.
	maxRaritySubscriberCount = 64
	priorityNoise            = 2
	loadPenalty              = 2
	// excessDelayPenalty applies to each second of queue at the receiver.
	excessDelayPenalty = 60
)

// reportedUrgency is a neighbor's predicted wait.
type reportedUrgency struct {
	value      time.Duration
	reportedAt time.Duration
}

// read extrapolates the urgency as if the neighbor had made no progress since its report.
func (u reportedUrgency) read(now time.Duration) time.Duration {
	if u.value == 0 {
		return 0
	}
	return u.value + elapsedTimeWeight*(now-u.reportedAt)
}

func (s *Scheduler) weighElapsedTime() time.Duration {
	return urgencyOffset + elapsedTimeWeight*(s.now-s.downlink.upgradeStartedAt)
}

// reportStarvation sends the raised urgency of a starved node to a neighbor, since nothing else would carry it.
func (s *Scheduler) reportStarvation() {
	if stalledTime := s.now - s.downlink.progressAt; s.downlink.remainingBytes > 0 && len(s.neighbors.values) > 0 &&
		stalledTime > starvedTime && stalledTime < maxFallbackDelay {
		s.prepareMessage(s.neighbors.values[s.Random.IntN(len(s.neighbors.values))])
	}
}

// computeUrgency predicts the total wait of the current upgrade.
func (s *Scheduler) computeUrgency() time.Duration {
	l := &s.downlink
	urgency := s.weighElapsedTime() + computeTransferTime(l.remainingBytes, nominalDownlinkRate)
	if l.remainingBytes <= shortUpgradeSize {
		urgency += shortUpgradeBonus
	}
	// The bonus grows until some uploader responds, well before the node turns to servers.
	if stalledTime := s.now - l.progressAt; stalledTime > starvedTime {
		urgency += starvationWeight * min(stalledTime, slowStallTime)
	}
	// Accepted pieces lower the urgency, so that uploaders do not all fill one downlink.
	return urgency - computeTransferTime(int64(l.inboundBytes), inboundDiscountRate)
}

// computeRarityBonus returns the priority of a blob that only sourceCount neighbors can supply.
func computeRarityBonus(sourceCount int) time.Duration {
	return time.Duration(rarityWeight * float64(time.Second) * math.Log2(maxRaritySubscriberCount/float64(min(max(sourceCount, 1), maxRaritySubscriberCount))))
}

// computeScarcity returns how far ahead of the rest of its upgrade d must be served, because it has few sources.
func (s *Scheduler) computeScarcity(d *download) time.Duration {
	if s.now-d.awaitedAt >= starvationTimeout/2 && d.isAwaited() {
		return scarcePieceBonus
	}
	downloaderCount := max(d.subscriberTotal, d.request.downloaderCount*2/3)
	sourceCount := max(1, min(d.request.holderCount, maxSourceCount)+downloaderCount/2)
	return computeRarityBonus(d.request.holderCount+downloaderCount) + computeTransferTime(int64(tCrit*float64(d.Size+d.remainingBytes)/2), float64(sourceCount*slowUplinkRate))
}

// computePriority ranks a subscription for upload, in seconds. The longest
// predicted wait comes first. A blob that few neighbors ask for ranks higher,
// because few other uploaders can serve it.
func (s *Scheduler) computePriority(sub *subscription) float64 {
	if s.Seed {
		return computeSeedPriority(sub)
	}
	urgency := sub.neighbor.urgency.read(s.now) + cmp.Or(sub.scarcity, sub.blob.rarityBonus)
	if depth := sub.findFreshDepth(); depth > 0 {
		if tNew > 0 {
			return s.weighElapsedTime().Seconds() + tRev*(s.weighElapsedTime()-sub.neighbor.urgency.read(s.now)).Seconds() + tDepthW*float64(depth) + (urgency-sub.neighbor.urgency.read(s.now)).Seconds() + tFast*min(float64(sub.neighbor.uploadRate)/1e6, 2)
		}
		return urgency.Seconds() + tDepthW*float64(depth) + tFast*min(float64(sub.neighbor.uploadRate)/1e6, 2)
	}
	return urgency.Seconds()
}

// selectReceiver returns the neighbor that gets the next offer, or nil.
func (s *Scheduler) selectReceiver(class linkClass) *neighbor {
	var best *neighbor
	bestPriority := math.Inf(-1)
	window := s.uplinks[class].predictRate(s.now) / 4
	for _, n := range s.neighbors.values {
		if len(n.offerable) == 0 || n.linkClass() != class || s.now < n.nextOfferAt ||
			len(n.offers) >= maxOffersPerNeighbor || !n.isResponsive() {
			continue
		}
		// The load term and the noise keep many uploaders from choosing the same receiver.
		load := float64(len(n.offers))/4 + float64(n.queuedBytes)/window
		adjustment := priorityNoise*s.Random.Float64() - loadPenalty*load
		if s.now-n.excessDelay.sampledAt < time.Second {
			adjustment -= excessDelayPenalty * n.excessDelay.delay.Seconds()
		}
		n.offerable = slices.DeleteFunc(n.offerable, func(sub *subscription) bool {
			priority := s.computePriority(sub) + adjustment
			if priority <= bestPriority {
				return false
			}
			if sub.isOfferable = s.countOfferableBytes(sub) > 0; sub.isOfferable {
				best, bestPriority = n, priority
			}
			return !sub.isOfferable
		})
	}
	return best
}
