package scheduler

import (
	"math"
	"time"

	"pkgswarm/internal/format/index"
)

const (
	// Limits of the capacity estimate, in bytes per second.
	minUplinkCapacity     = 8 << 10
	initialUplinkCapacity = 512 << 10
	// The window is baseWindow plus the bytes delivered in windowTime, one answer time, and the
	// windowRoundTrips that TCP's slow start adds on a session that is used now and then.
	baseWindow       = 24 << 10
	windowTime       = 100 * time.Millisecond
	windowRoundTrips = 1.5
	// maxRoundTrip limits the effect of one neighbor on the window.
	maxRoundTrip = 300 * time.Millisecond
	// Accepted and offered pieces cover queueTime beyond the time that answers, and the repetition of a declined offer, take.
	queueTime = 130 * time.Millisecond
	// An offer's credit is creditTime of the uplink, and at least minCredit.
	creditTime             = 40 * time.Millisecond
	minCredit              = 32 << 10
	uploadRateTimeConstant = 500 * time.Millisecond

	targetDelay   = 25 * time.Millisecond
	maxDelayError = 350 * time.Millisecond
	// The gains are relative changes of the rate for each second of delay error. The integral one applies each second.
	proportionalGain = 2
	integralGain     = 2
	// A node's own queue drains within yieldTime. One that stays above the target for longer belongs to other traffic, and yieldGain applies.
	yieldTime = 1500 * time.Millisecond
	yieldGain = 10
	// After startupQuietTime without a queue, the rate grows by startupGain in each answer time.
	startupQuietTime = 500 * time.Millisecond
	startupGain      = 0.35
	// For cautiousTime after a delay above overshootDelay, cautiousGain replaces startupGain, which would overshoot again on a long path.
	overshootDelay = 150 * time.Millisecond
	cautiousTime   = 4 * time.Second
	cautiousGain   = 0.2

	// burstAllowance is the part of a piece that a delay sample may wait for. More would pass for a queue and lower the rate.
	burstAllowance = index.MinPieceSize / 2
	// delaySampleInterval is the longest time between delay samples during uploads.
	delaySampleInterval = 150 * time.Millisecond
	// minUploadTimeout is the least time for which an unresponsive neighbor occupies the window.
	minUploadTimeout = 600 * time.Millisecond
	// uploadBurstTime is the burst that the configured rate limit allows.
	uploadBurstTime = 20 * time.Millisecond
)

// uplinkLimits holds the limits in which a peer and the origin differ.
type uplinkLimits struct {
	// minAcceptance is the least share of offered credit that is expected to be accepted.
	minAcceptance float64
	// maxWindow limits the bytes in flight, and separately the queued ones.
	maxWindow float64
	// maxDelaySamples is the number of neighbors over which the delay is filtered.
	maxDelaySamples int
}

var (
	peerUplinkLimits = uplinkLimits{minAcceptance: 0.6, maxWindow: 8 << 20, maxDelaySamples: 8}
	// Most of the origin's subscribers decline, because they take only what they can forward.
	// Its window sustains about 2 Gbit/s over the Internet.
	seedUplinkLimits = uplinkLimits{minAcceptance: 0.2, maxWindow: 48 << 20, maxDelaySamples: maxSeedDelaySamples}
)

// linkClass separates traffic that crosses the uplink from traffic on the LAN.
type linkClass int

const (
	wideAreaLink linkClass = iota
	localLink
)

// queuedPiece is an accepted piece that waits for room in the window.
type queuedPiece struct {
	neighbor *neighbor
	transfer
}

