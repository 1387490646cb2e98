package peer

import (
	"math/rand/v2"
	"time"
)

// addJitter returns a random duration between half of duration and duration.
func addJitter(duration time.Duration) time.Duration { return duration/2 + rand.N(duration/2) }

// computeRetryDelay returns the exponential backoff after failureCount consecutive failures: 1 s to 17 min.
func computeRetryDelay(failureCount int) time.Duration {
	const maxExponent = 10
	return addJitter(time.Second << min(failureCount-1, maxExponent))
}
