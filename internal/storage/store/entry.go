package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/index"
)

// noPiece is the piece index of a wait that no single piece ends.
const noPiece = -1

// entry is the state that all Files of one content share.
// The lock order is syncMutex, pathMutex, flushMutex, Store.mutex, mutex.
type entry struct {
	// Immutable.
	store *Store
	blob  index.Blob // with key zero

	// Guarded by Store.mutex.
	referenceCount int
	keys           []index.BlobKey
	isUsed         bool // the last release sets the access time

	writeback writebackState
	prefix    syncedPrefix
	// syncMutex is held from a sync of the data file until its failure has deleted that file.
	syncMutex sync.Mutex

	// pathMutex is held for reading during I/O on the data file, and for writing
	// to rename, replace or delete it.
	pathMutex sync.RWMutex
	isRenamed bool // the data file is in the blob directory
	epoch     int  // number of times that the data file was deleted or replaced

	// flushMutex is held while buffered pieces are written.
	flushMutex sync.Mutex
	// flushLossCount counts the background flushes that failed and so deleted all pieces.
	flushLossCount atomic.Int64
	// withdrawalCount counts the withdrawals. Each ends the Files that exist, even if it is undone.
	withdrawalCount atomic.Int64

	isComplete    atomic.Bool
	hasRecord     atomic.Bool
	reservedBytes atomic.Int64 // share of Store.reservedBytes

	// mutex guards the fields below. It is never held during I/O.
	mutex          sync.Mutex
	pieces         bitset.BitSet  // unused while complete
	buffered       map[int][]byte // the stored pieces that are not in the data file yet
	pieceHashes    []byte
	pieceChecksums []uint64 // of the pieces that have matched their SHA-256 hash; zero for the others
	hasUnsavedList bool     // the next write stores pieceHashes too
	writtenEnd     int64    // end offset of the last piece in the data file
	unwrittenBytes int64    // share of Store.unwrittenBytes
	needsScan      bool     // a resumed file awaits its piece hash list
	isVerified     bool     // the whole data file matched blob.SHA256 when it was written
	checksum       *uint32  // the CRC-32C of the bytes of that write, or nil
	isWithdrawn    bool
	changed        chan struct{} // closed at the next change; nil without waiters
	awaitedPieces  []int         // the only pieces whose arrival closes changed
}

// formatPath returns the path of the data file. The caller holds pathMutex.
func (e *entry) formatPath() string {
	if e.isRenamed {
		return e.store.disk.formatBlobPath(e.blob.SHA256)
	}
	return e.store.disk.formatPartialPath(e.blob.SHA256)
}

func (e *entry) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("blob %s: %w", e.blob.SHA256, err)
}

func (e *entry) buildRecord() record {
	e.store.mutex.Lock()
	defer e.store.mutex.Unlock()
	return record{blob: e.blob, keys: slices.Clone(e.keys)}
}

func (e *entry) checkWithdrawn() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isWithdrawn {
		return ErrWithdrawn
	}
	return nil
}

func (e *entry) checkPieceIndex(pieceIndex int) error {
	if pieceCount := e.blob.PieceCount(); pieceIndex < 0 || pieceIndex >= pieceCount {
		return fmt.Errorf("piece index %d is out of range for %d pieces", pieceIndex, pieceCount)
	}
	return nil
}

func (e *entry) hasPiece(pieceIndex int) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.checkPieceIndex(pieceIndex) == nil && (e.isComplete.Load() || e.pieces.Test(uint(pieceIndex)))
}

// changeState runs change under mutex and wakes the waiters.
func (e *entry) changeState(change func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	change()
	e.wakeWaiters()
}

func (e *entry) locatePiece(pieceIndex int, data []byte) extent {
	offset, _ := e.blob.PieceRange(pieceIndex)
	return extent{offset, data}
}

// writeExtents writes verified pieces, sorted by offset, to the data file. The caller holds pathMutex.
func (e *entry) writeExtents(path string, extents ...extent) error {
	e.mutex.Lock()
	writtenEnd, pieceHashes, hasUnsavedList := e.writtenEnd, e.pieceHashes, e.hasUnsavedList
	e.hasUnsavedList = false
	e.mutex.Unlock()
	if hasUnsavedList {
		e.writePieceHashesFile(path, pieceHashes)
	}
	if err := e.store.disk.writeExtents(path, writtenEnd, extents...); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, written := range extents {
		e.writtenEnd = max(e.writtenEnd, written.offset+int64(len(written.data)))
		e.writeback.pendingBytes.Add(int64(len(written.data)))
	}
	return nil
}

// wakeWaiters requires that the caller holds mutex.
func (e *entry) wakeWaiters() {
	if e.changed != nil {
		close(e.changed)
		e.changed, e.awaitedPieces = nil, e.awaitedPieces[:0]
	}
}

