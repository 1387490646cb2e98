package simulator

import (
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

func (r *Result) computePercentile(percent int, getTime func(UpgradeResult) time.Duration) float64 {
	times := make([]time.Duration, len(r.Upgrades))
	for upgradeIndex, upgrade := range r.Upgrades {
		times[upgradeIndex] = getTime(upgrade)
	}
	return convertToSeconds(workload.ComputePercentile(times, percent))
}

func convertToSeconds(duration time.Duration) float64 {
	if duration == never {
		return math.Inf(1)
	}
	return duration.Seconds()
}

// FormatSummary returns the main figures of the run of trace on one line.
func (r *Result) FormatSummary(trace *workload.Trace) string {
	getWait := func(upgrade UpgradeResult) time.Duration { return upgrade.Wait }
	bound, p99 := trace.ComputeBound(), r.computePercentile(99, getWait)
	return fmt.Sprintf("simulation, seed %d: p50 %.1f s, p99 %.1f s (%.2f x bound %.1f s, holder-aware %.1f s), max %.1f s; servers sent %.1f MB (%.2f x compulsory)",
		trace.Archive.Config.Seed, r.computePercentile(50, getWait), p99, p99/bound.Wait().Seconds(), bound.Wait().Seconds(), bound.HolderAwareWait().Seconds(),
		r.computePercentile(100, getWait), float64(r.ServerBytes)/megabyte, float64(r.ServerBytes)/float64(trace.ComputeCompulsoryBytes()))
}

// FormatDetails returns the accounting of the run of trace.
func (r *Result) FormatDetails(trace *workload.Trace) string {
	var text strings.Builder
	fmt.Fprintf(&text, "peer uplink utilization by second:   %.2f\norigin uplink utilization by second: %.2f\n", r.PeerUtilizations, r.OriginUtilizations)
	fmt.Fprintf(&text, "MB: demand %.0f, control %.1f, duplicate %.1f, relayed %.1f, HTTP %.1f; %d sessions per peer\n",
		float64(trace.ComputeDemand())/megabyte, float64(r.ControlBytes)/megabyte, float64(r.DuplicateBytes)/megabyte,
		float64(r.RelayedBytes)/megabyte, float64(r.HTTPBytes)/megabyte, 2*r.SessionCount/len(trace.Machines))
	fmt.Fprintf(&text, "%d unfinished upgrades; %d bans; refresh p99 %.1f s\n", r.UnfinishedCount, r.BanCount,
		r.computePercentile(99, func(upgrade UpgradeResult) time.Duration { return upgrade.Refresh }))
	holders := trace.MapHolders()
	// The listed upgrades surround the 99th percentile.
	for _, upgrade := range r.Upgrades[max(len(r.Upgrades)/100-slowestUpgradeCount/2, 0):][:min(slowestUpgradeCount, len(r.Upgrades))] {
		requesterCount := 0
		for _, other := range trace.Upgrades {
			if slices.Contains(other.Files, upgrade.LastFile) {
				requesterCount++
			}
		}
		fmt.Fprintf(&text, "wait %.1f s: start %.1f s, %.1f MB; last file %.2f MB of generation %d, %d holders, %d requesters\n",
			convertToSeconds(upgrade.Wait), upgrade.Start.Seconds(), float64(workload.SumSizes(upgrade.Files))/megabyte,
			float64(upgrade.LastFile.Size)/megabyte, upgrade.LastFile.Generation, len(holders[upgrade.LastFile]), requesterCount)
	}
	return text.String()
}
