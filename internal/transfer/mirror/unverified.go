package mirror

import (
	"context"
	"crypto/sha256"
	"io"
	"sync/atomic"

	"pkgswarm/internal/format/index"
)

// storeUnverifiedResponse stores a whole file without its piece hash list.
func (t *transfer) storeUnverifiedResponse(ctx context.Context, body *response) error {
	content := io.LimitReader(body, t.location.Size)
	if t.hedge != nil {
		t.hasRateTarget = true
		timeoutDivisor := int(t.pool.options.StallTimeout / t.stallTimeout)
		body.progressTarget.Store(int64(max(t.hedgeProgressTarget/timeoutDivisor, hedgeRateFactor*minProgressBytes)))
		stopProbes := t.cancelWhenBehind(ctx, body)
		defer stopProbes()
		if t.isDryRun {
			return t.verifyContent(body, content)
		}
		t.hedge.isHedgeReceiving.Store(true)
		defer t.hedge.isHedgeReceiving.Store(false)
		return t.writeContent(body, content)
	}
	counter, stopCounting := t.pool.startUnverifiedCounter(t.location.SHA256)
	defer stopCounting()
	counter.earlierBytes.Store(t.discardedBytes)
	defer func() { t.discardedBytes += counter.Load() }()
	content = io.TeeReader(content, counter)
	if t.location.Size <= maxUnlistedSize {
		return t.writeContent(body, content)
	}
	stopHedging := t.hedgeWhileSlow(ctx, body, counter)
	err := t.writeContent(body, content)
	stopHedging(err != nil && t.storeErr == nil)
	if err != nil && t.isSuperseded {
		return errSuperseded
	}
	return err
}

// writeContent stores the whole file from content, which reads body.
func (t *transfer) writeContent(body *response, content io.Reader) error {
	err := t.file.WriteAll(content)
	t.isSilent = body.isSilent()
	return t.handleWriteResult(body, err)
}

// verifyContent is like writeContent, but stores nothing.
func (t *transfer) verifyContent(body *response, content io.Reader) error {
	hash := sha256.New()
	_, err := io.CopyN(hash, content, t.location.Size)
	t.isSilent = body.isSilent()
	if err == nil && index.Hash(hash.Sum(nil)) != t.location.SHA256 {
		return body.describeMismatch(index.ErrHashMismatch)
	}
	return err
}

// byteCounter is a writer that only counts.
type byteCounter struct {
	atomic.Int64
	// earlierBytes keeps the reported progress from decreasing when another server restarts the file.
	earlierBytes atomic.Int64
}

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
// The count includes the earlier transfers of the same fetch that lacked the list.
func (p *Pool) CountUnverifiedPieces(content index.Hash) int {
	if value, isFound := p.unverifiedBytes.Load(content); isFound {
		counter := value.(*byteCounter)
		return int((counter.earlierBytes.Load() + counter.Load()) / index.MinPieceSize)
	}
	return 0
}
