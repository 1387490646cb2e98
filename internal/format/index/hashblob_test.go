package index

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func TestHashBlobGivesTheSameHashesOnSeveralCores(t *testing.T) {
	content := make([]byte, minConcurrentHashSize+concurrentHashChunkSize+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, size := range []int{minConcurrentHashSize - 1, minConcurrentHashSize, len(content)} {
		blob, pieceHashes, err := HashBlob(bytes.NewReader(content), int64(size))
		var expected []byte
		for pieceIndex := range blob.PieceCount() {
			offset, length := blob.PieceRange(pieceIndex)
			pieceHash := sha256.Sum256(content[offset:][:length])
			expected = append(expected, pieceHash[:]...)
		}
		if err != nil || blob.SHA256 != sha256.Sum256(content[:size]) || !bytes.Equal(pieceHashes, expected) {
			t.Errorf("size %d: expected the hashes of the content and its pieces, actual %+v, error %v",
				size, blob, err)
		}
	}
}
