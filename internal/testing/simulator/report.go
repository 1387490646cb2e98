package simulator

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/testing/workload"
)

const (
	slowestUpgradeCount = 8
	megabyte            = 1e6
)

// ComputeWait returns a percentile of the waits, in seconds. An unfinished upgrade counts as infinite.
func (r *Result) ComputeWait(percent int) float64 {
	return r.computePercentile(percent, func(upgrade UpgradeResult) time.Duration { return upgrade.Wait })
}

func (r *Result) computePercentile(percent int, selectTime func(UpgradeResult) time.Duration) float64 {
	times := make([]time.Duration, len(r.Upgrades))
	for upgradeIndex, upgrade := range r.Upgrades {
		times[upgradeIndex] = selectTime(upgrade)
	}
	return convertToSeconds(workload.ComputePercentile(times, percent))
}

// ComputeLongestStall returns the longest stall of any upgrade, in seconds.
func (r *Result) ComputeLongestStall() float64 {
	return r.computePercentile(100, func(upgrade UpgradeResult) time.Duration { return upgrade.Stalls.LongestStall() })
}

// computeTimeToFix returns the seconds from the start of the publish until 99% of the upgrades have ended.
func (r *Result) computeTimeToFix() float64 {
	return r.computePercentile(99, func(upgrade UpgradeResult) time.Duration {
		return addTimes(upgrade.Wait, r.PublishTime+upgrade.Start)
	})
}

// addTimes returns never if wait is.
func addTimes(wait, offset time.Duration) time.Duration {
	if wait == never {
		return never
	}
	return wait + offset
}

func convertToSeconds(duration time.Duration) float64 {
	if duration == never {
		return math.Inf(1)
	}
	return duration.Seconds()
}

// ComputePayloadRatio returns the payload that the peers received, relative to the bytes that they needed.
func (r *Result) ComputePayloadRatio() float64 {
	return float64(r.PayloadBytes) / float64(max(r.NeededBytes, 1))
}

// countAboveSpeedFloor returns the number of upgrades that exceed the speed floor of their own wait with mirrors alone.
func (r *Result) countAboveSpeedFloor(targets workload.Targets) (count int) {
	for _, upgrade := range r.Upgrades {
		floor := targets.ComputeSpeedFloor(upgrade.upgradeIndex, upgrade.MirrorWait.Seconds())
		if !upgrade.HasNoClient && convertToSeconds(upgrade.Wait) > floor {
			count++
		}
	}
	return count
}

// ComputeJobLateness compares each wait with the job's own bound.
func (r *Result) ComputeJobLateness(targets workload.Targets) workload.JobLateness {
	waits := make([]float64, len(r.Upgrades))
	for _, upgrade := range r.Upgrades {
		waits[upgrade.upgradeIndex] = convertToSeconds(upgrade.Wait)
	}
	return targets.ComputeJobLateness(waits)
}

// ListMisses returns the names of the targets that the run did not meet.
func (r *Result) ListMisses(targets workload.Targets) (names []string) {
	addMiss := func(name string, isMissed bool) {
		if isMissed {
			names = append(names, name)
		}
	}
	p99 := r.ComputeWait(99)
	addMiss("unfinished", r.UnfinishedCount > 0)
	addMiss("failures", r.FailureCount > 0)
	addMiss("bans", r.BanCount > 0)
	addMiss("p99", p99 > targets.MaxP99)
	addMiss("time_to_fix", r.computeTimeToFix() > targets.MaxTimeToFix)
	addMiss("floor", targets.HasSpeedFloor && p99 > targets.EstimatedFloorP99)
	addMiss("job_floor", targets.HasSpeedFloorPerJob && r.countAboveSpeedFloor(targets) > len(r.Upgrades)/100)
	if targets.HasJobLimits {
		lateness := r.ComputeJobLateness(targets)
		addMiss("late_jobs", lateness.LateCount > lateness.MaxLateCount)
		addMiss("very_late_jobs", lateness.VeryLateCount > 0)
	}
	addMiss("server", float64(r.ServerBytes) > targets.MaxServerBytes)
	addMiss("origin", float64(r.OriginBytes) > targets.MaxOriginBytes)
	addMiss("payload", r.ComputePayloadRatio() > workload.MaxPayloadRatio)
	return names
}

