package workload

import (
	"math"
	"testing"
	"time"
)

// newInstallTrace returns clientCount installs of file at time zero, and holderCount holders of that file.
func newInstallTrace(file File, clientCount, holderCount int, holderClass Class) *Trace {
	trace := &Trace{}
	for machineIndex := range clientCount {
		trace.Machines = append(trace.Machines, Machine{Class: Class{Uplink: 1e-9, Unreachable: true}})
		trace.Upgrades = append(trace.Upgrades, Upgrade{MachineIndex: machineIndex, Files: []File{file}})
	}
	for range holderCount {
		trace.Machines = append(trace.Machines, Machine{Class: holderClass, Stored: []File{file}})
	}
	return trace
}

func TestAllowanceIsWhatConnectableHoldersCannotSendWithinTheSpeedFloor(t *testing.T) {
	// The mirror is unlimited, so the speed floor is 1 s with fewer than 4 connectable holders, and otherwise 6 s.
	const payloadRate = Rate(100 / payloadFraction)
	reachable := Class{Uplink: payloadRate}
	symmetric := Class{Uplink: payloadRate, Unreachable: true, HasSymmetricNAT: true}
	for name, test := range map[string]struct {
		clientCount, holderCount         int
		holderClass                      Class
		expectedFloor, expectedAllowance float64
	}{
		"three holders":              {1, 3, reachable, 1, 3000 - 3*100},
		"four holders":               {1, 4, reachable, 6, 3000 - 4*600},
		"enough holders":             {1, 5, reachable, 6, 0},
		"clients share the holders":  {3, 5, reachable, 6, 3*3000 - 5*600},
		"holders are not reachable":  {1, 5, symmetric, 1, 3000},
		"first copies do not count":  {1, 0, reachable, 1, 0},
		"copies after the first one": {3, 0, reachable, 1, 2 * 3000},
	} {
		trace := newInstallTrace(File{Size: 3000}, test.clientCount, test.holderCount, test.holderClass)
		targets := Scenario{}.ComputeTargets(trace)
		if math.Abs(targets.EstimatedFloorP99-test.expectedFloor) > 0.01 ||
			math.Abs(targets.AllowanceBytes-test.expectedAllowance) > 1 {
			t.Errorf("%s: expected a floor of %g s and %g bytes, actual %g s and %g bytes", name,
				test.expectedFloor, test.expectedAllowance, targets.EstimatedFloorP99, targets.AllowanceBytes)
		}
	}
}

func TestWireTimeCountsFromTheLastStart(t *testing.T) {
	trace := newInstallTrace(File{Size: 3000}, 2, 3, Class{Uplink: 100})
	trace.Upgrades[1].Start = 5 * time.Second
	if expected, actual := wireOverhead*20-5, trace.ComputeWireTime().Seconds(); math.Abs(actual-expected) > 1e-3 {
		t.Errorf("expected a wire time of %g s, actual %g", expected, actual)
	}
}

func TestPrefetchAddsTheCompulsoryBytesOfOnlineMachinesOnly(t *testing.T) {
	archive := NewArchive(NewArchiveConfig(1, 3, 1e6))
	trace := &Trace{
		Archive: archive, HasPrefetch: true, HistoryGenerationCount: 1,
		Publishes: []Publish{
			{Generation: archive.AddGeneration(1)}, {Generation: archive.AddGeneration(1), Time: time.Minute},
		},
		Machines: []Machine{
			{Generation: 1, Installed: []int{0}},
			{Generation: 1, Installed: []int{1}, LeaveTime: time.Second},
			{Generation: 1, Installed: []int{2}, JoinTime: time.Hour},
		},
	}
	expected := 2*archive.Packages[0].Size + archive.Packages[1].Size + archive.Packages[2].Size
	if actual := trace.ComputeCompulsoryBytes(); actual != expected {
		t.Errorf("expected %d compulsory bytes, actual %d", expected, actual)
	}
}