// uplink paces all sessions of a link class together. A proportional-integral
// controller sets the rate so that the queueing delay at the bottleneck stays near
// a target. That keeps a link of unknown rate full and yields to other traffic.
type uplink struct {
	uplinkLimits
	// capacity is the integral term, and pacingRate the controller's output, in bytes per second.
	capacity, pacingRate float64
	nextSendTime         time.Duration
	// Until burstEndsAt, a message waits behind more than burstAllowance bytes of the last piece even without a standing queue.
	burstEndsAt   time.Duration
	inFlightBytes int // sent and awaiting a receipt
	queue         []queuedPiece
	queuedBytes   int
	offeredBytes  int // credit of unanswered offers
	// acceptance is the average share of offered credit that is accepted.
	acceptance float64

	rate     rateMeter
	peakRate float64
	// recentRate lets a fast link speed up before rate has caught up.
	recentRate rateMeter
	// receiptTime is the average time from sending a piece to its receipt.
	receiptTime time.Duration
	// answerTime is the average time from sending an offer to its answer.
	answerTime time.Duration
	// roundTrip is the average over the answers of their senders' least answer times.
	roundTrip time.Duration

	congestedAt    time.Duration // when the delay last exceeded half of the target
	queuedSince    time.Duration // when the delay rose above the target, or zero while it is below
	limitedAt      time.Duration // when the window last delayed a piece or an offer
	cautiousUntil  time.Duration
	neighborDelays []delaySample
	sampledAt      time.Duration
	// isDraining is set while the uplink must run idle, so that an offer can measure a delay base.
	isDraining bool
	probedAt   time.Duration
}

func newUplink(limits uplinkLimits) uplink {
	return uplink{uplinkLimits: limits, capacity: initialUplinkCapacity, pacingRate: initialUplinkCapacity, acceptance: 1, recentRate: rateMeter{timeConstant: uploadRateTimeConstant / 10}, rate: rateMeter{timeConstant: uploadRateTimeConstant}}
}

func (u *uplink) computeTimeout() time.Duration { return max(minUploadTimeout, 4*u.receiptTime) }

// hasRoom reports whether another size bytes may be in flight. This window
// limits the backlog on links that drop packets before they queue them.
func (u *uplink) hasRoom(now time.Duration, size int) bool {
	window := baseWindow + u.rate.read(now)*(windowTime+u.answerTime+scaleDuration(u.roundTrip, windowRoundTrips)).Seconds()
	if u.congestedAt < u.sampledAt {
		// Without a queue the link is not full, whatever delays the receipts.
		window = 2*window + minCredit
	}
	return u.inFlightBytes == 0 || (!u.isDraining && float64(u.inFlightBytes+size) <= min(window, u.maxWindow))
}

// needsOffer reports whether the queue could run empty before the next answer.
func (u *uplink) needsOffer(now time.Duration) bool {
	target := min(u.predictRate(now)*(1.5*u.answerTime.Seconds()+(u.roundTrip+queueTime).Seconds()), u.maxWindow)
	return float64(u.queuedBytes)+float64(u.offeredBytes)*max(u.acceptance, u.minAcceptance) < target
}

// readGrowingRate returns the delivery rate. The margin keeps the noise of recentRate from slow links.
func (u *uplink) readGrowingRate(now time.Duration) float64 {
	return max(u.rate.read(now), u.recentRate.read(now)-initialUplinkCapacity)
}

// predictRate returns the rate of the near future, which the window may keep below the pacing rate.
func (u *uplink) predictRate(now time.Duration) float64 {
	return min(u.pacingRate, max(initialUplinkCapacity/2, 1.25*u.readGrowingRate(now)))
}

func (u *uplink) computeCredit(now time.Duration) int {
	return int(min(max(u.predictRate(now)*creditTime.Seconds(), minCredit), u.pacingRate, maxCredit))
}

// recordSend delays the next piece by the time that size bytes take at the pacing rate.
func (u *uplink) recordSend(now time.Duration, size int) {
	u.inFlightBytes += size
	u.nextSendTime = max(u.nextSendTime, now-uploadBurstTime) + computeTransferTime(int64(size), u.pacingRate)
	u.burstEndsAt = u.nextSendTime - computeTransferTime(burstAllowance, u.pacingRate)
}

func (u *uplink) recordReceipt(now time.Duration, sent transfer) {
	if !sent.expired {
		u.inFlightBytes -= sent.size
	}
	u.receiptTime = smoothDuration(u.receiptTime, min(now-sent.startedAt, 2*u.computeTimeout()))
	if len(u.queue) > 0 {
		// While pieces wait, the delivery rate is the link's, so an older peak fades.
		u.peakRate *= math.Exp(-min(now-u.rate.updatedAt, delaySampleInterval).Seconds() / uploadRateTimeConstant.Seconds())
	}
	u.raiseToReceiptRate(now, sent)
	u.rate.add(now, sent.size)
	u.recentRate.add(now, sent.size)
	u.peakRate = max(u.peakRate, u.rate.rate)
}

