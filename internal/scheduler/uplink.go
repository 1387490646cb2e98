package scheduler

import "time"

const (
	minWindow     = 16 << 10
	initialWindow = 48 << 10
	maxWindow     = 8 << 20
	// delaySampleInterval is the longest time between delay samples while the window is full.
	delaySampleInterval = 150 * time.Millisecond
	// delayBaseLifetime bounds the effect of clock drift on a delay base.
	delayBaseLifetime = 2 * time.Minute
	// minUploadTimeout is the least time for which an unresponsive neighbor occupies the window.
	minUploadTimeout = 600 * time.Millisecond
	// uploadBurstTime is the burst that the configured rate limit allows.
	uploadBurstTime = 20 * time.Millisecond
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

// uplink is one congestion window over all sessions of a link class. Like
// LEDBAT, it sizes the window so that the queue at the bottleneck stays near a
// target. That keeps a link of unknown rate full and yields to other traffic.
type uplink struct {
	window        float64
	inFlightBytes int // sent and awaiting a receipt
	queue         []queuedPiece
	queuedBytes   int
	offeredBytes  int // credit of unanswered offers
	// acceptance is the average share of offered credit that is accepted.
	acceptance float64

	rate     rateMeter
	peakRate float64
	// receiptTime is the average time from sending a piece to its receipt.
	receiptTime time.Duration
	// answerTime is the average time from sending an offer to its answer.
	answerTime time.Duration

	// baseRoundTrip is the average of the receivers' shortest answer times.
	baseRoundTrip time.Duration

	nextSendTime time.Duration
	congestedAt   time.Duration // when the delay last exceeded the target
	limitedAt     time.Duration // when the window last delayed a piece or an offer
	previousDelay time.Duration
	sampledAt     time.Duration
	probedAt      time.Duration
}

func newUplink() uplink { return uplink{window: initialWindow, acceptance: 1} }

func (u *uplink) computeTimeout() time.Duration { return max(minUploadTimeout, 4*u.receiptTime) }

// hasRoom reports whether the window admits a piece of size bytes.
func (u *uplink) hasRoom(size int) bool {
	return u.inFlightBytes == 0 || float64(u.inFlightBytes+size/2) <= u.window
}

// needsOffer reports whether the queue could run empty before the next answer.
func (u *uplink) needsOffer() bool {
	return float64(u.queuedBytes)+float64(u.offeredBytes)*max(u.acceptance, 0.25) < u.window*min(tCommit*float64(u.answerTime+1)/float64(u.receiptTime+1), tCommit)
}

func (u *uplink) recordReceipt(now time.Duration, sent transfer) {
	if !sent.expired {
		u.inFlightBytes -= sent.size
	}
	u.receiptTime = smoothDuration(u.receiptTime, min(now-sent.startedAt, 2*u.computeTimeout()))
	u.rate.add(now, sent.size)
	u.peakRate = max(u.peakRate, u.rate.rate)
}

// recordDelay adjusts the window to a sample of the queueing delay.
func (u *uplink) recordDelay(now, sample time.Duration) {
	// The smaller of two samples discounts a queue at one receiver's downlink.
	delay := min(sample, u.previousDelay)
	u.previousDelay = sample
	// The window changes by at most one step in each feedback cycle.
	weight := min(float64(now-u.sampledAt)/float64(max(u.receiptTime, time.Millisecond)), 1)
	u.sampledAt = now
	offTarget := float64(tTargetDelay-delay) / float64(tTargetDelay)
	switch {
	case offTarget < 0:
		u.window *= 1 + weight*max(tDecrease*offTarget, -0.5)
		u.congestedAt = now
	case now-u.limitedAt <= max(u.receiptTime, delaySampleInterval):
		gain := tIncrease
		if now-u.congestedAt > 8*u.receiptTime {
			gain = 1
		}
		u.window *= 1 + weight*gain*offTarget
	}
	u.limitWindow(now)
}

// limitWindow keeps the window in proportion to the delivery rate, for links
// that drop packets before they queue them and after a pause in uploads.
func (u *uplink) limitWindow(now time.Duration) {
	u.window = min(u.window, tBaseWindow+u.rate.read(now)*((tWindowTime+2*u.baseRoundTrip).Seconds()+tAnswerGain*u.answerTime.Seconds()))
	u.window = min(max(u.window, minWindow), maxWindow)
}

// delayBase is the one-way delay to a neighbor without queueing, plus the
// unknown offset between the two clocks.
type delayBase struct {
	value     uint32
	expiresAt time.Duration
}

func (b *delayBase) isValid(now time.Duration) bool { return now < b.expiresAt }

// measure returns the queueing delay in oneWayDelay. Only a sample taken on an
// idle uplink can start a base, because any other includes the node's own queue.
func (b *delayBase) measure(now time.Duration, oneWayDelay uint32, wasIdle bool) (delay time.Duration, valid bool) {
	if !b.isValid(now) && !wasIdle {
		return 0, false
	}
	delay = subtractTimestamps(oneWayDelay, b.value)
	if !b.isValid(now) || delay <= 0 {
		*b = delayBase{value: oneWayDelay, expiresAt: now + delayBaseLifetime}
		return 0, true
	}
	return delay, true
}

// uploadLimit is the configured upload policy.
type uploadLimit struct {
	enabled      bool
	maxRate      int64
	nextSendTime time.Duration
}

func (l *uploadLimit) charge(now time.Duration, size int) {
	if l.maxRate > 0 {
		l.nextSendTime = max(l.nextSendTime, now-uploadBurstTime) + computeTransferTime(int64(size), float64(l.maxRate))
	}
}

// SetUploadPolicy enables or disables offers and limits uploads to maxRate
// bytes per second. A maxRate of zero means no limit.
func (s *Scheduler) SetUploadPolicy(enabled bool, maxRate int64) {
	s.uploadLimit.enabled, s.uploadLimit.maxRate = enabled, maxRate
}
