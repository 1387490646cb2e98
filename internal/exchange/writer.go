package exchange

import (
	"math"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"pkgswarm/internal/index"
	"pkgswarm/internal/scheduler"
	"pkgswarm/internal/store"
	"pkgswarm/internal/wire/sessionpb"
)

const (
	// writeBatchSize is the size from which buffered frames are written.
	writeBatchSize = 64 << 10

	fileCacheSize        = 32
	fileCacheIdleTimeout = 2 * time.Second
)

// outboundFrame is a message or, if that is nil, a piece whose data is read when it is written.
type outboundFrame struct {
	message     *sessionpb.Message
	piece       pieceID
	isRejection bool
}

// writeMessages writes the queue of s until the session is closed.
func (e *Exchange) writeMessages(s *session) error {
	for {
		select {
		case <-s.closed:
			return errSessionClosed
		case <-s.wake:
		}
		s.mutex.Lock()
		frames := s.queue
		s.queue = nil
		s.mutex.Unlock()
		if err := e.writeFrames(s, frames); err != nil {
			return err
		}
	}
}

func (e *Exchange) writeFrames(s *session, frames []outboundFrame) (err error) {
	pooled := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(pooled)
	buffer := (*pooled)[:0]
	for frameIndex, frame := range frames {
		if frame.isRejection {
			buffer = appendPieceFrame(buffer, frame.piece, nil)
		} else if frame.message == nil {
			buffer = e.appendStoredPiece(buffer, frame.piece)
		} else if buffer, err = appendMessageFrame(buffer, frame.message); err != nil {
			return err
		}
		if len(buffer) >= writeBatchSize || frameIndex == len(frames)-1 {
			if _, err := s.conn.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
	*pooled = buffer
	return nil
}

// appendStoredPiece appends the frame of a verified piece, or a rejection if the store cannot supply it.
func (e *Exchange) appendStoredPiece(buffer []byte, piece pieceID) []byte {
	file, found := e.uploadFiles.acquire(piece.key)
	if !found {
		e.Forget(index.Blob{Key: piece.key})
		return appendPieceFrame(buffer, piece, nil)
	}
	defer file.Release()
	if piece.index == scheduler.PieceHashesIndex {
		return appendPieceFrame(buffer, piece, file.PieceHashes())
	}
	pooled := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(pooled)
	data, err := file.ReadPiece(piece.index, *pooled)
	if err != nil {
		e.config.Logger.Warn("cannot upload a piece", "key", piece.key, "piece_index", piece.index, "error", err)
		e.post(func() {
			// Fetch restarts a download that has lost pieces.
			if d := e.downloads[piece.key]; d != nil && d.file == file {
				e.finishDownload(d, err)
			}
		})
		e.Forget(index.Blob{Key: piece.key})
		return appendPieceFrame(buffer, piece, nil)
	}
	*pooled = data
	e.bytesUploaded.Add(int64(len(data)))
	return appendPieceFrame(buffer, piece, data)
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

func newFileCache(blobStore *store.Store) *fileCache {
	files, _ := lru.NewWithEvict(fileCacheSize, func(_ index.BlobKey, file *store.File) { file.Release() })
	return &fileCache{store: blobStore, files: files}
}

// acquire returns the file with key. The caller releases it.
func (c *fileCache) acquire(key index.BlobKey) (*store.File, bool) {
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