// raiseToReceiptRate raises the capacity to half of the rate at which a piece of the largest size
// was delivered. Such pieces yield too few delay samples for a quick start on a fast link.
func (u *uplink) raiseToReceiptRate(now time.Duration, sent transfer) {
	rate := float64(sent.size) / 2 / max(now-sent.startedAt, time.Millisecond).Seconds()
	if sent.size > index.MaxPieceSize/2 && rate > u.capacity && now-u.congestedAt > startupQuietTime {
		u.capacity, u.pacingRate, u.nextSendTime = rate, rate, min(u.nextSendTime, now)
	}
}

// recordDelay adjusts the rate to a sample of the queueing delay.
func (u *uplink) recordDelay(n *neighbor, now, sample time.Duration) {
	delay := u.filterDelay(delaySample{n, sample, now})
	n.excessDelay = delaySample{delay: sample - delay, sampledAt: now}
	interval := min(now-u.sampledAt, 2*delaySampleInterval)
	u.sampledAt = now
	// A piece occupies the link for some time even without a standing queue.
	target := targetDelay + min(computeTransferTime(index.MinPieceSize/4, u.capacity), 2*targetDelay)
	if delay > target/2 {
		u.congestedAt = now
	}
	delayError := max(target-delay, -maxDelayError).Seconds()
	isLimited := now-u.limitedAt <= max(u.answerTime, delaySampleInterval)
	if delay > overshootDelay {
		u.cautiousUntil = now + cautiousTime
	}
	if delayError >= 0 {
		u.queuedSince = 0
	} else if u.queuedSince == 0 {
		u.queuedSince = now
	}
	switch {
	case delayError < 0 && now-u.queuedSince > yieldTime:
		// The queue is no overshoot, so the rate may recover at full speed.
		u.cautiousUntil = 0
		u.capacity *= max(1+yieldGain*delayError*interval.Seconds(), 0.5)
	case isLimited && now-u.congestedAt > startupQuietTime:
		gain := startupGain
		if now < u.cautiousUntil {
			gain = cautiousGain
		}
		u.capacity *= 1 + gain*min(float64(interval)/float64(u.answerTime+time.Millisecond), 1)
	case isLimited || delayError < 0:
		u.capacity *= max(1+integralGain*delayError*interval.Seconds(), 0.5)
	}
	u.limitCapacity(now, delayError < 0)
	u.pacingRate = max(u.capacity*max(1+proportionalGain*delayError, 0.25), minUplinkCapacity)
}

// limitCapacity keeps the capacity in proportion to the delivery rate.
func (u *uplink) limitCapacity(now time.Duration, isCongested bool) {
	limit := max(initialUplinkCapacity+2*u.readGrowingRate(now), u.peakRate)
	if isCongested {
		limit = initialUplinkCapacity/4 + 1.6*u.rate.read(now)
	}
	u.capacity = max(min(u.capacity, limit), minUplinkCapacity)
	u.pacingRate = min(u.pacingRate, limit)
}

// uploadLimit is the configured upload policy.
type uploadLimit struct {
	UploadPolicy
	nextSendTime time.Duration
}

func (l *uploadLimit) charge(now time.Duration, size int) {
	if l.MaxRate > 0 {
		l.nextSendTime = max(l.nextSendTime, now-uploadBurstTime) + computeTransferTime(int64(size), float64(l.MaxRate))
	}
}

// UploadPolicy restricts uploads. A MaxRate, in bytes per second, of zero means no limit.
// A node with any restriction relays nothing.
type UploadPolicy struct {
	Enabled bool
	MaxRate int64
	// LANOnly is set if the caller adds only sessions of the local network.
	LANOnly bool
}

func (p UploadPolicy) isRestricted() bool { return p != UploadPolicy{Enabled: true} }

// SetUploadPolicy replaces the upload policy.
func (s *Scheduler) SetUploadPolicy(policy UploadPolicy) { s.uploadLimit.UploadPolicy = policy }
