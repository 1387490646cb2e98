package store

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/format/index"
)

// writebackInterval is the number of written bytes between two background
// passes, and between two requests for writeback.
const writebackInterval = 2 << 20

var bufferPool = sync.Pool{New: func() any { return new([index.MaxPieceSize]byte) }}

// prefixHasher computes the SHA-256 hash of a partial file while its contiguous
// prefix grows, so that a commit only hashes and syncs the remainder.
type prefixHasher struct {
	pendingBytes atomic.Int64 // written since the last pass started
	isScheduled  atomic.Bool

	// mutex guards the fields below.
	mutex           sync.Mutex
	hasher          hash.Hash
	epoch           int
	hashedSize      int64
	writebackOffset int64
}

// schedulePrefixHash starts a background pass after every writebackInterval
// written bytes. The caller holds a reference.
func (e *entry) schedulePrefixHash() {
	if e.prefix.pendingBytes.Load() < writebackInterval || e.prefix.isScheduled.Swap(true) {
		return
	}
	e.prefix.pendingBytes.Store(0)
	e.store.mutex.Lock()
	e.referenceCount++
	e.store.mutex.Unlock()
	e.store.startTask(func() {
		defer e.store.releaseEntry(e, false)
		defer e.prefix.isScheduled.Store(false)
		e.prefix.mutex.Lock()
		defer e.prefix.mutex.Unlock()
		// An error recurs in the commit, whose caller can fetch the pieces again.
		for hasAdvanced := true; hasAdvanced && e.store.lifetime.Err() == nil; {
			e.pathMutex.RLock()
			hasAdvanced, _ = e.hashNextChunk(e.formatPath())
			e.pathMutex.RUnlock()
		}
	})
}

// hashNextChunk extends the hashed prefix by at most one buffer. The caller holds
// prefix.mutex and pathMutex.
func (e *entry) hashNextChunk(path string) (hasAdvanced bool, err error) {
	prefix := &e.prefix
	if prefix.hasher == nil || prefix.epoch != e.epoch {
		prefix.hasher, prefix.epoch, prefix.hashedSize, prefix.writebackOffset = sha256.New(), e.epoch, 0, 0
	}
	pieceSize := int64(e.blob.PieceSize())
	pieceCount := e.countWrittenPieces(int((prefix.hashedSize+pieceSize-1)/pieceSize),
		int(index.MaxPieceSize/pieceSize))
	end := min(prefix.hashedSize+int64(pieceCount)*pieceSize, e.blob.Size)
	if end == prefix.hashedSize {
		return false, nil
	}
	buffer := bufferPool.Get().(*[index.MaxPieceSize]byte)
	defer bufferPool.Put(buffer)
	chunk := buffer[:end-prefix.hashedSize]
	if err := e.store.disk.readAt(path, chunk, prefix.hashedSize); err != nil {
		return false, err
	}
	prefix.hasher.Write(chunk)
	prefix.hashedSize = end
	if length := end - prefix.writebackOffset; length >= writebackInterval {
		e.store.disk.startWriteback(path, prefix.writebackOffset, length)
		prefix.writebackOffset = end
	}
	return true, nil
}

// verifyContent checks that the partial file at path has every piece and the
// blob's SHA-256 hash. The caller holds prefix.mutex and pathMutex.
func (e *entry) verifyContent(path string) error {
	e.mutex.Lock()
	storedCount, isVerified := int(e.pieces.Count()), e.isVerified
	e.mutex.Unlock()
	if pieceCount := e.blob.PieceCount(); storedCount < pieceCount {
		return fmt.Errorf("%d of %d pieces: %w", pieceCount-storedCount, pieceCount, ErrMissing)
	}
	if err := e.flushPieces(path); err != nil {
		return err
	}
	if e.blob.Size == 0 {
		if err := e.store.disk.writeExtents(path, 0); err != nil {
			return err
		}
	}
	info, err := os.Stat(path)
	if err == nil && info.Size() != e.blob.Size {
		err = fmt.Errorf("%s: expected %d bytes, actual %d: %w", path, e.blob.Size, info.Size(), io.ErrUnexpectedEOF)
	}
	if err != nil || isVerified {
		return err
	}
	for hasAdvanced := true; hasAdvanced; {
		if hasAdvanced, err = e.hashNextChunk(path); err != nil {
			return err
		}
	}
	return compareHashes(path, e.blob.SHA256, index.Hash(e.prefix.hasher.Sum(nil)))
}
