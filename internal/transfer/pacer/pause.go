package pacer

import "time"

// A path without a delay base cannot show that the queue of the other paths is at their receivers. A busy uplink
// therefore pauses until the measured queue would have left it, and the probes that follow start bases.

const (
	minPauseInterval = time.Second
	maxPausedDelay   = 100 * time.Millisecond
	// A queue that was measured within recentQueueTime may still limit the rate.
	recentQueueTime = 2 * time.Second
)

// MayPause reports whether a queue limits the rate, and a pause would empty that queue if it is the uplink's.
func (p *Pacer) MayPause(now time.Duration) bool {
	if p.isPausing || now-p.resumedAt < minPauseInterval || now-p.congestedAt >= recentQueueTime ||
		now-p.sampledAt >= delaySampleLifetime {
		return false
	}
	if len(p.pathDelays) > minConfirmingPathCount {
		// The queue is probably the uplink's, so only a pause that costs nothing is useful.
		return p.queueDelay < targetDelay/2
	}
	// A base that included the queue of other traffic would end the yielding to it.
	return p.queueDelay <= maxPausedDelay && (p.queuedSince == 0 || now-p.queuedSince < maxOwnQueueTime)
}

// StartPause delays the next send by the measured queue.
func (p *Pacer) StartPause(now time.Duration) {
	p.isPausing, p.nextSendTime = true, max(p.nextSendTime, now)+p.queueDelay
}

// FinishPause reports whether a pause ends now. The probes that the caller sends at this time start bases.
func (p *Pacer) FinishPause(now time.Duration) bool {
	if !p.isPausing || now < p.nextSendTime {
		return false
	}
	p.isPausing, p.resumedAt, p.nextSendTime = false, now, now+time.Millisecond
	return true
}
