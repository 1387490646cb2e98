package exchange

import (
	"testing"
	"time"
)

func TestWakeRateGrowsWithTheTrafficRate(t *testing.T) {
	const duration = 10 * time.Second
	for trafficRate, expectedRate := range map[float64]float64{0: minWakeRate, 1e6: minWakeRate, 1e8: 1e8 / bytesPerWake} {
		var limiter wakeLimiter
		wakeCount := 0
		for previous, now := time.Duration(0), time.Duration(0); now < duration; wakeCount++ {
			previous, now = now, limiter.recordWake(now, int64(trafficRate*(now-previous).Seconds()))
			if wakeCount < wakeBurst && now > 0 {
				t.Fatalf("wake-up %d of the burst is delayed until %v", wakeCount, now)
			}
		}
		if actualRate := float64(wakeCount-wakeBurst) / duration.Seconds(); actualRate < 0.95*expectedRate || actualRate > 1.05*expectedRate {
			t.Errorf("%g bytes per second: expected %g wake-ups per second, actual %g", trafficRate, expectedRate, actualRate)
		}
	}
}
