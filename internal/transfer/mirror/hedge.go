package mirror

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/storage/store"
)

// A staged file cannot move to another mirror without the loss of its bytes, and only a transfer shows whether that
// mirror is faster. A slow staged transfer therefore continues, while a hedged transfer requests the same file from
// another mirror. The first one to complete ends the other. If the store has no room for a second copy, the hedged
// transfer is a dry run: it only verifies the file, and its mirror then replaces the slow one.
const (
	// A hedged transfer must reach the preferred rate, or hedgeRateFactor times the rate of the slow one.
	hedgeRateFactor = 2
	// hedgeRetryDelay is the time without hedged transfers from a mirror after one has failed in its body.
	hedgeRetryDelay = time.Minute
)

var (
	errHedgeBehind = errors.New("the primary transfer would complete before the hedged one")
	errSuperseded  = errors.New("a hedged transfer has completed first")
)

// hedgeState is shared by a slow transfer, the primary one, and its hedged transfers.
type hedgeState struct {
	primaryBytes     *byteCounter
	hasPrimaryFailed atomic.Bool
	isHedgeReceiving atomic.Bool
}

// hedgeWhileSlow runs hedged transfers while the reads of body, which counter counts, are under the preferred rate,
// until stop is called. If hasFailed is set, stop lets a hedged transfer that is reading its body finish.
func (t *transfer) hedgeWhileSlow(
	ctx context.Context, body *response, counter *byteCounter,
) (stop func(hasFailed bool)) {
	state := &hedgeState{primaryBytes: counter}
	var periodBytes int
	var periodDuration time.Duration
	running := make(chan struct{}, 1)
	cancelHedge, onRead := func() {}, body.onRead
	startHedge := func(progressTarget int) {
		hedgeCtx, cancel := context.WithCancel(ctx)
		cancelHedge = cancel
		running <- struct{}{}
		go func() {
			defer func() { <-running }()
			defer cancel()
			if t.fetchFromOthers(hedgeCtx, state, progressTarget) {
				t.isSuperseded = true
				body.cancel(nil)
			}
		}()
	}
	body.onRead = func(byteCount int) {
		onRead(byteCount)
		periodBytes += byteCount
		periodDuration += body.readDuration
		switch {
		case periodBytes >= preferredProgressBytes:
			cancelHedge()
		case periodDuration < t.pool.options.StallTimeout:
			return
		case len(running) == 0 && body.readErr == nil:
			startHedge(min(hedgeRateFactor*periodBytes, preferredProgressBytes))
		}
		periodBytes, periodDuration = 0, 0
	}
	return func(hasFailed bool) {
		state.hasPrimaryFailed.Store(hasFailed)
		if !hasFailed || !state.isHedgeReceiving.Load() {
			cancelHedge()
		}
		running <- struct{}{}
	}
}

// cancelWhenBehind cancels the body of a hedged transfer after a period at whose rates the primary transfer
// completes first. If both share a slow link, the hedged one would only delay the file.
// After a failure of the primary transfer, the comparison is with a new one at the preferred rate.
// A probe must then confirm that another server has the file. stop ends the probes.
func (t *transfer) cancelWhenBehind(ctx context.Context, body *response) (stop func()) {
	ctx, cancelProbes := context.WithCancel(ctx)
	var probes sync.WaitGroup
	var totalBytes, periodBytes int64
	periodStart, primaryOffset, onRead := time.Now(), t.hedge.primaryBytes.Load(), body.onRead
	body.onRead = func(byteCount int) {
		onRead(byteCount)
		hasPrimaryFailed := t.hedge.hasPrimaryFailed.Load()
		if hasPrimaryFailed {
			t.hedge.primaryBytes.Add(int64(byteCount)) // CountUnverifiedPieces must still report progress.
		}
		totalBytes += int64(byteCount)
		periodBytes += int64(byteCount)
		if time.Since(periodStart) < t.pool.options.StallTimeout {
			return
		}
		primaryBytes, size := t.hedge.primaryBytes.Load(), t.location.Size
		remainingPeriods := float64(size-totalBytes) / float64(periodBytes)
		if t.isDryRun {
			remainingPeriods += float64(size) / float64(periodBytes)
		}
		if hasPrimaryFailed {
			if remainingPeriods*preferredProgressBytes > float64(size) && !t.pool.isLinkSlow() {
				probes.Go(func() {
					if t.probeAlternatives(ctx) {
						body.cancel(errStalled)
					}
				})
			}
		} else if remainingPeriods*float64(primaryBytes-primaryOffset) > float64(size-primaryBytes) {
			cause := errHedgeBehind
			if periodBytes < preferredProgressBytes {
				cause = errStalled
			}
			body.cancel(cause)
		}
		periodStart, primaryOffset, periodBytes = time.Now(), primaryBytes, 0
	}
	return func() {
		cancelProbes()
		probes.Wait()
	}
}

