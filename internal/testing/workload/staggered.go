package workload

import (
	"fmt"
	"slices"
	"time"
)

// GenerateStaggeredStorm returns the production storm with starts over two to three minutes.
// The origin has 300 to 1,000 Mbit/s, and the mirrors synchronize after 20 to 60 s.
func GenerateStaggeredStorm(config StormConfig) *Trace {
	s := sampler{NewRandom(config.Archive.Seed, "staggered storm")}
	config.StartWindow = scaleDuration(time.Second, s.drawUniform(120, 180))
	config.Servers.OriginUplink = Rate(s.drawUniform(300, 1000)) * Mbit
	config.Servers.MirrorSyncDelay = scaleDuration(time.Second, s.drawUniform(20, 60))
	return generateStormWithPackage(config, int64(s.drawUniform(50e6, 100e6)))
}

// RemoveUpgradesAfter removes the upgrades that start after lastStart. Their machines stay online.
func (t *Trace) RemoveUpgradesAfter(lastStart time.Duration) {
	t.Upgrades = slices.DeleteFunc(t.Upgrades, func(upgrade Upgrade) bool { return upgrade.Start > lastStart })
}

// ComputeJobBounds returns each upgrade's own bound, in seconds: the time of its bytes on its downlink, or the time
// until one copy of its files without a holder has crossed the origin's link, from the first start on, if later.
func (t *Trace) ComputeJobBounds() []float64 {
	if len(t.Upgrades) == 0 {
		return nil
	}
	computeSeconds := func(size int64, rate Rate) float64 { return float64(size) / rate.computeCapacity(time.Second) }
	holders := t.MapHolders()
	firstStart, _ := findStartRange(t.Upgrades)
	bounds := make([]float64, len(t.Upgrades))
	for upgradeIndex, upgrade := range t.Upgrades {
		var unheldSize int64
		for _, file := range upgrade.Files {
			if len(holders[file]) == 0 {
				unheldSize += file.Size
			}
		}
		bounds[upgradeIndex] = max(
			computeSeconds(SumSizes(upgrade.Files), t.Machines[upgrade.MachineIndex].Class.Downlink),
			computeSeconds(unheldSize, t.Servers.OriginUplink)-(upgrade.Start-firstStart).Seconds())
	}
	return bounds
}

// JobLateness compares the waits of a run with the jobs' own bounds.
type JobLateness struct {
	// LateCount counts the jobs above 1.25 x their bound + 3 s, and VeryLateCount those above 2 x their bound + 5 s.
	LateCount, VeryLateCount int
	// MaxLateCount is 5% of the jobs.
	MaxLateCount int
	// WorstWait and WorstBound describe the job that is furthest above its bound, in seconds.
	WorstWait, WorstBound float64
}

// IsJobLate reports whether wait exceeds 1.25 x bound + 3 s. Both are in seconds.
func IsJobLate(wait, bound float64) bool { return wait > 1.25*bound+3 }

// ComputeJobLateness compares waits, in seconds and in the order of the trace's upgrades, with [Targets.JobBounds].
func (t *Targets) ComputeJobLateness(waits []float64) JobLateness {
	lateness := JobLateness{MaxLateCount: len(waits) / 20}
	for upgradeIndex, wait := range waits {
		bound := t.JobBounds[upgradeIndex]
		if IsJobLate(wait, bound) {
			lateness.LateCount++
		}
		if wait > 2*bound+5 {
			lateness.VeryLateCount++
		}
		if wait-bound > lateness.WorstWait-lateness.WorstBound {
			lateness.WorstWait, lateness.WorstBound = wait, bound
		}
	}
	return lateness
}

// String returns KEY=VALUE pairs.
func (l JobLateness) String() string {
	return fmt.Sprintf("late_jobs=%d very_late_jobs=%d worst_wait=%.1f worst_bound=%.1f",
		l.LateCount, l.VeryLateCount, l.WorstWait, l.WorstBound)
}
