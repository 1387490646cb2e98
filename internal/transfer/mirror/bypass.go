package mirror

import (
	"context"
	"errors"
	"time"
)

// Without a bypass, every file would wait for a timeout on each mirror that hangs. While the origin works,
// a mirror that stalled is skipped, and once bypassStallCount have, so is each that has not delivered recently.
const (
	bypassStallCount = 2
	// bypassDuration is how long a stall or a delivery counts.
	bypassDuration = time.Minute
)

var errBypassed = errors.New("bypassed after a stall of this mirror or of several others")

// recordStall notes that target has stopped sending.
func (p *Pool) recordStall(target *server) {
	p.updateServers(func() { target.stalledAt, target.deliveredAt = time.Now(), time.Time{} })
}

// accumulateSilence records the end of t, and reports whether its mirror has been silent for a stall timeout in
// total. Another source can complete each file before that timeout, which cancels the transfer.
func (t *transfer) accumulateSilence(isCanceled bool) (hasStalled bool) {
	p, target, now := t.pool, t.target, time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	silence, uncountedTime := now.Sub(t.activeAt), now.Sub(target.silenceCountedAt)
	if !isCanceled || t.activeAt.After(t.startTime) || uncountedTime > bypassDuration {
		target.silenceDuration, target.silenceCountedAt = 0, now
	}
	if !isCanceled || target.source != Mirrors || silence < p.options.StallTimeout/probeTimeoutDivisor {
		return false
	}
	// Concurrent transfers count once.
	target.silenceDuration += min(silence, uncountedTime)
	target.silenceCountedAt = now
	return target.silenceDuration >= p.options.StallTimeout
}

// canReplace reports whether target is a mirror and a fetch with ctx can use the origin.
func (p *Pool) canReplace(ctx context.Context, target *server) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return target.source == Mirrors && p.canUseOrigin(ctx)
}

// countStallsAgainst returns the number of recently stalled mirrors, or zero if target is
// not a mirror, has delivered recently, or cannot be replaced. The caller holds p.mutex.
func (p *Pool) countStallsAgainst(ctx context.Context, target *server) (stallCount int) {
	if target.source != Mirrors || time.Since(target.deliveredAt) < bypassDuration || !p.canUseOrigin(ctx) {
		return 0
	}
	for _, mirror := range p.servers[Mirrors] {
		if mirror.hasStalled() {
			stallCount++
		}
	}
	return stallCount
}

func (s *server) hasStalled() bool { return time.Since(s.stalledAt) < bypassDuration }

// isBypassed reports whether the origin replaces target. The caller holds p.mutex.
func (p *Pool) isBypassed(ctx context.Context, target *server) bool {
	stallCount := p.countStallsAgainst(ctx, target)
	return stallCount >= bypassStallCount || (stallCount > 0 && target.hasStalled())
}

// computeStallTimeout is short for a mirror that may hang like another one. The caller holds p.mutex.
func (p *Pool) computeStallTimeout(ctx context.Context, target *server) time.Duration {
	if p.countStallsAgainst(ctx, target) > 0 {
		return p.options.StallTimeout / probeTimeoutDivisor
	}
	return p.options.StallTimeout
}
