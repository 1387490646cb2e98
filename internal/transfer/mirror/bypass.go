package mirror

import (
	"errors"
	"time"
)

// Without a bypass, every file would wait for a timeout on each mirror that hangs. While a content server works,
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

// accumulateSilence records the end of a transfer, and reports whether target has been silent for a stall timeout in
// total. Another source can complete each file before that timeout, which cancels the transfer.
func (p *Pool) accumulateSilence(target *server, result transferResult, isCanceled bool) (hasStalled bool) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	silence, uncountedTime := now.Sub(result.activeAt), now.Sub(target.silenceCountedAt)
	if !isCanceled || result.activeAt.After(result.startTime) || uncountedTime > bypassDuration {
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

// countStallsAgainst returns the number of recently stalled mirrors, or zero if target is
// not a mirror, has delivered recently, or cannot be replaced. The caller holds p.mutex.
func (p *Pool) countStallsAgainst(target *server, requiresTLS bool) (stallCount int) {
	if target.source != Mirrors || time.Since(target.deliveredAt) < bypassDuration ||
		!p.hasWorkingContentServer(requiresTLS) {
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

// isBypassed reports whether a content server replaces target. The caller holds p.mutex.
func (p *Pool) isBypassed(target *server, request *Request) bool {
	stallCount := p.countStallsAgainst(target, request.RequiresTLS)
	return !request.IgnoresStalls && (stallCount >= bypassStallCount || (stallCount > 0 && target.hasStalled()))
}

// computeStallTimeout is short for a mirror that may hang like another one. The caller holds p.mutex.
func (p *Pool) computeStallTimeout(target *server, requiresTLS bool) time.Duration {
	if p.countStallsAgainst(target, requiresTLS) > 0 {
		return p.options.StallTimeout / probeTimeoutDivisor
	}
	return p.options.StallTimeout
}
