package workload

import (
	"slices"
	"testing"
)

func TestStormSeriesKeepsAThirdLaggingAndCarriesStateForward(t *testing.T) {
	config := NewStormConfig(3, 100)
	traces := GenerateStormSeries(config, 9, 1, 2, 3, 4, 5, 6, 7, 8)
	for stormIndex, trace := range traces {
		var laggingCount int
		for machineIndex, machine := range trace.Machines {
			lag := trace.HistoryGenerationCount - machine.Generation
			if laggingCount += min(lag, 1); lag > config.MaxLag || (lag > 0 && !machine.Class.MayLag) {
				t.Errorf("storm %d: machine %d of class %s lags by %d",
					stormIndex, machineIndex, machine.Class.Name, lag)
			}
		}
		if laggingCount != 33 {
			t.Errorf("storm %d: expected 33 lagging machines, actual %d", stormIndex, laggingCount)
		}
		for _, upgrade := range trace.Upgrades {
			for _, file := range upgrade.Files {
				if slices.Contains(trace.Machines[upgrade.MachineIndex].Stored, file) {
					t.Errorf("storm %d: machine %d requests the stored file %v", stormIndex, upgrade.MachineIndex, file)
				}
				if stormIndex+1 < len(traces) &&
					!slices.Contains(traces[stormIndex+1].Machines[upgrade.MachineIndex].Stored, file) {
					t.Errorf("storm %d: machine %d does not keep %v", stormIndex, upgrade.MachineIndex, file)
				}
			}
		}
	}
	if upgradeCount := len(traces[len(traces)-1].Upgrades); upgradeCount != config.MachineCount {
		t.Errorf("last storm: expected %d upgrades, actual %d", config.MachineCount, upgradeCount)
	}
}
