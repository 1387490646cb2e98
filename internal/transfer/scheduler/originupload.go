package scheduler

import (
	"maps"
	"math"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/index"
)

// The origin sends each piece into the swarm once, and again only on request or after its receivers have left.

const (
	sentRecordLifetime = time.Minute
	// originPopularityWeight doublings of a blob's size offset one doubling of its subscribers.
	originPopularityWeight = 3
	// originUplinkWeight applies to each doubling of a receiver's uplink, because a first copy waits there.
	// maxOriginUplinkBonus keeps a fast receiver of a rare blob behind those of a popular one.
	originUplinkWeight   = 1.5
	maxOriginUplinkBonus = 4.5
	// mirrorMissBonus ranks a blob that only the origin has above one that mirrors can also send.
	mirrorMissBonus = 100
	// originBackgroundPenalty ranks the first copies that a client awaits above all others.
	originBackgroundPenalty = 2 * mirrorMissBonus
	// resendPenalty exceeds every other difference in priority.
	resendPenalty = 1000
	// fullCreditNeighborCount is the number of sessions up to which the origin offers whole credits.
	fullCreditNeighborCount = 16
)

// originBlobState is the origin's view of one blob that has subscribers.
type originBlobState struct {
	// covered holds the pieces that are reserved by an offer, or were sent and are probably still in the swarm.
	// A subscriber's claim never adds a piece that the origin has not sent.
	covered   bitset.BitSet
	updatedAt time.Duration
	isStale   bool
	// isSeedBudgetSpent repeats seedBudget.isSpent.
	isSeedBudgetSpent bool
}

// sentRecord describes the origin's recent uploads of one blob. It outlives the blob's subscriptions.
type sentRecord struct {
	pieces bitset.BitSet
	// copyCount counts a piece as often as it was sent.
	copyCount  int
	seedBudget seedBudget
	updatedAt  time.Duration
}

func (s *Scheduler) recordOriginUpload(sub *subscription, pieceIndex int) {
	b := sub.blob
	b.origin.covered.Set(uint(pieceIndex))
	b.origin.updatedAt = s.now
	if sub.neighbor.isMirror {
		// A replica forwards nothing to ordinary peers, so its copy must not use up theirs.
		return
	}
	record := s.sentRecords[b.Key]
	if record == nil {
		record = &sentRecord{}
		s.sentRecords[b.Key] = record
	}
	record.pieces.Set(uint(pieceIndex))
	record.seedBudget.recordUpload(sub)
	record.updatedAt = s.now
	// A copy for the only downloader, which may leave, must not use up the first copy of later ones.
	if !sub.asksForResend || len(b.subscriptions) > 1 {
		sub.originCopyCount++
		record.copyCount++
	}
	s.limitFirstCopies(b)
}

// forgetOriginUploads lets the origin replace the pieces that went to a subscriber whose session has ended.
func (s *Scheduler) forgetOriginUploads(sub *subscription) {
	if record := s.sentRecords[sub.blob.Key]; record != nil {
		record.copyCount = max(record.copyCount-sub.originCopyCount, 0)
	}
	s.recomputeCoveredPieces(sub.blob)
}

// limitFirstCopies ends the repetition of pieces once the origin has sent 9/8
// of the blob. Sent pieces then go only to subscribers that ask for a resend, and to seeds within their budget.
func (s *Scheduler) limitFirstCopies(b *blobState) {
	record := s.sentRecords[b.Key]
	b.origin.isSeedBudgetSpent = record != nil && record.seedBudget.isSpent(b.pieceCount)
	if record != nil && record.copyCount > b.pieceCount+b.pieceCount/8 {
		b.origin.covered.InPlaceUnion(&record.pieces)
	}
}

// countUncoveredPieces returns the number of pieces of which the origin may offer sub the first copy.
func (sub *subscription) countUncoveredPieces() int {
	return sub.blob.pieceCount - int(sub.blob.origin.covered.UnionCardinality(&sub.excluded))
}

// isResending reports whether the origin would offer sub pieces that it has sent before.
func isResending(sub *subscription) bool {
	return (sub.asksForResend || (sub.isSeed && !sub.blob.origin.isSeedBudgetSpent)) && sub.countUncoveredPieces() == 0
}

