package mirror

import (
	"io"
	"sync/atomic"

	"pkgswarm/internal/format/index"
)

// maxDiscardedSize limits the unverified bytes that a transfer abandons for a mirror that may be faster.
const maxDiscardedSize = 2 * preferredProgressBytes

// storeUnverifiedResponse stores a whole file without its piece hash list. A change of mirror discards the
// bytes received, so the rate target applies only to the first half of the file, up to maxDiscardedSize.
func (t *transfer) storeUnverifiedResponse(body *response) error {
	size := t.location.Size
	counter, stopCounting := t.pool.startUnverifiedCounter(t.location.SHA256)
	defer stopCounting()
	if size > maxUnlistedSize {
		t.setRateTarget(body)
		body.rateTargetBytes = min(size/2, maxDiscardedSize)
	}
	err := t.file.WriteAll(io.TeeReader(io.LimitReader(body, size), counter))
	t.isSlowUnverified = body.progressTarget.Load() > minProgressBytes && counter.Load() >= minProgressBytes &&
		!body.isSilent()
	return t.handleWriteResult(body, err)
}

// byteCounter is a writer that only counts.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// startUnverifiedCounter returns the counter that [Pool.CountUnverifiedPieces] reads until stop is called.
func (p *Pool) startUnverifiedCounter(content index.Hash) (counter *byteCounter, stop func()) {
	counter = new(byteCounter)
	p.unverifiedBytes.Store(content, counter)
	return counter, func() { p.unverifiedBytes.CompareAndDelete(content, counter) }
}

// CountUnverifiedPieces returns the progress, in pieces of the smallest size, that a cancellation of the running
// transfer of content would lose. Such a transfer lacks the piece hash list, or its server ignores Range.
func (p *Pool) CountUnverifiedPieces(content index.Hash) int {
	if counter, isFound := p.unverifiedBytes.Load(content); isFound {
		return int(counter.(*byteCounter).Load() / index.MinPieceSize)
	}
	return 0
}
