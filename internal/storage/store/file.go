package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"pkgswarm/internal/format/index"
)

// File is a reference to a complete or partial blob. It holds no descriptor.
// All Files of one content share their pieces.
type File struct {
	entry      *entry
	key        index.BlobKey
	isReleased atomic.Bool
	// flushLossCount and withdrawalCount are those of entry when the File was acquired.
	flushLossCount, withdrawalCount int64
}

// Blob returns the description with which the File was acquired.
func (f *File) Blob() index.Blob { return replaceKey(f.entry.blob, f.key) }

// Path returns the path that the blob has while it is complete. The file may be
// hard-linked but not modified. Reading it directly bypasses verification.
func (f *File) Path() string { return f.entry.store.disk.formatBlobPath(f.entry.blob.SHA256) }

// HasPiece reports whether the piece at pieceIndex is stored. It never waits for the disk.
func (f *File) HasPiece(pieceIndex int) bool { return f.entry.hasPiece(pieceIndex) }

// IsComplete reports whether the blob is verified and durable. It never waits for the disk.
func (f *File) IsComplete() bool { return f.entry.isComplete.Load() }

// WritePiece verifies and stores a piece. It does nothing if the piece is stored.
// The error wraps [index.ErrHashMismatch] only if data is wrong, and [ErrMissing]
// if the piece hash list is unknown.
func (f *File) WritePiece(pieceIndex int, data []byte) error {
	e := f.entry
	return f.storePiece(pieceIndex, data, func(path string) error {
		err := e.writeExtents(path, e.locatePiece(pieceIndex, data))
		if err == nil {
			e.mutex.Lock()
			e.markPiece(pieceIndex)
			e.mutex.Unlock()
			e.scheduleWriteback()
		}
		return err
	})
}

// storePiece calls write if data is the piece at pieceIndex, and that is not stored yet.
func (f *File) storePiece(pieceIndex int, data []byte, write func(path string) error) error {
	e := f.entry
	var inputErr error // kept apart from disk errors, which delete the file
	err := f.accessData(func(path string) error {
		if inputErr = e.checkPieceIndex(pieceIndex); inputErr != nil || e.hasPiece(pieceIndex) {
			return nil
		}
		pieceHashes, err := e.loadPieceHashes(path)
		if err != nil {
			return err
		}
		if inputErr = e.verifyPiece(pieceIndex, data, pieceHashes); inputErr != nil {
			return nil
		}
		e.recordChecksum(pieceIndex, computeChecksum(data))
		return write(path)
	})
	return e.wrapError(cmp.Or(err, inputErr))
}

// ReadPiece returns the verified piece at pieceIndex, in buffer if its capacity
// suffices. The error wraps [ErrMissing] if the piece is not stored. If the data
// is damaged, ReadPiece deletes all pieces and the error wraps [ErrCorrupt]; the
// File can then be written again.
func (f *File) ReadPiece(pieceIndex int, buffer []byte) ([]byte, error) {
	return f.ReadPieces(pieceIndex, 1, buffer)
}

// ReadPieces is like [File.ReadPiece], but may append stored pieces that directly
// follow firstIndex, up to maxCount pieces in total.
func (f *File) ReadPieces(firstIndex, maxCount int, buffer []byte) ([]byte, error) {
	e := f.entry
	err := f.accessData(func(path string) error {
		if !e.hasPiece(firstIndex) {
			return fmt.Errorf("piece %d: %w", firstIndex, ErrMissing)
		}
		var isBuffered bool
		if buffer, isBuffered = e.readBufferedPiece(firstIndex, buffer); isBuffered {
			return nil
		}
		pieceHashes, err := e.loadPieceHashes(path)
		if err != nil {
			return err
		}
		pieceCount, pieceSize := 1+e.countWrittenPieces(firstIndex+1, max(maxCount-1, 0)), e.blob.PieceSize()
		offset, _ := e.blob.PieceRange(firstIndex)
		length := int(min(int64(pieceCount*pieceSize), e.blob.Size-offset))
		buffer = slices.Grow(buffer[:0], length)[:length]
		err = e.store.disk.readAt(path, buffer, offset)
		for start := 0; start < length && err == nil; start += pieceSize {
			piece := buffer[start:min(start+pieceSize, length)]
			err = e.verifyStoredPiece(firstIndex+start/pieceSize, piece, pieceHashes)
		}
		return err
	})
	if err != nil {
		return nil, e.wrapError(err)
	}
	return buffer, nil
}

// WaitPiece blocks until the piece at pieceIndex is stored, the blob is withdrawn or ctx is done.
func (f *File) WaitPiece(ctx context.Context, pieceIndex int) error {
	if err := f.entry.checkPieceIndex(pieceIndex); err != nil {
		return f.entry.wrapError(err)
	}
	return f.waitUntil(ctx, pieceIndex, func() bool { return f.HasPiece(pieceIndex) })
}

// WaitComplete blocks until a commit succeeds, the blob is withdrawn or ctx is done.
func (f *File) WaitComplete(ctx context.Context) error {
	return f.waitUntil(ctx, noPiece, f.IsComplete)
}

// Release drops the reference. Reads, writes and commits in progress finish, and
// later ones fail with [ErrClosed]. The pieces of a partial blob stay for a resume
// until they are evicted. Further calls do nothing.
func (f *File) Release() {
	if !f.isReleased.Swap(true) {
		f.entry.store.releaseEntry(f.entry, true)
	}
}

// ReleaseUnused is like [File.Release], but does not count as a use in the order of evictions.
func (f *File) ReleaseUnused() {
	if !f.isReleased.Swap(true) {
		f.entry.store.releaseEntry(f.entry, false)
	}
}

// useEntry runs use with a reference of its own, so that a concurrent Release cannot unload the entry.
func (f *File) useEntry(use func() error) error {
	s := f.entry.store
	s.mutex.Lock()
	if f.isReleased.Load() {
		s.mutex.Unlock()
		return ErrClosed
	}
	f.entry.referenceCount++
	s.mutex.Unlock()
	defer s.releaseEntry(f.entry, false)
	if err := f.checkWithdrawn(); err != nil {
		return err
	}
	return use()
}

func (f *File) checkWithdrawn() error {
	if f.entry.withdrawalCount.Load() != f.withdrawalCount {
		return ErrWithdrawn
	}
	return nil
}

func (f *File) accessData(access func(path string) error) error {
	return f.useEntry(func() error { return f.entry.accessData(access) })
}
