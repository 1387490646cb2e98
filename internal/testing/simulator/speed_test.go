package simulator

import (
	"fmt"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/testing/workload"
)

// A simulated run is deterministic, but any change of the scheduler redraws its random choices. The limits are
// therefore means over seeds, about 15% above the current values. Lower them when the scheduler improves.
func TestSchedulerIsNoSlowerAndUsesServersNoMore(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		scenario                      string
		peerCount                     int
		seeds                         []uint64
		maxP50, maxP99, maxServerSize float64 // seconds, seconds and megabytes
		// missedServerSize, unless it is zero, is the limit from before the speed floor. Its miss is a known issue.
		missedServerSize float64
	}{
		{"storm", 40, []uint64{3, 4, 5}, 11.6, 14.9, 10.4, 0},
		{"prefetch-storm", 20, []uint64{1, 2}, 12.6, 17.4, 7.9, 0},
		{"nat-storm", 20, []uint64{1, 2}, 10.9, 15.3, 31.0, 10.3},
		{"shared-router", 35, []uint64{1}, 4.5, 11.1, 12.5, 0},
		{"shared-router", 35, []uint64{1, 2, 3}, 7.8, 12.3, 11.8, 0},
		{"random", 20, []uint64{1, 2, 3, 4}, 12.4, 18.5, 23.8, 13.7},
		{"long-tail", 40, []uint64{1, 2}, 0.5, 2.6, 9.0, 2.3},
		{"short-lived", 6, []uint64{1, 2}, 4.1, 4.6, 33.7, 0.2},
		{"old-lists", 10, []uint64{1, 2}, 1.5, 5.1, 1.5, 0},
		{"slow-holders", 0, []uint64{12, 16}, 1.5, 1.5, 11.4, 0.4},
		{"slow-holders", 0, []uint64{20}, 6, 6, 1.7, 0},
	} {
		t.Run(test.scenario, func(t *testing.T) {
			t.Parallel()
			var p50, p99, serverSize float64
			seedCount := float64(len(test.seeds))
			for _, seed := range test.seeds {
				trace, targets := generateSmallTrace(t, test.scenario, seed, test.peerCount)
				result := runTrace(t, trace, Config{Timeout: 10 * time.Minute})
				if result.UnfinishedCount+result.FailureCount+result.BanCount > 0 {
					t.Errorf("expected no unfinished upgrade, failure or ban, actual %s",
						result.FormatSummary(trace, targets))
				}
				p50 += result.ComputeWait(50) / seedCount
				p99 += result.ComputeWait(99) / seedCount
				serverSize += float64(result.ServerBytes) / megabyte / seedCount
			}
			actual := fmt.Sprintf("%.1f, %.1f, %.1f", p50, p99, serverSize)
			t.Log(actual)
			if p50 > test.maxP50 || p99 > test.maxP99 || serverSize > test.maxServerSize {
				t.Errorf("mean p50, p99 and server MB: expected at most %g, %g, %g, actual %s",
					test.maxP50, test.maxP99, test.maxServerSize, actual)
			}
			if test.missedServerSize > 0 {
				testcheck.ExpectKnownIssue(t, serverSize <= test.missedServerSize,
					"mean server MB: expected at most %g, actual %.1f", test.missedServerSize, serverSize)
			}
		})
	}
}

func TestFileWithoutHolderAndWithManyDownloadersUsesIdleMirrors(t *testing.T) {
	t.Parallel()
	const maxSeconds = 6
	trace := generateInstalls(installConfig{clientCount: 9, fileCount: 1, totalSize: 12e6, uplink: 2 * workload.Mbit})
	if actual := runWithoutFailure(t, trace, Config{}).ComputeWait(100); actual > maxSeconds {
		t.Errorf("longest wait: expected at most %d s, actual %.1f s", maxSeconds, actual)
	}
}
