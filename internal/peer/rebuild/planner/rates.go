package planner

import (
	"math"
	"time"
)

const (
	// minMeasurementDuration is the shortest transfer that measures a rate. Round trips dominate a shorter one.
	minMeasurementDuration = time.Second
	// A first measurement is provisional until its transfer has had probeSize bytes, or has lasted maxProbeDuration.
	maxProbeDuration = 5 * time.Second
	// peakDuration keeps one burst from counting as the link's rate.
	peakDuration = 45 * time.Millisecond
	// minPauseDuration is the shortest time without a byte that can dominate a measurement.
	minPauseDuration = minMeasurementDuration / 2
	// measurementLifetime is short because the rate depends on the swarm's load.
	measurementLifetime = time.Minute
	// The time constant of the rate's moving average is a quarter of the transfer's duration, which follows TCP's
	// slow start, and at most maxAveragingTime.
	maxAveragingTime = 3 * time.Second
	// speedAveragingCost is the time constant of the processor's moving average, in units of [Part.Cost].
	speedAveragingCost = 4 * time.Second
	// priorSeconds is the weight of the assumption that the processor equals the reference machine's.
	priorSeconds = 0.2
)

// RateEstimator measures the rate at which the network delivers while downloads are outstanding.
type RateEstimator struct {
	receivedBytes int64
	sampleTime    time.Time
	// transferStart is zero while no download is outstanding. progressTime is when the last byte arrived.
	transferStart, progressTime time.Time
	// transferStartBytes is the total at transferStart.
	transferStartBytes int64
	// peakRate is the transfer's highest average over peakDuration. The current average starts at peakStart.
	peakRate       float64
	peakStart      time.Time
	peakStartBytes int64
	rateAverages
	// beforePause holds the averages at progressTime. pauseTime is when a pause was last discarded.
	beforePause rateAverages
	pauseTime   time.Time
}

type rateAverages struct {
	transferRate float64
	// measuredRate was the rate of a sufficiently long transfer at measurementTime.
	measuredRate    float64
	measurementTime time.Time
	isProvisional   bool
}

// AddSample records the total of the received bytes, and whether a download is outstanding from now on.
func (e *RateEstimator) AddSample(now time.Time, receivedBytes int64, isDownloading bool) {
	// One pause of a source says nothing about the link. Repeated ones do.
	pause := e.measureStall(e.sampleTime)
	if receivedBytes > e.receivedBytes && pause >= minPauseDuration && now.Sub(e.pauseTime) > measurementLifetime {
		e.rateAverages, e.transferStart, e.pauseTime = e.beforePause, e.transferStart.Add(pause), now
	}
	if interval := now.Sub(e.sampleTime).Seconds(); !e.transferStart.IsZero() && interval > 0 {
		duration := now.Sub(e.transferStart)
		weight := 1 - math.Exp(-interval/min(duration.Seconds()/4, maxAveragingTime.Seconds()))
		e.transferRate += weight * (float64(receivedBytes-e.receivedBytes)/interval - e.transferRate)
		if duration >= minMeasurementDuration {
			e.isProvisional = (e.isProvisional || !e.IsMeasured(now)) && duration < maxProbeDuration &&
				receivedBytes-e.transferStartBytes < probeSize
			e.measuredRate, e.measurementTime = e.transferRate, now
		} else {
			e.measuredRate = max(e.measuredRate, e.transferRate)
		}
	}
	if receivedBytes > e.receivedBytes {
		e.progressTime = now
	}
	e.updatePeakRate(now, receivedBytes)
	e.receivedBytes, e.sampleTime = receivedBytes, now
	if !isDownloading {
		e.transferStart = time.Time{}
	} else if e.transferStart.IsZero() {
		e.transferStart, e.transferStartBytes, e.progressTime, e.transferRate = now, receivedBytes, now, 0
		e.peakRate, e.peakStart, e.peakStartBytes = 0, now, receivedBytes
	}
	if e.progressTime.Equal(now) {
		e.beforePause = e.rateAverages
	}
}

func (e *RateEstimator) updatePeakRate(now time.Time, receivedBytes int64) {
	if duration := now.Sub(e.peakStart); duration >= peakDuration {
		e.peakRate = max(e.peakRate, float64(receivedBytes-e.peakStartBytes)/duration.Seconds())
		e.peakStart, e.peakStartBytes = now, receivedBytes
	}
}

// Rate returns a positive rate in bytes per second. It is infinite without a recent measurement, so that a peer
// starts as it would without deltas.
func (e *RateEstimator) Rate(now time.Time) float64 {
	if !e.IsMeasured(now) {
		return math.Inf(1)
	}
	return max(e.measuredRate, 1)
}

// IsMeasured reports whether a sufficiently long transfer has ended recently or is running.
func (e *RateEstimator) IsMeasured(now time.Time) bool {
	return !e.measurementTime.IsZero() && now.Sub(e.measurementTime) <= measurementLifetime
}

// measureStall returns the time for which downloads have been outstanding without a received byte.
func (e *RateEstimator) measureStall(now time.Time) time.Duration {
	if e.transferStart.IsZero() {
		return 0
	}
	return now.Sub(e.progressTime)
}

// speedEstimator relates the wall time of recent rebuilds to their cost. Both sums decay.
type speedEstimator struct {
	costSeconds, wallSeconds float64
}

func (e *speedEstimator) addSample(cost, wallTime time.Duration) {
	decay := math.Exp(-cost.Seconds() / speedAveragingCost.Seconds())
	e.costSeconds = decay*e.costSeconds + cost.Seconds()
	e.wallSeconds = decay*e.wallSeconds + wallTime.Seconds()
}

func (e *speedEstimator) isMeasured() bool { return e.wallSeconds > priorSeconds }

func (e *speedEstimator) computeSlowdown() float64 {
	return (e.wallSeconds + priorSeconds) / (e.costSeconds + priorSeconds)
}
