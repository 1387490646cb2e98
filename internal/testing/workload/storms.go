package workload

import (
	"fmt"
	"slices"
	"time"
)

const (
	// publishMargin separates a later publish from the first upgrade that requires it.
	publishMargin = 2 * time.Second
	// maxSmallFileSize limits the files of a fresh install.
	maxSmallFileSize = 256 << 10
	// churnFraction is the share of machines that join, and the share that leave, in an ordinary day.
	churnFraction = 0.2
	// oldInstallFileCount is the number of files of an install from old lists.
	oldInstallFileCount = 3
)

// generatePublishes returns a storm without upgrades whose publish is followed by others, interval apart.
func generatePublishes(config StormConfig, publishCount int, interval time.Duration) *Trace {
	trace := GenerateStorm(config)
	trace.Upgrades = nil
	for len(trace.Publishes) < publishCount {
		trace.addPublish(config.ChangedFraction, time.Duration(len(trace.Publishes))*interval)
	}
	return trace
}

func (t *Trace) addPublish(changedFraction float64, publishTime time.Duration) {
	t.Publishes = append(t.Publishes, Publish{Generation: t.Archive.AddGeneration(changedFraction), Time: publishTime})
}

// GenerateRepeatedStorms returns publishCount publishes, interval apart. All
// machines upgrade after each publishesPerUpgrade of them.
func GenerateRepeatedStorms(config StormConfig, publishCount, publishesPerUpgrade int, interval time.Duration) *Trace {
	trace := generatePublishes(config, publishCount, interval)
	random := NewRandom(config.Archive.Seed, "starts")
	for machineIndex, machine := range trace.Machines {
		generation := machine.Generation
		for publishIndex := publishesPerUpgrade - 1; publishIndex < publishCount; publishIndex += publishesPerUpgrade {
			publish := trace.Publishes[publishIndex]
			start := publish.Time + publishMargin + scaleDuration(config.StartWindow, random.Float64())
			trace.AddUpgrade(machineIndex, start, generation, publish.Generation)
			generation = publish.Generation
		}
	}
	return trace
}

// GenerateOrdinaryDay returns publishCount publishes, interval apart, during which
// each machine upgrades once. Some machines come online shortly before their
// upgrade, and some go offline after it.
func GenerateOrdinaryDay(config StormConfig, publishCount int, interval time.Duration) *Trace {
	trace := generatePublishes(config, publishCount, interval)
	random := NewRandom(config.Archive.Seed, "day")
	for machineIndex := range trace.Machines {
		machine := &trace.Machines[machineIndex]
		publish := trace.Publishes[random.IntN(publishCount)]
		start := publish.Time + publishMargin + scaleDuration(interval-publishMargin, random.Float64())
		trace.AddUpgrade(machineIndex, start, machine.Generation, publish.Generation)
		if random.Float64() < churnFraction {
			machine.JoinTime = max(time.Millisecond, start-time.Second-scaleDuration(interval/2, random.Float64()))
		}
		if random.Float64() < churnFraction {
			machine.LeaveTime = start + scaleDuration(interval, random.Float64())
		}
	}
	return trace
}

// RouterKind is the kind of a machine's router in [GenerateNATStorm].
type RouterKind string

// The kinds of router.
const (
	PublicRouter    RouterKind = "public"
	PunchableRouter RouterKind = "punchable"
	SymmetricRouter RouterKind = "symmetric"
)

// SelectRouterKind returns the router of a machine in [GenerateNATStorm].
func SelectRouterKind(machineIndex int) RouterKind {
	kinds := []RouterKind{PublicRouter, SymmetricRouter, PunchableRouter, PunchableRouter, PunchableRouter}
	return kinds[machineIndex%len(kinds)]
}

