package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

const (
	slowestUpgradeCount = 10
	maxIntervalRowCount = 60
	megabyte            = 1e6
)

func convertToMegabytes(byteCount int64) float64 { return float64(byteCount) / megabyte }

// FormatSummary returns the run's main figures on one line.
func (r *Report) FormatSummary() string {
	all := r.Groups[0]
	var text strings.Builder
	fmt.Fprintf(&text, "%s: p50 %.2f s, p99 %.2f s (bound %.1f s, holder-aware %.1f s), max %.2f s, %d failed",
		r.Name, all.Wait.P50, all.Wait.P99, r.Bound.Wait, r.Bound.HolderAware, all.Wait.Max, all.FailureCount)
	fmt.Fprintf(&text, "; servers sent %.1f MB (%.2f x compulsory); host CPU %.0f%%, peak %.0f%%",
		convertToMegabytes(r.ServerBytes.Total), computeRatio(r.ServerBytes.Total, r.CompulsoryBytes),
		100*r.MeanHostCPU, 100*r.PeakHostCPU)
	if r.trace.MeasuresTimeToFix() {
		fmt.Fprintf(&text, "; time_to_fix=%.2f", r.computeTimeToFix())
	}
	if r.targets != nil {
		fmt.Fprintf(&text, "; wire_time=%.2f %s", r.targets.WireTime,
			r.targets.FormatServerBytes(r.ServerBytes.Total, r.ServerBytes.Origin, all.Reported.mapReasons()))
	}
	if r.hasJobLimits() {
		fmt.Fprintf(&text, " %v", r.targets.ComputeJobLateness(r.listWaits()))
	}
	if r.trace.MeasuresStalls {
		fmt.Fprintf(&text, " stall=%.2f", r.findLongestStall())
	}
	if r.Options.ReplicaCount > 0 {
		fmt.Fprintf(&text, " replica_copies_mb=%.1f", convertToMegabytes(r.ServerBytes.ReplicaCopies))
	}
	if r.HasPassed() {
		text.WriteString("; all criteria hold")
	}
	for _, criterion := range r.Criteria {
		if !criterion.Passed {
			fmt.Fprintf(&text, "; MISS %s: %s", criterion.Name, criterion.Detail)
		}
	}
	return text.String()
}

func (r *Report) hasJobLimits() bool { return r.targets != nil && r.targets.HasJobLimits }

// FormatTables returns the whole report as text.
func (r *Report) FormatTables() string {
	var text strings.Builder
	for _, writeSection := range []func(io.Writer){
		r.writeIntervals, r.writeSlowestUpgrades, r.writeGroups, r.writeTotals, r.writeCriteria,
	} {
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		writeSection(table)
		table.Flush()
		text.WriteString("\n")
	}
	return text.String() + r.FormatSummary() + "\n"
}

func (r *Report) writeIntervals(table io.Writer) {
	fmt.Fprintf(table, "Uplink utilization\nsecond\t%s\ttracker kB\tupgrading\thost CPU\n",
		strings.Join(r.LinkNames, "\t"))
	// A long run shows its first intervals and a regular sample of the others.
	stride := 1 + 2*len(r.Intervals)/maxIntervalRowCount
	for intervalIndex, interval := range r.Intervals {
		if intervalIndex >= maxIntervalRowCount/2 && intervalIndex%stride != 0 {
			continue
		}
		fmt.Fprintf(table, "%.1f", interval.EndSeconds)
		for _, utilization := range interval.UplinkUtilizations {
			fmt.Fprintf(table, "\t%3.0f%%", 100*utilization)
		}
		fmt.Fprintf(table, "\t%d\t%d\t%3.0f%%\n",
			interval.TrackerBytes/1000, interval.ActiveUpgradeCount, 100*interval.HostCPU)
	}
}

func (r *Report) writeSlowestUpgrades(table io.Writer) {
	fmt.Fprintln(table, "Slowest upgrades; a file is: #position MB g(eneration) h(olders)@their Mbit/s r(equesters) "+
		"+seconds after the previous file")
	fmt.Fprintln(table,
		"peer\tclass\tlag\tstart\tMB\tfiles\trefresh\tfirst\twait\tbound\tserver MB\tlargest files, and the slowest")
	upgrades := slices.DeleteFunc(slices.Clone(r.Upgrades), func(upgrade UpgradeResult) bool {
		return r.Machines[upgrade.MachineIndex].IsDisabled
	})
	if r.hasJobLimits() {
		slices.SortStableFunc(upgrades, func(a, b UpgradeResult) int {
			return cmp.Compare(b.Wait-1.25*b.OwnBound, a.Wait-1.25*a.OwnBound)
		})
	}
	upgrades = upgrades[:min(len(upgrades), slowestUpgradeCount)]
	for _, upgrade := range upgrades {
		machine := r.Machines[upgrade.MachineIndex]
		fmt.Fprintf(table, "%d\t%s\t%d\t%.1f\t%.1f\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f",
			upgrade.MachineIndex, machine.Class, machine.Lag, upgrade.StartSeconds,
			convertToMegabytes(upgrade.Bytes), upgrade.FileCount, upgrade.Refresh, upgrade.FirstFile, upgrade.Wait,
			upgrade.OwnBound, convertToMegabytes(machine.Reported.sumFromServers()))
		for _, file := range upgrade.NotableFiles {
			fmt.Fprintf(table, "\t#%d %.2f g%d h%d@%.0f r%d +%.1f",
				file.Position, convertToMegabytes(file.Size), file.Generation,
				file.HolderCount, file.HolderUplinkMbit, file.RequesterCount, file.Delay)
		}
		fmt.Fprintln(table)
	}
	for _, upgrade := range upgrades {
		if upgrade.Error != "" {
			fmt.Fprintf(table, "peer-%d failed: %.200q\n", upgrade.MachineIndex, upgrade.Error)
		}
	}
}

