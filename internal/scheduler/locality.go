package scheduler

import (
	"math"
	"slices"
	"time"

	"pkgswarm/internal/discovery"
)

const (
	// localStallTimeout is the time without progress after which a download stops relying on one more LAN neighbor.
	localStallTimeout = 2 * time.Second
	// localOfferTime is the time that LAN neighbors get to offer what they have.
	localOfferTime = 150 * time.Millisecond
	// minLocalRate is the download rate, in bytes per second, below which remote sources join a holder on the LAN.
	minLocalRate = 1 << 20
	// Each doubling of the downloaders on the LAN, which all get one received piece, adds localDemandWeight to the scarcity.
	localDemandWeight = 5 * time.Second
)

// removeLocalPieces removes the candidates that should not cross the wide-area
// link to this node: pieces that a neighbor on the LAN has, and pieces that
// rendezvous hashing assigns to another downloader on the LAN.
func (s *Scheduler) removeLocalPieces(d *download, candidates []int) []int {
	// A stall usually affects the whole LAN, so its members must not all take over at once.
	ignoredCount := int((s.now - s.downlink.progressAt) / localStallTimeout)
	hasLocalHolder := d.localHolderAt != 0 && s.now-d.localHolderAt < localStallTimeout
	isSlow := s.now-d.startedAt >= localStallTimeout && s.downlink.rate.read(s.now) < minLocalRate
	if ignoredCount == 0 && ((hasLocalHolder && !isSlow) || s.expectsLocalOffer(d)) {
		return nil
	}
	downloaders := d.listLocalDownloaders()
	if len(downloaders) <= ignoredCount {
		return candidates
	}
	return slices.DeleteFunc(candidates, func(pieceIndex int) bool {
		pieceNumber := uint64(d.Key) + uint64(pieceIndex)
		ownScore, preferredCount := discovery.ComputeRendezvousScore(s.ID, pieceNumber), 0
		isDeferred := slices.ContainsFunc(downloaders, func(sub *subscription) bool {
			if sub.excluded.Test(uint(pieceIndex)) || discovery.ComputeRendezvousScore(sub.neighbor.id, pieceNumber) > ownScore {
				preferredCount++
			}
			return preferredCount > ignoredCount
		})
		d.deferred.SetTo(uint(pieceIndex), isDeferred)
		return isDeferred
	})
}

func (d *download) listLocalDownloaders() (downloaders []*subscription) {
	for _, sub := range d.subscriptions {
		if sub.neighbor.kind == LocalNeighbor && sub.neighbor.isResponsive() {
			downloaders = append(downloaders, sub)
		}
	}
	return downloaders
}

// reclaimDeferredPieces lets remote neighbors offer the pieces that the LAN has failed to deliver.
func (s *Scheduler) reclaimDeferredPieces(d *download) {
	if s.now-max(d.progressAt, d.reclaimedAt) >= localStallTimeout && d.deferred.Any() {
		d.deferred.ClearAll()
		d.needsReset, d.reclaimedAt = true, s.now
	}
}

// expectsLocalOffer reports whether a LAN neighbor may have d without having offered
// it yet. A neighbor offers a few blobs at a time, so that lasts while it delivers.
func (s *Scheduler) expectsLocalOffer(d *download) bool {
	if s.now-d.startedAt >= localStallTimeout || (d.request.answered && d.request.holderCount == 0) {
		return false
	}
	return slices.ContainsFunc(s.neighbors.values, func(n *neighbor) bool {
		return n.kind == LocalNeighbor && (len(n.inbound) > 0 || s.now-max(n.lastPieceAt, d.startedAt) < localOfferTime)
	})
}

// computeLocalDemandBonus returns what the other downloaders on the LAN add to the scarcity of d.
func (s *Scheduler) computeLocalDemandBonus(d *download) time.Duration {
	return scaleDuration(localDemandWeight, math.Log2(float64(1+len(d.listLocalDownloaders()))))
}

// sharesLink reports whether other peers on the LAN use this node's wide-area link.
func (s *Scheduler) sharesLink() bool {
	return slices.ContainsFunc(s.neighbors.values, func(n *neighbor) bool { return n.kind == LocalNeighbor })
}
