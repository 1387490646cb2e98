package simulator

import (
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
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

// This test is not parallel, because it sets GOMAXPROCS.
func TestResultDoesNotDependOnCoreCount(t *testing.T) {
	runOnCores := func(coreCount int) *Result {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
		trace, _ := generateSmallTrace(t, "storm", 7, minParallelProcessCount+16)
		return runTrace(t, trace, Config{Timeout: time.Hour, IsParallel: true})
	}
	if first, second := runOnCores(1), runOnCores(4); !reflect.DeepEqual(first, second) {
		t.Errorf("expected equal results, actual counters %+v and %+v", first.Counters, second.Counters)
	}
}

var stormRoundTrips = []time.Duration{time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond}

// runStorm checks one storm, and returns its server bytes with their limit.
func runStorm(t *testing.T, seed int, hasBusyMirrors bool) (serverBytes, limit int64) {
	trace, targets := generateSmallTrace(t, "storm", uint64(seed), 40)
	roundTrip := stormRoundTrips[seed%len(stormRoundTrips)]
	trace.RoundTrips = workload.RoundTripRange{Min: roundTrip, Max: roundTrip}
	result := runTrace(t, trace, Config{Timeout: time.Hour, HasBusyMirrors: hasBusyMirrors})
	demand := trace.ComputeDemand()
	if result.UnfinishedCount+result.BanCount+result.FailureCount > 0 ||
		result.PayloadBytes-result.NeededBytes > demand/20 || result.ComputePayloadRatio() > workload.MaxPayloadRatio {
		t.Errorf("expected no failure, and payload within its limit, actual %s", result.FormatSummary(trace, targets))
	}
	return result.ServerBytes, 2*trace.ComputeCompulsoryBytes() + demand*3/100
}

func TestStormFinishesMostlyFromPeers(t *testing.T) {
	t.Parallel()
	for seed := range stormRoundTrips {
		if actual, limit := runStorm(t, seed, true); actual > limit {
			t.Errorf("seed %d: expected at most %d server bytes, actual %d", seed, limit, actual)
		}
	}
}

// Waiting clients also take from idle mirrors. That exceeds the limit in up to a third of the storms, which is a
// known issue. Among the first seeds, one for each round trip, none may do so.
func TestStormsBesideIdleMirrorsFinishMostlyFromPeers(t *testing.T) {
	t.Parallel()
	const seedCount = 6
	var totalBytes, totalLimit int64
	var failedSeeds []int
	for seed := range seedCount {
		actual, limit := runStorm(t, seed, false)
		if actual > limit {
			failedSeeds = append(failedSeeds, seed)
			testcheck.TolerateKnownIssue(t, "seed %d: expected at most %d server bytes, actual %d", seed, limit, actual)
		}
		if actual > limit && seed < len(stormRoundTrips) {
			t.Errorf("seed %d: expected at most %d server bytes, actual %d", seed, limit, actual)
		}
		totalBytes, totalLimit = totalBytes+actual, totalLimit+limit
	}
	if len(failedSeeds) > seedCount/3 {
		t.Errorf("seeds above their limit of server bytes: expected at most %d, actual %v", seedCount/3, failedSeeds)
	}
	if totalBytes > totalLimit {
		t.Errorf("server bytes of all storms: expected at most %d, actual %d", totalLimit, totalBytes)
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

func TestReplicasShareTheFirstCopiesAndReplaceADestroyedOrigin(t *testing.T) {
	t.Parallel()
	// The server bytes of one seed vary by a fifth with any change of timing, so the seeds are added up.
	var aloneBytes int64
	sharedBytes := map[bool][]int64{false: make([]int64, 3), true: make([]int64, 3)}
	for seed := range uint64(3) {
		trace, _ := generateSmallTrace(t, "storm", seed, 40)
		trace.Servers.MirrorSyncDelay = time.Hour
		aloneBytes += runTrace(t, trace, Config{Timeout: time.Hour, HasBusyMirrors: true}).OriginBytes
		for destroysOrigin, totals := range sharedBytes {
			result := runTrace(t, trace,
				Config{Timeout: time.Hour, HasBusyMirrors: true, ReplicaCount: 2, DestroysOrigin: destroysOrigin})
			if result.UnfinishedCount+result.BanCount+result.FailureCount > 0 {
				t.Errorf("seed %d, DestroysOrigin %t: expected no failure, actual %d unfinished upgrades and %+v",
					seed, destroysOrigin, result.UnfinishedCount, result.Counters)
			}
			for serverIndex, byteCount := range result.ContentServerBytes {
				totals[serverIndex] += byteCount
			}
		}
	}
	for destroysOrigin, totals := range sharedBytes {
		if sum := totals[0] + totals[1] + totals[2]; sum > aloneBytes*5/4 || min(totals[1], totals[2]) < sum/20 {
			t.Errorf("DestroysOrigin %t: expected at most %d bytes, a twentieth from each replica, actual %d",
				destroysOrigin, aloneBytes*5/4, totals)
		}
	}
}

func TestSessionAtAFullDownlinkLosesPacketsAndKeepsItsOrder(t *testing.T) {
	const messageCount = 20
	for _, backlog := range []time.Duration{0, time.Minute} {
		n := network{roundTrips: workload.RoundTripRange{Min: 20 * time.Millisecond, Max: 20 * time.Millisecond}}
		n.lookahead = 10 * time.Millisecond
		sender, receiver := n.addHost(0, 0, 0), n.addHost(0, 100*workload.Mbit, 0)
		receiver.downlink.freeAt = backlog
		c := connection{reducedAt: -time.Hour}
		var received []int
		for messageIndex := range messageCount {
			sender.transmitOn(&c, receiver, 4*segmentPayload, func() { received = append(received, messageIndex) })
		}
		if err := n.runUntil(t.Context(), time.Hour, func() bool { return false }); err != nil {
			t.Fatal(err)
		}
		if len(received) != messageCount || !slices.IsSorted(received) || (c.slowStartThreshold > 0) != (backlog > 0) {
			t.Errorf("backlog %v: expected %d ordered messages and a loss only with a backlog, actual %v and %+v",
				backlog, messageCount, received, c)
		}
	}
}
