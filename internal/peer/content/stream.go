package content

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/demand"
)

const (
	// maxFetchCount limits the fetches of one stream whose data is found corrupt again and again.
	maxFetchCount = 3
	// PrioritizeDelay is the wait for one piece after which its download fetches that
	// piece next. Rarest-first order could otherwise exceed apt's idle timeout.
	PrioritizeDelay = 15 * time.Second
	// partialPrioritizeDelay replaces it for a client that reads only a part of the file.
	partialPrioritizeDelay = 20 * time.Millisecond
)

var (
	errFetched     = errors.New("fetch succeeded")
	errPieceIsLate = errors.New("the awaited piece is late")
)

// Stream reads a file while it arrives, and fetches it again if the stored data
// is corrupt. One goroutine uses it at a time.
type Stream struct {
	fetcher *Fetcher
	entry   index.Entry
	file    *store.File
	// ctx ends with the stream. It bounds the goroutines in fetches.
	ctx     context.Context
	cancel  context.CancelFunc
	fetches sync.WaitGroup
	// lastFetch is nil before the first fetch. When that ends, its cause is errFetched or the failure.
	lastFetch  context.Context
	fetchCount int
}

// OpenEntry starts to fetch entry unless it is stored. The fetch ends with ctx or [Stream.Close].
func (f *Fetcher) OpenEntry(ctx context.Context, entry index.Entry) (*Stream, error) {
	file, err := f.acquireEntry(entry)
	if err != nil {
		return nil, err
	}
	stream := &Stream{fetcher: f, entry: entry, file: file}
	stream.ctx, stream.cancel = context.WithCancel(ctx)
	if !file.IsComplete() {
		stream.startFetch()
	}
	return stream, nil
}

// ReadEntry fetches entry and passes its verified content to read. It calls read
// again, from the start, if the stored data turns out to be corrupt.
func (f *Fetcher) ReadEntry(ctx context.Context, entry index.Entry, read func(io.Reader) error) error {
	stream, err := f.OpenEntry(ctx, entry)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		if err := stream.WaitComplete(ctx); err != nil {
			return err
		}
		if err := read(stream.file.NewReader()); !isDataLoss(err) || ctx.Err() != nil {
			return err
		}
	}
}

func isDataLoss(err error) bool {
	return errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrMissing)
}

func (s *Stream) startFetch() {
	fetch, finish := context.WithCancelCause(s.ctx)
	s.lastFetch = fetch
	s.fetchCount++
	s.fetches.Go(func() {
		err := s.fetcher.completeFile(s.ctx, s.entry, s.file)
		if err == nil {
			err = errFetched
		}
		finish(err)
	})
}

// Size returns the length of the content.
func (s *Stream) Size() int64 { return s.entry.Size }

// ModTime returns the published modification time.
func (s *Stream) ModTime() time.Time { return s.entry.ModTime }

// CountInputPieces returns the number of stored pieces of the content and its patches plus the progress
// of its rebuild, or zero if the content is complete.
func (s *Stream) CountInputPieces() (pieceCount int) {
	if s.file.IsComplete() {
		return 0
	}
	if s.fetcher.CountProgress != nil {
		pieceCount = s.fetcher.CountProgress(s.entry.SHA256)
	}
	if s.fetcher.CountUnverifiedPieces != nil {
		pieceCount += s.fetcher.CountUnverifiedPieces(s.entry.SHA256)
	}
	for _, step := range s.entry.Patches {
		file, isFound := s.fetcher.Store.AcquireKey(step.Key)
		if !isFound {
			continue
		}
		pieceCount += countStoredPieces(file)
		file.Release()
	}
	return pieceCount + countStoredPieces(s.file)
}

func countStoredPieces(file *store.File) (pieceCount int) {
	for pieceIndex := range file.Blob().PieceCount() {
		if file.HasPiece(pieceIndex) {
			pieceCount++
		}
	}
	return pieceCount
}

