package workload

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// maxBound limits the search for a bound.
	maxBound = 24 * time.Hour
	// wireOverhead is the uplink bytes for each payload byte in the reference storm: 8% for TCP, IP and TLS headers and
	// acknowledgements, and 3% for control messages and relays (journal/production-benchmarks.md).
	wireOverhead = 1.08 * 1.03
)

// Bound holds the smallest p99 wait that each bandwidth constraint permits,
// with the largest 1% of the upgrades omitted.
type Bound struct {
	// Downlink: each upgrade fits its machine's downlink.
	Downlink time.Duration
	// Uplinks: all demand fits all uplinks.
	Uplinks time.Duration
	// Reachability: the demand of unreachable machines fits the uplinks that can reach them.
	Reachability time.Duration
	// Servers: the compulsory bytes fit the servers that have them.
	Servers time.Duration
	// Holders: one copy of each file leaves its prior holders and the servers that
	// have it between its first request and that requester's deadline; and the
	// compulsory files first requested in any interval leave the servers likewise.
	Holders time.Duration
}

// Wait returns the bound that the benchmark targets refer to. It ignores who holds what.
func (b Bound) Wait() time.Duration { return max(b.Downlink, b.Uplinks, b.Reachability, b.Servers) }

// HolderAwareWait returns the bound of a system that moves no file before its first request.
func (b Bound) HolderAwareWait() time.Duration { return max(b.Wait(), b.Holders) }

// ComputeDemand returns the total size of the files of all upgrades.
func (t *Trace) ComputeDemand() int64 {
	var demand int64
	for _, upgrade := range t.Upgrades {
		demand += SumSizes(upgrade.Files)
	}
	return demand
}

// MapHolders returns, for each file, the indexes of the machines that store it
// and are online when the timed run starts.
func (t *Trace) MapHolders() map[File][]int {
	holders := make(map[File][]int)
	for machineIndex, machine := range t.Machines {
		if machine.JoinTime > 0 {
			continue
		}
		for _, file := range machine.Stored {
			holders[file] = append(holders[file], machineIndex)
		}
	}
	return holders
}

// ComputeCompulsoryBytes returns the size of one copy of each package file without a holder
// that a client requests or a peer prefetches.
func (t *Trace) ComputeCompulsoryBytes() int64 {
	return t.sumUnheldSizes(slices.Concat(t.Upgrades, t.ListPrefetches()))
}

// sumUnheldSizes returns the size of one copy of each file of upgrades that has no holder.
func (t *Trace) sumUnheldSizes(upgrades []Upgrade) (size int64) {
	holders := t.MapHolders()
	for file := range mapFirstRequests(upgrades) {
		if len(holders[file]) == 0 {
			size += file.Size
		}
	}
	return size
}

// ListPrefetches returns, for each machine and each timed generation that is current while the machine is online,
// the files that a prefetch adds to those that the machine has stored or prefetched.
func (t *Trace) ListPrefetches() (prefetches []Upgrade) {
	if !t.HasPrefetch {
		return nil
	}
	for machineIndex, machine := range t.Machines {
		generation := machine.LastPeerGeneration()
		for publishIndex, publish := range t.Publishes {
			isReplaced := publishIndex+1 < len(t.Publishes) && t.Publishes[publishIndex+1].Time <= machine.JoinTime
			if isReplaced || machine.LeaveTime > 0 && machine.LeaveTime <= publish.Time {
				continue
			}
			prefetches = append(prefetches, Upgrade{
				MachineIndex: machineIndex, Start: max(publish.Time, machine.JoinTime), Generation: publish.Generation,
				Files: t.Archive.ListChangedFiles(machine.Installed, generation, publish.Generation),
			})
			generation = publish.Generation
		}
	}
	return prefetches
}

