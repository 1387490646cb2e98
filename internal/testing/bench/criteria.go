package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"pkgswarm/internal/testing/workload"
)

// Criterion is one requirement and whether a run met it.
type Criterion struct {
	Name   string `json:"name"`
	Detail string `json:"detail"`
	Passed bool   `json:"passed"`
}

// HasPassed reports whether the run met all of its criteria.
func (r *Report) HasPassed() bool {
	return !slices.ContainsFunc(r.Criteria, func(criterion Criterion) bool { return !criterion.Passed })
}

// P99 returns the 99th percentile of all waits, in seconds.
func (r *Report) P99() float64 { return float64(r.Groups[0].Wait.P99) }

// computeTimeToFix returns the seconds from the start of the publish until 99% of the machines have their files.
func (r *Report) computeTimeToFix() float64 {
	endTimes := make([]float64, len(r.Upgrades))
	for upgradeIndex, upgrade := range r.Upgrades {
		endTimes[upgradeIndex] = upgrade.StartSeconds + float64(upgrade.Wait)
	}
	return r.PublishSeconds + workload.ComputePercentile(endTimes, 99)
}

// RequireAtMost adds the criterion that actual is at most a finite limit.
func (r *Report) RequireAtMost(name string, actual, limit float64) {
	r.Criteria = append(r.Criteria, Criterion{
		Name: name, Detail: fmt.Sprintf("%.4g, limit %.4g", actual, limit),
		Passed: actual <= limit && !math.IsInf(limit, 0),
	})
}

// requireValidRun adds the criteria of every run of every system.
func (r *Report) requireValidRun() {
	r.RequireAtMost("failed upgrades", float64(r.Groups[0].FailureCount), 0)
	r.RequireAtMost("host not saturated: peak CPU, %", 100*r.PeakHostCPU, 95)
	// An overload that lasts for the whole run raises the least round trip too.
	baseRoundTrip := min(r.MinIdleRoundTrip, Seconds(r.Options.selectRoundTrips(r.trace).Max.Seconds()))
	r.RequireAtMost("testbed not overloaded: p90 idle round trip above the least, ms",
		1000*float64(r.IdleRoundTrip.P90-baseRoundTrip), 10)
	r.Criteria = append(r.Criteria, Criterion{Name: "no daemon crashed", Passed: r.Crashes == ""})
}

// requireTargets adds the finite limits of targets, and that of the payload.
func (r *Report) requireTargets(targets workload.Targets) {
	r.targets, r.WireSeconds, r.AllowanceBytes = &targets, targets.WireTime, int64(targets.AllowanceBytes)
	requireIfLimited := func(name string, actual, limit float64) {
		if !math.IsInf(limit, 1) {
			r.RequireAtMost(name, actual, limit)
		}
	}
	requireIfLimited("p99 seconds", r.P99(), targets.MaxP99)
	requireIfLimited("seconds to the fix", r.computeTimeToFix(), targets.MaxTimeToFix)
	requireIfLimited("server MB", convertToMegabytes(r.ServerBytes.Total), targets.MaxServerBytes/megabyte)
	requireIfLimited("origin MB", convertToMegabytes(r.ServerBytes.Origin), targets.MaxOriginBytes/megabyte)
	if targets.HasJobLimits {
		lateness := targets.ComputeJobLateness(r.listWaits())
		r.RequireAtMost("jobs above 1.25 x their bound + 3 s",
			float64(lateness.LateCount), float64(lateness.MaxLateCount))
		r.RequireAtMost("jobs above 2 x their bound + 5 s", float64(lateness.VeryLateCount), 0)
	}
	if r.trace.MeasuresStalls {
		r.RequireAtMost("seconds of the longest stall", float64(r.findLongestStall()), workload.MaxStall.Seconds())
	}
	// With several publishes, prefetch also downloads versions that no upgrade needs.
	if all := r.Groups[0].Traffic; !r.trace.HasPrefetch || len(r.trace.Publishes) == 1 {
		all.NeededBytes += r.trace.EstimateIndexBytes()
		r.RequireAtMost("payload / needed bytes", all.computePayloadRatio(), workload.MaxPayloadRatio)
	}
}

