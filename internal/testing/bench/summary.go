package bench

import (
	"cmp"
	"errors"
	"slices"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// largestFileCount is the number of an upgrade's largest files that the report describes.
const largestFileCount = 3

func (r *run) buildReport(initial, final snapshot, samples []sample) *Report {
	report := &Report{
		Name: string(r.options.System), Seed: r.trace.Archive.Config.Seed, Options: r.options, trace: r.trace,
		Epoch: r.epoch, DurationSeconds: final.time.Sub(r.epoch).Seconds(),
		DemandBytes: r.trace.ComputeDemand(), CompulsoryBytes: r.trace.ComputeCompulsoryBytes(),
		Bound: BoundSeconds{
			Wait: r.bound.Wait().Seconds(), HolderAware: r.bound.HolderAwareWait().Seconds(),
			Downlink: r.bound.Downlink.Seconds(),
			Uplinks:  r.bound.Uplinks.Seconds(), Reachability: r.bound.Reachability.Seconds(),
			Servers: r.bound.Servers.Seconds(),
		},
		ServerBytes: ServerBytes{
			Origin: final.originBytes - initial.originBytes, Trackers: final.trackerBytes - initial.trackerBytes,
			Mirrors:       final.mirrorBytes - initial.mirrorBytes,
			ReplicaCopies: final.replicaCopyBytes - initial.replicaCopyBytes,
		},
		Roles: []RoleUsage{
			summarizeUsage("peer", initial.machineUsages, final.machineUsages),
			summarizeUsage("tracker", initial.trackerUsages, final.trackerUsages),
			summarizeUsage("origin", []testbed.Usage{initial.originUsage}, []testbed.Usage{final.originUsage}),
		},
		MeanHostCPU:      computeHostCPU(initial.sample, final.sample),
		IdleRoundTrip:    ComputeDistribution(r.roundTrips),
		MinIdleRoundTrip: workload.ComputePercentile(r.roundTrips, 0),
		Upgrades:         r.describeUpgrades(),
	}
	report.ServerBytes.Origin -= report.ServerBytes.ReplicaCopies
	report.ServerBytes.Total = report.ServerBytes.Origin + report.ServerBytes.Trackers + report.ServerBytes.Mirrors
	if err := r.cluster.CheckNoCrashes(); err != nil {
		report.Crashes = err.Error()
	}
	report.Machines = r.describeMachines(initial, final, report.Upgrades)

	classNames := r.listClassNames()
	report.addGroup("all", func(UpgradeResult, MachineResult) bool { return true })
	for _, className := range classNames {
		report.addGroup(className, func(_ UpgradeResult, machine MachineResult) bool {
			return machine.Class == className
		})
	}
	report.addGroup("lagging", func(_ UpgradeResult, machine MachineResult) bool { return machine.Lag > 0 })
	if r.trace.MeasuresTimeToFix() {
		report.addGroup("clients", func(upgrade UpgradeResult, _ MachineResult) bool {
			return !r.trace.Upgrades[upgrade.upgradeIndex].HasNoClient
		})
	}
	report.addGroup("real apt", func(upgrade UpgradeResult, _ MachineResult) bool { return upgrade.UsesApt })

	report.LinkNames = slices.Concat(classNames, []string{"origin+trackers", "mirrors"})
	for sampleIndex := 1; sampleIndex < len(samples); sampleIndex++ {
		start, end := samples[sampleIndex-1], samples[sampleIndex]
		interval := r.describeInterval(start, end, classNames, report.Upgrades)
		report.Intervals = append(report.Intervals, interval)
		if end.time.Sub(start.time) > sampleInterval/2 {
			report.PeakHostCPU = max(report.PeakHostCPU, interval.HostCPU)
		}
	}
	return report
}

func (r *run) listClassNames() []string {
	var classNames []string
	for _, machine := range r.trace.Machines {
		classNames = append(classNames, machine.Class.Name)
	}
	slices.Sort(classNames)
	return slices.Compact(classNames)
}

func (r *run) describeUpgrades() []UpgradeResult {
	holders, requesterCounts := r.trace.MapHolders(), make(map[workload.File]int)
	for _, upgrade := range r.trace.Upgrades {
		for _, file := range upgrade.Files {
			requesterCounts[file]++
		}
	}
	results, bounds := slices.Clone(r.results), r.trace.ComputeJobBounds()
	for upgradeIndex, upgrade := range r.trace.Upgrades {
		result := &results[upgradeIndex]
		result.upgradeIndex, result.OwnBound = upgradeIndex, Seconds(bounds[upgradeIndex])
		result.MachineIndex, result.StartSeconds = upgrade.MachineIndex, upgrade.Start.Seconds()
		result.Bytes, result.FileCount = workload.SumSizes(upgrade.Files), len(upgrade.Files)
		files := make([]FileResult, len(upgrade.Files))
		previousTime := result.Refresh
		undeliveredFiles := slices.DeleteFunc(slices.Clone(upgrade.Files), func(file workload.File) bool {
			return slices.Contains(result.deliveredFiles, file)
		})
		for position, file := range slices.Concat(result.deliveredFiles, undeliveredFiles) {
			files[position] = FileResult{
				Path: r.trace.Archive.FormatPath(file), Size: file.Size, Generation: file.Generation,
				Position:    position,
				HolderCount: len(holders[file]), RequesterCount: requesterCounts[file],
			}
			for _, machineIndex := range holders[file] {
				files[position].HolderUplinkMbit += float64(r.trace.Machines[machineIndex].Class.Uplink / workload.Mbit)
			}
			if len(holders[file]) == 0 {
				result.CompulsoryBytes += file.Size
			}
			if position < len(result.deliveryTimes) {
				files[position].Delay = result.deliveryTimes[position] - previousTime
				previousTime = result.deliveryTimes[position]
			}
		}
		if len(files) == 0 {
			continue
		}
		slices.SortFunc(files, func(a, b FileResult) int { return cmp.Compare(b.Size, a.Size) })
		result.NotableFiles = slices.Clone(files[:min(len(files), largestFileCount)])
		slowest := slices.MaxFunc(files, func(a, b FileResult) int { return cmp.Compare(a.Delay, b.Delay) })
		if !slices.Contains(result.NotableFiles, slowest) {
			result.NotableFiles = append(result.NotableFiles, slowest)
		}
	}
	slices.SortFunc(results, func(a, b UpgradeResult) int { return cmp.Compare(b.Wait, a.Wait) })
	return results
}

func (r *run) describeMachines(initial, final snapshot, upgrades []UpgradeResult) []MachineResult {
	machines := make([]MachineResult, len(r.trace.Machines))
	for machineIndex, machine := range r.trace.Machines {
		reported := ByteCounters{}
		for name, value := range final.peerCounters[machineIndex] {
			reported[name] = value - initial.peerCounters[machineIndex][name]
		}
		machines[machineIndex] = MachineResult{
			Address: r.linkHosts[machineIndex].Address.String(), Class: machine.Class.Name,
			Lag: r.trace.HistoryGenerationCount - machine.Generation,
			Traffic: Traffic{
				SentBytes: final.machines[machineIndex].SentBytes - initial.machines[machineIndex].SentBytes,
				ReceivedBytes: final.machines[machineIndex].ReceivedBytes -
					initial.machines[machineIndex].ReceivedBytes,
				Reported: reported,
			},
		}
	}
	for _, upgrade := range upgrades {
		machine := &machines[upgrade.MachineIndex]
		machine.NeededBytes += upgrade.Bytes
		machine.IsDisabled = machine.IsDisabled || errors.Is(upgrade.err, errPeerDisabled)
	}
	return machines
}

// addGroup appends the summary of the upgrades that isMember accepts. Only the first group may be empty.
func (r *Report) addGroup(name string, isMember func(UpgradeResult, MachineResult) bool) {
	group := GroupSummary{Name: name, Traffic: Traffic{Reported: ByteCounters{}}}
	var waits, refreshTimes, firstFileTimes []Seconds
	members := make(map[int]MachineResult)
	for _, upgrade := range r.Upgrades {
		machine := r.Machines[upgrade.MachineIndex]
		if machine.IsDisabled || !isMember(upgrade, machine) {
			continue
		}
		members[upgrade.MachineIndex] = machine
		waits, refreshTimes = append(waits, upgrade.Wait), append(refreshTimes, upgrade.Refresh)
		if upgrade.FirstFile > 0 {
			firstFileTimes = append(firstFileTimes, upgrade.FirstFile)
		}
		if upgrade.Error != "" {
			group.FailureCount++
		}
		group.StaleRefreshCount += min(upgrade.RefreshRetryCount, 1)
	}
	for _, machine := range members {
		group.NeededBytes += machine.NeededBytes
		group.SentBytes += machine.SentBytes
		group.ReceivedBytes += machine.ReceivedBytes
		for counterName, value := range machine.Reported {
			group.Reported[counterName] += value
		}
	}
	group.UpgradeCount, group.waits = len(waits), waits
	group.Wait = ComputeDistribution(waits)
	group.Refresh = ComputeDistribution(refreshTimes)
	group.FirstFile = ComputeDistribution(firstFileTimes)
	if group.UpgradeCount > 0 || len(r.Groups) == 0 {
		r.Groups = append(r.Groups, group)
	}
}

func (r *run) describeInterval(start, end sample, classNames []string, upgrades []UpgradeResult) Interval {
	interval := Interval{
		EndSeconds: end.time.Sub(r.epoch).Seconds(), TrackerBytes: end.trackerBytes - start.trackerBytes,
		HostCPU: computeHostCPU(start, end),
	}
	addUtilization := func(sentBytes int64, uplink workload.Rate) {
		interval.UplinkUtilizations = append(interval.UplinkUtilizations,
			computeRatio(float64(sentBytes), float64(uplink)*end.time.Sub(start.time).Seconds()))
	}
	for _, className := range classNames {
		var sentBytes int64
		var uplink workload.Rate
		for machineIndex, machine := range r.trace.Machines {
			if machine.Class.Name == className {
				sentBytes += end.machines[machineIndex].SentBytes - start.machines[machineIndex].SentBytes
				uplink += machine.Class.Uplink
			}
		}
		addUtilization(sentBytes, uplink)
	}
	servers := r.trace.Servers
	addUtilization(end.originLinkBytes-start.originLinkBytes, servers.OriginUplink)
	addUtilization(end.mirrorBytes-start.mirrorBytes, servers.MirrorUplink*workload.Rate(servers.MirrorCount))
	for _, upgrade := range upgrades {
		if upgrade.StartSeconds <= interval.EndSeconds &&
			interval.EndSeconds < upgrade.StartSeconds+float64(upgrade.Wait) {
			interval.ActiveUpgradeCount++
		}
	}
	return interval
}

func summarizeUsage(role string, initial, final []testbed.Usage) RoleUsage {
	summary := RoleUsage{Name: role}
	var peaks []int64
	for processIndex, usage := range final {
		summary.CPUSeconds += max(0, usage.CPUTime-initial[processIndex].CPUTime).Seconds()
		peaks = append(peaks, usage.PeakResidentBytes)
	}
	summary.MedianPeakResidentBytes = workload.ComputePercentile(peaks, 50)
	summary.MaxPeakResidentBytes = workload.ComputePercentile(peaks, 100)
	return summary
}

// ComputeDistribution returns the percentiles of values.
func ComputeDistribution(values []Seconds) Distribution {
	return Distribution{
		P50: workload.ComputePercentile(values, 50), P90: workload.ComputePercentile(values, 90),
		P99: workload.ComputePercentile(values, 99), Max: workload.ComputePercentile(values, 100),
	}
}

func computeHostCPU(start, end sample) float64 {
	return computeRatio(end.busyCPUSeconds-start.busyCPUSeconds, end.totalCPUSeconds-start.totalCPUSeconds)
}

// computeRatio returns zero if denominator is zero.
func computeRatio[T int64 | float64](numerator, denominator T) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}
