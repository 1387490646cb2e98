package exchange

import (
	"testing"
	"time"
)

func TestWakeRateGrowsWithTheTrafficRate(t *testing.T) {
	const duration = 10 * time.Second
	for trafficRate, expectedRate := range map[float64]float64{
		0: minWakeRate, 1e6: minWakeRate, 1e8: 1e8 / bytesPerWake,
	} {
		limiter := wakeLimiter{limitedUntil: duration}
		wakeCount := 0
		for now := time.Duration(0); now < duration; wakeCount++ {
			now = limiter.recordWake(now, int64(trafficRate*now.Seconds()))
			if wakeCount < wakeBurst && now > 0 {
				t.Fatalf("wake-up %d of the burst is delayed until %v", wakeCount, now)
			}
		}
		if actualRate := float64(wakeCount-wakeBurst) / duration.Seconds(); actualRate < 0.95*expectedRate ||
			actualRate > 1.05*expectedRate {
			t.Errorf("%g bytes per second: expected %g wake-ups per second, actual %g",
				trafficRate, expectedRate, actualRate)
		}
	}
}

func TestWakeLimitAppliesOnlyWhileManySessionsAreActive(t *testing.T) {
	var limiter wakeLimiter
	sessions := make([]session, minActiveSessions)
	for stepIndex, activeCount := range []int{minActiveSessions - 1, minActiveSessions, 1} {
		now := time.Duration(stepIndex) * 2 * activityPeriod
		for wakeIndex := range 2 * wakeBurst {
			limiter.recordInput(now, &sessions[wakeIndex%activeCount])
			limiter.recordWake(now, 0)
		}
		isDelayed, expected := limiter.recordWake(now, 0) > now, activeCount == minActiveSessions
		if isDelayed != expected {
			t.Errorf("%d active sessions: expected a delay %t, actual %t", activeCount, expected, isDelayed)
		}
	}
}
