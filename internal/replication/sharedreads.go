package replication

import (
	"io"
	"sync"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
)

const (
	// chunkSize is a multiple of every piece size, so no piece is verified twice.
	chunkSize = index.MaxPieceSize
	// maxSharedSize limits the chunks that wait for a slower replica.
	maxSharedSize = 256 << 20
)

var chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// sharedReads lets concurrent uploads of the same files read and verify each chunk once. No upload waits for a slower
// one, which reads a chunk itself if there was no room for it. The zero value is ready for use.
type sharedReads struct {
	// mutex guards all fields, and the counts of each chunk.
	mutex       sync.Mutex
	uploadCount int
	chunks      map[chunkKey]*chunk
	sharedSize  int
	// sentChunks holds the keys that an upload has read without sharing them, until another one has.
	sentChunks map[chunkKey]bool
}

type chunkKey struct {
	contentHash index.Hash
	offset      int64
}

type chunk struct {
	load sync.Once
	data []byte
	err  error
	// requestCount is the number of uploads that have asked for the chunk.
	requestCount int
	// referenceCount counts the uploads that use data, and the entry in sharedReads.chunks.
	referenceCount int
}

// beginUpload counts the upload to one replica until endUpload is called.
func (s *sharedReads) beginUpload() (endUpload func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.uploadCount++; s.uploadCount == 1 {
		s.chunks, s.sentChunks = map[chunkKey]*chunk{}, map[chunkKey]bool{}
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.uploadCount--; s.uploadCount == 0 {
			s.chunks, s.sentChunks, s.sharedSize = nil, nil, 0
		}
	}
}

// copyFile writes the verified content of file to output.
func (s *sharedReads) copyFile(output io.Writer, file *store.File) error {
	blob, reader := file.Blob(), file.NewReader()
	for offset := int64(0); offset < blob.Size; offset += chunkSize {
		if err := s.copyChunk(output, reader, chunkKey{blob.SHA256, offset}); err != nil {
			return err
		}
	}
	return nil
}

func (s *sharedReads) copyChunk(output io.Writer, content *io.SectionReader, key chunkKey) error {
	size := int(min(chunkSize, content.Size()-key.offset))
	acquired := s.acquireChunk(key, size)
	defer s.releaseChunk(acquired)
	acquired.load.Do(func() {
		if size == chunkSize {
			acquired.data = chunkPool.Get().(*[chunkSize]byte)[:]
		} else {
			acquired.data = make([]byte, size)
		}
		_, acquired.err = content.ReadAt(acquired.data, key.offset)
	})
	if acquired.err != nil {
		s.discardChunk(key, acquired, size)
		return acquired.err
	}
	_, err := output.Write(acquired.data)
	return err
}

func (s *sharedReads) acquireChunk(key chunkKey, size int) *chunk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shared := s.chunks[key]; shared != nil {
		if shared.requestCount++; shared.requestCount < s.uploadCount {
			shared.referenceCount++
		} else {
			// The caller takes the entry's reference.
			delete(s.chunks, key)
			s.sharedSize -= size
		}
		return shared
	}
	created := &chunk{requestCount: 1, referenceCount: 1}
	switch {
	case s.sentChunks[key]:
		delete(s.sentChunks, key)
	case s.uploadCount > 1 && s.sharedSize+size <= maxSharedSize:
		s.chunks[key], s.sharedSize = created, s.sharedSize+size
		created.referenceCount++
	case s.uploadCount > 0:
		s.sentChunks[key] = true
	}
	return created
}

// discardChunk keeps a failed read from reaching an upload that starts after the file's repair.
func (s *sharedReads) discardChunk(key chunkKey, failed *chunk, size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.chunks[key] == failed {
		delete(s.chunks, key)
		s.sharedSize -= size
		failed.referenceCount--
	}
}

func (s *sharedReads) releaseChunk(released *chunk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if released.referenceCount--; released.referenceCount == 0 && len(released.data) == chunkSize {
		chunkPool.Put((*[chunkSize]byte)(released.data))
	}
}