// ComputeWireTime returns how long after the last start the usable uplinks of the peers finish sending the demand
// with its [wireOverhead], if they begin at the first start and the servers send two copies of the compulsory bytes.
func (t *Trace) ComputeWireTime() (wireTime time.Duration) {
	if len(t.Upgrades) == 0 {
		return 0
	}
	firstStart, lastStart := findStartRange(t.Upgrades)
	peerFraction := 1 - 2*float64(t.sumUnheldSizes(t.Upgrades))/float64(max(t.ComputeDemand(), 1))
	for _, cut := range reachabilityCuts {
		var demand, capacity float64
		for _, upgrade := range t.Upgrades {
			if cut.isReceiver(t.Machines[upgrade.MachineIndex].Class) {
				demand += float64(SumSizes(upgrade.Files))
			}
		}
		for _, machine := range t.Machines {
			if cut.isSender(machine.Class) {
				capacity += machine.Class.Uplink.computeCapacity(time.Second)
			}
		}
		if capacity > 0 {
			sendTime := scaleDuration(time.Second, wireOverhead*peerFraction*demand/capacity)
			wireTime = max(wireTime, sendTime-(lastStart-firstStart))
		}
	}
	return wireTime
}

// reachabilityCut is a set of machines with the set of those that can have a session with any of them.
type reachabilityCut struct{ isReceiver, isSender func(Class) bool }

// reachabilityCuts holds the cuts of all machines, of the unreachable ones, and of those that block hole punches.
var reachabilityCuts = [...]reachabilityCut{
	{isReceiver: func(Class) bool { return true }, isSender: func(Class) bool { return true }},
	{
		isReceiver: func(class Class) bool { return class.Unreachable },
		isSender:   func(class Class) bool { return !class.BlocksHolePunches() },
	},
	{isReceiver: Class.BlocksHolePunches, isSender: func(class Class) bool { return !class.Unreachable }},
}

func findStartRange(upgrades []Upgrade) (firstStart, lastStart time.Duration) {
	firstStart, lastStart = upgrades[0].Start, upgrades[0].Start
	for _, upgrade := range upgrades {
		firstStart, lastStart = min(firstStart, upgrade.Start), max(lastStart, upgrade.Start)
	}
	return firstStart, lastStart
}

// ComputeBound returns the bandwidth bound of the trace.
func (t *Trace) ComputeBound() Bound {
	upgrades := slices.Clone(t.Upgrades)
	slices.SortStableFunc(upgrades, func(a, b Upgrade) int { return cmp.Compare(SumSizes(a.Files), SumSizes(b.Files)) })
	upgrades = upgrades[:len(upgrades)-len(upgrades)/100]
	if len(upgrades) == 0 {
		return Bound{}
	}
	var downlinkWaits []time.Duration
	for _, upgrade := range t.Upgrades {
		machine := t.Machines[upgrade.MachineIndex]
		downlink := cmp.Or(machine.LANRate, machine.Class.Downlink)
		seconds := float64(SumSizes(upgrade.Files)) / downlink.computeCapacity(time.Second)
		downlinkWaits = append(downlinkWaits, time.Duration(seconds*float64(time.Second)))
	}

	firstStart, lastStart := findStartRange(upgrades)
	findUplinkWait := func(cut reachabilityCut) time.Duration {
		var demand float64
		for _, upgrade := range upgrades {
			if cut.isReceiver(t.Machines[upgrade.MachineIndex].Class) {
				demand += float64(SumSizes(upgrade.Files))
			}
		}
		return findSmallestWait(func(wait time.Duration) bool {
			capacity := t.computeServerCapacity(0, firstStart, lastStart+wait)
			for _, machine := range t.Machines {
				if cut.isSender(machine.Class) {
					capacity += machine.Class.Uplink.computeCapacity(lastStart + wait - firstStart)
				}
			}
			return demand <= capacity
		})
	}

	holders, firstRequests := t.MapHolders(), mapFirstRequests(upgrades)
	compulsory := serverLoad{}
	for file := range firstRequests {
		if len(holders[file]) == 0 {
			compulsory[t.FindMirrorSyncTime(file.Generation)] += file.Size
		}
	}
	return Bound{
		Downlink:     ComputePercentile(downlinkWaits, 99),
		Uplinks:      findUplinkWait(reachabilityCuts[0]),
		Reachability: max(findUplinkWait(reachabilityCuts[1]), findUplinkWait(reachabilityCuts[2])),
		Servers:      t.findServerWait(compulsory, firstStart, lastStart),
		Holders:      t.findHolderWait(holders, firstRequests),
	}
}

