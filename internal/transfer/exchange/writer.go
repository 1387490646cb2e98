package exchange

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/scheduler"
)

const (
	// writeBatchSize is the size from which buffered frames are written.
	writeBatchSize = 64 << 10
	// maxParallelPieces is the number of one session's pieces that are hashed at once. One core is too slow for 10
	// Gbit/s.
	maxParallelPieces = 6

	fileCacheSize        = 32
	fileCacheIdleTimeout = 2 * time.Second
)

var batchPool = sync.Pool{New: func() any { return new([]byte) }}

// outboundFrame is a message or, if that is nil, a piece whose data is read when it is written.
type outboundFrame struct {
	message *sessionpb.Message
	// encoded replaces message in the queue, because a decoded message can be many times larger.
	encoded []byte
	piece   pieceID
	// pieceSize is zero for a rejection.
	pieceSize int
}

// writeSession sends the queue of s until the session is closed or a write fails.
func (e *Exchange) writeSession(s *session) (err error) {
	for err == nil {
		select {
		case <-s.closed:
			return nil
		case <-s.outputQueued:
		}
		for frames := s.dequeueFrames(); len(frames) > 0 && err == nil; {
			if e.config.IsStateCurrent != nil && !e.config.IsStateCurrent() &&
				slices.ContainsFunc(frames, func(frame outboundFrame) bool { return frame.pieceSize > 0 }) {
				// The upload policy follows a suspension only after its detection.
				return errors.New("pieces are queued, and the node may have missed their withdrawal")
			}
			s.diskReadStart.Store(int64(time.Since(e.startTime)))
			if runLength := countLargePieces(frames, e.hasherCount); runLength > 1 {
				err = e.writeLargePieces(s, frames[:runLength])
				frames = frames[runLength:]
			} else {
				frames, err = e.writeBatch(s, frames)
			}
		}
	}
	return err
}

// countLargePieces returns the number of leading frames, up to limit, that are pieces of the largest size.
func countLargePieces(frames []outboundFrame, limit int) (pieceCount int) {
	for pieceCount < min(len(frames), limit) && frames[pieceCount].pieceSize == index.MaxPieceSize {
		pieceCount++
	}
	return pieceCount
}

// writeLargePieces reads and verifies the pieces of frames in parallel, and sends them in order.
func (e *Exchange) writeLargePieces(s *session, frames []outboundFrame) (err error) {
	results := make([]chan *[]byte, len(frames))
	for frameIndex, frame := range frames {
		results[frameIndex] = make(chan *[]byte, 1)
		e.workers.Go(func() {
			buffer := batchPool.Get().(*[]byte)
			*buffer = e.appendStoredPiece(s, (*buffer)[:0], frame.piece)
			results[frameIndex] <- buffer
		})
	}
	for _, result := range results {
		s.diskReadStart.Store(int64(time.Since(e.startTime)))
		buffer := <-result
		s.diskReadStart.Store(0)
		if err == nil {
			err = s.conn.WriteBatch(*buffer)
		}
		batchPool.Put(buffer)
	}
	return err
}

// writeBatch sends the first frames with one system call, and returns the remaining ones.
func (e *Exchange) writeBatch(s *session, frames []outboundFrame) (remaining []outboundFrame, err error) {
	pooled := batchPool.Get().(*[]byte)
	defer batchPool.Put(pooled)
	buffer := (*pooled)[:0]
	for ; len(frames) > 0 && len(buffer) < writeBatchSize; frames = frames[1:] {
		switch frame := frames[0]; {
		case frame.encoded != nil:
			buffer = append(buffer, frame.encoded...)
		case frame.pieceSize == 0:
			buffer = appendPieceFrame(buffer, frame.piece, nil)
		default:
			buffer = e.appendStoredPiece(s, buffer, frame.piece)
		}
	}
	*pooled = buffer
	s.diskReadStart.Store(0)
	return frames, s.conn.WriteBatch(buffer)
}

// appendStoredPiece appends the frame of a verified piece, or a rejection if the store cannot supply it.
func (e *Exchange) appendStoredPiece(s *session, buffer []byte, piece pieceID) []byte {
	file, found := e.uploadFiles.acquireFile(piece.key)
	if !found {
		e.handleReadFailure(s, piece.key)
		return appendPieceFrame(buffer, piece, nil)
	}
	defer file.Release()
	if piece.index == scheduler.PieceHashesIndex {
		pieceHashes := file.PieceHashes()
		if pieceHashes == nil && file.Blob().NeedsPieceHashes() {
			e.handleReadFailure(s, piece.key)
		}
		return appendPieceFrame(buffer, piece, pieceHashes)
	}
	// The piece is read into its position in the frame.
	_, length := file.Blob().PieceRange(piece.index)
	frames := slices.Grow(appendPieceHeader(buffer, piece, length), max(length, 0))
	data, err := file.ReadPiece(piece.index, frames[len(frames):])
	if err != nil {
		e.config.Logger.Warn("cannot upload a piece", "key", piece.key, "piece_index", piece.index, "error", err)
		e.postEvent(func() {
			// Fetch restarts a download that has lost pieces.
			if d := e.downloads[piece.key]; d != nil && errors.Is(err, store.ErrCorrupt) {
				e.finishDownload(d, err)
			}
		})
		e.handleReadFailure(s, piece.key)
		return appendPieceFrame(buffer, piece, nil)
	}
	if s.readFailureCount.Load() > 0 {
		s.readFailureCount.Add(-1)
	}
	e.bytesUploaded.Add(int64(len(data)))
	return frames[:len(frames)+len(data)]
}

// fileCache keeps recently uploaded files acquired, so that the store loads a
// piece hash list once for a run of pieces.
type fileCache struct {
	store *store.Store
	files *lru.Cache[index.BlobKey, *store.File]

	// Owned by the event loop.
	used      bool
	releaseAt time.Duration
}

// newFileCache returns a cache that releases files on workers, because a last release writes to the disk.
func newFileCache(blobStore *store.Store, workers *sync.WaitGroup) *fileCache {
	files, _ := lru.NewWithEvict(fileCacheSize, func(_ index.BlobKey, file *store.File) { workers.Go(file.Release) })
	return &fileCache{store: blobStore, files: files}
}

// acquireFile returns the file with key. The caller releases it.
func (c *fileCache) acquireFile(key index.BlobKey) (*store.File, bool) {
	if _, cached := c.files.Get(key); !cached {
		if file, found := c.store.AcquireKey(key); found {
			if present, _ := c.files.ContainsOrAdd(key, file); present {
				file.Release()
			}
		}
	}
	return c.store.AcquireKey(key)
}

// releaseIdle empties the cache after a pause in uploads, which lets the store
// evict the files. It returns the time of its next call.
func (c *fileCache) releaseIdle(now time.Duration) time.Duration {
	if c.used {
		c.used, c.releaseAt = false, now+fileCacheIdleTimeout
	}
	if now < c.releaseAt {
		return c.releaseAt
	}
	if c.files.Len() > 0 {
		c.files.Purge()
	}
	return math.MaxInt64
}
