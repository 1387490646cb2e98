package mirror

import (
	"context"
	"errors"
	"io"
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
		body.rateTargetBytes.Store(min(size/2, maxDiscardedSize))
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
// While a server gives no definite answer, it repeats the probes, and restores the target if one succeeds.
func (t *transfer) checkRateTarget(ctx context.Context, body *response) {
	if !notify.WaitForDelay(ctx, t.stallTimeout/2) || body.rateTargetBytes.Load() <= 0 {
		return
	}
	firstProbeCtx, cancel := context.WithTimeout(ctx, t.stallTimeout/probeTimeoutDivisor)
	defer cancel()
	isFound, hasTransientFailure := t.probeAlternatives(firstProbeCtx)
	if isFound {
		return
	}
	body.progressTarget.Store(minProgressBytes)
	for !isFound {
		if !hasTransientFailure || !notify.WaitForDelay(ctx, t.stallTimeout/2) || body.rateTargetBytes.Load() <= 0 {
			return
		}
		isFound, hasTransientFailure = t.probeAlternatives(ctx)
	}
	if t.pool.isLinkSlow() {
		return
	}
	body.progressTarget.Store(preferredProgressBytes)
	// This check follows the Store, because a concurrent Read removes the target only once.
	if body.rateTargetBytes.Load() <= 0 {
		body.progressTarget.Store(minProgressBytes)
	}
}

// probeAlternatives reports whether a usable server other than t.target confirms that it has the file,
// and otherwise whether one may do so later.
func (t *transfer) probeAlternatives(ctx context.Context) (isFound, hasTransientFailure bool) {
	p, generation := t.pool, t.location.Generation
	var others []*server
	for _, other := range p.selectServers(ctx, p.rankServers(t.source, generation)) {
		if other == t.target {
			continue
		}
		if err := p.checkUsable(ctx, other, generation); err == nil {
			others = append(others, other)
		} else if !isAbsence(err) {
			hasTransientFailure = true
		}
	}
	results, stopProbes := t.startProbes(ctx, others)
	defer stopProbes()
	for range others {
		result := <-results
		if result.err == nil {
			return true, false
		}
		hasTransientFailure = hasTransientFailure || !isAbsence(result.err)
	}
	return false, hasTransientFailure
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
