package simulator

import (
	"reflect"
	"testing"
	"time"

	"pkgswarm/internal/workload"
)

func generateSmallStorm(seed uint64) *workload.Trace {
	storm := workload.NewStormConfig(seed, 40)
	storm.Archive = workload.NewArchiveConfig(seed, 1000, 200e6)
	return workload.GenerateStorm(storm)
}

func TestStormFinishesMostlyFromPeers(t *testing.T) {
	for seed, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
		trace := generateSmallStorm(uint64(seed))
		result, err := Run(trace, roundTrip)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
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

func TestRunIsReproducible(t *testing.T) {
	first, firstErr := Run(generateSmallStorm(7), time.Millisecond)
	second, secondErr := Run(generateSmallStorm(7), time.Millisecond)
	if firstErr != nil || secondErr != nil || !reflect.DeepEqual(first, second) {
		t.Errorf("expected equal results, actual %d and %d control bytes, errors %v and %v", first.ControlBytes, second.ControlBytes, firstErr, secondErr)
	}
}

func BenchmarkReferenceStorm(b *testing.B) {
	trace := workload.GenerateStorm(workload.NewStormConfig(1, 250))
	for b.Loop() {
		if _, err := Run(trace, time.Millisecond); err != nil {
			b.Fatal(err)
		}
	}
}