// FormatSummary returns the main figures of the run of trace as one line of KEY=VALUE pairs. Times are in seconds.
func (r *Result) FormatSummary(trace *workload.Trace, targets workload.Targets) string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed=%d peers=%d", trace.Archive.Config.Seed, len(trace.Machines))
	if trace.Variant != "" {
		fmt.Fprintf(&text, " variant=%s", trace.Variant)
	}
	fmt.Fprintf(&text, " p50=%.2f p99=%.2f max=%.2f", r.ComputeWait(50), r.ComputeWait(99), r.ComputeWait(100))
	if trace.Partition.End > 0 {
		connected := Result{Upgrades: slices.DeleteFunc(slices.Clone(r.Upgrades), func(upgrade UpgradeResult) bool {
			return trace.Machines[upgrade.MachineIndex].IsCutOff
		})}
		fmt.Fprintf(&text, " connected_p99=%.2f", connected.ComputeWait(99))
	}
	clients := Result{Upgrades: slices.DeleteFunc(slices.Clone(r.Upgrades), func(upgrade UpgradeResult) bool {
		return upgrade.HasNoClient
	})}
	if trace.MeasuresTimeToFix() {
		fmt.Fprintf(&text, " time_to_fix=%.2f", r.computeTimeToFix())
	}
	if len(clients.Upgrades) > 0 {
		if len(clients.Upgrades) < len(r.Upgrades) {
			fmt.Fprintf(&text, " client_p50=%.2f client_p99=%.2f", clients.ComputeWait(50), clients.ComputeWait(99))
		}
		selectExcess := func(upgrade UpgradeResult) time.Duration { return addTimes(upgrade.Wait, -upgrade.OwnBound) }
		fmt.Fprintf(&text, " excess_p50=%.2f excess_p99=%.2f",
			clients.computePercentile(50, selectExcess), clients.computePercentile(99, selectExcess))
	}
	fmt.Fprintf(&text, " bound=%.2f wire_time=%.2f p99_limit=%.2f mirrors_p99=%.2f above_floor=%d unfinished=%d",
		targets.Bound, targets.WireTime, targets.MaxP99, targets.MirrorP99, r.countAboveSpeedFloor(targets),
		r.UnfinishedCount)
	if targets.HasJobLimits {
		fmt.Fprintf(&text, " %v", r.ComputeJobLateness(targets))
	}
	if trace.MeasuresStalls {
		fmt.Fprintf(&text, " stall=%.2f", r.ComputeLongestStall())
	}
	fmt.Fprintf(&text, " %s", targets.FormatServerBytes(r.ServerBytes, r.OriginBytes, r.ServerBytesByReason))
	fmt.Fprintf(&text, " payload=%.3f relayed_mb=%.1f misses=%s", r.ComputePayloadRatio(),
		float64(r.RelayedBytes)/megabyte, cmp.Or(strings.Join(r.ListMisses(targets), ","), "none"))
	return text.String()
}

// FormatDetails returns the accounting of the run of trace, its slowest upgrades, and those around the p99.
func (r *Result) FormatDetails(trace *workload.Trace) string {
	var text strings.Builder
	text.WriteString(trace.FormatShape())
	fmt.Fprintf(&text, "peer uplink utilization by second:   %.2f\n", r.PeerUtilizations)
	fmt.Fprintf(&text, "origin uplink utilization by second: %.2f\n", r.OriginUtilizations)
	fmt.Fprintf(&text, "mirror uplink utilization by second: %.2f\n", r.MirrorUtilizations)
	fmt.Fprintf(&text, "control %.1f MB, HTTP %.1f MB; %d sessions per peer\n",
		float64(r.ControlBytes)/megabyte, float64(r.HTTPBytes)/megabyte, 2*r.SessionCount/len(trace.Machines))
	selectRefresh := func(upgrade UpgradeResult) time.Duration { return upgrade.Refresh }
	fmt.Fprintf(&text, "%d failed downloads; %d bans; refresh p50 %.2f s, p99 %.2f s\n",
		r.FailureCount, r.BanCount, r.computePercentile(50, selectRefresh), r.computePercentile(99, selectRefresh))
	holders := trace.MapHolders()
	firstIndex := max(len(r.Upgrades)/100-slowestUpgradeCount/2, 0)
	slowest := r.Upgrades[:min(slowestUpgradeCount/2, firstIndex)]
	nearP99 := r.Upgrades[firstIndex:][:min(slowestUpgradeCount, len(r.Upgrades))]
	for _, upgrade := range slices.Concat(slowest, nearP99) {
		text.WriteString(upgrade.formatLine(trace, len(holders[upgrade.LastFile])))
	}
	return text.String()
}

// FormatLateJobs returns one line for each job above 1.25 x its own bound + 3 s, by descending wait.
func (r *Result) FormatLateJobs(trace *workload.Trace, targets workload.Targets) string {
	var text strings.Builder
	holders := trace.MapHolders()
	for _, upgrade := range r.Upgrades {
		if bound := targets.JobBounds[upgrade.upgradeIndex]; workload.IsJobLate(convertToSeconds(upgrade.Wait), bound) {
			fmt.Fprintf(&text, "late: bound %.1f s, %s", bound,
				upgrade.formatLine(trace, len(holders[upgrade.LastFile])))
		}
	}
	return text.String()
}

func (u UpgradeResult) formatLine(trace *workload.Trace, holderCount int) string {
	requesterCount := 0
	for _, other := range trace.Upgrades {
		if slices.Contains(other.Files, u.LastFile) {
			requesterCount++
		}
	}
	class := trace.Machines[u.MachineIndex].Class
	// The origin has ID 1.
	line := fmt.Sprintf("wait %.1f s (mirrors alone %.1f): node %d, %s %s, ",
		convertToSeconds(u.Wait), u.MirrorWait.Seconds(), u.MachineIndex+2, class.Name, class.FormatReachability())
	line += fmt.Sprintf("start %.1f s, refresh %.1f s, %d files, %.1f MB",
		u.Start.Seconds(), convertToSeconds(u.Refresh), len(u.Files), float64(workload.SumSizes(u.Files))/megabyte)
	if fileIndex := slices.Index(u.Files, u.LastFile); fileIndex >= 0 {
		line += fmt.Sprintf("; last file: key %d, %.2f MB, generation %d, %d holders, %d requesters",
			u.blobs[fileIndex].Key, float64(u.LastFile.Size)/megabyte, u.LastFile.Generation,
			holderCount, requesterCount)
	}
	return line + "\n"
}
