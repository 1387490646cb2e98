package pacer

import "time"

const (
	// Limits of the capacity estimate, in bytes per second.
	minCapacity     = 8 << 10
	initialCapacity = 512 << 10

	targetDelay   = 25 * time.Millisecond
	maxDelayError = 350 * time.Millisecond
	// controllerGain is the relative change of the rate for each second of delay error: at once
	// in the proportional term, and in each second in the integral term.
	controllerGain = 2
	// A queue that stays above the target for maxOwnQueueTime belongs to other traffic, and competingTrafficGain
	// applies.
	maxOwnQueueTime      = 1500 * time.Millisecond
	competingTrafficGain = 10
	// After minUncongestedTime without a queue, the rate grows by startupGain in each answer time.
	minUncongestedTime = 500 * time.Millisecond
	startupGain        = 0.35
	// For postOvershootTime after a delay above overshootDelay, postOvershootGain replaces startupGain.
	overshootDelay    = 150 * time.Millisecond
	postOvershootTime = 4 * time.Second
	postOvershootGain = 0.2
	// It also does for postCompetitionTime after other traffic has left about minCapacity.
	postCompetitionTime = 8 * time.Second
	// A probe yields a sample only between two pieces. If a piece takes longer than delaySampleInterval,
	// the controller's times grow in proportion, or it would oscillate. They grow at most once for each
	// bytesPerSlowdown of a piece, so that a rate that has yielded to other traffic still recovers quickly.
	bytesPerSlowdown = 40 << 10
)

// adjustRate applies a filtered sample of the queueing delay.
func (p *Pacer) adjustRate(now, delay time.Duration) {
	interval := min(now-p.sampledAt, delaySampleLifetime)
	previousRate := p.pacingRate
	p.sampledAt, p.queueDelay = now, delay
	// A piece occupies the link for some time even without a standing queue.
	target := targetDelay + min(ComputeTransferTime(burstAllowance/2, p.capacity), 2*targetDelay)
	if delay > target/2 {
		p.congestedAt = now
	}
	delayError := max(target-delay, -maxDelayError).Seconds()
	isLimited := now-p.limitedAt <= max(p.answerTime, delaySampleInterval)
	if delay > overshootDelay {
		p.overshootEndsAt = now + postOvershootTime
	}
	if delayError >= 0 {
		p.queuedSince = 0
	} else if p.queuedSince == 0 {
		p.queuedSince = now
	}
	// The delivery time is the shorter one if the capacity has yielded to traffic that has ended since.
	pieceTime := min(p.pieceSize/p.capacity, p.deliveryTime.Seconds())
	slowdown := max(min(pieceTime/delaySampleInterval.Seconds(), p.pieceSize/bytesPerSlowdown), 1)
	errorGain := 2 * controllerGain / (1 + slowdown)
	switch {
	case delayError < 0 && (now-p.queuedSince).Seconds() > slowdown*maxOwnQueueTime.Seconds():
		p.overshootEndsAt = 0
		if p.capacity < 2*minCapacity {
			p.overshootEndsAt = now + postCompetitionTime
		}
		p.capacity *= max(1+competingTrafficGain*delayError*interval.Seconds(), 0.5)
	case isLimited && (now-p.congestedAt).Seconds() > slowdown*minUncongestedTime.Seconds():
		gain := startupGain
		if now < p.overshootEndsAt {
			gain = postOvershootGain
		}
		p.capacity *= 1 + gain*min(float64(interval)/float64(p.answerTime+time.Millisecond), 1)
	case isLimited || delayError < 0:
		p.capacity *= max(1+errorGain*delayError*interval.Seconds(), 0.5)
	}
	p.limitCapacity(now, delayError < 0)
	p.pacingRate = max(p.capacity*max(1+errorGain*delayError, 0.25), minCapacity, p.MinRate)
	if p.isPaused(now) && p.pacingRate > previousRate {
		p.nextSendTime = now + time.Duration(float64(p.nextSendTime-now)*previousRate/p.pacingRate)
	}
}

// limitCapacity keeps the capacity in proportion to the delivery rate.
func (p *Pacer) limitCapacity(now time.Duration, isCongested bool) {
	limit := max(initialCapacity+2*p.readGrowingRate(now), p.peakRate)
	if isCongested {
		limit = initialCapacity/4 + 1.6*p.rate.Read(now)
	}
	p.capacity = max(min(p.capacity, limit), minCapacity, p.MinRate)
	p.pacingRate = min(p.pacingRate, limit)
}

// readGrowingRate returns the delivery rate. Subtracting initialCapacity keeps the noise of recentRate from slow links.
func (p *Pacer) readGrowingRate(now time.Duration) float64 {
	return max(p.rate.Read(now), p.recentRate.Read(now)-initialCapacity)
}
