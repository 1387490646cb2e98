package content

import (
	"bytes"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/storage/store/storetest"
	"pkgswarm/internal/testing/testcheck"
)

func TestParallelReadEndsAtAMissingPieceTheBufferOrTheFile(t *testing.T) {
	const pieceSize, missingIndex = index.MinPieceSize, 5
	blob := storetest.GenerateBlob(1, 7*pieceSize+100)
	file, err := newFixture(t).Store.Acquire(blob.Blob)
	testcheck.RequireNoError(t, err)
	defer file.Release()
	testcheck.RequireNoError(t, file.SetPieceHashes(blob.PieceHashes))
	for _, pieceIndex := range []int{0, 1, 2, 3, 4, 6, 7} {
		testcheck.RequireNoError(t, file.WritePiece(pieceIndex, blob.Piece(pieceIndex)))
	}
	stream := &Stream{entry: index.Entry{Blob: blob.Blob}, file: file}
	buffer := make([]byte, 4*pieceSize)
	for firstIndex, endOffset := range map[int]int{
		0: 4 * pieceSize, 3: missingIndex * pieceSize, 6: len(blob.Content),
	} {
		actual, err := stream.readPiecesInParallel(t.Context(), firstIndex, buffer)
		if expected := blob.Content[firstIndex*pieceSize : endOffset]; err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("from piece %d: expected %d equal bytes, actual %d and error %v",
				firstIndex, len(expected), len(actual), err)
		}
	}
	_, err = stream.readPiecesInParallel(t.Context(), missingIndex, buffer)
	testcheck.RequireError(t, err, store.ErrMissing)
}
