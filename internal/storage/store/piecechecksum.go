package store

import (
	"hash/maphash"

	"pkgswarm/internal/format/index"
)

// While a blob is acquired, each piece is hashed with SHA-256 once. Its later reads from the disk are compared with a
// 64-bit checksum of those bytes, which takes a seventh of the time. Data from the network is always hashed.

// checksumSeed is random, and never leaves the process.
var checksumSeed = maphash.MakeSeed()

func computeChecksum(data []byte) uint64 { return maphash.Bytes(checksumSeed, data) }

// pieceChecksummer computes the checksum of each piece of the content that is written to it.
type pieceChecksummer struct {
	// blob has only a size.
	blob      index.Blob
	hasher    maphash.Hash
	offset    int64
	checksums []uint64
}

func newPieceChecksummer(size int64) *pieceChecksummer {
	c := &pieceChecksummer{blob: index.Blob{Size: size}}
	c.hasher.SetSeed(checksumSeed)
	c.checksums = make([]uint64, 0, c.blob.PieceCount())
	return c
}

// Write ignores the bytes after the blob's size.
func (c *pieceChecksummer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0 && c.offset < c.blob.Size; {
		pieceOffset, pieceLength := c.blob.PieceRange(len(c.checksums))
		missingLength := pieceLength - int(c.offset-pieceOffset)
		length, _ := c.hasher.Write(rest[:min(len(rest), missingLength)])
		if rest, c.offset = rest[length:], c.offset+int64(length); length == missingLength {
			c.checksums = append(c.checksums, c.hasher.Sum64())
			c.hasher.Reset()
		}
	}
	return len(data), nil
}

// recordChecksum requires that checksum is of data that verifyPiece has accepted.
func (e *entry) recordChecksum(pieceIndex int, checksum uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.pieceChecksums == nil {
		e.pieceChecksums = make([]uint64, e.blob.PieceCount())
	}
	e.pieceChecksums[pieceIndex] = checksum
}

// verifyStoredPiece is verifyPiece for data that was read from the data file.
func (e *entry) verifyStoredPiece(pieceIndex int, data, pieceHashes []byte) error {
	checksum := computeChecksum(data)
	e.mutex.Lock()
	isKnown := e.pieceChecksums != nil && checksum != 0 && e.pieceChecksums[pieceIndex] == checksum
	e.mutex.Unlock()
	if isKnown {
		return nil
	}
	err := e.verifyPiece(pieceIndex, data, pieceHashes)
	if err == nil {
		e.recordChecksum(pieceIndex, checksum)
	}
	return err
}