func (r *Report) writeGroups(table io.Writer) {
	fmt.Fprintln(table,
		"Seconds\tupgrades\tfailed\twait p50\tp90\tp99\tmax\trefresh p50\tp99\tstale\tfirst file p50\tp99\tneeded "+
			"MB\tsent MB\treceived/needed")
	for _, group := range r.Groups {
		fmt.Fprintf(table, "%s\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\t%.2f\t%.2f\t%.1f\t%.1f\t%.3f\n",
			group.Name, group.UpgradeCount, group.FailureCount,
			group.Wait.P50, group.Wait.P90, group.Wait.P99, group.Wait.Max, group.Refresh.P50, group.Refresh.P99,
			group.StaleRefreshCount, group.FirstFile.P50, group.FirstFile.P99,
			convertToMegabytes(group.NeededBytes), convertToMegabytes(group.SentBytes),
			computeRatio(group.ReceivedBytes, group.NeededBytes))
	}
}

func (r *Report) writeTotals(table io.Writer) {
	fmt.Fprintf(table, "Trace\tseed %d, %d machines, demand %.1f MB, compulsory %.1f MB\n",
		r.Seed, len(r.Machines), convertToMegabytes(r.DemandBytes), convertToMegabytes(r.CompulsoryBytes))
	fmt.Fprintf(table,
		"Bound\t%.1f s (downlink %.1f, uplinks %.1f, reachability %.1f, servers %.1f); holder-aware %.1f s\n",
		r.Bound.Wait, r.Bound.Downlink, r.Bound.Uplinks, r.Bound.Reachability, r.Bound.Servers, r.Bound.HolderAware)
	fmt.Fprintf(table, "Run\tpublish took %.2f s; second 0 is %s; %.1f s long\n",
		r.PublishSeconds, r.Epoch.Format("15:04:05.000"), r.DurationSeconds)
	fmt.Fprintf(table, "Servers sent\t%.1f MB: origin %.1f, trackers %.2f, mirrors %.1f\n",
		convertToMegabytes(r.ServerBytes.Total),
		convertToMegabytes(r.ServerBytes.Origin), convertToMegabytes(r.ServerBytes.Trackers),
		convertToMegabytes(r.ServerBytes.Mirrors))
	if all := r.Groups[0]; len(all.Reported) > 0 {
		var counters []string
		for _, name := range slices.Sorted(maps.Keys(all.Reported)) {
			counters = append(counters,
				fmt.Sprintf("%s %.1f", strings.TrimPrefix(name, "bytes_"), convertToMegabytes(all.Reported[name])))
		}
		fmt.Fprintf(table, "Peers report, MB\t%s\n", strings.Join(counters, ", "))
		fmt.Fprintf(table, "Payload/needed\t%.3f with indexes, without relaying\n", all.computePayloadRatio())
	}
	for _, role := range r.Roles {
		if role.MaxPeakResidentBytes > 0 {
			fmt.Fprintf(table, "Role %s\tpeak resident MB: median %.1f, max %.1f; %.1f CPU seconds in all\n",
				role.Name, convertToMegabytes(role.MedianPeakResidentBytes),
				convertToMegabytes(role.MaxPeakResidentBytes), role.CPUSeconds)
		}
	}
	fmt.Fprintf(table, "Host CPU\tmean %.0f%%, peak %.0f%%\n", 100*r.MeanHostCPU, 100*r.PeakHostCPU)
	fmt.Fprintf(table, "Idle round trip\tp50 %.1f ms, p99 %.1f ms\n",
		1000*r.IdleRoundTrip.P50, 1000*r.IdleRoundTrip.P99)
	if r.Crashes != "" {
		fmt.Fprintln(table, r.Crashes)
	}
}

func (r *Report) writeCriteria(table io.Writer) {
	for _, criterion := range r.Criteria {
		verdict := "MISS"
		if criterion.Passed {
			verdict = "pass"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", verdict, criterion.Name, criterion.Detail)
	}
}
