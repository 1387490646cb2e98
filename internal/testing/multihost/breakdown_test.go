package multihost

import (
	"math"
	"testing"
	"time"

	"pkgswarm/internal/testing/bench"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/workload"
)

// newKnownUpgrade starts 0.2 s after the acknowledgement and takes 3.3 s. Its downlink fills with 100 kB in a tick.
func newKnownUpgrade() *timedUpgrade {
	const head = 7
	ticks := make([]tick, 35)
	for tickIndex := range ticks {
		ticks[tickIndex] = tick{Duration: 100, RunTime: 10, SentBytes: 5}
	}
	ticks[0].NewHead, ticks[4].NewHead = head-1, head
	ticks[6].PieceBytes = 1 // Index data precedes the end of the refresh.
	ticks[10].PieceBytes, ticks[15].PieceBytes, ticks[30].PieceBytes = 16, 16, 16
	ticks[12].ReceivedBytes, ticks[33].IsInDiskWait = 100, true
	trace := &workload.Trace{Machines: []workload.Machine{{Class: workload.Class{Uplink: 1e5, Downlink: 1e6}}}}
	return newTimedUpgrade(trace, workload.Upgrade{Start: 200 * time.Millisecond},
		record{
			Upgrade:  &bench.HostUpgrade{Refresh: 600 * time.Millisecond, Wait: 3300 * time.Millisecond},
			Timeline: &timeline{Start: time.Minute, Ticks: ticks},
		},
		record{Time: time.Minute, Event: &checker.Event{Generation: head}})
}

func TestUsageAssignsEachInstantToOneState(t *testing.T) {
	checkSeconds := func(name string, expected, actual float64) {
		t.Helper()
		if math.Abs(expected-actual) > 1e-9 {
			t.Errorf("%s: expected %g s, actual %g s", name, expected, actual)
		}
	}
	upgrades := []*timedUpgrade{newKnownUpgrade(), newKnownUpgrade()}
	usage := computeUsage("", upgrades, math.Inf(1))
	for current, expected := range map[state]float64{
		stateHead: 0.25, stateIndexes: 0.35, stateFirstPiece: 0.25, stateDownlinkFull: 0.1, stateSlowSources: 0.5,
		stateStalled: 1.4, stateDelivery: 0.45,
	} {
		checkSeconds(string(current), expected, usage.SecondsByState[current])
	}
	checkSeconds("all states", 3.3, usage.Seconds)
	checkSeconds("computing", 0.33, usage.RunSeconds)
	checkSeconds("on disk", 0.1, usage.DiskSeconds)
	checkSeconds("sending", 1.65, usage.SendSeconds)
	checkSeconds("receiving", 0.1, usage.ReceiveSeconds)

	usage = computeUsage("", upgrades, 2)
	checkSeconds("all states until second 2", 1.8, usage.Seconds)
	checkSeconds("stalled until second 2", 0.4, usage.SecondsByState[stateStalled])
	checkSeconds("on disk until second 2", 0, usage.DiskSeconds)
}
