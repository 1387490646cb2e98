package store

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/format/index"
)

// writebackInterval is the number of written bytes between two requests for writeback.
const writebackInterval = 2 << 20

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

var bufferPool = sync.Pool{New: func() any { return new([index.MaxPieceSize]byte) }}

// writebackState schedules the writeback of a growing partial file, so that the sync of its commit is short.
type writebackState struct {
	pendingBytes atomic.Int64 // written since the last request
	isScheduled  atomic.Bool
}

// scheduleWriteback starts a writeback after every writebackInterval written bytes. The caller holds a reference.
func (e *entry) scheduleWriteback() {
	if e.writeback.pendingBytes.Load() < writebackInterval || e.writeback.isScheduled.Swap(true) {
		return
	}
	e.writeback.pendingBytes.Store(0)
	e.schedulePrefixSync()
	e.store.startTask(func() {
		defer e.writeback.isScheduled.Store(false)
		e.store.disk.startWriteback(e.store.disk.formatPartialPath(e.blob.SHA256), 0, e.blob.Size)
	})
}

// flushContent checks that every piece is stored, and writes the buffered ones to path. The caller holds pathMutex.
func (e *entry) flushContent(path string) error {
	e.mutex.Lock()
	storedCount := int(e.pieces.Count())
	e.mutex.Unlock()
	if pieceCount := e.blob.PieceCount(); storedCount < pieceCount {
		return fmt.Errorf("%d of %d pieces: %w", pieceCount-storedCount, pieceCount, ErrMissing)
	}
	if e.blob.Size == 0 {
		return e.store.disk.writeExtents(path, 0)
	}
	return e.flushPieces(path)
}

// syncAndVerify makes the partial file of r durable, and deletes it after any error: the kernel has
// marked its pages clean, so a second sync would falsely succeed.
func (r *commitRequest) syncAndVerify() {
	r.entry.syncMutex.Lock()
	defer r.entry.syncMutex.Unlock()
	r.isSynced = true
	r.discardOnError(r.entry.extendPrefix(r.epoch, wholeFileOffset))
}

// checkSyncedFile returns an error wrapping [index.ErrHashMismatch] unless the file at path has the entry's content.
// Bytes that were hashed as they were written can since have changed only by accident, which a checksum detects.
func (e *entry) checkSyncedFile(path string) error {
	e.mutex.Lock()
	expected := e.checksum
	e.mutex.Unlock()
	if expected == nil {
		return e.checkPrefixAndRest(path)
	}
	return e.store.disk.checkRange(path, checksummedRange{0, wholeFileOffset, e.blob.Size, *expected})
}

// checksummedRange describes the size bytes that a file has from startOffset to endOffset, or to its end.
type checksummedRange struct {
	startOffset, endOffset, size int64
	checksum                     uint32 // CRC-32C
}

// checkRange returns an error wrapping [index.ErrHashMismatch] unless the file at path has the expected range.
func (d *disk) checkRange(path string, expected checksummedRange) error {
	checksummer := crc32.New(checksumTable)
	size, err := d.hashRange(checksummer, path, expected.startOffset, expected.endOffset)
	if actual := checksummer.Sum32(); err == nil && (actual != expected.checksum || size != expected.size) {
		return fmt.Errorf("%s at offset %d: %w: expected %d bytes with checksum %08x, actual %d with %08x",
			path, expected.startOffset, index.ErrHashMismatch, expected.size, expected.checksum, size, actual)
	}
	return err
}

// checkFileHash returns an error wrapping [index.ErrHashMismatch] unless the file at path has expectedHash.
func (d *disk) checkFileHash(path string, expectedHash index.Hash) error {
	hasher := sha256.New()
	if _, err := d.hashRange(io.MultiWriter(hasher, &d.hashedBytes), path, 0, wholeFileOffset); err != nil {
		return err
	}
	return compareHashes(path, expectedHash, index.Hash(hasher.Sum(nil)))
}
