package store

import (
	"context"
	"io"
	"sync"
)

// NewReader returns a reader that verifies every piece that it reads. Its errors
// are those of [File.ReadPiece]. It is valid until the File is released.
func (f *File) NewReader() *io.SectionReader {
	return f.newReader(func(int) error { return nil })
}

// NewWaitingReader is like [File.NewReader], but a read waits until its pieces are
// stored or ctx is done. A read of the last piece waits until the blob is
// complete, so a client that receives the last byte has a durable file.
func (f *File) NewWaitingReader(ctx context.Context) *io.SectionReader {
	return f.newReader(func(pieceIndex int) error {
		if pieceIndex == f.entry.blob.PieceCount()-1 {
			return f.WaitComplete(ctx)
		}
		return f.WaitPiece(ctx, pieceIndex)
	})
}

func (f *File) newReader(waitForPiece func(pieceIndex int) error) *io.SectionReader {
	return io.NewSectionReader(&pieceReader{file: f, waitForPiece: waitForPiece}, 0, f.entry.blob.Size)
}

// pieceReader reads within the bounds that its io.SectionReader enforces.
type pieceReader struct {
	file         *File
	waitForPiece func(pieceIndex int) error

	// mutex guards the last piece that was read in part.
	mutex       sync.Mutex
	cachedIndex int
	cachedPiece []byte
}

func (r *pieceReader) ReadAt(buffer []byte, offset int64) (int, error) {
	readCount := 0
	for readCount < len(buffer) {
		byteCount, err := r.readWithinPiece(buffer[readCount:], offset+int64(readCount))
		if err != nil {
			return readCount, err
		}
		readCount += byteCount
	}
	return readCount, nil
}

func (r *pieceReader) readWithinPiece(buffer []byte, offset int64) (int, error) {
	blob := r.file.entry.blob
	pieceIndex := int(offset / int64(blob.PieceSize()))
	if err := r.waitForPiece(pieceIndex); err != nil {
		return 0, err
	}
	pieceOffset, pieceLength := blob.PieceRange(pieceIndex)
	if offset == pieceOffset && len(buffer) >= pieceLength {
		piece, err := r.file.ReadPiece(pieceIndex, buffer)
		return len(piece), err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.cachedPiece == nil || r.cachedIndex != pieceIndex {
		var err error
		if r.cachedPiece, err = r.file.ReadPiece(pieceIndex, r.cachedPiece); err != nil {
			return 0, err
		}
		r.cachedIndex = pieceIndex
	}
	return copy(buffer, r.cachedPiece[offset-pieceOffset:]), nil
}
