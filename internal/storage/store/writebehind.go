package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/format/index"
)

const (
	// A background flush starts at flushThreshold buffered bytes.
	flushThreshold   = 512 << 10
	maxBufferedBytes = 2 << 20
)

// ErrBufferFull reports that the disk has not yet accepted the earlier pieces of [File.BufferPiece].
var ErrBufferFull = errors.New("write buffer is full")

var smallPiecePool = sync.Pool{New: func() any { return new([index.MinPieceSize]byte) }}

// writeBehind counts the verified pieces that a store holds only in memory.
type writeBehind struct {
	byteCount  atomic.Int64
	isFlushing atomic.Bool
}

// copyPiece returns a copy of data, or nil if that would exceed maxBufferedBytes.
func (w *writeBehind) copyPiece(data []byte) []byte {
	var buffer []byte
	switch {
	case w.byteCount.Load() >= maxBufferedBytes:
		return nil
	case len(data) <= index.MinPieceSize:
		buffer = smallPiecePool.Get().(*[index.MinPieceSize]byte)[:0]
	default:
		buffer = bufferPool.Get().(*[index.MaxPieceSize]byte)[:0]
	}
	w.byteCount.Add(int64(cap(buffer)))
	return append(buffer, data...)
}

func (w *writeBehind) releasePiece(piece []byte) {
	w.byteCount.Add(-int64(cap(piece)))
	if piece = piece[:cap(piece)]; len(piece) == index.MinPieceSize {
		smallPiecePool.Put((*[index.MinPieceSize]byte)(piece))
	} else {
		bufferPool.Put((*[index.MaxPieceSize]byte)(piece))
	}
}

// BufferPiece is like [File.WritePiece], but does not wait for the disk. The piece
// can be read at once. It is written in the background, by the commit or by the last
// release. If the error wraps [ErrBufferFull], the caller uses WritePiece, which reports any disk error.
// If it wraps [ErrCorrupt], earlier pieces are lost, and the caller starts again with a new File.
func (f *File) BufferPiece(pieceIndex int, data []byte) error {
	e := f.entry
	if e.flushLossCount.Load() != f.flushLossCount {
		return e.wrapError(fmt.Errorf("%w: a background write failed", ErrCorrupt))
	}
	defer e.store.scheduleFlush()
	if e.store.writeBehind.byteCount.Load() >= maxBufferedBytes {
		return e.wrapError(ErrBufferFull) // WritePiece will hash data.
	}
	return f.storePiece(pieceIndex, data, func(string) error {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if e.pieces.Test(uint(pieceIndex)) {
			return nil
		}
		piece := e.store.writeBehind.copyPiece(data)
		if piece == nil {
			return ErrBufferFull
		}
		if e.buffered == nil {
			e.buffered = map[int][]byte{}
		}
		e.buffered[pieceIndex] = piece
		e.markPiece(pieceIndex)
		return nil
	})
}

// scheduleFlush starts to write all buffered pieces if they have reached flushThreshold.
func (s *Store) scheduleFlush() {
	if s.writeBehind.byteCount.Load() < flushThreshold || s.writeBehind.isFlushing.Swap(true) {
		return
	}
	s.startTask(func() {
		defer s.writeBehind.isFlushing.Store(false)
		for _, e := range s.referenceBufferingEntries() {
			// After any other error the pieces stay buffered, and the commit or WritePiece reports it.
			if errors.Is(e.accessData(e.flushPieces), ErrCorrupt) {
				e.flushLossCount.Add(1)
			}
			e.scheduleWriteback()
			s.releaseEntry(e, false)
		}
	})
}

func (s *Store) referenceBufferingEntries() (entries []*entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.entries {
		e.mutex.Lock()
		if len(e.buffered) > 0 {
			e.referenceCount++
			entries = append(entries, e)
		}
		e.mutex.Unlock()
	}
	return entries
}

// flushPieces writes the buffered pieces to path. The caller holds pathMutex.
func (e *entry) flushPieces(path string) error {
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	e.mutex.Lock()
	pieceIndexes := slices.Sorted(maps.Keys(e.buffered))
	extents := make([]extent, len(pieceIndexes))
	for extentIndex, pieceIndex := range pieceIndexes {
		extents[extentIndex] = e.locatePiece(pieceIndex, e.buffered[pieceIndex])
	}
	e.mutex.Unlock()
	if len(extents) == 0 {
		return nil
	}
	if err := e.writeExtents(path, extents...); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, pieceIndex := range pieceIndexes {
		e.dropBufferedPiece(pieceIndex)
	}
	return nil
}

// dropBufferedPiece requires that the caller holds mutex.
func (e *entry) dropBufferedPiece(pieceIndex int) {
	e.store.writeBehind.releasePiece(e.buffered[pieceIndex])
	delete(e.buffered, pieceIndex)
}

// dropBufferedPieces requires that the caller holds mutex, and that no flush is in progress.
func (e *entry) dropBufferedPieces() {
	for pieceIndex := range e.buffered {
		e.dropBufferedPiece(pieceIndex)
	}
}

// readBufferedPiece copies a piece to the start of buffer, unless it is not buffered.
func (e *entry) readBufferedPiece(pieceIndex int, buffer []byte) (_ []byte, isBuffered bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	piece, isBuffered := e.buffered[pieceIndex]
	return append(buffer[:0], piece...), isBuffered
}

// countWrittenPieces returns the number of consecutive pieces from firstIndex, up to maxCount, that are in the data
// file.
func (e *entry) countWrittenPieces(firstIndex, maxCount int) (pieceCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	maxCount = min(maxCount, e.blob.PieceCount()-firstIndex)
	if e.isComplete.Load() {
		return maxCount
	}
	for pieceCount < maxCount && e.pieces.Test(uint(firstIndex+pieceCount)) &&
		e.buffered[firstIndex+pieceCount] == nil {
		pieceCount++
	}
	return pieceCount
}
