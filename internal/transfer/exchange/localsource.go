package exchange

import (
	"iter"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/index"
)

// SetReservedPieces replaces the set of pieces of key that a local source will supply, and that the
// network therefore does not fetch. It applies to the current download of key and to later ones,
// until a call with nil. A reservation never times out, so the local source must make that call.
func (e *Exchange) SetReservedPieces(key index.BlobKey, pieces *bitset.BitSet) {
	reserved := new(bitset.BitSet)
	if pieces != nil {
		reserved = pieces.Clone()
	}
	e.postEvent(func() {
		previous := e.reservations[key]
		if previous == nil {
			previous = new(bitset.BitSet)
		}
		for firstIndex, endIndex := range iterateRuns(reserved.Difference(previous)) {
			e.scheduler.ReservePieces(key, firstIndex, endIndex)
		}
		for firstIndex, endIndex := range iterateRuns(previous.Difference(reserved)) {
			e.scheduler.ReleasePieces(key, firstIndex, endIndex)
		}
		if reserved.Any() {
			e.reservations[key] = reserved
		} else {
			delete(e.reservations, key)
		}
	})
}

// NotifyStored reports pieces of key that a local source has written to the store. It keeps pieceIndexes.
func (e *Exchange) NotifyStored(key index.BlobKey, pieceIndexes ...int) {
	e.postEvent(func() {
		d := e.downloads[key]
		for _, pieceIndex := range pieceIndexes {
			if d != nil && d.file.HasPiece(pieceIndex) {
				e.scheduler.HandleLocalPiece(key, pieceIndex)
			}
		}
	})
}

// AddComplete offers a blob that was stored without Fetch. A download of the blob ends successfully.
func (e *Exchange) AddComplete(blob index.Blob) { e.postEvent(func() { e.addComplete(blob) }) }

func (e *Exchange) addComplete(blob index.Blob) {
	if d := e.downloads[blob.Key]; d != nil && d.file.IsComplete() {
		e.finishDownload(d, nil)
		return
	}
	e.recordCompletion(blob)
	e.scheduler.AddComplete(blob)
}

// iterateRuns yields the first index and the end index of each run of pieces, which may be nil.
func iterateRuns(pieces *bitset.BitSet) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for endIndex := uint(0); pieces != nil; {
			firstIndex, isFound := pieces.NextSet(endIndex)
			if !isFound {
				return
			}
			if endIndex, isFound = pieces.NextClear(firstIndex); !isFound {
				endIndex = pieces.Len()
			}
			if !yield(int(firstIndex), int(endIndex)) {
				return
			}
		}
	}
}
