package scheduler

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/wire/sessionpb"
)

const (
	// maxBitmapSize limits a PieceSet. A larger blob is exchanged through a moving window.
	maxBitmapSize    = 256
	windowPieceCount = 8 * maxBitmapSize

	priorityUnit = 100 * time.Millisecond
)

// encodePieceSet returns the window of pieces that starts at the byte containing firstIndex.
func encodePieceSet(pieces *bitset.BitSet, firstIndex uint) *sessionpb.PieceSet {
	start := firstIndex &^ 7
	var bitmap [maxBitmapSize]byte
	length := uint(0)
	for i, found := pieces.NextSet(start); found && i < start+windowPieceCount; i, found = pieces.NextSet(i + 1) {
		length = (i-start)/8 + 1
		bitmap[length-1] |= 1 << (i % 8)
	}
	return &sessionpb.PieceSet{ByteOffset: uint32(start / 8), Bitmap: slices.Clone(bitmap[:length])}
}

// decodePieceSet yields the indexes below pieceCount in the first maxBitmapSize bytes of set.
func decodePieceSet(set *sessionpb.PieceSet, pieceCount int) iter.Seq[int] {
	return func(yield func(int) bool) {
		bitmap := set.GetBitmap()
		for byteIndex, value := range bitmap[:min(len(bitmap), maxBitmapSize)] {
			for ; value != 0; value &= value - 1 {
				pieceIndex := 8*(int64(set.GetByteOffset())+int64(byteIndex)) + int64(bits.TrailingZeros8(value))
				if pieceIndex >= int64(pieceCount) || !yield(int(pieceIndex)) {
					return
				}
			}
		}
	}
}

func encodePriority(priority time.Duration) uint32 {
	return uint32(max(min(priority, maxPriority)/priorityUnit, 1))
}

func decodePriority(encoded uint32) time.Duration {
	return time.Duration(encoded) * priorityUnit
}
