package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// An upload's priority is the sum of the receiver's urgency, the blob's scarcity and the
// uploader's own terms. journal/scarcity-priority.md has their measured effects.

// Terms of the urgency.
const (
	// elapsedTimeWeight lets upgrades finish in the order of their starts.
	elapsedTimeWeight = 4
	// Remaining and accepted bytes count as their time at these rates, in bytes per second.
	nominalDownlinkRate = 1_500_000
	inboundDiscountRate = 250_000
	// urgencyOffset keeps urgencies positive.
	urgencyOffset = 5 * time.Second
	// starvedTime is the time without progress after which a node is served ahead of others.
	starvedTime      = time.Second
	starvationWeight = 16
)

// Terms of the scarcity.
const (
	// Each halving of a blob's sources below commonSourceCount adds rarityWeight.
	rarityWeight      = 3 * time.Second
	commonSourceCount = 64
	// supplyTimeWeight applies to the time that the blob's sources need to send it.
	supplyTimeWeight = 2
	// The share of the sources that one of n+1 downloaders gets is n+1 to the power of -competitionExponent.
	competitionExponent = 0.35
	maxScarcity         = maxUrgency / 2
)

// Terms that an uploader adds. Those without a unit are seconds.
const (
	// A scarce piece gets scarcePieceBonus, scarceAgeWeight for each second of its age,
	// and forwarderRateWeight for each doubling of the receiver's uplink.
	scarcePieceBonus    = 80 * time.Second
	scarceAgeWeight     = 40 * time.Second
	forwarderRateWeight = 7 * time.Second
	smallBlobBonus      = 8
	priorityNoise       = 2
	loadPenalty         = 1.5
	// excessDelayPenalty applies to each second of queue at the receiver.
	excessDelayPenalty = 25
)

// reportedUrgency is a neighbor's last report of computeUrgency.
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

// reportStarvation sends the raised urgency of a starved node to a neighbor, since nothing else would carry it.
func (s *Scheduler) reportStarvation() {
	if stalledTime := s.now - s.downlink.progressAt; s.downlink.remainingBytes > 0 && len(s.neighbors.values) > 0 &&
		stalledTime > starvedTime && stalledTime < maxFallbackDelay {
		s.prepareMessage(s.neighbors.values[s.Random.IntN(len(s.neighbors.values))])
	}
}

// computeUrgency ranks the current upgrade among those of other nodes.
func (s *Scheduler) computeUrgency() time.Duration {
	l := &s.downlink
	urgency := urgencyOffset + elapsedTimeWeight*(s.now-l.upgradeStartedAt) + computeTransferTime(l.remainingBytes, nominalDownlinkRate)
	urgency += l.sizeRankBonus
	// The bonus grows until some uploader responds, well before the node turns to servers.
	if stalledTime := s.now - l.progressAt; stalledTime > starvedTime {
		urgency += starvationWeight * min(stalledTime, slowStallTime)
	}
	// Accepted pieces lower the urgency, so that uploaders do not all fill one downlink.
	return urgency - computeTransferTime(int64(l.inboundBytes), inboundDiscountRate)
}

// computeRarityBonus returns the priority of a blob that only sourceCount neighbors can supply.
func computeRarityBonus(sourceCount int) time.Duration {
	return scaleDuration(rarityWeight, math.Log2(commonSourceCount/float64(min(max(sourceCount, 1), commonSourceCount))))
}

