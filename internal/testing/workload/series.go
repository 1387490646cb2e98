package workload

import (
	"math"
	"slices"
)

// GenerateStormSeries returns stormCount consecutive storms of one archive. The
// first starts from the state of [GenerateStorm], and each other from the state
// that the previous one leaves. Every machine upgrades, except in partialStorms,
// numbered from 1: the lagging fraction of the machines skips those, and at most
// half of it was lagging before. The last storm is never partial.
func GenerateStormSeries(config StormConfig, stormCount int, partialStorms ...int) []*Trace {
	first := GenerateStorm(config)
	archive, machines := first.Archive, first.Machines
	traces := make([]*Trace, stormCount)
	for stormIndex := range traces {
		if stormIndex > 0 {
			archive.AddGeneration(config.TimedChangedFraction, CommonPackage)
		}
		generation := archive.GenerationCount()
		trace := &Trace{
			Archive: archive, Servers: config.Servers, HistoryGenerationCount: generation - 1,
			Machines: slices.Clone(machines), Publishes: []Publish{{Generation: generation}},
		}
		var skippedIndexes []int
		if stormIndex+1 < stormCount && slices.Contains(partialStorms, stormIndex+1) {
			skippedIndexes = trace.selectSkippedMachines(int(math.Round(config.LaggingFraction*float64(len(machines)))),
				config.MaxLag)
		}
		random := NewRandom(config.Archive.Seed, "starts", generation)
		for machineIndex, machine := range machines {
			if !slices.Contains(skippedIndexes, machineIndex) {
				trace.AddUpgrade(machineIndex, scaleDuration(config.StartWindow, random.Float64()),
					machine.Generation, generation)
			}
		}
		for _, upgrade := range trace.Upgrades {
			machine := &machines[upgrade.MachineIndex]
			machine.Generation, machine.Stored = generation, slices.Concat(machine.Stored, upgrade.Files)
		}
		traces[stormIndex] = trace
	}
	return traces
}

// selectSkippedMachines returns the indexes of the machines that lag after the trace's storm.
func (t *Trace) selectSkippedMachines(laggingCount, maxLag int) []int {
	var laggingIndexes, currentIndexes []int
	for _, machineIndex := range NewRandom(t.Archive.Config.Seed, "skipped", t.HistoryGenerationCount).Perm(
		len(t.Machines)) {
		machine := t.Machines[machineIndex]
		lag := t.HistoryGenerationCount - machine.Generation
		if lag == 0 && machine.Class.MayLag {
			currentIndexes = append(currentIndexes, machineIndex)
		} else if 0 < lag && lag < maxLag {
			laggingIndexes = append(laggingIndexes, machineIndex)
		}
	}
	candidates := append(laggingIndexes[:min(len(laggingIndexes), laggingCount/2)], currentIndexes...)
	return candidates[:min(len(candidates), laggingCount)]
}
