package pacer

import (
	"cmp"
	"math"
	"time"
)

// Meter is an exponentially weighted average of a byte rate.
type Meter struct {
	// TimeConstant is the averaging time. Zero means one second.
	TimeConstant time.Duration
	rate         float64
	updatedAt    time.Duration
}

// Add records byteCount bytes at time now.
func (m *Meter) Add(now time.Duration, byteCount int) {
	m.rate = m.Read(now) + float64(byteCount)/cmp.Or(m.TimeConstant, time.Second).Seconds()
	m.updatedAt = now
}

// Read returns the rate in bytes per second.
func (m *Meter) Read(now time.Duration) float64 {
	return m.rate * math.Exp(-float64(now-m.updatedAt)/float64(cmp.Or(m.TimeConstant, time.Second)))
}

// ComputeTransferTime returns the time that byteCount takes at rate bytes per second, and at most a day.
func ComputeTransferTime(byteCount int64, rate float64) time.Duration {
	return time.Duration(min(float64(byteCount)/max(rate, 1)*float64(time.Second), float64(24*time.Hour)))
}

// SmoothDuration moves average an eighth of the way to sample. An average of zero is unset.
func SmoothDuration(average, sample time.Duration) time.Duration {
	if average == 0 {
		return sample
	}
	return average + (sample-average)/8
}
