package store

import "hash/maphash"

// While a blob is acquired, each piece is hashed with SHA-256 once. Its later reads from the disk are compared with a
// 64-bit checksum of those bytes, which takes a seventh of the time. Data from the network is always hashed.

// checksumSeed is random, and never leaves the process.
var checksumSeed = maphash.MakeSeed()

func computeChecksum(data []byte) uint64 { return maphash.Bytes(checksumSeed, data) }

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
