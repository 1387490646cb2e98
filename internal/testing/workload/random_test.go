package workload

import (
	"math"
	"reflect"
	"testing"
	"time"
)

func TestRandomTracesAreReproducibleAndCoverEveryKindOfMachine(t *testing.T) {
	kinds := map[string]bool{}
	for seed := range uint64(8) {
		config := NewStormConfig(seed, 0)
		config.Archive = NewArchiveConfig(seed, 500, 200e6)
		trace, second := GenerateRandom(config), GenerateRandom(config)
		if !reflect.DeepEqual(trace.Machines, second.Machines) || !reflect.DeepEqual(trace.Upgrades, second.Upgrades) {
			t.Errorf("seed %d: two traces differ", seed)
		}
		if machineCount := len(trace.Machines); machineCount < 100 || machineCount > 300 {
			t.Errorf("seed %d: expected 100 to 300 machines, actual %d", seed, machineCount)
		}
		for _, machine := range trace.Machines {
			kinds[machine.Class.FormatReachability()] = true
			kinds["empty"] = kinds["empty"] || machine.Generation == 0
			kinds["leaving"] = kinds["leaving"] || machine.LeavesAfterUpgrades
		}
	}
	for _, kind := range []string{"public", "punchable", "symmetric", "firewalled", "empty", "leaving"} {
		if !kinds[kind] {
			t.Errorf("no trace has a machine of kind %q", kind)
		}
	}
}

func TestMirrorEstimateSharesAMirrorFairlyAfterItsSynchronization(t *testing.T) {
	const payloadRate = Rate(1000 / payloadFraction)
	trace := &Trace{
		Archive:   NewArchive(NewArchiveConfig(1, 1, 1000)),
		Servers:   Servers{MirrorCount: 1, MirrorUplink: 4 * payloadRate, MirrorSyncDelay: 10 * time.Second},
		Publishes: []Publish{{Generation: 1}},
		Machines:  []Machine{{Class: Class{Downlink: payloadRate}, Generation: 1}, {Generation: 1}},
		Upgrades: []Upgrade{
			{MachineIndex: 0, Generation: 1, Files: []File{{Size: 2000}}},
			{MachineIndex: 1, Generation: 1, Files: []File{{Size: 10_000}}, Start: 4 * time.Second},
		},
	}
	// The second machine gets 3,000 bytes per second for 2 s, and then all 4,000.
	expectedWaits := []float64{12, 9}
	for upgradeIndex, wait := range trace.EstimateMirrorWaits() {
		if expected := expectedWaits[upgradeIndex]; math.Abs(wait.Seconds()-expected) > 1e-6 {
			t.Errorf("upgrade %d: expected a wait of %v s, actual %v", upgradeIndex, expected, wait)
		}
	}
}
