package workload

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// MaxPayloadRatio limits the payload that peers receive, relative to the bytes that they need.
const MaxPayloadRatio = 1.05

// Targets holds the reference figures of a trace and the limits that follow from them.
// Times are in seconds. A limit that does not apply is infinite.
type Targets struct {
	// Bound is the bound that MaxP99 refers to. WireTime is from [Trace.ComputeWireTime].
	Bound, WireTime float64
	// MirrorP99 is the estimated p99 wait with the mirrors alone, and EstimatedFloorP99 its speed floor.
	MirrorP99, EstimatedFloorP99 float64
	CompulsoryBytes, DemandBytes float64
	// PrefetchOnlyBytes is the part of CompulsoryBytes that peers prefetch and no client requests during the run.
	PrefetchOnlyBytes float64
	// AllowanceBytes is what the reachable uplinks cannot send within the speed floor. MaxServerBytes includes it.
	AllowanceBytes float64

	MaxP99, MaxServerBytes, MaxOriginBytes float64
	// MaxTimeToFix limits the time from the start of the publish until 99% of the upgrades have ended.
	MaxTimeToFix float64
	// HasSpeedFloor is set if the p99 must also be within [Targets.ComputeFloorP99].
	HasSpeedFloor bool
	// HasSpeedFloorPerJob is set if 99% of the jobs must be within [Targets.ComputeSpeedFloor].
	HasSpeedFloorPerJob bool
	// JobBounds is from [Trace.ComputeJobBounds]. HasJobLimits is set if the limits of [JobLateness] apply.
	JobBounds    []float64
	HasJobLimits bool

	holderAwareBound float64
	// hasManyHolders is indexed like the trace's upgrades.
	hasManyHolders []bool
}

// ComputeTargets returns the targets of one of the scenario's traces.
func (s Scenario) ComputeTargets(trace *Trace) Targets {
	bound, mirrorWaits := trace.ComputeBound(), trace.EstimateMirrorWaits()
	supply := trace.buildSupply(mirrorWaits)
	compulsoryBytes := trace.ComputeCompulsoryBytes()
	targets := Targets{
		Bound: bound.Wait().Seconds(), holderAwareBound: bound.HolderAwareWait().Seconds(),
		WireTime: trace.ComputeWireTime().Seconds(), MirrorP99: ComputePercentile(mirrorWaits, 99).Seconds(),
		CompulsoryBytes: float64(compulsoryBytes), DemandBytes: float64(trace.ComputeDemand()),
		PrefetchOnlyBytes: float64(compulsoryBytes - trace.sumUnheldSizes(trace.Upgrades)),
		MaxP99:            math.Inf(1), MaxServerBytes: math.Inf(1), MaxOriginBytes: math.Inf(1),
		MaxTimeToFix: math.Inf(1), JobBounds: trace.ComputeJobBounds(),
	}
	floors := make([]float64, len(mirrorWaits))
	for upgradeIndex, upgrade := range trace.Upgrades {
		targets.hasManyHolders = append(targets.hasManyHolders, supply.hasManyHolders(upgrade))
		floors[upgradeIndex] = targets.ComputeSpeedFloor(upgradeIndex, mirrorWaits[upgradeIndex].Seconds())
	}
	targets.EstimatedFloorP99 = ComputePercentile(floors, 99)
	targets.AllowanceBytes = supply.computeAllowance(floors)
	if s.setLimits != nil {
		s.setLimits(&targets)
	}
	return targets
}

// ComputeSpeedFloor returns the longest wait permitted for the upgrade at upgradeIndex if stock apt takes stockSeconds.
func (t *Targets) ComputeSpeedFloor(upgradeIndex int, stockSeconds float64) float64 {
	if t.hasManyHolders[upgradeIndex] {
		return max(6, 1.35*stockSeconds+3)
	}
	return 1.25*stockSeconds + 1
}

// ComputeFloorP99 returns the 99th percentile of the speed floors, given the seconds of stock apt for each upgrade.
func (t *Targets) ComputeFloorP99(stockWaits []float64) float64 {
	floors := make([]float64, len(stockWaits))
	for upgradeIndex, stockSeconds := range stockWaits {
		floors[upgradeIndex] = t.ComputeSpeedFloor(upgradeIndex, stockSeconds)
	}
	return ComputePercentile(floors, 99)
}

// FormatServerBytes returns KEY=VALUE pairs that compare the bytes of a run with the targets.
func (t *Targets) FormatServerBytes(serverBytes, originBytes int64, bytesByReason map[string]int64) string {
	const megabyte = 1e6
	text := fmt.Sprintf("offload=%.1f%% server_mb=%.1f server_limit_mb=%.1f allowance_mb=%.1f origin_mb=%.1f",
		100*(1-float64(serverBytes)/max(t.DemandBytes, 1)), float64(serverBytes)/megabyte, t.MaxServerBytes/megabyte,
		t.AllowanceBytes/megabyte, float64(originBytes)/megabyte)
	text += fmt.Sprintf(" compulsory_mb=%.1f demand_mb=%.1f", t.CompulsoryBytes/megabyte, t.DemandBytes/megabyte)
	if t.PrefetchOnlyBytes > 0 {
		text += fmt.Sprintf(" prefetch_only_mb=%.1f", t.PrefetchOnlyBytes/megabyte)
	}
	var reasons []string
	for _, reason := range slices.Sorted(maps.Keys(bytesByReason)) {
		if byteCount := bytesByReason[reason]; byteCount > 0 {
			reasons = append(reasons, fmt.Sprintf("%s:%.1f", reason, float64(byteCount)/megabyte))
		}
	}
	if len(reasons) > 0 {
		text += " reasons_mb=" + strings.Join(reasons, ",")
	}
	return text
}

func (t *Targets) limitP99(boundFactor float64) { t.MaxP99 = boundFactor*t.Bound + 5 }

func (t *Targets) limitServerBytes(compulsoryFactor, demandFraction float64) {
	t.MaxServerBytes = compulsoryFactor*t.CompulsoryBytes + demandFraction*t.DemandBytes + t.AllowanceBytes
}

// limitBackgroundBytes sets the limit of a day with prefetch, and of downloads that no client awaits.
func (t *Targets) limitBackgroundBytes() { t.limitServerBytes(1.3, 0.01) }

func (t *Targets) limitStormBytes() {
	t.limitServerBytes(2, 0.02)
	t.MaxOriginBytes = 2 * t.CompulsoryBytes
}

func setStormLimits(t *Targets) {
	// The bound is the larger one if the servers or a downlink limit the storm.
	t.MaxP99 = max(t.WireTime, t.Bound) + 4
	t.limitStormBytes()
}

func setRandomLimits(t *Targets) {
	t.Bound, t.HasSpeedFloor = t.holderAwareBound, true
	t.limitP99(1.5)
	if t.MirrorP99 > 5*t.Bound {
		t.limitServerBytes(2, 0.05)
	}
}

func setInstallLimits(t *Targets) {
	t.HasSpeedFloor = true
	t.limitServerBytes(2, 0.15)
}

func setSpeedFloor(t *Targets) { t.HasSpeedFloor = true }