// probeAlternatives reports whether one of t.hedgeAlternatives has the file.
func (t *transfer) probeAlternatives(ctx context.Context) bool {
	targets := slices.DeleteFunc(slices.Clone(t.hedgeAlternatives), func(other *server) bool {
		return t.pool.checkUsable(ctx, other, t.location) != nil
	})
	results, stopProbes := t.startProbes(ctx, targets)
	defer stopProbes()
	for range targets {
		if result := <-results; result.err == nil {
			return true
		}
	}
	return false
}

// fetchFromOthers requests the whole file from one server after another, except t.target, and reports
// whether one has sent it. A body must deliver progressTarget bytes in each [Options.StallTimeout].
func (t *transfer) fetchFromOthers(ctx context.Context, state *hedgeState, progressTarget int) (isComplete bool) {
	p, generation := t.pool, t.location.Generation
	releaseSpace, err := t.file.ReserveCopy()
	isDryRun := errors.Is(err, store.ErrNoSpace)
	if err == nil {
		defer releaseSpace()
	} else if !isDryRun {
		p.options.Logger.Debug("skipping a hedged transfer", "path", t.location.Paths[0], "error", err)
		return false
	}
	wholeFile := &fetch{pool: p, source: t.source, location: t.location, file: t.file,
		endPiece: t.location.PieceCount(), unlockGeneration: func() {}, unlockPieceHashes: func() {}}
	// Mirrors that are fast only in a dry run would otherwise replace each other indefinitely.
	candidates := slices.DeleteFunc(p.selectServers(ctx, p.rankServers(t.source, generation)), func(s *server) bool {
		return s == t.target || isDryRun && slices.Contains(t.usedReplacements, s)
	})
	for i, other := range candidates {
		if state.hasPrimaryFailed.Load() {
			return false // tryServers asks the remaining servers.
		}
		// A grant of spare capacity covers no second copy.
		if p.checkUsable(ctx, other, t.location) != nil || p.isRateLimited(ctx, other) || !p.canHedge(other) {
			continue
		}
		hedged := &transfer{fetch: wholeFile, target: other, isListMissing: true,
			hedge: state, hedgeProgressTarget: progressTarget,
			hedgeAlternatives: candidates[i+1:], isDryRun: isDryRun}
		switch err := hedged.runInWindow(ctx, false); {
		case err == nil:
			p.recordSuccess(hedged)
			p.updateServers(func() { p.hedgeSucceededAt = time.Now() })
			if isDryRun {
				t.replacement = other
			}
			return true
		case ctx.Err() != nil:
			return false
		case !hedged.startTime.IsZero() && !hedged.isRefused:
			p.recordHedgeFailure(hedged, err)
		}
	}
	return false
}

// canHedge excludes a server with a full window, whose transfers may be slow too.
func (p *Pool) canHedge(target *server) bool {
	isLinkSlow := p.isLinkSlow()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A recent success shows that the slow mirrors, and not the local link, are the cause.
	if isLinkSlow && time.Since(p.hedgeSucceededAt) >= hedgeRetryDelay {
		return false
	}
	return time.Since(target.hedgeFailedAt) >= hedgeRetryDelay && target.window.activeCount < target.window.limit
}

func (p *Pool) recordHedgeFailure(hedged *transfer, err error) {
	p.options.Logger.Debug("transfer failed", "server", hedged.target, "path", hedged.location.Paths[0], "error", err)
	wasReceiving := hedged.hasRateTarget && !hedged.isSilent
	isSlow := wasReceiving && errors.Is(err, errStalled)
	p.updateServers(func() {
		if wasReceiving {
			hedged.target.hedgeFailedAt = time.Now()
		}
		if isSlow {
			hedged.target.slowAt = time.Now()
		}
	})
	if !isSlow && hedged.storeErr == nil && !errors.Is(err, errHedgeBehind) {
		p.recordFailure(hedged.target, hedged.location, err)
	}
}
