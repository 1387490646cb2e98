package store

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"pkgswarm/internal/format/index"
)

// maxRehashSize is the size up to which a complete blob has no piece hash file.
// Computing its list from the content takes under a millisecond.
const maxRehashSize = 512 << 10

// PieceHashes returns the verified piece hash list, which the caller must not
// modify. It returns nil if the list is unknown or the blob needs none. The first
// call for a complete blob reads the disk, and may find the blob corrupt.
func (f *File) PieceHashes() []byte {
	e := f.entry
	pieceHashes := e.readCachedPieceHashes()
	if pieceHashes == nil && e.blob.NeedsPieceHashes() && e.hasPiece(0) {
		// After an error the list is unknown.
		_ = f.accessData(func(path string) (err error) {
			pieceHashes, err = e.loadPieceHashes(path)
			return err
		})
	}
	return pieceHashes
}

// HasPieceHashes reports whether the piece hash list is in memory. It never waits for the disk.
func (f *File) HasPieceHashes() bool { return f.entry.readCachedPieceHashes() != nil }

// SetPieceHashes stores a copy of the piece hash list, or returns an error
// wrapping [index.ErrHashMismatch]. Pieces of a resumed file may become present.
func (f *File) SetPieceHashes(pieceHashes []byte) error {
	e := f.entry
	if !e.blob.NeedsPieceHashes() && len(pieceHashes) == 0 {
		return nil
	}
	if err := e.verifyPieceHashes(pieceHashes); err != nil {
		return e.wrapError(err)
	}
	return e.wrapError(f.accessData(func(path string) error {
		e.mutex.Lock()
		needsScan := e.needsScan
		if e.pieceHashes == nil {
			e.pieceHashes, e.needsScan, e.hasUnsavedList = bytes.Clone(pieceHashes), false, e.blob.Size > maxRehashSize
		}
		e.mutex.Unlock()
		if needsScan {
			e.scanPieces(path, pieceHashes)
		}
		return nil
	}))
}

func (e *entry) readCachedPieceHashes() []byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.pieceHashes
}

// loadPieceHashes returns the list from memory, else from its file, else from
// the content at path. The caller holds pathMutex.
func (e *entry) loadPieceHashes(path string) ([]byte, error) {
	e.mutex.Lock()
	pieceHashes, hasContent := e.pieceHashes, e.isRenamed || e.isVerified
	e.mutex.Unlock()
	if pieceHashes != nil || !e.blob.NeedsPieceHashes() {
		return pieceHashes, nil
	}
	if !hasContent {
		return nil, fmt.Errorf("piece hash list: %w", ErrMissing)
	}
	if pieceHashes = e.readPieceHashesFile(path); pieceHashes == nil {
		var err error
		if _, pieceHashes, err = e.store.disk.hashFile(path, e.blob.SHA256); err != nil {
			return nil, err
		}
		if e.blob.Size > maxRehashSize {
			e.writePieceHashesFile(path, pieceHashes)
		}
	}
	e.changeState(func() { e.pieceHashes = pieceHashes })
	return pieceHashes, nil
}

// readPieceHashesFile returns the list stored beside dataPath, or nil if it is missing or damaged.
func (e *entry) readPieceHashesFile(dataPath string) []byte {
	pieceHashes := make([]byte, e.blob.PieceCount()*sha256.Size)
	if e.store.disk.readAt(dataPath+pieceHashesSuffix, pieceHashes, 0) != nil ||
		e.verifyPieceHashes(pieceHashes) != nil {
		return nil
	}
	return pieceHashes
}

// writePieceHashesFile stores the list beside dataPath. The file is a cache: it is
// never synced, and a missing or damaged list is computed or fetched again.
func (e *entry) writePieceHashesFile(dataPath string, pieceHashes []byte) {
	if pieceHashes == nil {
		return
	}
	if err := e.store.disk.writeExtents(dataPath+pieceHashesSuffix, 0, extent{0, pieceHashes}); err != nil {
		e.store.options.Logger.Warn("cannot store a piece hash list", "error", err)
	}
}

func (e *entry) verifyPieceHashes(pieceHashes []byte) error {
	if expectedLength := e.blob.PieceCount() * sha256.Size; len(pieceHashes) != expectedLength {
		return fmt.Errorf("piece hash list: %w: expected %d bytes, actual %d",
			index.ErrHashMismatch, expectedLength, len(pieceHashes))
	}
	return compareHashes("piece hash list", e.blob.PieceRoot, sha256.Sum256(pieceHashes))
}

func (e *entry) verifyPiece(pieceIndex int, data, pieceHashes []byte) error {
	expectedHash := e.blob.SHA256
	if e.blob.NeedsPieceHashes() {
		expectedHash = index.Hash(pieceHashes[pieceIndex*sha256.Size:])
	}
	_, expectedLength := e.blob.PieceRange(pieceIndex)
	if actualHash := index.Hash(sha256.Sum256(data)); actualHash != expectedHash || len(data) != expectedLength {
		return fmt.Errorf("piece %d: %w: expected %d bytes with hash %s, actual %d bytes with hash %s",
			pieceIndex, index.ErrHashMismatch, expectedLength, expectedHash, len(data), actualHash)
	}
	return nil
}
