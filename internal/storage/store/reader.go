package store

import (
	"io"
	"sync"

	"pkgswarm/internal/format/index"
)

// readAheadSize is the size of a reader's disk reads while it is used sequentially.
const readAheadSize = 128 << 10

// NewReader returns a reader that verifies every piece that it reads. Its errors
// are those of [File.ReadPiece]. It is valid until the File is released.
func (f *File) NewReader() *io.SectionReader {
	return io.NewSectionReader(&pieceReader{file: f}, 0, f.entry.blob.Size)
}

// pieceReader reads within the bounds that its io.SectionReader enforces.
type pieceReader struct {
	file *File

	// mutex guards the last pieces that were read.
	mutex        sync.Mutex
	cachedOffset int64
	cachedPieces []byte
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
	pieceOffset, pieceLength := blob.PieceRange(pieceIndex)
	pieceCount := min(len(buffer), index.MaxPieceSize) / blob.PieceSize()
	if offset == pieceOffset && pieceCount*blob.PieceSize() >= readAheadSize {
		pieces, err := r.file.ReadPieces(pieceIndex, pieceCount, buffer)
		return len(pieces), err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cachedEnd := r.cachedOffset + int64(len(r.cachedPieces)); offset < r.cachedOffset || offset >= cachedEnd {
		maxCount := 1
		if pieceOffset == cachedEnd {
			maxCount = readAheadSize / blob.PieceSize()
		}
		var err error
		r.cachedPieces, err = r.file.ReadPieces(pieceIndex, maxCount, r.cachedPieces)
		if err != nil {
			return 0, err
		}
		r.cachedOffset = pieceOffset
	}
	return copy(buffer, r.cachedPieces[offset-r.cachedOffset:pieceOffset+int64(pieceLength)-r.cachedOffset]), nil
}