func (r *Report) requireFewServerBytes(demandPercent float64) {
	name := fmt.Sprintf("server MB within 2 x compulsory + %g%% of demand", demandPercent)
	limit := 2*convertToMegabytes(r.CompulsoryBytes) + demandPercent/100*convertToMegabytes(r.DemandBytes)
	r.RequireAtMost(name, convertToMegabytes(r.ServerBytes.Total), limit)
}

func (r *Report) requireSmallPeers() {
	r.RequireAtMost("peak resident MB of a peer", convertToMegabytes(r.Roles[0].MaxPeakResidentBytes), 64)
}

// requireNoRefetch allows 1% for index data. A piece that is fetched again after
// it was discarded is not a duplicate, so it raises the ratio.
func (r *Report) requireNoRefetch() {
	all := r.Groups[0]
	r.RequireAtMost("no piece fetched again: stored / needed bytes",
		computeRatio(all.Reported.sumReceived(), all.NeededBytes), 1.01)
}

// requireOneCopyPerLAN compares the router's traffic with the files that the LAN needs and does not store.
func (r *Report) requireOneCopyPerLAN() {
	files := map[workload.File]bool{}
	holders := r.trace.MapHolders()
	isOnLAN := func(machineIndex int) bool { return r.trace.Machines[machineIndex].IsOnLAN }
	for _, upgrade := range r.trace.Upgrades {
		for _, file := range upgrade.Files {
			if isOnLAN(upgrade.MachineIndex) && !slices.ContainsFunc(holders[file], isOnLAN) {
				files[file] = true
			}
		}
	}
	copySize := workload.SumSizes(slices.Collect(maps.Keys(files)))
	// The counters of each machine on the LAN are those of the router.
	r.RequireAtMost("copies over the WAN link, all frames", computeRatio(r.Machines[0].ReceivedBytes, copySize), 1.2)
}

func requireStockAptSpeed(report, reference *Report) {
	report.RequireAtMost("seconds within 1.25 x stock apt", report.P99(), 1.25*reference.P99())
}

// listWaits returns the seconds of each upgrade, in the order of the trace.
func (r *Report) listWaits() []float64 {
	waits := make([]float64, len(r.Upgrades))
	for _, upgrade := range r.Upgrades {
		waits[upgrade.upgradeIndex] = float64(upgrade.Wait)
	}
	return waits
}

func requireSpeedFloor(report, reference *Report) {
	report.RequireAtMost("p99 seconds within the speed floor",
		report.P99(), report.targets.ComputeFloorP99(reference.listWaits()))
}

func requireSpeedFloorPerJob(report, reference *Report) {
	stockWaits := reference.listWaits()
	var slowCount, verySlowCount float64
	for _, upgrade := range report.Upgrades {
		stockWait := stockWaits[upgrade.upgradeIndex]
		if float64(upgrade.Wait) > report.targets.ComputeSpeedFloor(upgrade.upgradeIndex, stockWait) {
			slowCount++
		}
		if float64(upgrade.Wait) > 3*stockWait+1 {
			verySlowCount++
		}
	}
	report.RequireAtMost("jobs above the speed floor", slowCount, float64(len(report.Upgrades)/100))
	report.RequireAtMost("jobs above 3 x stock apt + 1 s", verySlowCount, 0)
}

func requirePartitionLimits(report, reference *Report) {
	computeP99 := func(r *Report, isCutOff bool) float64 {
		var waits []float64
		for _, upgrade := range r.Upgrades {
			if r.trace.Machines[upgrade.MachineIndex].IsCutOff != isCutOff {
				continue
			}
			wait := float64(upgrade.Wait)
			if isCutOff {
				wait -= max(r.trace.Partition.End.Seconds()-upgrade.StartSeconds, 0)
			}
			waits = append(waits, wait)
		}
		return workload.ComputePercentile(waits, 99)
	}
	limit := 1.25*computeP99(reference, false) + 3
	report.RequireAtMost("connected side's p99 seconds", computeP99(report, false), limit)
	report.RequireAtMost("other side's p99 seconds after the partition", computeP99(report, true), limit)
}
