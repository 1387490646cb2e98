// Package backoff computes the delays between the attempts of an operation that fails.
package backoff

import (
	"math/rand/v2"
	"time"
)

// Policy is exponential backoff with jitter.
type Policy struct {
	// Initial is the upper limit of the delay after the first failure. Each further failure doubles it, up to Max.
	Initial, Max time.Duration
}

// ComputeDelay returns the delay after failureCount consecutive failures, counted from 1.
func (p Policy) ComputeDelay(failureCount int) time.Duration {
	return AddJitter(p.computeLimit(failureCount))
}

// ComputeFullJitterDelay is like ComputeDelay, but may return any delay down to zero, to separate competing callers.
func (p Policy) ComputeFullJitterDelay(failureCount int) time.Duration {
	return rand.N(p.computeLimit(failureCount))
}

func (p Policy) computeLimit(failureCount int) time.Duration {
	limit := p.Initial
	for ; failureCount > 1 && limit < p.Max; failureCount-- {
		limit *= 2
	}
	return min(limit, p.Max)
}

// AddJitter returns a random duration between half of duration and duration.
func AddJitter(duration time.Duration) time.Duration { return duration - rand.N(duration/2+1) }