// GenerateNATStorm returns a storm in which 80% of the machines have a NAT, and a quarter of those a symmetric one.
func GenerateNATStorm(config StormConfig) *Trace {
	trace := GenerateStorm(config)
	for machineIndex := range trace.Machines {
		class, router := &trace.Machines[machineIndex].Class, SelectRouterKind(machineIndex)
		class.Name = fmt.Sprintf("%s-%g", router, class.Uplink/Mbit)
		class.Unreachable, class.HasSymmetricNAT = router != PublicRouter, router == SymmetricRouter
	}
	return trace
}

// GenerateFirewallStorm returns a storm in which the firewalls of the unreachable machines silently drop hole punches.
func GenerateFirewallStorm(config StormConfig) *Trace {
	trace := GenerateStorm(config)
	for machineIndex := range trace.Machines {
		class := &trace.Machines[machineIndex].Class
		class.DropsHolePunches = class.Unreachable
	}
	return trace
}

// GenerateScaledStorm returns a storm in which every rate is multiplied by factor.
func GenerateScaledStorm(config StormConfig, factor Rate) *Trace {
	config.Servers.OriginUplink *= factor
	config.Servers.MirrorUplink *= factor
	config.Classes = slices.Clone(config.Classes)
	for classIndex := range config.Classes {
		config.Classes[classIndex].Uplink *= factor
		config.Classes[classIndex].Downlink *= factor
	}
	return GenerateStorm(config)
}

// GenerateLargePackageStorm returns a storm with packages of up to 400 MB, which replaces the largest one.
func GenerateLargePackageStorm(config StormConfig) *Trace {
	config.Archive.setMaxFileSize(400e6)
	config.ReplacesLargestPackage = true
	return GenerateStorm(config)
}

// GeneratePrefetchStorm returns a storm in which every peer prefetches its upgrade from the acknowledgement on.
func GeneratePrefetchStorm(config StormConfig) *Trace {
	config.StartWindow = 0
	trace := GenerateStorm(config)
	trace.RemoveClients()
	return trace
}

// GeneratePartitionStorm returns a storm in which a third of the machines are cut off for 30 s.
func GeneratePartitionStorm(config StormConfig) *Trace {
	trace := GenerateStorm(config)
	trace.AddPartition()
	return trace
}

// AddPartition cuts a third of the machines off from second 1 to second 31.
func (t *Trace) AddPartition() {
	t.Partition = Partition{Start: time.Second, End: 31 * time.Second}
	for machineIndex := range t.Machines {
		t.Machines[machineIndex].IsCutOff = machineIndex%3 == 0
	}
}

// GenerateSharedRouterStorm returns a storm with the first 30 machines on a LAN, and the others reachable.
func GenerateSharedRouterStorm(config StormConfig) *Trace {
	trace := GenerateStorm(config)
	for machineIndex := range trace.Machines {
		machine := &trace.Machines[machineIndex]
		machine.Class.Name, machine.Class.Unreachable = fmt.Sprintf("public-%g", machine.Class.Uplink/Mbit), false
		if machineIndex < 30 {
			machine.IsOnLAN = true
			machine.Class = Class{Name: "LAN", Uplink: 20 * Mbit, Downlink: 100 * Mbit, Unreachable: true}
		}
	}
	return trace
}

// GenerateMassRebuild returns a storm that replaces a fifth of the packages, with
// an ordinary publish after half of the bound.
func GenerateMassRebuild(config StormConfig) *Trace {
	config.TimedChangedFraction = 0.2
	trace := GenerateStorm(config)
	trace.addPublish(config.ChangedFraction, max(trace.ComputeBound().Wait()/2, config.StartWindow+publishMargin))
	return trace
}

// GenerateFreshInstalls returns a trace in which every machine has nothing and installs its small packages.
func GenerateFreshInstalls(config StormConfig) *Trace {
	config.HistoryGenerationCount = 1
	trace := GenerateStorm(config)
	trace.Publishes = nil
	for machineIndex := range trace.Machines {
		machine, upgrade := &trace.Machines[machineIndex], &trace.Upgrades[machineIndex]
		machine.Generation, upgrade.Generation = 0, 1
		upgrade.Files = trace.Archive.listSmallFiles(machine.Installed, 1)
	}
	return trace
}

