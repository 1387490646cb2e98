package scheduler

import (
	"maps"
	"math"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/index"
)

// reseedInterval is the time without an upload of a blob after which the origin
// sends again the pieces that none of the blob's current subscribers has.
const reseedInterval = 3 * time.Second

const seedTotalLifetime = time.Minute

// seedPopularityWeight doublings of a blob's size offset one doubling of its subscribers.
const seedPopularityWeight = 3

// seedUrgencyWeight applies to the urgency above minSeedUrgency. Early in a storm only popularity counts.
const (
	minSeedUrgency    = time.Minute
	seedUrgencyWeight = 0.4
)

// fullCreditNeighborCount is the number of sessions up to which the origin offers whole credits.
const fullCreditNeighborCount = 16

// resendPenalty exceeds every other difference in priority.
const resendPenalty = 1000

// seedState is the origin's record of what it has sent of one blob.
type seedState struct {
	// pieces holds the pieces that are sent, reserved by an offer, or held by a subscriber.
	pieces    bitset.BitSet
	updatedAt time.Duration
	isStale   bool
}

// seedTotal describes the recent uploads of one blob. It outlives the blob's subscriptions.
type seedTotal struct {
	sent bitset.BitSet
	// pieceCount counts a piece as often as it was sent.
	pieceCount int
	updatedAt  time.Duration
}

func (s *Scheduler) recordSeededPiece(sub *subscription, pieceIndex int) {
	b := sub.blob
	b.seed.pieces.Set(uint(pieceIndex))
	b.seed.updatedAt = s.now
	// A copy for a lone downloader, which may leave, must not use up the first copy of later ones.
	if sub.asksForResend && len(b.subscriptions) == 1 {
		return
	}
	sub.seededCount++
	total := s.seedTotals[b.Key]
	total.sent.Set(uint(pieceIndex))
	total.pieceCount, total.updatedAt = total.pieceCount+1, s.now
	s.seedTotals[b.Key] = total
	s.limitFirstCopies(b)
}

// forgetSeededPieces lets the origin replace the pieces that went to a subscriber whose session has ended.
func (s *Scheduler) forgetSeededPieces(sub *subscription) {
	if total, isSeeded := s.seedTotals[sub.blob.Key]; isSeeded {
		s.seedTotals[sub.blob.Key] = seedTotal{total.sent, max(total.pieceCount-sub.seededCount, 0), s.now}
	}
	s.recomputeSeededPieces(sub.blob)
}

// limitFirstCopies ends the repetition of pieces once the origin has sent a little more
// than the whole blob. Sent pieces then go only to subscribers that ask for a resend.
func (s *Scheduler) limitFirstCopies(b *blobState) {
	if total := s.seedTotals[b.Key]; total.pieceCount > b.pieceCount+b.pieceCount/8 {
		b.seed.pieces.InPlaceUnion(&total.sent)
	}
}

// isResending reports whether the origin would offer sub pieces that it has sent before.
func isResending(sub *subscription) bool {
	return sub.asksForResend && int(sub.blob.seed.pieces.Count()) == sub.blob.pieceCount
}

// computeSeedPriority ranks popular blobs first, because they need the most
// forwarding, and then small ones, unless an upgrade has waited long. Second copies come last.
func (s *Scheduler) computeSeedPriority(sub *subscription) float64 {
	priority := seedPopularityWeight*math.Log2(float64(max(sub.blob.subscriberTotal, 1))) - math.Log2(float64(sub.blob.pieceCount+4))
	if isResending(sub) {
		priority -= resendPenalty
	}
	urgency := sub.neighbor.urgency.read(s.now)
	if b := sub.blob; b.Size <= minCredit || (!b.Key.IsNumbered() && b.Size <= maxIndexUpdateSize) {
		// The indexes of a new generation must not wait for the downloads of the previous one.
		urgency = s.peakUrgency
	}
	return priority + seedUrgencyWeight*max(min(urgency, maxUrgency)-minSeedUrgency, 0).Seconds()
}

// shareSeedCredit returns the part of credit that a subscriber gets until its answers show what it takes.
// Whole credits of a fast origin would fill its window with a few offers that are mostly declined.
func (s *Scheduler) shareSeedCredit(credit int) int {
	return min(credit, max(2*minCredit, credit*fullCreditNeighborCount/len(s.neighbors.values)))
}

// reserveUnseededPieces reserves the first unsent pieces of b that cover size bytes.
func reserveUnseededPieces(b *blobState, size int) *bitset.BitSet {
	reserved := &bitset.BitSet{}
	firstIndex := findFirstClear(&b.seed.pieces)
	endIndex := min(b.pieceCount, firstIndex&^7+windowPieceCount)
	for pieceIndex := firstIndex; pieceIndex < endIndex && size > 0; pieceIndex++ {
		if !b.seed.pieces.Test(uint(pieceIndex)) {
			reserved.Set(uint(pieceIndex))
			size -= b.pieceLength(pieceIndex)
		}
	}
	b.seed.pieces.InPlaceUnion(reserved)
	return reserved
}

// releaseReservedPieces makes the reserved pieces that sub lacks available to every subscriber.
func releaseReservedPieces(sub *subscription, reserved *bitset.BitSet) {
	sub.blob.seed.pieces.InPlaceDifference(reserved.Difference(&sub.excluded))
	for _, other := range sub.blob.subscriptions {
		other.markOfferable()
	}
}

// recomputeSeededPieces forgets the pieces that went to subscribers that have left.
func (s *Scheduler) recomputeSeededPieces(b *blobState) {
	b.seed = seedState{updatedAt: s.now}
	for _, sub := range b.subscriptions {
		if sub.neighbor.isResponsive() {
			b.seed.pieces.InPlaceUnion(&sub.excluded)
		}
		for _, offer := range sub.neighbor.offers {
			for _, share := range offer.shares {
				if share.subscription == sub && share.reserved != nil && !offer.expired {
					b.seed.pieces.InPlaceUnion(share.reserved)
				}
			}
		}
		sub.markOfferable()
	}
	s.limitFirstCopies(b)
}

func (s *Scheduler) maintainSeeds() {
	if !s.Seed {
		return
	}
	maps.DeleteFunc(s.seedTotals, func(_ index.BlobKey, total seedTotal) bool { return s.now-total.updatedAt > seedTotalLifetime })
	s.peakUrgency = 0
	for _, n := range s.neighbors.values {
		for _, sub := range n.subscriptions.values {
			s.peakUrgency = max(s.peakUrgency, n.urgency.read(s.now))
			if b := sub.blob; b.seed.isStale || (s.now-b.seed.updatedAt > reseedInterval && sub.offeredBytes == 0 && s.countOfferableBytes(sub) <= 0) {
				s.recomputeSeededPieces(b)
			}
		}
		// An empty offer reveals a subscriber that was paused while it held the only copy of a piece.
		if len(n.subscriptions.values) > 0 && len(n.offers) == 0 && s.now-n.lastMessageAt > reseedInterval/2 {
			s.sendProbe(n)
		}
	}
}
