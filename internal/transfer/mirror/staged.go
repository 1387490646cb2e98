package mirror

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
)

// errMixedContent reports a staged file that has failed its verification, with bytes of several servers.
var errMixedContent = errors.New("the bytes of several servers do not form the file")

// stagedFile collects a file without its piece hash list, from any number of transfers.
// The store verifies it by its SHA-256 hash, and serves none of its bytes before.
type stagedFile struct {
	writer *io.PipeWriter
	// waitForStore returns the result of [store.File.WriteAll], once writer is closed or has failed.
	waitForStore func() error
	size         int64
	lastServer   *server
	isMixed      bool
}

func newStagedFile(file *store.File) *stagedFile {
	reader, writer := io.Pipe()
	result := make(chan error, 1)
	go func() {
		err := file.WriteAll(reader)
		reader.Close()
		result <- err
	}()
	return &stagedFile{writer: writer, waitForStore: sync.OnceValue(func() error { return <-result })}
}

func (f *fetch) discardStagedFile() {
	if f.staged != nil {
		f.staged.writer.Close()
		_ = f.staged.waitForStore()
		f.staged = nil
	}
}

// selectStagedOffset returns the offset from which target continues the staged file.
func (f *fetch) selectStagedOffset(target *server) int64 {
	if f.staged == nil || f.requiresOneServer && f.staged.lastServer != target {
		return 0
	}
	return f.staged.size
}

// stageBody appends body to the staged file. At the end of the file, it returns the result of the verification.
func (t *transfer) stageBody(body *response) error {
	f := t.fetch
	offset := f.selectStagedOffset(t.target)
	if body.StatusCode == http.StatusOK {
		if err := t.skipPrefix(body, offset); err != nil {
			return err
		}
	}
	if offset == 0 {
		f.discardStagedFile()
		f.staged = newStagedFile(f.File)
	}
	staged := f.staged
	byteCount, err := io.CopyN(io.MultiWriter(staged.writer, f.startUnverifiedCounter()), body, f.Location.Size-offset)
	if byteCount > 0 {
		staged.isMixed = staged.isMixed || offset > 0 && staged.lastServer != t.target
		staged.size, staged.lastServer = offset+byteCount, t.target
		t.stagedBytes += byteCount
	}
	if err != nil && !errors.Is(err, io.ErrClosedPipe) {
		t.isSilent = body.isSilent()
		return fmt.Errorf("read at offset %d: %w", staged.size, err)
	}
	f.discardStagedFile()
	err = staged.waitForStore()
	if staged.isMixed && errors.Is(err, index.ErrHashMismatch) {
		return errMixedContent
	}
	t.stagedBytes = 0
	return t.handleWrite(body, byteCount, err)
}

// byteCounter is a writer that only counts.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// startUnverifiedCounter returns the counter that [Pool.CountUnverifiedPieces] reads from now on.
func (f *fetch) startUnverifiedCounter() *byteCounter {
	f.pool.unverifiedBytes.Store(f.Location.SHA256, &f.unverifiedBytes)
	return &f.unverifiedBytes
}

// CountUnverifiedPieces returns the progress, in pieces of the smallest size, that a cancellation of the running
// fetch of content would lose. Such a fetch lacks the piece hash list, or its server ignores Range.
func (p *Pool) CountUnverifiedPieces(content index.Hash) int {
	if counter, isFound := p.unverifiedBytes.Load(content); isFound {
		return int(counter.(*byteCounter).Load() / index.MinPieceSize)
	}
	return 0
}
