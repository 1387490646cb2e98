package multihost

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"pkgswarm/internal/testing/bench"
	"pkgswarm/internal/testing/workload"
)

const (
	// minStallSeconds is the time without a verified piece from which a download counts as stalled.
	minStallSeconds = 1.0
	// fullLinkFraction is the share of a link's rate from which a tick counts as limited by it.
	fullLinkFraction = 0.8
)

// state is what an upgrade waits for. Each instant of an upgrade has exactly one.
type state string

const (
	stateHead         state = "the head"
	stateIndexes      state = "the indexes"
	stateFirstPiece   state = "the first piece"
	stateDownlinkFull state = "pieces: own downlink full"
	stateSlowSources  state = "pieces: others' uplinks"
	stateStalled      state = "pieces: none for 1 s"
	stateDelivery     state = "commit and delivery"
)

var allStates = []state{
	stateHead, stateIndexes, stateFirstPiece, stateDownlinkFull, stateSlowSources, stateStalled, stateDelivery,
}

// Breakdown says where the time of a storm went. It omits failed upgrades and restarted peers.
type Breakdown struct {
	UpgradeCount int `json:"upgrade_count"`
	// Phases count from the acknowledgement.
	Phases   []NamedDistribution `json:"phases"`
	Requests []NamedDistribution `json:"requests"`
	// Usages describes all upgrades until 90% have ended, and then the whole upgrades of the first 90%,
	// the last 10% and the last 1%.
	Usages []Usage `json:"usages"`
}

// NamedDistribution holds the seconds of one phase or kind of request.
type NamedDistribution struct {
	Name string `json:"name"`
	bench.Distribution
}

// Usage describes a set of upgrades. Seconds are means over its upgrades.
type Usage struct {
	Name           string            `json:"name"`
	Seconds        float64           `json:"seconds"`
	SecondsByState map[state]float64 `json:"seconds_by_state"`
	// The next five overlap with each other and with the states. A link's seconds are its bytes over its rate.
	RunSeconds      float64 `json:"run_seconds"`
	RunQueueSeconds float64 `json:"run_queue_seconds"`
	DiskSeconds     float64 `json:"disk_seconds"`
	SendSeconds     float64 `json:"send_seconds"`
	ReceiveSeconds  float64 `json:"receive_seconds"`

	MeanStartSeconds float64 `json:"mean_start_seconds"`
	MeanBytes        float64 `json:"mean_bytes"`
	LaggingFraction  float64 `json:"lagging_fraction"`
	// TopMachineFraction is the largest share of the upgrades that ran on one machine.
	TopMachineFraction float64 `json:"top_machine_fraction"`
}

// timedTick is a tick with its seconds since the acknowledgement.
type timedTick struct {
	tick
	start, end float64
	// isStalled is set between two pieces that are at least minStallSeconds apart.
	isStalled bool
}

// timedUpgrade is a finished upgrade whose times are seconds since the acknowledgement.
type timedUpgrade struct {
	result    *bench.HostUpgrade
	machine   netip.Addr
	class     workload.Class
	isLagging bool
	ticks     []timedTick

	headKnown, start, refreshed, firstPiece, lastPiece, end float64
}

// newTimedUpgrade combines upgrade with the record that has its result and its timeline.
func newTimedUpgrade(trace *workload.Trace, upgrade workload.Upgrade, current, acknowledgement record) *timedUpgrade {
	machine, result := trace.Machines[upgrade.MachineIndex], current.Upgrade
	u := &timedUpgrade{
		result: result, class: machine.Class, isLagging: machine.Generation < trace.HistoryGenerationCount,
		start: upgrade.Start.Seconds(), refreshed: (upgrade.Start + result.Refresh).Seconds(),
		end: (upgrade.Start + result.Wait).Seconds(),
	}
	// A refresh proves that the head is known, and a delivery that the pieces have arrived.
	u.headKnown, u.firstPiece, u.lastPiece = u.refreshed, u.end, u.end
	tickEnd, lastPieceIndex := current.Timeline.Start-acknowledgement.Time, -1
	for tickIndex, recorded := range current.Timeline.Ticks {
		tickStart := tickEnd
		tickEnd += time.Duration(recorded.Duration) * tickTimeUnit
		u.ticks = append(u.ticks, timedTick{tick: recorded, start: tickStart.Seconds(), end: tickEnd.Seconds()})
		middle := min((tickStart+tickEnd).Seconds()/2, u.end)
		if recorded.NewHead >= acknowledgement.Event.Generation {
			u.headKnown = min(u.headKnown, middle)
		}
		if recorded.PieceBytes == 0 || tickStart.Seconds() < u.refreshed {
			continue
		}
		if lastPieceIndex >= 0 && middle-u.lastPiece >= minStallSeconds {
			for stalledIndex := lastPieceIndex + 1; stalledIndex < tickIndex; stalledIndex++ {
				u.ticks[stalledIndex].isStalled = true
			}
		}
		u.firstPiece, u.lastPiece, lastPieceIndex = min(u.firstPiece, middle), middle, tickIndex
	}
	return u
}

func computeOverlap(start, end, otherStart, otherEnd float64) float64 {
	return max(0, min(end, otherEnd)-max(start, otherStart))
}

