package mirror

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
)

// maxDiscardedSize limits the unverified bytes that a transfer abandons for a mirror that may be faster.
const maxDiscardedSize = 2 * preferredProgressBytes

// storeUnverifiedResponse stores a whole file without its piece hash list. A change of mirror discards the
// bytes received, so the rate target applies only to the first half of the file, up to maxDiscardedSize.
func (t *transfer) storeUnverifiedResponse(ctx context.Context, body *response) error {
	size := t.location.Size
	counter, stopCounting := t.pool.startUnverifiedCounter(t.location.SHA256)
	defer stopCounting()
	if size > maxUnlistedSize {
		t.setRateTarget(body)
		body.rateTargetBytes = min(size/2, maxDiscardedSize)
	}
	if t.hasRateTarget {
		var check sync.WaitGroup
		defer check.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		check.Go(func() { t.checkRateTarget(ctx, body) })
	}
	err := t.file.WriteAll(io.TeeReader(io.LimitReader(body, size), counter))
	t.isSlowUnverified = body.progressTarget.Load() > minProgressBytes && counter.Load() >= minProgressBytes &&
		!body.isSilent()
	if body.progressBytes < minProgressBytes && !errors.Is(err, errSlowShare) {
		// The body has also missed the minimum rate, so a repetition without the rate target would time out too.
		t.hasRateTarget = false
	}
	return t.handleWriteResult(body, err)
}

// checkRateTarget removes the rate target of body before its first timeout, unless another server has the file.
func (t *transfer) checkRateTarget(ctx context.Context, body *response) {
	if notify.WaitForDelay(ctx, t.stallTimeout/2) && body.progressTarget.Load() > minProgressBytes &&
		!t.probeAlternatives(ctx) {
		body.progressTarget.Store(minProgressBytes)
	}
}

// probeAlternatives reports whether a usable server other than t.target confirms that it has the file.
func (t *transfer) probeAlternatives(ctx context.Context) bool {
	p, generation := t.pool, t.location.Generation
	others := slices.DeleteFunc(p.selectServers(ctx, p.rankServers(t.source, generation)), func(other *server) bool {
		return other == t.target || p.checkUsable(ctx, other, generation) != nil
	})
	ctx, cancel := context.WithTimeout(ctx, t.stallTimeout/probeTimeoutDivisor)
	defer cancel()
	results, stopProbes := t.startProbes(ctx, others)
	defer stopProbes()
	for range others {
		if result := <-results; result.err == nil {
			return true
		}
	}
	return false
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
