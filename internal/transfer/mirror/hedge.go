package mirror

import (
	"context"
	"errors"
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

// hedgeWhileSlow runs hedged transfers while the reads of body are under the preferred rate, until stop is called.
func (t *transfer) hedgeWhileSlow(ctx context.Context, body *response) (stop func()) {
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
			if t.fetchFromOthers(hedgeCtx, progressTarget) {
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
	return func() {
		cancelHedge()
		running <- struct{}{}
	}
}

// fetchFromOthers requests the whole file from one server after another, except t.target, and reports
// whether the file is stored. A body must deliver progressTarget bytes in each [Options.StallTimeout].
func (t *transfer) fetchFromOthers(ctx context.Context, progressTarget int) (isStored bool) {
	p, generation := t.pool, t.location.Generation
	wholeFile := &fetch{pool: p, source: t.source, location: t.location, file: t.file,
		endPiece: t.location.PieceCount(), unlockGeneration: func() {}, unlockPieceHashes: func() {}}
	for _, other := range p.selectServers(ctx, p.rankServers(t.source, generation)) {
		if other == t.target || !p.canHedge(other) || p.checkUsable(ctx, other, generation) != nil {
			continue
		}
		hedged := &transfer{fetch: wholeFile, target: other, isListMissing: true, hedgeProgressTarget: progressTarget}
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
	if !isSlow && hedged.storeErr == nil {
		p.recordFailure(hedged.target, hedged.location.Generation, err)
	}
}
