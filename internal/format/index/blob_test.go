package index

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPiecesCoverBlobExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		blob := Blob{Size: rapid.Int64Range(1, MaxBlobSize).Draw(t, "size")}
		offset, length := blob.PieceRange(blob.PieceCount() - 1)
		if offset+int64(length) != blob.Size || length < 1 || length > MaxPieceSize ||
			blob.PieceCount()*sha256.Size > MaxPieceHashesSize {
			t.Fatalf("last of %d pieces has offset %d and length %d", blob.PieceCount(), offset, length)
		}
	})
}

func TestHashBlobCommitsToContentAndPieces(t *testing.T) {
	for _, size := range []int{0, 1, MinPieceSize, MinPieceSize + 1, 3 * MinPieceSize} {
		content := bytes.Repeat([]byte("abc"), size)[:size]
		expected := Blob{Size: int64(size), SHA256: sha256.Sum256(content)}
		var expectedHashes []byte
		if size > MinPieceSize {
			for piece := range slices.Chunk(content, MinPieceSize) {
				pieceHash := sha256.Sum256(piece)
				expectedHashes = append(expectedHashes, pieceHash[:]...)
			}
			expected.PieceRoot = sha256.Sum256(expectedHashes)
		}
		blob, pieceHashes, err := HashBlob(bytes.NewReader(content), int64(size))
		if blob != expected || !bytes.Equal(pieceHashes, expectedHashes) {
			t.Errorf("expected %+v, actual %+v, error %v", expected, blob, err)
		}
	}
}
