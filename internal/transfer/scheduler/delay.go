package scheduler

import (
	"slices"
	"time"
)

const (
	// delayBaseLifetime bounds the effect of clock drift on a delay base.
	delayBaseLifetime = 2 * time.Minute
	// delaySampleLifetime bounds how long an old sample can hide a new queue.
	delaySampleLifetime = 300 * time.Millisecond
	// The origin takes thousands of samples in a second, so among few of them most would now and then be high by chance.
	maxSeedDelaySamples = 64
	// maxDelayRank is the number of lower samples that the filter ignores at most.
	maxDelayRank = 2
)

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

// delaySample is the queueing delay on the path to one neighbor.
type delaySample struct {
	neighbor         *neighbor
	delay, sampledAt time.Duration
}

// isQueueEmpty reports whether the latest samples show no queue. An origin with many sessions
// then starts delay bases without running idle, because it evicts the sessions that have one.
func (u *uplink) isQueueEmpty(now time.Duration) bool {
	return now-u.sampledAt < delaySampleLifetime && u.congestedAt < u.sampledAt-delaySampleLifetime
}

// filterDelay returns the lower tertile of the latest delays to several neighbors. The uplink's
// queue is in all of them, and a receiver's queue in only one. The minimum would miss a fluctuating queue.
func (u *uplink) filterDelay(sample delaySample) time.Duration {
	others := slices.DeleteFunc(u.neighborDelays, func(old delaySample) bool {
		return old.neighbor == sample.neighbor || sample.sampledAt-old.sampledAt > delaySampleLifetime
	})
	u.neighborDelays = append(slices.Delete(others, 0, max(len(others)+1-u.maxDelaySamples, 0)), sample)
	delays := make([]time.Duration, 0, maxSeedDelaySamples)
	for _, other := range u.neighborDelays {
		delays = append(delays, other.delay)
	}
	slices.Sort(delays)
	return delays[min(len(delays)/3, maxDelayRank)]
}