// listSmallFiles returns the files of a fresh install of packageIndexes.
func (a *Archive) listSmallFiles(packageIndexes []int, generation int) []File {
	files := a.ListChangedFiles(packageIndexes, 0, generation)
	return slices.DeleteFunc(files, func(file File) bool { return file.Size > maxSmallFileSize })
}

// GenerateOldListInstalls returns a trace in which machines install retired files
// from lists that are up to maxAge generations old, without a refresh. Machines
// with an even index request files that only one machine, a reachable one, stores.
// The others request files that no machine stores.
func GenerateOldListInstalls(config StormConfig, maxAge int) *Trace {
	config.HistoryGenerationCount, config.MaxLag, config.LaggingFraction = maxAge+1, maxAge, 1
	trace := GenerateStorm(config)
	archive, holders, upgrades := trace.Archive, trace.MapHolders(), trace.Upgrades
	trace.Publishes, trace.Upgrades = nil, nil
	for machineIndex, machine := range trace.Machines {
		install := Upgrade{MachineIndex: machineIndex, Start: upgrades[machineIndex].Start}
		for _, packageIndex := range NewRandom(config.Archive.Seed, "old install", machineIndex).Perm(
			len(archive.Packages)) {
			file := archive.FileAt(packageIndex, machine.Generation)
			isEligible := len(holders[file]) == 0
			if machineIndex%2 == 0 {
				isEligible = len(holders[file]) == 1 && !trace.Machines[holders[file][0]].Class.Unreachable
			}
			isRetired := file != archive.FileAt(packageIndex, trace.HistoryGenerationCount)
			if isEligible && isRetired && len(install.Files) < oldInstallFileCount &&
				!slices.Contains(machine.Installed, packageIndex) {
				install.Files = append(install.Files, file)
			}
		}
		if len(install.Files) > 0 {
			trace.Upgrades = append(trace.Upgrades, install)
		}
	}
	return trace
}

// GenerateLoneUpgrade returns the upgrade of the only machine, of the second
// class, some seconds after the only mirror has the generation. The origin is no
// faster than the mirror.
func GenerateLoneUpgrade(config StormConfig) *Trace {
	class := config.Classes[1]
	class.Fraction = 1
	config.MachineCount, config.Classes, config.HistoryGenerationCount = 1, []Class{class}, 1
	config.Servers.MirrorCount, config.Servers.MirrorSyncDelay = 1, 0
	config.Servers.OriginUplink = config.Servers.MirrorUplink
	config.RoundTrips = RoundTripRange{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond}
	trace := GenerateStorm(config)
	trace.Upgrades[0].Start = config.StartWindow
	return trace
}

// GenerateTransfer returns two machines on unlimited links: the first stores
// fileCount files of about totalSize bytes in all, and the second installs them. The servers are slow.
func GenerateTransfer(seed uint64, fileCount int, totalSize int64) *Trace {
	config := NewArchiveConfig(seed, fileCount, totalSize)
	config.CommonPackageSize = totalSize / int64(fileCount)
	archive := NewArchive(config)
	files := archive.ListChangedFiles(archive.ListPackageIndexes(), 0, 1)
	servers := Servers{OriginUplink: 10 * Mbit, TrackerCount: 1, MirrorCount: 1, MirrorUplink: 10 * Mbit}
	holder := Machine{Class: Class{Name: "holder"}, Generation: 1, Stored: files}
	return &Trace{
		Archive:                archive,
		Servers:                servers,
		HistoryGenerationCount: 1,
		Machines:               []Machine{holder, {Class: Class{Name: "requester"}, Generation: 1}},
		Upgrades:               []Upgrade{{MachineIndex: 1, Generation: 1, Files: files}},
	}
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(factor * float64(duration))
}