// computeScarcity returns how far ahead of the rest of its upgrade d must be served, because it has few sources.
func (s *Scheduler) computeScarcity(d *download) time.Duration {
	if s.now-d.awaitedAt >= starvationTimeout/2 && d.isAwaited() {
		return maxUrgency
	}
	if d.relay.active {
		return s.computeRelayScarcity(d)
	}
	if !d.request.answered {
		return 0
	}
	connectableShare := d.request.computeConnectableShare()
	holderCount := connectableShare * float64(d.request.holderCount)
	downloaderCount := max(float64(d.subscriberTotal), connectableShare*float64(d.request.downloaderCount)*2/3)
	// Other downloaders add their uplinks, but also compete for the sources.
	sourceCount := max(1, min(holderCount, maxSourceCount)+downloaderCount) / math.Pow(1+downloaderCount, competitionExponent)
	// With the remainder alone, the end of the blob would wait for the upgrade's turn and then be too slow.
	supplyTime := computeTransferTime((d.Size+d.remainingBytes)/2, sourceCount*slowUplinkRate)
	return min(maxScarcity, computeRarityBonus(int(holderCount+downloaderCount))+supplyTimeWeight*supplyTime+
		s.computeBlockedBonus(d)+s.computeLocalDemandBonus(d))
}

// computeBlobPriority ranks a subscription among those of its neighbor, in seconds.
func (s *Scheduler) computeBlobPriority(sub *subscription) float64 {
	if s.Seed {
		return s.computeSeedPriority(sub)
	}
	priority := cmp.Or(sub.scarcity, sub.blob.rarityBonus)
	if sub.blob.Size <= minCredit && sub.blob.subscriberTotal < minSourceCount {
		// One offer completes the blob, and no other uplink may have it.
		priority += maxScarcity
	}
	if sub.lacksScarcePiece() {
		// The piece should reach a fast uplink soon, so only half of the receiver's own urgency counts.
		priority += scarcePieceBonus + scaleDuration(forwarderRateWeight, math.Log2(1+float64(sub.neighbor.uploadRate)/slowUplinkRate)) -
			sub.neighbor.urgency.read(s.now)/2
		if sub.blob.subscriberTotal >= popularDownloaderCount || sub.blob.Size < largeBlobSize {
			// Many upgrades wait for the piece, or it costs little, so no other upload may hold it back for long.
			priority += scaleDuration(scarceAgeWeight, (s.now - sub.blob.scarceSince).Seconds())
		}
	}
	return priority.Seconds()
}

// A cached priority lasts priorityCacheLifetime, or longer if the neighbor has hundreds of subscriptions.
const (
	priorityCacheLifetime        = 300 * time.Millisecond
	cacheLifetimePerSubscription = 10 * time.Millisecond
)

// cachedPriority lets selectReceiver skip the subscriptions of a neighbor that cannot rank first.
type cachedPriority struct {
	value     float64
	expiresAt time.Duration
}

// selectReceiver returns the neighbor that gets the next offer, or nil.
func (s *Scheduler) selectReceiver(class linkClass) *neighbor {
	var best *neighbor
	bestPriority := math.Inf(-1)
	window := s.uplinks[class].predictRate(s.now) / 4
	for _, n := range s.neighbors.values {
		if len(n.offerable) == 0 || n.linkClass() != class || s.now < n.nextOfferAt || !n.isResponsive() ||
			len(n.offers) >= maxOffersPerNeighbor || (len(n.offers) > 0 && n.declineCount > 0) {
			continue
		}
		// The load term and the noise keep many uploaders from choosing the same receiver.
		load := float64(len(n.offers))/4 + float64(n.queuedBytes)/window
		adjustment := priorityNoise*s.Random.Float64() - loadPenalty*load
		if s.now-n.excessDelay.sampledAt < time.Second {
			adjustment -= excessDelayPenalty * n.excessDelay.delay.Seconds()
		}
		if !s.Seed {
			adjustment += n.urgency.read(s.now).Seconds()
		}
		if s.now < n.maxBlobPriority.expiresAt && n.maxBlobPriority.value+adjustment <= bestPriority {
			continue
		}
		n.maxBlobPriority = cachedPriority{math.Inf(-1), s.now + max(priorityCacheLifetime, cacheLifetimePerSubscription*time.Duration(len(n.offerable)))}
		n.offerable = slices.DeleteFunc(n.offerable, func(sub *subscription) bool {
			blobPriority := s.computeBlobPriority(sub)
			n.maxBlobPriority.value = max(n.maxBlobPriority.value, blobPriority)
			priority := blobPriority + adjustment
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
