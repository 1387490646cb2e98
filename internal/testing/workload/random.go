package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// productionLinkFraction is the share of the random workloads that have the links of the production day.
const productionLinkFraction = 0.25

// sampler draws the parameters of a random workload.
type sampler struct{ *rand.Rand }

func (s sampler) drawUniform(low, high float64) float64 { return low + (high-low)*s.Float64() }

func (s sampler) drawLogUniform(low, high float64) float64 {
	return low * math.Pow(high/low, s.Float64())
}

// drawInt includes both low and high.
func (s sampler) drawInt(low, high int) int { return low + s.IntN(high-low+1) }

func (s sampler) drawBool(probability float64) bool { return s.Float64() < probability }

func (s sampler) drawHostDelay() time.Duration {
	return time.Duration(s.drawInt(2, 75)) * time.Millisecond
}

// drawFractions returns count fractions that add up to 1.
func (s sampler) drawFractions(count int) []float64 {
	fractions := make([]float64, count)
	var sum float64
	for i := range fractions {
		fractions[i] = s.ExpFloat64()
		sum += fractions[i]
	}
	for i := range fractions {
		fractions[i] /= sum
	}
	return fractions
}

// GenerateRandom returns a trace whose shape is drawn from the seed too: links, NATs, lag, history, packages,
// jobs and servers. It also draws the number of machines if config.MachineCount is zero.
// docs/internals/benchmarks.md lists the ranges.
func GenerateRandom(config StormConfig) *Trace {
	s := sampler{NewRandom(config.Archive.Seed, "shape")}
	config.MachineCount = cmp.Or(config.MachineCount, s.drawInt(100, 300))
	config.RoundTrips = RoundTripRange{}
	config.Classes = s.drawClasses()
	if NewRandom(config.Archive.Seed, "link mix").Float64() < productionLinkFraction {
		config.Classes = listProductionClasses()
	}
	config.Servers = s.drawServers(config)
	config.LaggingFraction = s.drawUniform(0, 0.5)
	config.MaxLag = int(s.drawLogUniform(1, 41))
	config.HistoryGenerationCount = max(9, config.MaxLag+1)
	config.StartWindow = scaleDuration(time.Second, s.drawLogUniform(5, 300))
	config.Archive.setMaxFileSize(int64(s.drawLogUniform(0.01, 0.2) * float64(config.Archive.TotalSize)))
	config.Archive.PopularityExponent = s.drawUniform(1.2, 2)
	config.Archive.BasePackageCount = max(1, int(s.drawUniform(0.02, 0.16)*float64(config.Archive.PackageCount)))

	trace := GenerateStorm(config)
	s.drawNetwork(trace)
	s.drawHistory(trace)
	s.drawJobs(trace)
	return trace
}

// drawClasses returns classes in ascending order of their uplinks.
func (s sampler) drawClasses() []Class {
	var classes []Class
	for _, fraction := range s.drawFractions(s.drawInt(2, 5)) {
		uplink := s.drawLogUniform(0.5, 200)
		downlink := uplink * s.drawUniform(1, 25)
		classes = append(classes, Class{
			Name: fmt.Sprintf("%.1f/%.0f", uplink, downlink), Fraction: fraction,
			Uplink: Rate(uplink) * Mbit, Downlink: Rate(downlink) * Mbit,
		})
	}
	slices.SortFunc(classes, func(a, b Class) int { return cmp.Compare(a.Uplink, b.Uplink) })
	onlySlowestLags := s.drawBool(0.25)
	for classIndex := range classes {
		classes[classIndex].MayLag = classIndex == 0 || !onlySlowestLags
	}
	return classes
}

func (s sampler) drawServers(config StormConfig) Servers {
	var peerUplinks Rate
	for _, class := range config.Classes {
		peerUplinks += class.Uplink * Rate(class.Fraction*float64(config.MachineCount))
	}
	serverUplinks := peerUplinks * Rate(s.drawLogUniform(0.01, 1))
	originUplink := serverUplinks * Rate(s.drawUniform(0.2, 0.6))
	mirrorUplinks := serverUplinks - originUplink
	mirrorCount := min(s.drawInt(1, 12), 1+int(mirrorUplinks/(10*Mbit)))
	return Servers{
		OriginUplink: originUplink, TrackerCount: config.Servers.TrackerCount,
		MirrorCount: mirrorCount, MirrorUplink: mirrorUplinks / Rate(mirrorCount),
		MirrorSyncDelay: scaleDuration(time.Minute, s.Float64()), Delay: s.drawHostDelay(),
	}
}

// drawNetwork gives each machine its delay and its reachability.
func (s sampler) drawNetwork(trace *Trace) {
	unreachableFraction := s.drawUniform(0.2, 0.85)
	kindFractions := s.drawFractions(3)
	for machineIndex := range trace.Machines {
		machine := &trace.Machines[machineIndex]
		machine.Delay = s.drawHostDelay()
		if !s.drawBool(unreachableFraction) {
			continue
		}
		kind := s.Float64()
		machine.Class.Unreachable = true
		machine.Class.HasSymmetricNAT = kind < kindFractions[0]
		machine.Class.DropsHolePunches = kind >= 1-kindFractions[1]
	}
}

// drawHistory limits what the machines store, and when they are online.
func (s sampler) drawHistory(trace *Trace) {
	storedGenerationCount := s.drawInt(0, 8)
	joiningFraction, leavingFraction := s.drawUniform(0, 0.3), s.Float64()
	for machineIndex := range trace.Machines {
		machine := &trace.Machines[machineIndex]
		machine.Stored = slices.DeleteFunc(machine.Stored, func(file File) bool {
			return file.Generation <= machine.Generation-storedGenerationCount
		})
		if s.drawBool(joiningFraction) {
			machine.JoinTime = trace.Upgrades[machineIndex].Start
			machine.LeavesAfterUpgrades = s.drawBool(leavingFraction)
		}
	}
}

// drawJobs replaces some upgrades with single installs, and some with fresh installs of the small base packages.
// With the large ones too, the slowest downlink would set the bound of most traces, and hide every other delay.
func (s sampler) drawJobs(trace *Trace) {
	// A negative fraction leaves a third or half of the traces without that kind of job.
	singleFraction, freshFraction := s.drawUniform(-0.3, 0.6), s.drawUniform(-0.2, 0.2)
	archive := trace.Archive
	baseIndexes := archive.ListPackageIndexes()[:archive.Config.BasePackageCount]
	for machineIndex := range trace.Machines {
		machine, upgrade := &trace.Machines[machineIndex], &trace.Upgrades[machineIndex]
		switch kind := s.Float64(); {
		case kind < singleFraction:
			upgrade.Files = []File{archive.FileAt(s.drawMissingPackage(trace, machine), upgrade.Generation)}
		case kind >= 1-freshFraction:
			machine.Generation, machine.Installed, machine.Stored = 0, nil, nil
			upgrade.Files = archive.listSmallFiles(baseIndexes, upgrade.Generation)
		}
	}
}

// drawMissingPackage returns a package that another machine has and machine lacks, or else [CommonPackage].
func (s sampler) drawMissingPackage(trace *Trace, machine *Machine) int {
	for range len(trace.Archive.Packages) {
		installed := trace.Machines[s.IntN(len(trace.Machines))].Installed
		if len(installed) == 0 {
			continue
		}
		if packageIndex := installed[s.IntN(len(installed))]; !slices.Contains(machine.Installed, packageIndex) {
			return packageIndex
		}
	}
	return CommonPackage
}
