package replication

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

// countingContent counts the bytes that are read, and fails while err is set.
type countingContent struct {
	content   []byte
	readCount atomic.Int64
	err       error
}

func (c *countingContent) ReadAt(buffer []byte, offset int64) (int, error) {
	if c.err != nil {
		return 0, c.err
	}
	c.readCount.Add(int64(len(buffer)))
	return copy(buffer, c.content[offset:]), nil
}

func (c *countingContent) copyThrough(reads *sharedReads) ([]byte, error) {
	var output bytes.Buffer
	reader := io.NewSectionReader(c, 0, int64(len(c.content)))
	for offset := int64(0); offset < reader.Size(); offset += chunkSize {
		if err := reads.copyChunk(&output, reader, chunkKey{offset: offset}); err != nil {
			return nil, err
		}
	}
	return output.Bytes(), nil
}

func TestConcurrentUploadsGetEveryByteFromOneRead(t *testing.T) {
	const uploadCount = 3
	source := &countingContent{content: make([]byte, 8*chunkSize+1)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(source.content)
	var reads sharedReads
	for range uploadCount {
		defer reads.beginUpload()()
	}
	source.err = errors.New("corrupt")
	if _, err := source.copyThrough(&reads); !errors.Is(err, source.err) {
		t.Fatalf("expected error %v, actual %v", source.err, err)
	}
	source.err = nil
	var uploads sync.WaitGroup
	for range uploadCount {
		uploads.Go(func() {
			if actual, err := source.copyThrough(&reads); err != nil || !bytes.Equal(actual, source.content) {
				t.Errorf("expected the content, actual %d other bytes, error %v", len(actual), err)
			}
		})
	}
	uploads.Wait()
	if actual := source.readCount.Load(); actual != int64(len(source.content)) || reads.sharedSize != 0 {
		t.Errorf("expected %d read bytes and none kept, actual %d and %d",
			len(source.content), actual, reads.sharedSize)
	}
}
