package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/pacer"
)

var (
	kSeeds   = int(knob("SEEDS", 12))
	kBudget  = knob("BUDGET", 1.5)
	kLead    = knob("LEAD", 1)
	kBase    = knob("BASE", 256<<10)
	kDirect  = knob("DIRECT", 0)
	kMinSize = int64(knob("MINSIZE", 4<<20))
	kPeers   = knob("FROMPEERS", 1)
	kAlone   = knob("ALONE", 0)
	kLow     = knob("LOW", 2)
	kNoSup   = knob("NOSUP", 1)
	kNoOut   = knob("NOOUT", 1)
	kNoFirst = knob("NOFIRST", 0)
	kTail    = knob("TAIL", 2)
	kSelf    = knob("SELF", 1)
	kUnreach = knob("UNREACH", 0.3)
	kRich    = knob("HOLDERS", 4)
)

func (s *Scheduler) needsSeeds(d *download) bool {
	lacksMirror := s.now < s.spare.staleUntil
	return d.hasClient() && !d.isIndex && d.request.answered && lacksMirror && d.countNetworkBytes() >= kMinSize &&
		d.request.holderCount < int(kRich) && (kAlone > 0 || d.request.holderCount+d.countOtherDownloaders() > 0) &&
		s.tracker.swarmSize >= minCachingSwarmSize && 2*s.countDownloadingNeighbors() < len(s.neighbors.values)
}

func (s *Scheduler) requestSeeds(d *download) {
	if !s.needsSeeds(d) {
		return
	}
	r := &d.seedRequests
	if s.now-r.sentAt < relayAnswerTimeout && len(r.neighbors) > 0 {
		return
	}
	seedCount := 0
	for _, sub := range d.subscriptions {
		if sub.isSeed && sub.isRelay {
			seedCount++
		}
	}
	if !d.lease.isHolder && s.now-d.startedAt < relayAnswerTimeout {
		return
	}
	for ; seedCount < kSeeds && len(r.neighbors) < 2*kSeeds; seedCount++ {
		n := s.selectCache(&cacheRequest{d.Key, *r})
		if n == nil {
			return
		}
		r.neighbors, r.sentAt = append(r.neighbors, n), s.now
		message := s.prepareMessage(n)
		message.SeedKeys = append(message.SeedKeys, uint64(d.Key))
	}
}

func (s *Scheduler) handleSeedRequest(n *neighbor, key index.BlobKey) {
	sub := n.subscriptions.get(key)
	if sub == nil || !key.IsNumbered() {
		return
	}
	if sub.blob.pieceCount == 0 && s.canCache() {
		sub.blob.isSeedRequested = true
		s.Effects.StartRelay(key, true)
	}
}

func (d *download) isSeed() bool { return d.relay.active && d.isSeedRequested }

func (s *Scheduler) asksForSeedCopy(d *download) bool {
	return d.isSeed() || kDirect > 0 && s.needsSeeds(d)
}

func (s *Scheduler) admitSeedPiece(d *download, pieceIndex int) bool {
	if s.downlink.awaitedBytes > 0 && d.relay.active {
		return false
	}
	limit := kBase + s.uplinks[wideAreaLink].Rate(s.now)*kLead
	return slices.ContainsFunc(d.subscriptions, func(sub *subscription) bool {
		return !sub.isRelay && !sub.excluded.Test(uint(pieceIndex)) &&
			float64(int(d.excluded.DifferenceCardinality(&sub.excluded))*d.PieceSize()+sub.neighbor.queuedBytes) < limit
	})
}

func (d *download) hasSeeds() bool {
	return !d.relay.active && slices.ContainsFunc(d.subscriptions, func(sub *subscription) bool { return sub.isSeed && sub.isRelay })
}

func (s *Scheduler) delaysEnd(d *download) bool {
	l := &s.downlink
	return d.hasClient() && !d.isIndex && d.request.answered && s.now < s.spare.staleUntil && d.request.holderCount < int(kRich) &&
		s.now-d.startedAt > time.Second && float64(l.awaitedBytes) < kTail*l.peakRate &&
		float64(d.countNetworkBytes()) > d.rate.Read(s.now) && 2*s.countDownloadingNeighbors() < len(s.neighbors.values)
}

var _ = time.Second
var _ = pacer.Meter{}
