package pacer

import "time"

// InboundDelay measures the queueing delay of the messages from one sender. The zero value is valid.
type InboundDelay struct {
	// base is the least one-way delay, which includes the unknown offset between the two clocks.
	base          uint32
	baseExpiresAt time.Duration
}

// Measure returns the queueing delay in oneWayDelay, a result of [ComputeOneWayDelay]. A base that starts behind a
// queue makes the results too low until that queue drains.
func (d *InboundDelay) Measure(now time.Duration, oneWayDelay uint32) time.Duration {
	if delay := subtractTimestamps(oneWayDelay, d.base); now < d.baseExpiresAt && delay > 0 {
		return delay
	}
	d.base, d.baseExpiresAt = oneWayDelay, now+delayBaseLifetime
	return 0
}
