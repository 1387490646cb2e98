package scheduler

import (
	"cmp"
	"math"
	"time"
)

// rateMeter is an exponentially weighted average of a byte rate.
type rateMeter struct {
	// timeConstant is the averaging time. Zero means one second.
	timeConstant time.Duration
	rate         float64
	updatedAt    time.Duration
}

func (m *rateMeter) add(now time.Duration, byteCount int) {
	m.rate = m.read(now) + float64(byteCount)/cmp.Or(m.timeConstant, time.Second).Seconds()
	m.updatedAt = now
}

// read returns the rate in bytes per second.
func (m *rateMeter) read(now time.Duration) float64 {
	return m.rate * math.Exp(-float64(now-m.updatedAt)/float64(cmp.Or(m.timeConstant, time.Second)))
}

// computeTransferTime returns the time that byteCount takes at rate bytes per second.
func computeTransferTime(byteCount int64, rate float64) time.Duration {
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

// smoothDuration moves average an eighth of the way to sample.
func smoothDuration(average, sample time.Duration) time.Duration {
	if average == 0 {
		return sample
	}
	return average + (sample-average)/8
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
