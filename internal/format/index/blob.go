package index

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

// Piece geometry. These values are part of the index format.
const (
	MinPieceSize = 16 << 10
	MaxPieceSize = 256 << 10
	// MaxBlobSize is the size limit of one file.
	MaxBlobSize = 32 << 30
	// MaxPieceHashesSize is the size of the longest piece hash list.
	MaxPieceHashesSize = MaxBlobSize / MaxPieceSize * sha256.Size
	// targetPieceCount is the piece count above which the piece size doubles.
	targetPieceCount = 2048
	// unnumberedKeyBit is set in the key of a blob that has no piece numbers.
	unnumberedKeyBit = 1 << 63
)

// ErrHashMismatch reports data that differs from its signed hash.
var ErrHashMismatch = errors.New("hash mismatch")

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// String returns the digest in lowercase hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// BlobKey identifies a blob in network messages. The key of a published file is
// its first piece number, which is never reused. The key of an unnumbered
// object (index delta, snapshot or patch) is derived from its hash.
type BlobKey uint64

// DeriveUnnumberedKey returns the key of the unnumbered object whose content has contentHash.
func DeriveUnnumberedKey(contentHash Hash) BlobKey {
	return BlobKey(binary.BigEndian.Uint64(contentHash[:]) | unnumberedKeyBit)
}

// IsNumbered reports whether the key is a piece number.
func (k BlobKey) IsNumbered() bool { return k&unnumberedKeyBit == 0 }

// Blob describes immutable content with everything needed to verify it.
type Blob struct {
	Key    BlobKey
	Size   int64
	SHA256 Hash
	// PieceRoot is the SHA-256 hash of the concatenated piece hashes. It is zero
	// for a blob of at most one piece, whose piece hash is SHA256.
	PieceRoot Hash
}

// PieceSize returns the length of every piece except the last.
func (b Blob) PieceSize() int {
	pieceSize := MinPieceSize
	for pieceSize < MaxPieceSize && b.Size > int64(pieceSize)*targetPieceCount {
		pieceSize *= 2
	}
	return pieceSize
}

// PieceCount returns the number of pieces, which is zero for an empty blob.
func (b Blob) PieceCount() int {
	pieceSize := int64(b.PieceSize())
	return int((b.Size + pieceSize - 1) / pieceSize)
}

// PieceRange returns the byte offset and length of the piece at pieceIndex.
func (b Blob) PieceRange(pieceIndex int) (offset int64, length int) {
	pieceSize := int64(b.PieceSize())
	offset = int64(pieceIndex) * pieceSize
	return offset, int(min(pieceSize, b.Size-offset))
}

// NeedsPieceHashes reports whether verifying a piece requires the piece hash list.
func (b Blob) NeedsPieceHashes() bool { return b.Size > MinPieceSize }

// From minConcurrentHashSize on, HashBlob reads and computes its two hashes on three cores, because the largest file of
// a publish determines its duration. concurrentHashChunkSize is a multiple of every piece size.
const (
	minConcurrentHashSize   = 16 << 20
	concurrentHashChunkSize = 4 * MaxPieceSize
)

func appendPieceHashes(pieceHashes, content []byte, pieceSize int) []byte {
	for piece := range slices.Chunk(content, pieceSize) {
		pieceHash := sha256.Sum256(piece)
		pieceHashes = append(pieceHashes, pieceHash[:]...)
	}
	return pieceHashes
}

// HashBlob reads exactly size bytes from content. It returns their description,
// with a zero Key, and the piece hash list, which is nil unless the blob needs one.
func HashBlob(content io.Reader, size int64) (Blob, []byte, error) {
	if size < 0 || size > MaxBlobSize {
		return Blob{}, nil, fmt.Errorf("size %d is outside the range 0 to %d", size, int64(MaxBlobSize))
	}
	blob := Blob{Size: size}
	contentHasher := sha256.New()
	bufferSize, isConcurrent := min(int64(blob.PieceSize()), size), size >= minConcurrentHashSize
	if isConcurrent {
		bufferSize = concurrentHashChunkSize
	}
	buffer, hashedBuffer := make([]byte, bufferSize), []byte(nil)
	if isConcurrent {
		hashedBuffer = make([]byte, bufferSize)
	}
	var pieceHashes []byte
	var hashers sync.WaitGroup
	for offset := int64(0); offset < size; offset += bufferSize {
		chunk := buffer[:min(bufferSize, size-offset)]
		_, err := io.ReadFull(content, chunk)
		if hashers.Wait(); err != nil {
			return Blob{}, nil, fmt.Errorf("read %d bytes at offset %d: %w", len(chunk), offset, err)
		}
		if isConcurrent {
			hashers.Go(func() { pieceHashes = appendPieceHashes(pieceHashes, chunk, blob.PieceSize()) })
			hashers.Go(func() { contentHasher.Write(chunk) })
			buffer, hashedBuffer = hashedBuffer, buffer
			continue
		}
		if blob.NeedsPieceHashes() {
			pieceHashes = appendPieceHashes(pieceHashes, chunk, blob.PieceSize())
		}
		contentHasher.Write(chunk)
	}
	hashers.Wait()
	contentHasher.Sum(blob.SHA256[:0])
	if blob.NeedsPieceHashes() {
		blob.PieceRoot = sha256.Sum256(pieceHashes)
	}
	return blob, pieceHashes, nil
}
