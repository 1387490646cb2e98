package mirror

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// A staged file cannot move to another mirror without the loss of its bytes, and only a transfer shows whether that
// mirror is faster. A slow staged transfer therefore continues, while a hedged transfer requests the same file from
// another mirror. The first one to complete ends the other.
const (
	// A hedged transfer must reach the preferred rate, or hedgeRateFactor times the rate of the slow one.
	hedgeRateFactor = 2
	// hedgeRetryDelay is the time without hedged transfers from a mirror after one has failed in its body.
	hedgeRetryDelay = time.Minute
)

var (
	errHedgeBehind = errors.New("the primary transfer would complete before the hedged one")
	errSuperseded  = errors.New("a hedged transfer has stored the file")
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
func (t *transfer) cancelWhenBehind(body *response) {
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
		if hasPrimaryFailed {
			if t.hasAlternative && remainingPeriods*preferredProgressBytes > float64(size) && !t.pool.isLinkSlow() {
				body.cancel(errStalled)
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
}

// fetchFromOthers requests the whole file from one server after another, except t.target, and reports
// whether the file is stored. A body must deliver progressTarget bytes in each [Options.StallTimeout].
func (t *transfer) fetchFromOthers(ctx context.Context, state *hedgeState, progressTarget int) (isStored bool) {
	p, generation := t.pool, t.location.Generation
	releaseSpace, err := t.file.ReserveCopy()
	if err != nil {
		p.options.Logger.Debug("skipping a hedged transfer", "path", t.location.Paths[0], "error", err)
		return false
	}
	defer releaseSpace()
	wholeFile := &fetch{pool: p, source: t.source, location: t.location, file: t.file,
		endPiece: t.location.PieceCount(), unlockGeneration: func() {}, unlockPieceHashes: func() {}}
	candidates := p.selectServers(ctx, p.rankServers(t.source, generation))
	isAlternative := func(other *server) bool {
		return other != t.target && p.checkUsable(ctx, other, generation) == nil
	}
	for i, other := range candidates {
		if state.hasPrimaryFailed.Load() {
			return false // tryServers asks the remaining servers.
		}
		// A grant of spare capacity covers no second copy.
		if !isAlternative(other) || p.isRateLimited(ctx, other) || !p.canHedge(other) {
			continue
		}
		hedged := &transfer{fetch: wholeFile, target: other, isListMissing: true,
			hedge: state, hedgeProgressTarget: progressTarget,
			hasAlternative: slices.ContainsFunc(candidates[i+1:], isAlternative)}
		switch err := hedged.runInWindow(ctx, false); {
		case err == nil:
			p.recordSuccess(hedged)
			p.updateServers(func() { p.hedgeSucceededAt = time.Now() })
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
		p.recordFailure(hedged.target, hedged.location.Generation, err)
	}
}
