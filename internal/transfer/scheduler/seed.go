package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/format/index"
)

// The first downloaders of a file that the mirrors lack often have slow uplinks. They ask idle neighbors to be its
// seeds: relays that take from the origin, also a second time, whatever they can pass on. Each decision rests on
// measured deliveries, so a false report of an uplink only changes who is asked first. See journal/seeds.md.

const (
	// A download asks for targetSeedCount seeds while it lacks minSeededSize bytes or more.
	targetSeedCount = 12
	minSeededSize   = 4 << 20
	// A seed stays ahead of its fastest subscriber by minSeedLead bytes plus seedLeadTime of its uploads.
	minSeedLead  = 256 << 10
	seedLeadTime = time.Second
	// After seedLifetime, a seed is an ordinary relay.
	seedLifetime = 30 * time.Second
	// The origin sends seeds second copies until it has sent maxSeedCopies of the blob, and maxOtherCopies of those
	// to other sessions than the one that took most. So one slow or false receiver cannot use up the seeds' part.
	maxSeedCopies  = 1.25
	maxOtherCopies = 0.9
	// A download delays the end if it needs over minEndDelay, and the downlink under maxEndTime for the whole wait.
	minEndDelay = time.Second
	maxEndTime  = 3 * time.Second
)

// seedUse is a download's use of seeds.
type seedUse struct {
	relayRequests
	// isSupplied is set while seeds deliver most of the download.
	isSupplied bool
}

// isFirstDownload reports whether a client awaits d among the first downloaders of a package
// that the mirrors lack, while most neighbors are idle.
func (s *Scheduler) isFirstDownload(d *download) bool {
	return s.now < s.spare.mirrorsLackUntil && d.hasClient() && !d.isIndex && d.hasFewSources() &&
		s.tracker.swarmSize >= minCachingSwarmSize && !s.spare.hasSeenStorm && s.hasIdleNeighbors()
}

// hasFewSources also limits the number of the seeds of one blob, each of which has a session at a content server.
func (d *download) hasFewSources() bool {
	return d.request.answered && d.request.holderCount < minCommonHolderCount &&
		d.countOtherDownloaders() < minStormDownloaderCount
}

// delaysEnd reports whether the few holders of d are all that keeps its wait from ending.
func (s *Scheduler) delaysEnd(d *download) bool {
	l := &s.downlink
	return s.now-d.startedAt > minEndDelay && float64(l.awaitedBytes) < l.peakRate*maxEndTime.Seconds() &&
		float64(d.countNetworkBytes()) > d.rate.Read(s.now)*minEndDelay.Seconds() && d.lacksPieces() &&
		s.isFirstDownload(d)
}

// maintainSeeds measures the seeds of the download d, and asks neighbors to become the missing ones.
func (s *Scheduler) maintainSeeds(d *download) {
	seedCount, seedRate := 0, 0.0
	for _, sub := range d.subscriptions {
		if sub.isSeed {
			seedCount++
			seedRate += sub.neighbor.inboundRate.Read(s.now)
		}
	}
	r := &d.seeds
	r.isSupplied = 2*seedRate > d.rate.Read(s.now) && s.now-d.progressAt < minStallTime
	// The seeds that exist subscribe within relayAnswerTimeout. Only the first downloader knows that there is none.
	if s.now-r.sentAt < relayAnswerTimeout || (!d.lease.isHolder && s.now-d.startedAt < relayAnswerTimeout) ||
		!s.needsSeeds(d) {
		return
	}
	for ; seedCount < targetSeedCount && len(r.neighbors) < 2*targetSeedCount; seedCount++ {
		n := s.selectCache(&cacheRequest{d.Key, r.relayRequests})
		if n == nil {
			return
		}
		r.neighbors, r.sentAt = append(r.neighbors, n), s.now
		message := s.prepareMessage(n)
		message.SeedKeys = append(message.SeedKeys, uint64(d.Key))
	}
}

// needsSeeds is false for the only machine that needs the blob, which takes it from the origin at its own rate.
func (s *Scheduler) needsSeeds(d *download) bool {
	return d.countNetworkBytes() >= minSeededSize && d.request.holderCount+d.countOtherDownloaders() > 0 &&
		s.isFirstDownload(d)
}

// handleSeedRequest handles the request of the subscriber n that this node become a seed of the blob with key.
func (s *Scheduler) handleSeedRequest(n *neighbor, key index.BlobKey) {
	sub := n.subscriptions.get(key)
	if sub != nil && sub.blob.pieceCount == 0 && key.IsNumbered() && s.canCache() && s.downlink.remainingBytes == 0 {
		sub.blob.isSeedRequested = true
		s.Effects.StartRelay(key, true)
	}
}

// startSeed follows each start of d, also the one that turns a relay into an ordinary download.
func (d *download) startSeed() {
	d.relay.isSeed, d.isSeedRequested = d.relay.active && d.isSeedRequested && !d.relay.exceedsCacheLimit, false
	d.relay.hasLeftOrigin = false
	if d.relay.isSeed {
		d.relay.sources = downloaderSources
	}
}

// maintainSeedRole makes the seed d an ordinary relay once its blob is common, or its node has a download.
// The origin offers each session its most urgent blob alone, so the seed would delay that download.
func (s *Scheduler) maintainSeedRole(d *download) {
	isCommon := d.request.answered && !d.hasFewSources()
	if !d.relay.isSeed || (!isCommon && s.downlink.remainingBytes == 0 && s.now-d.startedAt < seedLifetime) {
		return
	}
	d.relay.isSeed, d.relay.hasLeftOrigin = false, true
	s.leaveContentServer(d)
	for _, n := range s.neighbors.values {
		if d.isSubscribedAt(n) {
			s.reportProgress(n, d)
		}
	}
}

// admitSeedPiece reports whether the seed d accepts a piece: whether a subscriber lacks it and has taken nearly all
// earlier ones. A seed's share of the blob so follows its uplink, and slow subscribers do not hold back fast ones.
func (s *Scheduler) admitSeedPiece(d *download, pieceIndex int) bool {
	maxLead := minSeedLead + int(s.uplinks[wideAreaLink].Rate(s.now)*seedLeadTime.Seconds())
	return s.downlink.remainingBytes == 0 && slices.ContainsFunc(d.subscriptions, func(sub *subscription) bool {
		return !sub.excluded.Test(uint(pieceIndex)) &&
			int(d.excluded.DifferenceCardinality(&sub.excluded))*d.PieceSize()+sub.neighbor.queuedBytes < maxLead
	})
}

// seedBudget counts the pieces of one blob that the origin has sent to peers.
type seedBudget struct {
	sentCount int
	// maxSessionCount is the most that one subscription has taken, up to one copy.
	maxSessionCount int
}

func (b *seedBudget) recordUpload(sub *subscription) {
	sub.sentCount++
	b.sentCount++
	b.maxSessionCount = max(b.maxSessionCount, min(sub.sentCount, b.sentCount, sub.blob.pieceCount))
}

func (b *seedBudget) isSpent(pieceCount int) bool {
	return float64(b.sentCount) >= maxSeedCopies*float64(pieceCount) &&
		float64(b.sentCount-b.maxSessionCount) >= maxOtherCopies*float64(pieceCount)
}
