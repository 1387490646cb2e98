package serverload

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// The criteria of [Result.CheckCriteria].
const (
	maxRecoverySeconds    = 30
	minThroughputFraction = 0.8
)

// A server has recovered from the first of recoveredSecondCount seconds whose median latencies are all within
// latencyFactor times the earlier one, plus latencySlack.
const (
	recoveredSecondCount = 5
	latencyFactor        = 2
	latencySlack         = 10 * time.Millisecond
)

// Throughput counts the complete and correct responses that arrived within the client's timeout.
type Throughput struct {
	ResponsesPerSecond float64 `json:"responses_per_second"`
	// CoreCount is the server's CPU time per second. It is below 1 if the host has withheld the core.
	CoreCount    float64 `json:"core_count"`
	RefusedCount int     `json:"refused_count"`
	// FailedCount counts the timeouts and the closed connections.
	FailedCount int `json:"failed_count"`
}

// Result holds the measurements of one run.
type Result struct {
	Capacity             Throughput `json:"capacity"`
	BaselineMilliseconds float64    `json:"baseline_ms"`
	// A recovery time of 35 s means that the server has not recovered.
	PauseRecoverySeconds    float64    `json:"pause_recovery_seconds"`
	Overload                Throughput `json:"overload"`
	OverloadRecoverySeconds float64    `json:"overload_recovery_seconds"`
}

// CheckCriteria returns an error that names each missed criterion.
func (r Result) CheckCriteria() (err error) {
	if seconds := max(r.PauseRecoverySeconds, r.OverloadRecoverySeconds); seconds > maxRecoverySeconds {
		err = fmt.Errorf("recovery: expected at most %d s, actual %.0f s", maxRecoverySeconds, seconds)
	}
	if fraction := r.Overload.ResponsesPerSecond / r.Capacity.ResponsesPerSecond; fraction <= minThroughputFraction {
		err = errors.Join(err, fmt.Errorf("overload throughput: expected above %.2f of the capacity, actual %.2f",
			minThroughputFraction, fraction))
	}
	return err
}

// summarizeThroughput counts the samples that ended within duration.
func summarizeThroughput(samples []sample, duration, cpuTime time.Duration) Throughput {
	throughput, responseCount := Throughput{CoreCount: cpuTime.Seconds() / duration.Seconds()}, 0
	for _, s := range samples {
		_, isRefused := errors.AsType[testbed.StatusError](s.err)
		switch {
		case s.end > duration:
		case isRefused:
			throughput.RefusedCount++
		case s.err != nil:
			throughput.FailedCount++
		default:
			responseCount++
		}
	}
	throughput.ResponsesPerSecond = float64(responseCount) / duration.Seconds()
	return throughput
}

// computeMedianLatency covers the requests that started from start until end. A failed one counts as infinite.
func computeMedianLatency(samples []sample, start, end time.Duration) time.Duration {
	var latencies []time.Duration
	for _, s := range samples {
		switch {
		case s.start < start || s.start >= end:
		case s.err != nil:
			latencies = append(latencies, math.MaxInt64)
		default:
			latencies = append(latencies, s.end-s.start)
		}
	}
	return workload.ComputePercentile(latencies, 50)
}

// measureRecovery returns the time from faultEnd until the latency is that of baseline again, or recoveryDuration.
func measureRecovery(samples []sample, faultEnd, baseline time.Duration) time.Duration {
	var recovery time.Duration
	for elapsed := time.Duration(0); elapsed < recoveryDuration; elapsed += time.Second {
		latency := computeMedianLatency(samples, faultEnd+elapsed, faultEnd+elapsed+time.Second)
		if (latency-latencySlack)/latencyFactor > baseline {
			recovery = elapsed + time.Second
		} else if elapsed+time.Second-recovery >= recoveredSecondCount*time.Second {
			return recovery
		}
	}
	return recoveryDuration
}

func findWrongContent(phases ...[]sample) error {
	for _, s := range slices.Concat(phases...) {
		if errors.Is(s.err, errWrongContent) {
			return s.err
		}
	}
	return nil
}