// computeOriginPriority ranks index updates first. Popular blobs follow, because they need the
// most forwarding, and then small ones. Fast uplinks get first copies first. Second copies come last.
func (s *Scheduler) computeOriginPriority(sub *subscription) float64 {
	b := sub.blob
	priority := originPopularityWeight*math.Log2(float64(max(b.peakSubscriberCount, 1))) -
		math.Log2(float64(b.pieceCount+4))
	if b.isMirrorMiss {
		priority += mirrorMissBonus
	}
	if sub.isBackground {
		priority -= originBackgroundPenalty
	}
	if isResending(sub) {
		priority -= resendPenalty
	} else {
		priority += min(originUplinkWeight*math.Log2(1+sub.neighbor.uploadRate/defaultUploadRate), maxOriginUplinkBonus)
	}
	if sub.priority == maxPriority && b.Size <= maxIndexUpdateSize {
		priority += 2 * resendPenalty
	}
	return priority
}

// shareOriginCredit returns the part of credit that a subscriber gets until its answers show what it takes.
// Whole credits of a fast origin would fill its window with a few offers that are mostly declined.
func (s *Scheduler) shareOriginCredit(credit int) int {
	return min(credit, max(2*minCredit, credit*fullCreditNeighborCount/len(s.neighbors.values)))
}

// reserveUncoveredPieces reserves for sub the first uncovered pieces, up to size bytes.
func reserveUncoveredPieces(sub *subscription, size int) *bitset.BitSet {
	b, reserved := sub.blob, &bitset.BitSet{}
	unavailable := b.origin.covered.Union(&sub.excluded)
	firstIndex := findFirstClear(unavailable)
	endIndex := min(b.pieceCount, firstIndex&^7+windowPieceCount)
	for pieceIndex := firstIndex; pieceIndex < endIndex && size > 0; pieceIndex++ {
		if !unavailable.Test(uint(pieceIndex)) {
			reserved.Set(uint(pieceIndex))
			size -= b.pieceLength(pieceIndex)
		}
	}
	b.origin.covered.InPlaceUnion(reserved)
	return reserved
}

// isObsoleteForOnlySubscriber reports whether the receiver obtained all offered pieces elsewhere, as over HTTP, and no
// other peer downloads those blobs. Its decline then predicts nothing about its other subscriptions.
func (o *pendingOffer) isObsoleteForOnlySubscriber() bool {
	for _, share := range o.shares {
		sub := share.subscription
		hasPieces := int(sub.excluded.Count()) == sub.blob.pieceCount ||
			(share.reserved != nil && sub.excluded.IsSuperSet(share.reserved))
		if sub.blob.peakSubscriberCount > 1 || (!sub.removed && !hasPieces) {
			return false
		}
	}
	return true
}

// releaseOfferedPieces makes the pieces of an offer available to every subscriber. Accepted ones are covered again.
func (b *blobState) releaseOfferedPieces(reserved *bitset.BitSet) {
	b.origin.covered.InPlaceDifference(reserved)
	for _, sub := range b.subscriptions {
		sub.markOfferable()
	}
}

// recomputeCoveredPieces uncovers the pieces that no responsive subscriber has.
func (s *Scheduler) recomputeCoveredPieces(b *blobState) {
	var held bitset.BitSet
	for _, sub := range b.subscriptions {
		if sub.neighbor.isResponsive() {
			held.InPlaceUnion(&sub.excluded)
		}
		for _, offer := range sub.neighbor.offers {
			for _, share := range offer.shares {
				if share.subscription == sub && share.reserved != nil && !offer.expired {
					held.InPlaceUnion(share.reserved)
				}
			}
		}
		sub.markOfferable()
	}
	held.InPlaceIntersection(&b.origin.covered)
	b.origin = originBlobState{covered: held, updatedAt: s.now}
	s.limitFirstCopies(b)
}

func (s *Scheduler) maintainOriginUploads() {
	maps.DeleteFunc(s.sentRecords, func(key index.BlobKey, record *sentRecord) bool {
		return s.now-record.updatedAt > sentRecordLifetime
	})
	for _, n := range s.neighbors.values {
		for _, sub := range n.subscriptions.values {
			b := sub.blob
			isIdle := s.now-b.origin.updatedAt > stallThreshold && sub.offeredBytes == 0
			if b.origin.isStale || (isIdle && s.countOfferableBytes(sub) <= 0) {
				s.recomputeCoveredPieces(b)
			}
		}
		// An empty offer reveals a subscriber that was paused while it held the only copy of a piece.
		if len(n.subscriptions.values) > 0 && len(n.offers) == 0 && s.now-n.lastMessageAt > stallThreshold/2 {
			s.sendProbe(n)
		}
	}
}