// ReadAt waits for the piece at offset, and copies the verified bytes that are stored from offset on to buffer.
func (s *Stream) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	pieceSize := int64(s.entry.PieceSize())
	pieceIndex := int(offset / pieceSize)
	for {
		pieces, err := s.readPieces(ctx, pieceIndex, buffer)
		if err == nil {
			return copy(buffer, pieces[offset%pieceSize:]), nil
		}
		if isDataLoss(err) {
			err = cmp.Or(s.waitForPiece(ctx, pieceIndex), context.Cause(ctx))
		}
		if err != nil {
			return 0, err
		}
	}
}

// readPieces reads the stored pieces from firstIndex on that fit buffer. It verifies the largest pieces in parallel.
func (s *Stream) readPieces(ctx context.Context, firstIndex int, buffer []byte) ([]byte, error) {
	maxCount := len(buffer) / s.entry.PieceSize()
	if s.entry.PieceSize() == index.MaxPieceSize && maxCount > 1 {
		return s.readPiecesInParallel(ctx, firstIndex, buffer)
	}
	return s.file.ReadPieces(firstIndex, maxCount, buffer)
}

func (s *Stream) readPiecesInParallel(ctx context.Context, firstIndex int, buffer []byte) ([]byte, error) {
	pieceSize := s.entry.PieceSize()
	parts := [][]byte{buffer[:pieceSize]}
	for part := range slices.Chunk(buffer[pieceSize:], pieceSize) {
		if len(part) < pieceSize || !s.file.HasPiece(firstIndex+len(parts)) {
			break
		}
		parts = append(parts, part)
	}
	err := parallel.ForEachLimited(ctx, len(parts), parts, func(_ context.Context, partIndex int, part []byte) error {
		_, err := s.file.ReadPiece(firstIndex+partIndex, part)
		return err
	})
	offset, _ := s.entry.PieceRange(firstIndex)
	return buffer[:min(int64(len(parts)*pieceSize), s.entry.Size-offset)], err
}

// waitForPiece repeats its call of Prioritize, which has no effect before the download has started.
func (s *Stream) waitForPiece(ctx context.Context, pieceIndex int) error {
	delay := PrioritizeDelay
	if demand.IsPartialRead(ctx) {
		delay = partialPrioritizeDelay
	}
	for {
		waitContext, cancel := context.WithTimeoutCause(ctx, delay, errPieceIsLate)
		err := s.waitForData(waitContext, func(ctx context.Context) error { return s.file.WaitPiece(ctx, pieceIndex) })
		cancel()
		if !errors.Is(err, errPieceIsLate) {
			return err
		}
		s.fetcher.Downloader.Prioritize(s.entry.Key, pieceIndex)
	}
}

// WaitComplete waits until the whole content is verified and durable.
func (s *Stream) WaitComplete(ctx context.Context) error {
	if s.file.IsComplete() {
		return nil
	}
	return s.waitForData(ctx, s.file.WaitComplete)
}

// waitForData keeps a fetch running until wait succeeds, and returns the fetch's error if it fails.
func (s *Stream) waitForData(ctx context.Context, wait func(context.Context) error) error {
	if s.lastFetch == nil {
		s.startFetch()
	}
	for {
		waitContext, cancel := context.WithCancel(s.lastFetch)
		stop := context.AfterFunc(ctx, cancel)
		err := wait(waitContext)
		stop()
		cancel()
		switch fetchResult := context.Cause(s.lastFetch); {
		case err == nil || s.file.IsComplete():
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case fetchResult == nil:
			return err
		case !errors.Is(fetchResult, errFetched):
			return fetchResult
		case s.fetchCount == maxFetchCount:
			return fmt.Errorf("%s: %w after each of %d fetches", s.entry.Path, store.ErrCorrupt, maxFetchCount)
		}
		s.startFetch()
	}
}

// Close cancels the fetch and releases the file. Its pieces stay for a later fetch.
func (s *Stream) Close() {
	s.cancel()
	s.fetches.Wait()
	s.file.Release()
}
