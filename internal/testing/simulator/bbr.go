package simulator

import "time"

// These values are those of Linux's BBR.
const (
	// The congestion window is a gain times the bandwidth-delay product, plus windowHeadroom.
	startupGain, steadyGain = 2.89, 2
	windowHeadroom          = 6 * segmentPayload
	// Startup ends after maxPlateauCount round trips in which the rate has not grown by startupGrowth.
	maxPlateauCount = 3
	startupGrowth   = 1.25
	// maxRateRoundTrips is the number of round trips for which the highest delivery rate is remembered.
	maxRateRoundTrips = 10
)

// httpConnection is the server's end of a TCP connection, which uses BBR as the test bed's servers do.
// Unlike a session, it keeps its window when it loses packets and while it is idle.
type httpConnection struct {
	window, inFlightSize int
	deliveredSize        int
	// maxRate is the highest delivery rate since maxRateAt, in bytes per second.
	maxRate   float64
	maxRateAt time.Duration
	// plateauCount round trips have passed since the rate grew to plateauRate.
	plateauRate  float64
	plateauCount int
	// roundEndSize is the deliveredSize at the start of the current round trip.
	roundEndSize int
}

// sentChunk describes a chunk, and its connection at the time at which it was sent.
type sentChunk struct {
	size, deliveredSize int
	sentAt              time.Duration
	// isApplicationLimited is set if a low rate may be due to a lack of data.
	isApplicationLimited bool
}

func (c *httpConnection) handleAcknowledgement(now, roundTrip time.Duration, chunk sentChunk) {
	c.deliveredSize += chunk.size
	c.inFlightSize -= chunk.size
	elapsed := now - chunk.sentAt
	rate := float64(c.deliveredSize-chunk.deliveredSize) / elapsed.Seconds()
	if rate >= c.maxRate || !chunk.isApplicationLimited && now-c.maxRateAt > maxRateRoundTrips*elapsed {
		c.maxRate, c.maxRateAt = rate, now
	}
	if chunk.deliveredSize >= c.roundEndSize && !chunk.isApplicationLimited && c.plateauCount < maxPlateauCount {
		c.roundEndSize = c.deliveredSize
		c.plateauCount++
		if c.maxRate >= startupGrowth*c.plateauRate {
			c.plateauRate, c.plateauCount = c.maxRate, 0
		}
	}
	pathSize := c.maxRate * roundTrip.Seconds()
	if c.plateauCount == maxPlateauCount {
		c.window = min(c.window+chunk.size, int(steadyGain*pathSize)+windowHeadroom)
	} else if c.window < int(startupGain*pathSize)+windowHeadroom {
		c.window += chunk.size
	}
}