// addUsage adds weight times the part of the upgrade before cutoff to usage.
func (u *timedUpgrade) addUsage(usage *Usage, cutoff, weight float64) {
	end := min(u.end, cutoff)
	addState := func(current state, stateStart, stateEnd float64) {
		seconds := weight * computeOverlap(u.start, end, stateStart, stateEnd)
		usage.SecondsByState[current] += seconds
		usage.Seconds += seconds
	}
	addState(stateHead, u.start, u.headKnown)
	addState(stateIndexes, u.headKnown, u.refreshed)
	addState(stateFirstPiece, u.refreshed, u.firstPiece)
	addState(stateDelivery, u.lastPiece, u.end)
	for _, current := range u.ticks {
		duration := current.end - current.start
		receiveSeconds := float64(current.ReceivedBytes*tickByteUnit) / float64(u.class.Downlink)
		downloadState := stateSlowSources
		if current.isStalled {
			downloadState = stateStalled
		} else if receiveSeconds >= fullLinkFraction*duration {
			downloadState = stateDownlinkFull
		}
		addState(downloadState, max(current.start, u.firstPiece), min(current.end, u.lastPiece))
		if duration == 0 {
			continue
		}
		share := weight * computeOverlap(u.start, end, current.start, current.end) / duration
		usage.RunSeconds += share * float64(current.RunTime) * tickTimeUnit.Seconds()
		usage.RunQueueSeconds += share * float64(current.RunQueueTime) * tickTimeUnit.Seconds()
		usage.SendSeconds += share * float64(current.SentBytes*tickByteUnit) / float64(u.class.Uplink)
		usage.ReceiveSeconds += share * receiveSeconds
		if current.IsInDiskWait {
			usage.DiskSeconds += share * duration
		}
	}
}

func computeUsage(name string, upgrades []*timedUpgrade, cutoff float64) Usage {
	usage := Usage{Name: name, SecondsByState: make(map[state]float64)}
	weight, fractionsByMachine := 1/float64(len(upgrades)), make(map[netip.Addr]float64)
	for _, upgrade := range upgrades {
		upgrade.addUsage(&usage, cutoff, weight)
		usage.MeanStartSeconds += weight * upgrade.start
		usage.MeanBytes += weight * float64(workload.SumSizes(upgrade.result.Files))
		if upgrade.isLagging {
			usage.LaggingFraction += weight
		}
		fractionsByMachine[upgrade.machine] += weight
		usage.TopMachineFraction = max(usage.TopMachineFraction, fractionsByMachine[upgrade.machine])
	}
	return usage
}

func computeBreakdown(upgrades []*timedUpgrade) *Breakdown {
	breakdown := &Breakdown{UpgradeCount: len(upgrades)}
	if len(upgrades) == 0 {
		return breakdown
	}
	describe := func(name string, listSeconds func(*timedUpgrade) []float64) NamedDistribution {
		var values []bench.Seconds
		for _, upgrade := range upgrades {
			for _, seconds := range listSeconds(upgrade) {
				values = append(values, bench.Seconds(seconds))
			}
		}
		return NamedDistribution{Name: name, Distribution: bench.ComputeDistribution(values)}
	}
	breakdown.Phases = []NamedDistribution{
		describe("head known", func(u *timedUpgrade) []float64 { return []float64{u.headKnown} }),
		describe("client started", func(u *timedUpgrade) []float64 { return []float64{u.start} }),
		describe("indexes refreshed", func(u *timedUpgrade) []float64 { return []float64{u.refreshed} }),
		describe("first piece", func(u *timedUpgrade) []float64 { return []float64{u.firstPiece} }),
		describe("last piece", func(u *timedUpgrade) []float64 { return []float64{u.lastPiece} }),
		describe("durable and delivered", func(u *timedUpgrade) []float64 { return []float64{u.end} }),
	}
	breakdown.Requests = []NamedDistribution{
		describe("index refresh", func(u *timedUpgrade) []float64 { return []float64{u.refreshed - u.start} }),
		describe("first piece after it",
			func(u *timedUpgrade) []float64 { return []float64{u.firstPiece - u.refreshed} }),
		describe("package after the previous one", (*timedUpgrade).listDeliveryGaps),
		describe("delivery after the last piece",
			func(u *timedUpgrade) []float64 { return []float64{u.end - u.lastPiece} }),
	}
	upgrades = slices.SortedFunc(slices.Values(upgrades), func(a, b *timedUpgrade) int {
		return cmp.Compare(a.end, b.end)
	})
	tailIndex := len(upgrades) * 90 / 100
	breakdown.Usages = []Usage{
		computeUsage("all, until 90% are done", upgrades, upgrades[tailIndex].end),
		computeUsage("first 90%", upgrades[:tailIndex], math.Inf(1)),
		computeUsage("last 10%", upgrades[tailIndex:], math.Inf(1)),
		computeUsage("last 1%", upgrades[len(upgrades)*99/100:], math.Inf(1)),
	}
	return breakdown
}

// listDeliveryGaps returns the seconds between the responses to the pipelined requests. Real apt does not report them.
func (u *timedUpgrade) listDeliveryGaps() (gaps []float64) {
	if u.result.UsesApt {
		return nil
	}
	previousTime := u.result.Refresh
	for _, deliveryTime := range u.result.DeliveryTimes {
		gaps, previousTime = append(gaps, (deliveryTime-previousTime).Seconds()), deliveryTime
	}
	return gaps
}
