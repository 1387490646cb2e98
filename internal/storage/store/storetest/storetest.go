// Package storetest generates blobs for tests.
package storetest

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	"pkgswarm/internal/format/index"
)

// Blob is a blob with its content.
type Blob struct {
	index.Blob
	Content     []byte
	PieceHashes []byte
}

// GenerateBlob returns a blob of size pseudo-random bytes that are seeded by key.
func GenerateBlob(key index.BlobKey, size int) Blob {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(key))
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(content)
	blob, pieceHashes, err := index.HashBlob(bytes.NewReader(content), int64(size))
	if err != nil {
		panic(err)
	}
	blob.Key = key
	return Blob{blob, content, pieceHashes}
}

// Piece returns the content of the piece at pieceIndex.
func (b Blob) Piece(pieceIndex int) []byte {
	offset, length := b.PieceRange(pieceIndex)
	return b.Content[offset:][:length]
}
