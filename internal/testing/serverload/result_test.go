package serverload

import (
	"os"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
)

func TestRecoveryEndsWithTheLastSlowOrFailedSecondBeforeFiveFastOnes(t *testing.T) {
	const baseline = 5 * time.Millisecond
	// Each character is one second: fast, slow or failed.
	for seconds, expected := range map[string]time.Duration{
		".....s": 0, "sx...s.....": 6 * time.Second, "ssssxxxxssssxxxxssssxxxxssssxxxx...": recoveryDuration,
	} {
		var samples []sample
		for secondIndex, outcome := range seconds {
			start := time.Duration(secondIndex) * time.Second
			samples = append(samples, map[rune]sample{
				'.': {start, start + baseline, nil}, 's': {start, start + time.Second, nil},
				'x': {start, start, os.ErrDeadlineExceeded},
			}[outcome])
		}
		if actual := measureRecovery(samples, 0, baseline); actual != expected {
			t.Errorf("%s: expected %v, actual %v", seconds, expected, actual)
		}
	}
}

func TestThroughputCountsOnlyCompleteResponsesWithinTheDuration(t *testing.T) {
	samples := []sample{
		{end: time.Second}, {end: 3 * time.Second},
		{err: testbed.StatusError{StatusCode: 503}}, {err: os.ErrDeadlineExceeded},
	}
	expected := Throughput{ResponsesPerSecond: 0.5, CoreCount: 0.5, RefusedCount: 1, FailedCount: 1}
	if actual := summarizeThroughput(samples, 2*time.Second, time.Second); actual != expected {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}
