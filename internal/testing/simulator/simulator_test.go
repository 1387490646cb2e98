package simulator

import (
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/testing/workload"
)

var wideAreaConfig = Config{MinRoundTrip: 40 * time.Millisecond, MaxRoundTrip: 150 * time.Millisecond, Timeout: time.Hour}

func generateSmallStorm(seed uint64, peerCount int) *workload.Trace {
	storm := workload.NewStormConfig(seed, peerCount)
	storm.Archive = workload.NewArchiveConfig(seed, 1000, 200e6)
	return workload.GenerateStorm(storm)
}

func TestStormFinishesMostlyFromPeers(t *testing.T) {
	for seed, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
		trace := generateSmallStorm(uint64(seed), 40)
		result, err := Run(t.Context(), trace, Config{MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip, Timeout: time.Hour})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if result.UnfinishedCount > 0 || result.BanCount > 0 {
			t.Errorf("seed %d: expected no unfinished upgrade and no ban, actual %d and %d", seed, result.UnfinishedCount, result.BanCount)
		}
		demand := trace.ComputeDemand()
		if limit := 2*trace.ComputeCompulsoryBytes() + demand*3/100; result.ServerBytes > limit {
			t.Errorf("seed %d: expected at most %d server bytes, actual %d", seed, limit, result.ServerBytes)
		}
		if result.DuplicateBytes > demand/20 {
			t.Errorf("seed %d: expected at most %d duplicate bytes, actual %d", seed, demand/20, result.DuplicateBytes)
		}
	}
}

func TestResultDoesNotDependOnCoreCount(t *testing.T) {
	runOnCores := func(coreCount int) *Result {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
		result, err := Run(t.Context(), generateSmallStorm(7, minParallelProcessCount+16), wideAreaConfig)
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	if first, second := runOnCores(1), runOnCores(4); !reflect.DeepEqual(first, second) {
		t.Errorf("expected equal results, actual counters %+v and %+v", first.Counters, second.Counters)
	}
}

func TestUpgradesBeyondTimeoutHaveInfiniteWait(t *testing.T) {
	trace, config := generateSmallStorm(1, 10), wideAreaConfig
	config.Timeout = time.Second
	result, err := Run(t.Context(), trace, config)
	if err != nil {
		t.Fatal(err)
	}
	if summary := result.FormatSummary(trace); result.UnfinishedCount != 10 || !strings.Contains(summary, "p99 +Inf s") {
		t.Errorf("expected 10 unfinished upgrades and an infinite p99, actual %d and %q", result.UnfinishedCount, summary)
	}
}

func TestSlowStartDelaysNewAndIdleConnections(t *testing.T) {
	const roundTrip, size = 100 * time.Millisecond, 4 * initialCongestionWindow
	var c connection
	for _, step := range []struct{ start, expectedDelay time.Duration }{{0, 2 * roundTrip}, {3 * roundTrip, 0}, {time.Minute, 2 * roundTrip}} {
		if delay := c.applyCongestionWindow(step.start, step.start, size, roundTrip) - step.start; delay != step.expectedDelay {
			t.Errorf("message at %v: expected a delay of %v, actual %v", step.start, step.expectedDelay, delay)
		}
	}
}

func BenchmarkReferenceStorm(b *testing.B) {
	trace := workload.GenerateStorm(workload.NewStormConfig(1, 250))
	for b.Loop() {
		if _, err := Run(b.Context(), trace, wideAreaConfig); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkProductionArchive(b *testing.B) {
	storm := workload.NewStormConfig(1, 1000)
	storm.Archive = workload.NewArchiveConfig(1, 60_000, 90e9)
	trace := workload.GenerateStorm(storm)
	for b.Loop() {
		result, err := Run(b.Context(), trace, wideAreaConfig)
		if err != nil {
			b.Fatal(err)
		}
		b.Log(result.FormatSummary(trace))
	}
}
