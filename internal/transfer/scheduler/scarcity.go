package scheduler

import (
	"github.com/bits-and-blooms/bitset"
)

// Servers send a piece once, and no upgrade ends before its last piece has spread. A new piece therefore goes before
// other uploads until its copies have doubled a few times. Each transfer raises its doubling count at the sender and
// at the receiver, which builds a binomial tree. journal/scarce-pieces.md has the measurements.

const (
	// A piece is scarce for one doubling per subscribersPerDoubling subscribers, within these limits.
	minScarceDoublings     = 3
	maxScarceDoublings     = 5
	subscribersPerDoubling = 6
)

// scarcePieces holds the pieces of one blob of which the swarm has few copies.
type scarcePieces struct {
	// byDoublingCount has maxScarceDoublings disjoint sets, or none while pieceCount is zero.
	byDoublingCount []bitset.BitSet
	pieceCount      int
}

// countCopies returns the number of subscribers known to have the piece.
func (b *blobState) countCopies(pieceIndex int) (copyCount int) {
	for _, sub := range b.subscriptions {
		if sub.excluded.Test(uint(pieceIndex)) {
			copyCount++
		}
	}
	return copyCount
}

func (b *blobState) computeDoublingLimit() int {
	return min(max(len(b.subscriptions)/subscribersPerDoubling, minScarceDoublings), maxScarceDoublings)
}

// markScarce records a new piece. doublingCount is that of its offer, or zero for a piece from a server.
func (b *blobState) markScarce(pieceIndex, doublingCount int) {
	// A sender that subscribes is among the copies, and doublingCount includes it.
	doublingCount += max(b.countCopies(pieceIndex)-min(doublingCount, 1), 0)
	if doublingCount >= b.computeDoublingLimit() {
		return
	}
	if b.scarce.pieceCount == 0 {
		b.scarce.byDoublingCount = make([]bitset.BitSet, maxScarceDoublings)
	}
	b.scarce.byDoublingCount[doublingCount].Set(uint(pieceIndex))
	b.scarce.pieceCount++
	for _, sub := range b.subscriptions {
		sub.neighbor.maxBlobPriority = cachedPriority{}
	}
}

// recordDoubling records that one more subscriber has the piece.
func (b *blobState) recordDoubling(pieceIndex int) {
	sets := b.scarce.byDoublingCount
	for doublingCount := range sets {
		if !sets[doublingCount].Test(uint(pieceIndex)) {
			continue
		}
		sets[doublingCount].Clear(uint(pieceIndex))
		if doublingCount+1 < b.computeDoublingLimit() {
			sets[doublingCount+1].Set(uint(pieceIndex))
		} else if b.scarce.pieceCount--; b.scarce.pieceCount == 0 {
			b.scarce = scarcePieces{}
		}
		return
	}
}

// findScarcestPieces returns the least doubling count of the scarce pieces
// that the subscriber lacks, beyond those that its unanswered offers cover.
func (sub *subscription) findScarcestPieces() (doublingCount int, found bool) {
	sets, missingCount := sub.blob.scarce.byDoublingCount, 0
	for doublingCount := range sets {
		missingCount += int(sets[doublingCount].DifferenceCardinality(&sub.excluded))
		if missingCount*sub.blob.PieceSize() > sub.offeredBytes {
			return doublingCount, true
		}
	}
	return 0, false
}
