package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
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

// scheduleWriteback starts a writeback after every writebackInterval written bytes.
func (e *entry) scheduleWriteback() {
	if e.writeback.pendingBytes.Load() < writebackInterval || e.writeback.isScheduled.Swap(true) {
		return
	}
	e.writeback.pendingBytes.Store(0)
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
//
// The hash must follow the sync. Linux keeps a writeback error in the cached inode, and loses it if it
// evicts that inode. It evicts the pages too, so the hash then reads what the disk has.
func (r *commitRequest) syncAndVerify() {
	e, disk := r.entry, r.entry.store.disk
	e.syncMutex.Lock()
	defer e.syncMutex.Unlock()
	path := disk.formatPartialPath(e.blob.SHA256)
	syncFile := func() error { return disk.useFile(path, os.O_WRONLY, (*os.File).Sync) }
	err := disk.runMutation(operationSyncFile, path, syncFile)
	e.pathMutex.RLock()
	switch {
	case e.epoch != r.epoch:
		err = errReplaced
	case e.isRenamed:
		err = nil // Another request has synced and verified the file.
	case err == nil || errors.Is(err, os.ErrNotExist):
		if err = e.checkSyncedFile(path); isDataLoss(err) {
			err = e.reportCorruption(err)
		}
	}
	e.pathMutex.RUnlock()
	r.isSynced = true
	r.discardOnError(err)
}

// checkSyncedFile returns an error wrapping [index.ErrHashMismatch] unless the file at path has the entry's content.
// Bytes that were hashed as they were written can since have changed only by accident, which a checksum detects.
func (e *entry) checkSyncedFile(path string) error {
	e.mutex.Lock()
	expected := e.checksum
	e.mutex.Unlock()
	if expected == nil {
		return e.store.disk.checkFileHash(path, e.blob.SHA256)
	}
	checksummer := crc32.New(checksumTable)
	size, err := e.store.disk.readFileInto(checksummer, path)
	if actual := checksummer.Sum32(); err == nil && (actual != *expected || size != e.blob.Size) {
		return fmt.Errorf("%s: %w: expected %d bytes with checksum %08x, actual %d with %08x",
			path, index.ErrHashMismatch, e.blob.Size, *expected, size, actual)
	}
	return err
}

// checkFileHash returns an error wrapping [index.ErrHashMismatch] unless the file at path has expectedHash.
func (d *disk) checkFileHash(path string, expectedHash index.Hash) error {
	hasher := sha256.New()
	if _, err := d.readFileInto(hasher, path); err != nil {
		return err
	}
	return compareHashes(path, expectedHash, index.Hash(hasher.Sum(nil)))
}

func (d *disk) readFileInto(output io.Writer, path string) (size int64, _ error) {
	buffer := bufferPool.Get().(*[index.MaxPieceSize]byte)
	defer bufferPool.Put(buffer)
	err := d.useFile(path, os.O_RDONLY, func(file *os.File) (err error) {
		size, err = io.CopyBuffer(output, io.LimitReader(file, index.MaxBlobSize+1), buffer[:])
		return err
	})
	return size, err
}
