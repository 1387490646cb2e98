package workload

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// maxBound limits the search for a bound.
const maxBound = 24 * time.Hour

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

// ComputeCompulsoryBytes returns the size of one copy of each requested package file without a holder.
func (t *Trace) ComputeCompulsoryBytes() int64 {
	holders := t.MapHolders()
	var compulsoryBytes int64
	for file := range mapFirstRequests(t.Upgrades) {
		if len(holders[file]) == 0 {
			compulsoryBytes += file.Size
		}
	}
	return compulsoryBytes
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

	firstStart, lastStart := upgrades[0].Start, upgrades[0].Start
	for _, upgrade := range upgrades {
		firstStart, lastStart = min(firstStart, upgrade.Start), max(lastStart, upgrade.Start)
	}
	findUplinkWait := func(isReceiver, isSender func(Class) bool) time.Duration {
		var demand float64
		for _, upgrade := range upgrades {
			if isReceiver(t.Machines[upgrade.MachineIndex].Class) {
				demand += float64(SumSizes(upgrade.Files))
			}
		}
		return findSmallestWait(func(wait time.Duration) bool {
			capacity := t.computeServerCapacity(0, firstStart, lastStart+wait)
			for _, machine := range t.Machines {
				if isSender(machine.Class) {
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
	isAny := func(Class) bool { return true }
	isReachable := func(class Class) bool { return !class.Unreachable }
	isUnreachable := func(class Class) bool { return class.Unreachable }
	isConnectable := func(class Class) bool { return !class.BlocksHolePunches() }
	return Bound{
		Downlink: ComputePercentile(downlinkWaits, 99),
		Uplinks:  findUplinkWait(isAny, isAny),
		Reachability: max(findUplinkWait(isUnreachable, isConnectable),
			findUplinkWait(Class.BlocksHolePunches, isReachable)),
		Servers: t.findServerWait(compulsory, firstStart, lastStart),
		Holders: t.findHolderWait(holders, firstRequests),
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
