package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"
)

const (
	// maxFreshPieces limits the fresh pieces of one blob, and freshPieceLifetime their age.
	maxFreshPieces     = 128
	freshPieceLifetime = 4 * time.Second
)

// freshPiece is a piece that left a server at most a few hops ago. Each holder sends
// it to forwardFanOut subscribers before other uploads, so that its first copies
// multiply along a tree. Rarest-first alone would leave it at a few busy peers.
type freshPiece struct {
	pieceIndex int
	// depth is the height of the tree below this node.
	depth      int
	sentCount  int
	receivedAt time.Duration
}

// markFresh records a new piece that is to be forwarded for depth hops.
func (b *blobState) markFresh(pieceIndex, depth int, now time.Duration) {
	if depth == 0 {
		return
	}
	b.expireFreshPieces(now)
	position, _ := slices.BinarySearchFunc(b.freshPieces, depth-1, func(p freshPiece, depth int) int { return depth - p.depth })
	if position < maxFreshPieces {
		b.freshPieces = slices.Insert(b.freshPieces[:min(len(b.freshPieces), maxFreshPieces-1)], position, freshPiece{pieceIndex: pieceIndex, depth: depth, receivedAt: now})
	}
}

func (b *blobState) expireFreshPieces(now time.Duration) {
	b.freshPieces = slices.DeleteFunc(b.freshPieces, func(p freshPiece) bool {
		return p.sentCount >= forwardFanOut || (p.depth == maxForwardDepth && p.sentCount >= rootFanOut) || now-p.receivedAt > freshPieceLifetime
	})
}

// recordForwarded counts an upload of a piece that may be fresh.
func (b *blobState) recordForwarded(pieceIndex int, now time.Duration) {
	if position := slices.IndexFunc(b.freshPieces, func(p freshPiece) bool { return p.pieceIndex == pieceIndex }); position >= 0 {
		b.freshPieces[position].sentCount++
	}
	b.expireFreshPieces(now)
}

// findFreshDepth returns the greatest depth of the fresh pieces that sub lacks beyond its unanswered offers, or zero.
func (sub *subscription) findFreshDepth() int {
	offeredBytes := sub.offeredBytes
	for _, p := range sub.blob.freshPieces {
		if !sub.excluded.Test(uint(p.pieceIndex)) {
			if offeredBytes -= sub.blob.PieceSize(); offeredBytes < 0 {
				return p.depth
			}
		}
	}
	return 0
}

// selectFreshPieces returns the fresh pieces of at least depth that sub lacks.
func (sub *subscription) selectFreshPieces(depth int) *bitset.BitSet {
	pieces := &bitset.BitSet{}
	for _, p := range sub.blob.freshPieces {
		if p.depth >= depth && !sub.excluded.Test(uint(p.pieceIndex)) {
			pieces.Set(uint(p.pieceIndex))
		}
	}
	return pieces
}

func (s *Scheduler) countFreshBytes(depth int) (size int) {
	for _, d := range s.downloads.values {
		d.expireFreshPieces(s.now)
		for _, p := range d.freshPieces {
			if p.depth >= depth && len(d.subscriptions) > 8 {
				size += d.PieceSize() * (forwardFanOut - p.sentCount)
			}
		}
	}
	for _, n := range s.neighbors.values {
		for _, t := range n.inbound {
			if t.forwardDepth >= depth {
				size += t.size * forwardFanOut
			}
		}
	}
	return size
}
