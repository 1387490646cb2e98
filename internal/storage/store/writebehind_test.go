package store

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

// bufferPieces buffers pieces until the first error, and returns their number.
func bufferPieces(file *File, blob testBlob) (pieceCount int, err error) {
	for err = file.SetPieceHashes(blob.PieceHashes); err == nil && pieceCount < blob.PieceCount(); pieceCount++ {
		if err = file.BufferPiece(pieceCount, blob.Piece(pieceCount)); err != nil {
			break
		}
	}
	return pieceCount, err
}

func TestBufferedPiecesAreVerifiedReadableAndCommitted(t *testing.T) {
	s, blob := openStore(t, t.TempDir(), Options{}), generateBlob(1, 2*flushThreshold+1)
	file := acquireFile(t, s, blob)
	defer file.Release()
	testcheck.RequireNoError(t, file.SetPieceHashes(blob.PieceHashes))
	requireEqual(t, "a wrong piece is refused", errors.Is(file.BufferPiece(0, blob.Piece(1)), index.ErrHashMismatch),
		true)
	_, err := bufferPieces(file, blob)
	testcheck.RequireNoError(t, err)
	for pieceIndex := range blob.PieceCount() {
		pieces, err := file.ReadPieces(pieceIndex, 4, nil)
		testcheck.RequireNoError(t, err)
		requireEqual(t, "pieces match",
			len(pieces) > 0 && bytes.HasPrefix(blob.Content[pieceIndex*blob.PieceSize():], pieces), true)
	}
	testcheck.RequireNoError(t, file.Commit())
	requireEqual(t, "buffered bytes", s.writeBehind.byteCount.Load(), 0)
	requireStored(t, s, blob)
}

func TestLastReleaseWritesBufferedPieces(t *testing.T) {
	s, blob := openStore(t, t.TempDir(), Options{}), generateBlob(1, 100_000)
	file := acquireFile(t, s, blob)
	_, err := bufferPieces(file, blob)
	testcheck.RequireNoError(t, err)
	file.Release()
	requireEqual(t, "buffered bytes", s.writeBehind.byteCount.Load(), 0)
	file = acquireFile(t, s, blob)
	defer file.Release()
	testcheck.RequireNoError(t, file.Commit())
	requireStored(t, s, blob)
}

func TestFailedFlushFailsTheCommitAndLimitsTheBuffer(t *testing.T) {
	var isFull atomic.Bool
	s := openStore(t, t.TempDir(), Options{
		InterceptOperation: func(kind Operation, _ string, perform func() error) error {
			if kind == operationWrite && isFull.Load() {
				return unix.ENOSPC
			}
			return perform()
		},
	})
	isFull.Store(true)
	smallBlob, largeBlob := generateBlob(1, 100_000), generateBlob(100, 2*maxBufferedBytes)
	smallFile, largeFile := acquireFile(t, s, smallBlob), acquireFile(t, s, largeBlob)
	defer smallFile.Release()
	_, err := bufferPieces(smallFile, smallBlob)
	testcheck.RequireNoError(t, err)
	requireEqual(t, "the commit reports the full disk", errors.Is(smallFile.Commit(), ErrNoSpace), true)
	pieceCount, err := bufferPieces(largeFile, largeBlob)
	requireEqual(t, "the buffer is full", errors.Is(err, ErrBufferFull), true)
	requireEqual(t, "a write reports the full disk",
		errors.Is(largeFile.WritePiece(pieceCount, largeBlob.Piece(pieceCount)), ErrNoSpace), true)
	largeFile.Release()

	isFull.Store(false)
	testcheck.RequireNoError(t, smallFile.Commit())
	requireStored(t, s, smallBlob)
	testcheck.WaitUntil(t, "the buffer is empty", func() bool { return s.writeBehind.byteCount.Load() == 0 })
}

func TestFlushThatLosesPiecesFailsTheNextBufferPiece(t *testing.T) {
	var isFailing atomic.Bool
	s := openStore(t, t.TempDir(), Options{
		InterceptOperation: func(kind Operation, _ string, perform func() error) error {
			if kind == operationWrite && isFailing.Load() {
				return unix.EIO
			}
			return perform()
		},
	})
	blob := generateBlob(1, flushThreshold+index.MinPieceSize)
	file, lastIndex := acquireFile(t, s, blob), blob.PieceCount()-1
	defer file.Release()
	testcheck.RequireNoError(t, file.SetPieceHashes(blob.PieceHashes))
	isFailing.Store(true)
	for pieceIndex := range lastIndex {
		testcheck.RequireNoError(t, file.BufferPiece(pieceIndex, blob.Piece(pieceIndex)))
	}
	s.waitGroup.Wait()
	requireEqual(t, "the first piece is stored", file.HasPiece(0), false)
	requireEqual(t, "the loss is reported", errors.Is(file.BufferPiece(lastIndex, blob.Piece(lastIndex)), ErrCorrupt),
		true)

	isFailing.Store(false)
	nextFile := acquireFile(t, s, blob)
	defer nextFile.Release()
	_, err := bufferPieces(nextFile, blob)
	testcheck.RequireNoError(t, errors.Join(err, nextFile.Commit()))
	requireStored(t, s, blob)
}
