package workload

import (
	"fmt"
	"slices"
	"time"
)

// This file holds the workloads on today's access links, beside fast mirrors. Their parameters are estimates.

const (
	// DefaultPublishInterval compresses the six hours between two publishes, so that a day takes two minutes.
	DefaultPublishInterval = 30 * time.Second
	minPublishInterval     = 5 * time.Second
	dayPublishCount        = 4
	// maxMissedGenerationCount is the largest lag of a production day, beyond that of a daily upgrade.
	maxMissedGenerationCount = 12
	securityFixSize          = 75e6
)

func listProductionClasses() (classes []Class) {
	for _, link := range []struct{ fraction, uplink, downlink float64 }{
		{0.15, 3, 20}, {0.25, 10, 50}, {0.25, 20, 100}, {0.2, 50, 300}, {0.15, 300, 1000},
	} {
		classes = append(classes, Class{
			Name: fmt.Sprintf("%g/%g", link.uplink, link.downlink), Fraction: link.fraction,
			Uplink: Rate(link.uplink) * Mbit, Downlink: Rate(link.downlink) * Mbit, MayLag: true,
		})
	}
	return classes
}

// setProductionLinks sets the access links, and servers that are fast for a single client.
// Servers that are faster in config, as those of a large swarm are, stay so.
func (c *StormConfig) setProductionLinks() {
	c.Classes = listProductionClasses()
	c.Servers.OriginUplink = max(c.Servers.OriginUplink, 200*Mbit)
	c.Servers.MirrorUplink = max(c.Servers.MirrorUplink, 1000*Mbit)
	c.RoundTrips = RoundTripRange{Min: 20 * time.Millisecond, Max: 150 * time.Millisecond}
}

// assignNATs puts 50 to 80% of the machines behind NATs, a quarter of which are symmetric.
func (t *Trace) assignNATs() {
	s := sampler{NewRandom(t.Archive.Config.Seed, "nat")}
	natFraction := s.drawUniform(0.5, 0.8)
	for machineIndex := range t.Machines {
		class := &t.Machines[machineIndex].Class
		class.Unreachable = s.drawBool(natFraction)
		class.HasSymmetricNAT = s.drawBool(0.25) && class.Unreachable
	}
}

// removeUnusedData saves the disk space of a real run that no transfer would read. Machines drop the files that are
// retired when the run starts, and the packages that never change and are never requested get the smallest size.
func (t *Trace) removeUnusedData() {
	firstGeneration := t.HistoryGenerationCount + min(len(t.Publishes), 1)
	for machineIndex := range t.Machines {
		machine := &t.Machines[machineIndex]
		machine.Stored = slices.DeleteFunc(machine.Stored, func(file File) bool {
			return file != t.Archive.FileAt(file.PackageIndex, firstGeneration)
		})
	}
	isRequested := make([]bool, len(t.Archive.Packages))
	for file := range mapFirstRequests(t.Upgrades) {
		isRequested[file.PackageIndex] = true
	}
	for packageIndex := range t.Archive.Packages {
		if pkg := &t.Archive.Packages[packageIndex]; len(pkg.generations) == 1 && !isRequested[packageIndex] {
			pkg.Size = t.Archive.Config.Content.roundSize(minFileSize)
		}
	}
}

// GenerateProductionDay returns four publishes during which each machine upgrades once, a day after its previous
// upgrade. 40% of the machines are always online, and the others for a third of the day. Half of the latter have
// missed up to [maxMissedGenerationCount] more generations. A machine stores its last two upgrades.
func GenerateProductionDay(config StormConfig, hasPrefetch bool) *Trace {
	interval := max(config.PublishInterval, minPublishInterval)
	config.setProductionLinks()
	config.HistoryGenerationCount, config.LaggingFraction = dayPublishCount+maxMissedGenerationCount+1, 0
	config.Servers.MirrorSyncDelay = interval / 12
	trace := generatePublishes(config, dayPublishCount, interval)
	trace.HasPrefetch = hasPrefetch
	trace.assignNATs()
	s := sampler{NewRandom(config.Archive.Seed, "day")}
	for machineIndex := range trace.Machines {
		machine := &trace.Machines[machineIndex]
		publish := trace.Publishes[s.IntN(dayPublishCount)]
		start := publish.Time + publishMargin + scaleDuration(interval-publishMargin, s.Float64())
		machine.Generation, machine.PeerGeneration = publish.Generation-dayPublishCount, trace.HistoryGenerationCount
		if s.drawBool(0.6) {
			s.drawOnlineTime(machine, start, interval)
		}
		machine.Stored = nil
		storeUpgrade := func(fromGeneration, toGeneration int) {
			machine.Stored = append(machine.Stored,
				trace.Archive.ListChangedFiles(machine.Installed, max(fromGeneration, 1), max(toGeneration, 1))...)
		}
		storeUpgrade(machine.Generation-2*dayPublishCount, machine.Generation-dayPublishCount)
		storeUpgrade(machine.Generation-dayPublishCount, machine.Generation)
		if hasPrefetch {
			storeUpgrade(machine.Generation, machine.LastPeerGeneration())
		}
		trace.AddUpgrade(machineIndex, start, machine.Generation, publish.Generation)
	}
	trace.removeUnusedData()
	return trace
}