// waitUntil blocks until isSatisfied, which depends on no piece but the one at pieceIndex, returns true.
func (f *File) waitUntil(ctx context.Context, pieceIndex int, isSatisfied func() bool) error {
	e := f.entry
	for !isSatisfied() {
		e.mutex.Lock()
		if !slices.Contains(e.awaitedPieces, pieceIndex) {
			e.awaitedPieces = append(e.awaitedPieces, pieceIndex)
		}
		if e.changed == nil {
			e.changed = make(chan struct{})
		}
		changed := e.changed
		e.mutex.Unlock()
		if err := f.checkWithdrawn(); err != nil || isSatisfied() {
			return e.wrapError(err)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-e.store.lifetime.Done():
			return ErrClosed
		}
	}
	return nil
}

// markPiece records a stored piece, and wakes the waiters if one of them needs it. The caller holds mutex.
func (e *entry) markPiece(pieceIndex int) {
	if e.pieces.Test(uint(pieceIndex)) {
		return
	}
	offset, length := e.blob.PieceRange(pieceIndex)
	e.pieces.Set(uint(pieceIndex))
	e.setUnwrittenBytes(e.unwrittenBytes - int64(length))
	if e.buffered[pieceIndex] == nil {
		e.writtenEnd = max(e.writtenEnd, offset+int64(length))
	}
	if slices.Contains(e.awaitedPieces, pieceIndex) {
		e.wakeWaiters()
	}
}

// setUnwrittenBytes updates the entry's and the store's count. The caller holds mutex.
func (e *entry) setUnwrittenBytes(byteCount int64) {
	e.store.unwrittenBytes.Add(byteCount - e.unwrittenBytes)
	e.unwrittenBytes = byteCount
}

func (e *entry) releaseReservation() { e.store.reservedBytes.Add(-e.reservedBytes.Swap(0)) }

// accessData runs access on the data file. If access reports lost or damaged
// data, accessData discards the file and returns an error wrapping ErrCorrupt.
// An unreadable file that cannot be moved stays complete, and the error is then that of access.
func (e *entry) accessData(access func(path string) error) error {
	e.pathMutex.RLock()
	epoch := e.epoch
	err := e.checkWithdrawn()
	if e.store.lifetime.Err() != nil {
		err = ErrClosed
	}
	if err == nil {
		err = access(e.formatPath())
	}
	e.pathMutex.RUnlock()
	if err == nil || !isDataLoss(err) {
		return err
	}
	corruptionErr, discardErr := e.reportCorruption(err), e.discardData(epoch, err)
	if errors.Is(discardErr, errNotQuarantined) {
		return errors.Join(err, discardErr)
	}
	return errors.Join(corruptionErr, discardErr)
}

// reportCorruption logs cause, and returns an error wrapping ErrCorrupt.
func (e *entry) reportCorruption(cause error) error {
	if !isReadFailure(cause) {
		e.store.options.Logger.Warn("deleting corrupt data", "sha256", e.blob.SHA256, "cause", cause)
	}
	// The cause is not wrapped: index.ErrHashMismatch would blame the sender of a piece.
	return fmt.Errorf("%w: %s", ErrCorrupt, cause.Error())
}

// discardData drops all pieces because of cause, unless the data file of epoch is already gone.
// A record stays until the last release, and keeps the space reserved.
func (e *entry) discardData(epoch int, cause error) error {
	e.pathMutex.Lock()
	if e.epoch != epoch {
		e.pathMutex.Unlock()
		return nil
	}
	wasComplete := e.isComplete.Load()
	if wasComplete && isReadFailure(cause) {
		if err := e.store.quarantineFile(e.buildRecord(), cause); err != nil {
			e.pathMutex.Unlock()
			return err
		}
	} else if wasComplete {
		e.store.options.RemoveLinks(e.blob.SHA256)
	}
	err := e.store.disk.removeContent(e.formatPath())
	if err != nil && e.isRenamed && errors.Is(cause, index.ErrHashMismatch) {
		e.store.markUndeleted(e.blob.SHA256)
	}
	e.epoch++
	e.prefix.size.Store(0)
	e.isRenamed = false
	e.changeState(func() {
		e.isComplete.Store(false)
		e.pieces.ClearAll()
		e.dropBufferedPieces()
		e.writtenEnd, e.needsScan, e.isVerified, e.checksum = 0, false, false, nil
		e.setUnwrittenBytes(e.blob.Size)
	})
	e.pathMutex.Unlock()
	if wasComplete {
		e.store.notifyRemoved(e.buildRecord())
		err = errors.Join(err, e.store.disk.syncBlobDirectory())
	}
	return err
}

// setWithdrawn makes every later operation fail, or lets new Files use the entry again.
func (e *entry) setWithdrawn(isWithdrawn bool) {
	e.changeState(func() {
		if e.isWithdrawn = isWithdrawn; isWithdrawn {
			e.withdrawalCount.Add(1)
		}
	})
}

// withdrawContent deletes the data and fails every later operation.
func (e *entry) withdrawContent() error {
	e.pathMutex.Lock()
	e.setWithdrawn(true)
	epoch := e.epoch
	e.pathMutex.Unlock()
	return e.discardData(epoch, ErrWithdrawn)
}
