package simulator

import (
	"cmp"
	"time"
)

// drawRecoveryTime returns the time in which TCP repairs a message of segmentCount segments that has lost some.
// The loss of its last segment, or of a retransmission, ends in a timeout, which doubles each time.
func (s *site) drawRecoveryTime(lossRate float64, segmentCount int, roundTrip time.Duration) time.Duration {
	recoveryTime, timeout := roundTrip, minRetransmissionTimeout+roundTrip
	if segmentCount == 1 || s.random.Float64() < lossRate {
		recoveryTime = timeout
	}
	for ; s.random.Float64() < lossRate; timeout *= 2 {
		recoveryTime += timeout
	}
	return recoveryTime
}

// connection is one direction of a session, which uses Reno. Only the sender accesses it, except for deliveredAt.
type connection struct {
	// deliveredAt is when the receiver gets the last message that has reached its downlink.
	deliveredAt time.Duration

	congestionWindow int
	// slowStartThreshold is zero before the first loss, and reducedAt is the time of the last one.
	slowStartThreshold int
	reducedAt          time.Duration
	// roundSize bytes were sent in the round trip that began at roundStart.
	roundSize  int
	roundStart time.Duration
	lastSentAt time.Duration
}

func (c *connection) growWindow() {
	if c.slowStartThreshold == 0 {
		c.congestionWindow *= 2
	} else {
		c.congestionWindow = max(min(2*c.congestionWindow, c.slowStartThreshold), c.congestionWindow+segmentPayload)
	}
}

// handleLoss halves the congestion window, at most once in each roundTrip.
func (c *connection) handleLoss(now, roundTrip time.Duration) {
	if now-c.reducedAt >= roundTrip {
		c.congestionWindow, c.reducedAt = max(c.congestionWindow/2, 2*segmentPayload), now
		c.slowStartThreshold = c.congestionWindow
	}
}

// applyCongestionWindow returns when the last of size bytes is sent, if the link alone sends them from start to end.
func (c *connection) applyCongestionWindow(start, end time.Duration, size int, roundTrip time.Duration) time.Duration {
	idleTimeoutCount := max(start-c.lastSentAt, 0) / (minRetransmissionTimeout + roundTrip)
	c.congestionWindow = max(c.congestionWindow>>idleTimeoutCount,
		min(cmp.Or(c.congestionWindow, initialCongestionWindow), initialCongestionWindow))
	if start >= c.roundStart+roundTrip {
		c.roundStart, c.roundSize = start, 0
	}
	for c.roundSize += size; c.roundSize > c.congestionWindow; c.growWindow() {
		c.roundStart, c.roundSize = c.roundStart+roundTrip, c.roundSize-c.congestionWindow
	}
	c.lastSentAt = max(c.lastSentAt, c.roundStart, end)
	return c.lastSentAt
}
