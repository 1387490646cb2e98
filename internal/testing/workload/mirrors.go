package workload

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Approximate sizes of the indexes, in bytes.
const (
	// SnapshotSizePerPackage applies to the piece index, and DeltaSizePerPackage to each change of it.
	SnapshotSizePerPackage = 73
	DeltaSizePerPackage    = 90
	// PackagesSizePerPackage applies to the compressed Packages file.
	PackagesSizePerPackage = 158
	// PatchSizePerPackage applies to each changed package of a patch to that file.
	PatchSizePerPackage = 110
)

const (
	// payloadFraction is the share of a full Ethernet frame that is TCP payload.
	payloadFraction = 1448.0 / 1514
	// initialCongestionWindow is Linux's, in bytes.
	initialCongestionWindow = 14480
	// unlimitedRate stands for a rate of zero.
	unlimitedRate = 100_000 * Mbit
)

// EstimateIndexBytes returns the size of the indexes that all peers download to reach the last generation.
func (t *Trace) EstimateIndexBytes() (size int64) {
	finalGeneration := t.HistoryGenerationCount + len(t.Publishes)
	for _, machine := range t.Machines {
		if machine.Generation == 0 {
			size += int64(len(t.Archive.Packages)) * (SnapshotSizePerPackage + PackagesSizePerPackage)
		} else if len(t.Publishes) > 0 {
			changeCount := t.Archive.CountChanges(machine.LastPeerGeneration(), finalGeneration)
			size += int64(changeCount) * (DeltaSizePerPackage + PatchSizePerPackage)
		}
	}
	return size
}

// mirrorFlow is one upgrade of stock apt. Times are in seconds.
type mirrorFlow struct {
	upgradeIndex           int
	start, end             float64
	remainingSize, maxRate float64
	rate                   float64
}

// EstimateMirrorWaits returns the wait of each upgrade with stock apt and the mirrors alone, in a fluid model.
// An upgrade waits until the mirrors have its generation, pays for connections, requests and TCP slow start,
// and then gets a max-min fair share of its mirror.
func (t *Trace) EstimateMirrorWaits() []time.Duration {
	mirrorRate := payloadFraction * float64(cmp.Or(t.Servers.MirrorUplink, unlimitedRate))
	flowsByMirror := make([][]*mirrorFlow, max(t.Servers.MirrorCount, 1))
	for upgradeIndex, mirrorIndex := range t.AssignMirrors() {
		flowsByMirror[mirrorIndex] = append(flowsByMirror[mirrorIndex], t.buildMirrorFlow(upgradeIndex, mirrorRate))
	}
	waits := make([]time.Duration, len(t.Upgrades))
	for _, flows := range flowsByMirror {
		shareMirror(flows, mirrorRate)
		for _, flow := range flows {
			waits[flow.upgradeIndex] = scaleDuration(time.Second, flow.end) - t.Upgrades[flow.upgradeIndex].Start
		}
	}
	return waits
}

// AssignMirrors returns the index of the mirror that stock apt uses for each upgrade. It balances their bytes.
func (t *Trace) AssignMirrors() []int {
	assignedSizes := make([]int64, max(t.Servers.MirrorCount, 1))
	mirrorIndexes := make([]int, len(t.Upgrades))
	for upgradeIndex, upgrade := range t.Upgrades {
		mirrorIndex := slices.Index(assignedSizes, slices.Min(assignedSizes))
		assignedSizes[mirrorIndex] += SumSizes(upgrade.Files)
		mirrorIndexes[upgradeIndex] = mirrorIndex
	}
	return mirrorIndexes
}

func (t *Trace) buildMirrorFlow(upgradeIndex int, mirrorRate float64) *mirrorFlow {
	upgrade := t.Upgrades[upgradeIndex]
	machine := t.Machines[upgrade.MachineIndex]
	roundTrip := ((t.RoundTrips.Min+t.RoundTrips.Max)/2 + 2*(machine.Delay+t.Servers.Delay)).Seconds()
	flow := &mirrorFlow{
		upgradeIndex: upgradeIndex,
		start:        max(upgrade.Start, t.FindMirrorSyncTime(upgrade.Generation)).Seconds(),
		maxRate:      min(mirrorRate, payloadFraction*float64(cmp.Or(machine.Class.Downlink, unlimitedRate))),
	}
	addConnection := func(requestCount int, size float64) {
		flow.start += float64(1+requestCount) * roundTrip
		flow.remainingSize += size
		for window := float64(initialCongestionWindow); window < min(size, flow.maxRate*roundTrip); window *= 2 {
			flow.start += roundTrip - window/flow.maxRate
			size -= window
		}
	}
	if upgrade.Generation > 0 {
		// apt requests InRelease, and then the Packages file or its patches.
		changedCount := len(t.Archive.Packages)
		sizePerPackage := PackagesSizePerPackage
		if machine.Generation > 0 {
			changedCount = t.Archive.CountChanges(machine.Generation, upgrade.Generation)
			sizePerPackage = PatchSizePerPackage
		}
		addConnection(1+min(changedCount, 1), float64(changedCount*sizePerPackage))
	}
	if len(upgrade.Files) > 0 {
		addConnection(1, float64(SumSizes(upgrade.Files)))
	}
	return flow
}

// shareMirror sets the end of each flow.
func shareMirror(flows []*mirrorFlow, mirrorRate float64) {
	slices.SortStableFunc(flows, func(a, b *mirrorFlow) int { return cmp.Compare(a.start, b.start) })
	compareMaxRates := func(a, b *mirrorFlow) int { return cmp.Compare(a.maxRate, b.maxRate) }
	var active []*mirrorFlow // in ascending order of maxRate
	for now := 0.0; len(flows)+len(active) > 0; {
		nextTime := math.Inf(1)
		if len(flows) > 0 {
			nextTime = flows[0].start
		}
		spareRate := mirrorRate
		for flowIndex, flow := range active {
			flow.rate = min(flow.maxRate, spareRate/float64(len(active)-flowIndex))
			spareRate -= flow.rate
			flow.end = now + flow.remainingSize/flow.rate
			nextTime = min(nextTime, flow.end)
		}
		for _, flow := range active {
			flow.remainingSize -= flow.rate * (nextTime - now)
		}
		now = nextTime
		active = slices.DeleteFunc(active, func(flow *mirrorFlow) bool { return flow.end <= now })
		for ; len(flows) > 0 && flows[0].start <= now; flows = flows[1:] {
			position, _ := slices.BinarySearchFunc(active, flows[0], compareMaxRates)
			active = slices.Insert(active, position, flows[0])
		}
	}
}
