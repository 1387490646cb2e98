package backoff

import (
	"math"
	"testing"
	"time"
)

func TestDelayDoublesUpToTheMaximum(t *testing.T) {
	policy := Policy{Initial: time.Second, Max: 5 * time.Second}
	limits := map[int]time.Duration{1: time.Second, 2: 2 * time.Second, 3: 4 * time.Second, math.MaxInt: policy.Max}
	for failureCount, limit := range limits {
		for range 100 {
			if actual := policy.ComputeDelay(failureCount); actual < limit/2 || actual > limit {
				t.Fatalf("%d failures: expected %v to %v, actual %v", failureCount, limit/2, limit, actual)
			}
		}
	}
}
