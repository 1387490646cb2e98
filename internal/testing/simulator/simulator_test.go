package simulator

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/testing/workload"
)

// generateSmallTrace returns a trace of the named scenario on a tenth of the reference archive, with its targets.
func generateSmallTrace(t *testing.T, name string, seed uint64, peerCount int) (*workload.Trace, workload.Targets) {
	t.Helper()
	scenario, err := workload.FindScenario(name)
	if err != nil {
		t.Fatal(err)
	}
	storm := workload.NewStormConfig(seed, peerCount)
	storm.Archive = workload.NewArchiveConfig(seed, 1000, 200e6)
	trace := scenario.GenerateTrace(storm)
	return trace, scenario.ComputeTargets(trace)
}

func runTrace(t testing.TB, trace *workload.Trace, config Config) *Result {
	t.Helper()
	result, err := Run(t.Context(), trace, config)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestResultDoesNotDependOnParallelism(t *testing.T) {
	t.Parallel()
	storm := workload.NewStormConfig(7, minParallelProcessCount+16)
	storm.Archive, storm.StartWindow = workload.NewArchiveConfig(7, 100, 10e6), 2*time.Second
	for name, trace := range map[string]*workload.Trace{
		"partition":    workload.GeneratePartitionStorm(storm),
		"ordinary day": workload.GenerateOrdinaryDay(storm, 2, 3*time.Second),
	} {
		first := runTrace(t, trace, Config{Timeout: time.Hour})
		second := runTrace(t, trace, Config{Timeout: time.Hour, IsParallel: true})
		if !reflect.DeepEqual(first, second) {
			t.Errorf("%s: expected equal results, actual counters %+v and %+v", name, first.Counters, second.Counters)
		}
	}
}

func TestStormFinishesMostlyFromPeers(t *testing.T) {
	t.Parallel()
	// The server bytes of one storm this small vary by a quarter with any change in the order of events.
	var serverBytes, maxServerBytes float64
	for seed, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
		trace, targets := generateSmallTrace(t, "storm", uint64(seed), 40)
		trace.RoundTrips = workload.RoundTripRange{Min: roundTrip, Max: roundTrip}
		result := runTrace(t, trace, Config{Timeout: time.Hour})
		if result.UnfinishedCount+result.BanCount+result.FailureCount > 0 ||
			result.ComputePayloadRatio() > workload.MaxPayloadRatio {
			t.Errorf("expected no failure, and payload within its limit, actual %s",
				result.FormatSummary(trace, targets))
		}
		serverBytes += float64(result.ServerBytes)
		maxServerBytes += targets.MaxServerBytes
	}
	if serverBytes > maxServerBytes {
		t.Errorf("server bytes of all storms: expected at most %.0f, actual %.0f", maxServerBytes, serverBytes)
	}
}

func TestUpgradesBeyondTimeoutHaveInfiniteWait(t *testing.T) {
	trace, targets := generateSmallTrace(t, "prefetch-storm", 1, 10)
	result := runTrace(t, trace, Config{Timeout: time.Second})
	summary := result.FormatSummary(trace, targets)
	if !strings.Contains(summary, " unfinished=10 ") || !strings.Contains(summary, " p99=+Inf ") {
		t.Errorf("expected 10 unfinished upgrades and an infinite p99, actual %q", summary)
	}
}

func TestSlowStartDelaysNewAndIdleConnections(t *testing.T) {
	const roundTrip, size = 100 * time.Millisecond, 4 * initialCongestionWindow
	var c connection
	for _, step := range []struct{ start, expectedDelay time.Duration }{
		{0, 2 * roundTrip}, {3 * roundTrip, 0}, {time.Minute, 2 * roundTrip},
	} {
		delay := c.applyCongestionWindow(step.start, step.start, size, roundTrip) - step.start
		if delay != step.expectedDelay {
			t.Errorf("message at %v: expected a delay of %v, actual %v", step.start, step.expectedDelay, delay)
		}
	}
}

func BenchmarkReferenceStorm(b *testing.B) {
	trace := workload.GenerateStorm(workload.NewStormConfig(1, 250))
	for b.Loop() {
		runTrace(b, trace, Config{Timeout: time.Hour})
	}
}

func TestDeltasReplaceBytesWithProcessorTime(t *testing.T) {
	t.Parallel()
	trace, _ := generateSmallTrace(t, "storm", 1, 10)
	samples := []DeltaSample{{PackageSize: 1e6, DeltaSize: 0.25e6, RebuildTime: time.Minute}}
	whole := runTrace(t, trace, Config{Timeout: time.Hour})
	rebuilt := runTrace(t, trace, Config{Timeout: time.Hour, DeltaSamples: samples})
	shortestWait := rebuilt.Upgrades[len(rebuilt.Upgrades)-1].Wait
	if rebuilt.UnfinishedCount > 0 || 3*rebuilt.NeededBytes > whole.NeededBytes || shortestWait < time.Minute {
		t.Errorf(
			"expected a third of %d bytes and waits above a minute, actual %d bytes, %v and %d unfinished upgrades",
			whole.NeededBytes, rebuilt.NeededBytes, shortestWait, rebuilt.UnfinishedCount)
	}
}
