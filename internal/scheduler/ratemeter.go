package scheduler

import (
	"math"
	"time"
)

// rateTimeConstant is the averaging time of every rateMeter.
const rateTimeConstant = time.Second

// rateMeter is an exponentially weighted average of a byte rate.
type rateMeter struct {
	rate      float64
	updatedAt time.Duration
}

func (m *rateMeter) add(now time.Duration, byteCount int) {
	m.rate = m.read(now) + float64(byteCount)/rateTimeConstant.Seconds()
	m.updatedAt = now
}

// read returns the rate in bytes per second.
func (m *rateMeter) read(now time.Duration) float64 {
	return m.rate * math.Exp(-float64(now-m.updatedAt)/float64(rateTimeConstant))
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
