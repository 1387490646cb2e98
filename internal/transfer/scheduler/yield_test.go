package scheduler

import (
	"testing"
	"time"
)

func TestOnlyALastingQueueLowersTheRateSteeply(t *testing.T) {
	for _, isLasting := range []bool{false, true} {
		u, n := newUplink(peerUplinkLimits), &neighbor{}
		for elapsed := time.Duration(0); elapsed < 2*yieldTime; elapsed += delaySampleInterval {
			now, delay := time.Hour+elapsed, 130*time.Millisecond
			if !isLasting && elapsed%(10*delaySampleInterval) == 0 {
				delay = targetDelay
			}
			u.rate.rate, u.rate.updatedAt = initialUplinkCapacity, now
			u.recordDelay(n, now, delay)
		}
		if share := u.capacity / initialUplinkCapacity; (share < 0.25) != isLasting {
			t.Errorf("isLasting %v: expected a capacity below a quarter %v, actual share %.2f", isLasting, isLasting, share)
		}
	}
}
