package workload

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestJobBoundIsTheLaterOfTheDownlinkAndTheOriginsCopy(t *testing.T) {
	trace := newInstallTrace(File{Size: 3000}, 3, 0, Class{})
	trace.Servers.OriginUplink = 300
	for machineIndex, start := range []time.Duration{time.Second, 5 * time.Second, time.Minute} {
		trace.Upgrades[machineIndex].Start, trace.Machines[machineIndex].Class.Downlink = start, 1000
	}
	if expected, actual := []float64{10, 6, 3}, trace.ComputeJobBounds(); !slices.Equal(expected, actual) {
		t.Errorf("expected the bounds %v, actual %v", expected, actual)
	}
}

func TestJobLatenessCountsAFailedJobAsVeryLate(t *testing.T) {
	targets := Targets{JobBounds: []float64{4, 4, 4, 4}}
	expected := JobLateness{LateCount: 3, VeryLateCount: 2, WorstWait: math.Inf(1), WorstBound: 4}
	if actual := targets.ComputeJobLateness([]float64{8, 8.1, math.Inf(1), 13.1}); actual != expected {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}