// drawOnlineTime makes machine online for a third of the day that includes start, as it was on the previous day.
func (s sampler) drawOnlineTime(machine *Machine, start, publishInterval time.Duration) {
	onlineTime := dayPublishCount * publishInterval / 3
	maxLeadTime := onlineTime
	if s.drawBool(0.5) {
		// A timer catches up soon after the boot.
		maxLeadTime = publishInterval / 20
	}
	joinTime := start - time.Second - scaleDuration(maxLeadTime, s.Float64())
	machine.JoinTime, machine.LeaveTime = max(joinTime, 0), joinTime+onlineTime+time.Second
	if joinTime > 0 {
		// The daemon has missed the publishes after the previous day's LeaveTime.
		machine.PeerGeneration -= max(dayPublishCount-1-int(machine.LeaveTime/publishInterval), 0)
	}
	if s.drawBool(0.5) {
		missedCount := s.drawInt(1, maxMissedGenerationCount)
		machine.JoinTime = max(joinTime, time.Millisecond)
		machine.Generation -= missedCount
		machine.PeerGeneration = machine.Generation
	}
}

// generateStormWithPackage returns a storm on today's links in which every machine needs a package of packageSize.
func generateStormWithPackage(config StormConfig, packageSize int64) *Trace {
	config.setProductionLinks()
	// The package keeps its proportion to an archive below the reference size.
	config.Archive.CommonPackageSize = min(packageSize, config.Archive.TotalSize/20)
	config.Archive.TotalSize += config.Archive.CommonPackageSize
	trace := GenerateStorm(config)
	trace.assignNATs()
	trace.removeUnusedData()
	return trace
}

// GenerateProductionStorm returns a storm in which every machine needs a package of 50 to 100 MB.
// The mirrors have it from the acknowledgement on.
func GenerateProductionStorm(config StormConfig, hasPrefetch bool) *Trace {
	config.Servers.MirrorSyncDelay = 0
	s := sampler{NewRandom(config.Archive.Seed, "common package")}
	trace := generateStormWithPackage(config, int64(s.drawUniform(50e6, 100e6)))
	trace.HasPrefetch = hasPrefetch
	return trace
}

// GenerateSecurityFix returns a publish with a package of 75 MB that every peer prefetches. No machine lags.
func GenerateSecurityFix(config StormConfig) *Trace {
	config.StartWindow, config.LaggingFraction = 0, 0
	trace := generateStormWithPackage(config, securityFixSize)
	trace.RemoveClients()
	return trace
}

// GenerateProductionTarget returns the security fix, during which a quarter of the machines run apt
// within 10 s. A third of those lag.
func GenerateProductionTarget(config StormConfig) *Trace {
	const clientFraction = 0.25
	config.StartWindow, config.LaggingFraction = 10*time.Second, clientFraction/3
	trace := generateStormWithPackage(config, securityFixSize)
	trace.HasPrefetch = true
	s := sampler{NewRandom(config.Archive.Seed, "clients")}
	currentClientFraction := (clientFraction - config.LaggingFraction) / (1 - config.LaggingFraction)
	for machineIndex, machine := range trace.Machines {
		if machine.Generation == trace.HistoryGenerationCount && !s.drawBool(currentClientFraction) {
			trace.Upgrades[machineIndex].Start, trace.Upgrades[machineIndex].HasNoClient = 0, true
		}
	}
	return trace
}

func generateInstallsWithin(config StormConfig, startWindow time.Duration) *Trace {
	config.setProductionLinks()
	config.StartWindow = startWindow
	trace := GenerateFreshInstalls(config)
	trace.assignNATs()
	trace.removeUnusedData()
	return trace
}

// GenerateProductionInstalls returns fresh installs within a minute, by machines that stay online.
func GenerateProductionInstalls(config StormConfig) *Trace {
	return generateInstallsWithin(config, time.Minute)
}

// GenerateEphemeralInstalls returns fresh installs within two minutes. Each machine starts its daemon for the
// install, and leaves 15 to 45 s later, or when the install ends.
func GenerateEphemeralInstalls(config StormConfig) *Trace {
	trace := generateInstallsWithin(config, 2*time.Minute)
	s := sampler{NewRandom(config.Archive.Seed, "lifetimes")}
	for _, install := range trace.Upgrades {
		machine := &trace.Machines[install.MachineIndex]
		machine.JoinTime = install.Start
		machine.LeaveTime = install.Start + scaleDuration(time.Second, s.drawUniform(15, 45))
	}
	return trace
}

// GenerateDepartingInstalls returns fresh installs within 20 s. Each machine starts its daemon for the install,
// and most leave as soon as that ends.
func GenerateDepartingInstalls(config StormConfig) *Trace {
	const leavingFraction = 0.8
	trace := generateInstallsWithin(config, 20*time.Second)
	trace.MeasuresStalls = true
	s := sampler{NewRandom(config.Archive.Seed, "lifetimes")}
	for _, install := range trace.Upgrades {
		machine := &trace.Machines[install.MachineIndex]
		machine.JoinTime, machine.LeavesAfterUpgrades = install.Start, s.drawBool(leavingFraction)
	}
	return trace
}
