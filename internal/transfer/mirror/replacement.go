package mirror

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
)

const (
	// replacementRateFactor is how much faster than a slow server an earlier one must have been to replace it.
	replacementRateFactor = 2
	rateSamplesPerPeriod  = 10
)

var errReplaced = errors.New("another server resumes the file")

// replacement moves a staged file from a slow server, whose last rate was bytesPerSecond, to successor.
type replacement struct {
	successor      *server
	bytesPerSecond float64
}

// watchStagedRate returns a context for a transfer from target, which ends if the staged file stays below the
// preferred rate for a stall timeout and another server can resume it. stop returns that decision, or nil.
//
// A verified transfer needs no such watch, because its range is short, and the next one selects a server again.
func (f *fetch) watchStagedRate(ctx context.Context, target *server) (_ context.Context, stop func() *replacement) {
	if f.keepsServer || f.UsesSpareCapacity || f.Location.Size <= maxUnlistedSize {
		return ctx, func() *replacement { return nil }
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var decision *replacement
	var watcher sync.WaitGroup
	watcher.Go(func() {
		period := f.pool.options.StallTimeout
		startTime, startBytes := time.Now(), f.unverifiedBytes.Load()
		for decision == nil && notify.WaitForDelay(ctx, period/rateSamplesPerPeriod) {
			byteCount, duration := f.unverifiedBytes.Load()-startBytes, time.Since(startTime)
			if byteCount > 0 && byteCount < preferredProgressBytes && f.pool.downloadLimit.CountAvailableBytes() > 0 {
				if duration < period {
					continue
				}
				decision = f.findReplacement(ctx, target, float64(byteCount)/duration.Seconds())
			}
			startTime, startBytes = time.Now(), f.unverifiedBytes.Load()
		}
		cancel(errReplaced)
	})
	return ctx, func() *replacement {
		cancel(nil)
		watcher.Wait()
		return decision
	}
}

// findReplacement prefers a server that answers a probe and is not known to be slow, and then a faster earlier one.
func (f *fetch) findReplacement(ctx context.Context, target *server, bytesPerSecond float64) *replacement {
	p := f.pool
	p.updateServers(func() { target.slowAt = time.Now() })
	candidates := slices.DeleteFunc(p.rankServers(f.Source, f.Location.Generation), func(other *server) (isSlow bool) {
		p.updateServers(func() { isSlow = time.Since(other.slowAt) < slowDuration })
		return isSlow || f.hasAsked(other) || p.checkUsable(other, &f.Request) != nil
	})
	probes := f.startProbes(ctx, candidates)
	defer probes.stop()
	for range candidates {
		if result := probes.waitForResult(); result.err == nil {
			return &replacement{result.target, bytesPerSecond}
		}
	}
	for _, earlier := range f.resumable {
		if earlier.target != target && earlier.bytesPerSecond >= replacementRateFactor*bytesPerSecond {
			return &replacement{earlier.target, bytesPerSecond}
		}
	}
	return nil
}