// serverLoad maps the time at which the mirrors get some files to the size of those files.
type serverLoad map[time.Duration]int64

// findServerWait returns how long after lastStart the servers finish sending load, starting at firstStart.
func (t *Trace) findServerWait(load serverLoad, firstStart, lastStart time.Duration) time.Duration {
	var longestWait time.Duration
	for syncTime := range load {
		var size int64
		for otherSyncTime, otherSize := range load {
			if otherSyncTime >= syncTime {
				size += otherSize
			}
		}
		longestWait = max(longestWait, findSmallestWait(func(wait time.Duration) bool {
			return float64(size) <= t.computeServerCapacity(syncTime, firstStart, lastStart+wait)
		}))
	}
	return longestWait
}

func (t *Trace) findHolderWait(holders map[File][]int, firstRequests map[File]time.Duration) time.Duration {
	var longestWait time.Duration
	var compulsoryFiles []File
	for file, start := range firstRequests {
		if len(holders[file]) == 0 {
			compulsoryFiles = append(compulsoryFiles, file)
			continue
		}
		longestWait = max(longestWait, findSmallestWait(func(wait time.Duration) bool {
			capacity := t.computeServerCapacity(t.FindMirrorSyncTime(file.Generation), start, start+wait)
			for _, machineIndex := range holders[file] {
				capacity += t.Machines[machineIndex].Class.Uplink.computeCapacity(wait)
			}
			return float64(file.Size) <= capacity
		}))
	}
	slices.SortFunc(compulsoryFiles, func(a, b File) int { return cmp.Compare(firstRequests[a], firstRequests[b]) })
	for firstIndex, firstFile := range compulsoryFiles {
		if firstIndex > 0 && firstRequests[compulsoryFiles[firstIndex-1]] == firstRequests[firstFile] {
			continue
		}
		load := serverLoad{}
		laterFiles := compulsoryFiles[firstIndex:]
		for lastIndex, lastFile := range laterFiles {
			load[t.FindMirrorSyncTime(lastFile.Generation)] += lastFile.Size
			if lastIndex+1 < len(laterFiles) && firstRequests[laterFiles[lastIndex+1]] == firstRequests[lastFile] {
				continue
			}
			longestWait = max(longestWait, t.findServerWait(load, firstRequests[firstFile], firstRequests[lastFile]))
		}
	}
	return longestWait
}

// FindMirrorSyncTime returns when the mirrors get generation.
func (t *Trace) FindMirrorSyncTime(generation int) time.Duration {
	for _, publish := range t.Publishes {
		if publish.Generation == generation {
			return publish.Time + t.Servers.MirrorSyncDelay
		}
	}
	return 0
}

// computeServerCapacity returns the bytes that the servers can send between
// start and end, if the mirrors can send from mirrorSyncTime.
func (t *Trace) computeServerCapacity(mirrorSyncTime, start, end time.Duration) float64 {
	capacity := t.Servers.OriginUplink.computeCapacity(end - start)
	if t.Servers.MirrorCount > 0 {
		capacity += float64(t.Servers.MirrorCount) *
			t.Servers.MirrorUplink.computeCapacity(end-max(start, mirrorSyncTime))
	}
	return capacity
}

// computeCapacity returns the bytes that a link carries in duration.
func (r Rate) computeCapacity(duration time.Duration) float64 {
	switch {
	case duration < 0:
		return 0
	case r == 0:
		return math.Inf(1)
	default:
		return float64(r) * duration.Seconds()
	}
}

// findSmallestWait returns the first whole millisecond at which the monotonic isFeasible holds.
func findSmallestWait(isFeasible func(wait time.Duration) bool) time.Duration {
	return time.Millisecond * time.Duration(sort.Search(int(maxBound.Milliseconds()), func(milliseconds int) bool {
		return isFeasible(time.Duration(milliseconds) * time.Millisecond)
	}))
}

func mapFirstRequests(upgrades []Upgrade) map[File]time.Duration {
	firstRequests := make(map[File]time.Duration)
	for _, upgrade := range upgrades {
		for _, file := range upgrade.Files {
			if start, ok := firstRequests[file]; !ok || upgrade.Start < start {
				firstRequests[file] = upgrade.Start
			}
		}
	}
	return firstRequests
}
