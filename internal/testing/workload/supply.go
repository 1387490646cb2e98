package workload

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// minHolderCount is the number of connectable holders from which the speed floor is the longer one.
const minHolderCount = 4

// source is a machine that stores or downloads a file.
type source struct {
	machineIndex int
	// requestTime is when the download starts, and completionTime when it would end with the mirrors alone.
	// Both are negative for a file that is stored before the run.
	requestTime, completionTime time.Duration
}

// supply describes which peers can send each file, and when.
type supply struct {
	trace *Trace
	// sources holds each machine at most once for a file, in ascending order of requestTime.
	sources map[File][]source
	// leaveTimes is indexed by machine.
	leaveTimes []time.Duration
}

// buildSupply takes the wait of each upgrade with the mirrors alone.
func (t *Trace) buildSupply(mirrorWaits []time.Duration) *supply {
	s := &supply{trace: t, sources: map[File][]source{}, leaveTimes: make([]time.Duration, len(t.Machines))}
	type request struct {
		source
		files []File
	}
	var requests []request
	for machineIndex, machine := range t.Machines {
		requests = append(requests, request{source{machineIndex, -1, -1}, machine.Stored})
		s.leaveTimes[machineIndex] = maxBound
		if machine.LeaveTime > 0 || machine.LeavesAfterUpgrades {
			s.leaveTimes[machineIndex] = machine.LeaveTime
		}
	}
	for _, prefetch := range t.ListPrefetches() {
		requests = append(requests,
			request{source{prefetch.MachineIndex, prefetch.Start, prefetch.Start}, prefetch.Files})
	}
	for upgradeIndex, upgrade := range t.Upgrades {
		endTime := upgrade.Start + mirrorWaits[upgradeIndex]
		s.leaveTimes[upgrade.MachineIndex] = max(s.leaveTimes[upgrade.MachineIndex], endTime)
		if !t.HasPrefetch {
			requests = append(requests, request{source{upgrade.MachineIndex, upgrade.Start, endTime}, upgrade.Files})
		}
	}
	slices.SortStableFunc(requests, func(a, b request) int { return cmp.Compare(a.requestTime, b.requestTime) })
	for _, r := range requests {
		for _, file := range r.files {
			s.sources[file] = append(s.sources[file], r.source)
		}
	}
	return s
}

// computeCapacity returns the payload that the machine at senderIndex can send from start to end while it is online.
func (s *supply) computeCapacity(senderIndex int, start, end time.Duration) float64 {
	sender := &s.trace.Machines[senderIndex]
	duration := min(end, s.leaveTimes[senderIndex]) - max(start, sender.JoinTime)
	if duration <= 0 {
		return 0
	}
	return payloadFraction * cmp.Or(sender.LANRate, sender.Class.Uplink).computeCapacity(duration)
}

// canSend reports whether the machine at senderIndex can have a session with the machine of upgrade.
func (s *supply) canSend(senderIndex int, upgrade Upgrade) bool {
	sender, receiver := &s.trace.Machines[senderIndex], &s.trace.Machines[upgrade.MachineIndex]
	return sender != receiver && (sender.IsOnLAN && receiver.IsOnLAN || sender.Class.CanConnect(receiver.Class))
}

// hasManyHolders reports whether each file of upgrade has [minHolderCount] connectable holders at its start.
// For an upgrade without files, the machines that have its indexes count.
func (s *supply) hasManyHolders(upgrade Upgrade) bool {
	hasEnough := func(sources []source) bool {
		count := 0
		for _, other := range sources {
			if count == minHolderCount || other.requestTime > upgrade.Start {
				break
			}
			isOnline := s.computeCapacity(other.machineIndex, upgrade.Start, upgrade.Start+1) > 0
			if isOnline && other.completionTime <= upgrade.Start && s.canSend(other.machineIndex, upgrade) {
				count++
			}
		}
		return count == minHolderCount
	}
	if len(upgrade.Files) > 0 {
		return !slices.ContainsFunc(upgrade.Files, func(file File) bool { return !hasEnough(s.sources[file]) })
	}
	var indexSources []source
	for machineIndex, machine := range s.trace.Machines {
		if machine.LastPeerGeneration() >= upgrade.Generation {
			indexSources = append(indexSources, source{machineIndex: machineIndex})
		}
	}
	return hasEnough(indexSources)
}

// job is the part of an upgrade that peers could send.
type job struct {
	Upgrade
	deadline time.Duration
	// remainingSize is used by [supply.computeSharedShortfall].
	remainingSize float64
}

// computeAllowance returns a lower bound of the bytes, beyond the compulsory ones, that peers cannot deliver within
// floors, which holds the seconds permitted for each upgrade. It is the larger of two relaxations: each upgrade has
// its sources to itself; or all upgrades share the uplinks that can reach them, and every peer has every file.
func (s *supply) computeAllowance(floors []float64) (allowance float64) {
	var jobs []job
	holders := s.trace.MapHolders()
	for upgradeIndex, upgrade := range s.trace.Upgrades {
		if upgrade.HasNoClient {
			continue
		}
		machine := &s.trace.Machines[upgrade.MachineIndex]
		j := job{Upgrade: upgrade, deadline: upgrade.Start + scaleDuration(time.Second, floors[upgradeIndex])}
		if s.trace.HasPrefetch {
			j.Start = machine.JoinTime
		}
		j.Files = slices.DeleteFunc(slices.Clone(j.Files), func(file File) bool {
			if len(holders[file]) > 0 {
				return slices.Contains(machine.Stored, file)
			}
			// The first request is compulsory.
			firstIndex := slices.IndexFunc(s.sources[file], func(other source) bool { return other.requestTime >= 0 })
			return firstIndex < 0 || s.sources[file][firstIndex].machineIndex == upgrade.MachineIndex ||
				slices.Contains(machine.Stored, file)
		})
		jobs = append(jobs, j)
		allowance += s.computeSourceShortfall(j)
	}
	for _, cut := range reachabilityCuts {
		allowance = max(allowance, s.computeSharedShortfall(jobs, cut))
	}
	return allowance
}

// computeSourceShortfall returns the largest excess of some files of j over the capacity of their sources.
// It tries the sets of files whose sources have the least capacity.
func (s *supply) computeSourceShortfall(j job) (shortfall float64) {
	type scarceFile struct {
		size, capacity float64
		senderIndexes  []int
	}
	var files []scarceFile
	totalSize := float64(SumSizes(j.Files))
	for _, file := range j.Files {
		f := scarceFile{size: float64(file.Size)}
		for _, other := range s.sources[file] {
			if f.capacity >= totalSize || other.requestTime >= j.deadline {
				break
			}
			if s.canSend(other.machineIndex, j.Upgrade) {
				f.capacity += s.computeCapacity(other.machineIndex, j.Start, j.deadline)
				f.senderIndexes = append(f.senderIndexes, other.machineIndex)
			}
		}
		if f.capacity < totalSize {
			files = append(files, f)
		}
	}
	slices.SortFunc(files, func(a, b scarceFile) int { return cmp.Compare(a.capacity, b.capacity) })
	isCounted, excess := map[int]bool{}, 0.0
	for _, f := range files {
		excess += f.size
		for _, senderIndex := range f.senderIndexes {
			if !isCounted[senderIndex] {
				isCounted[senderIndex] = true
				excess -= s.computeCapacity(senderIndex, j.Start, j.deadline)
			}
		}
		shortfall = max(shortfall, excess)
	}
	return shortfall
}

// computeSharedShortfall returns the bytes of the cut's jobs that miss their deadlines if its senders act as one
// link that serves the earliest deadline first, which is optimal.
func (s *supply) computeSharedShortfall(jobs []job, cut reachabilityCut) (shortfall float64) {
	type change struct {
		time time.Duration
		rate float64
		job  *job
	}
	var changes []change
	for machineIndex, machine := range s.trace.Machines {
		rate := payloadFraction * float64(cmp.Or(machine.LANRate, machine.Class.Uplink, unlimitedRate))
		if cut.isSender(machine.Class) {
			changes = append(changes,
				change{time: machine.JoinTime, rate: rate}, change{time: s.leaveTimes[machineIndex], rate: -rate})
		}
	}
	for _, j := range jobs {
		if cut.isReceiver(s.trace.Machines[j.MachineIndex].Class) {
			j.remainingSize = float64(SumSizes(j.Files))
			changes = append(changes, change{time: j.Start, job: &j}, change{time: j.deadline})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.time, b.time) })
	compareDeadlines := func(a, b *job) int { return cmp.Compare(a.deadline, b.deadline) }
	var active []*job // in ascending order of deadline
	var now time.Duration
	var rate float64
	for _, c := range changes {
		capacity := math.Max(rate, 0) * (c.time - now).Seconds()
		now, rate = c.time, rate+c.rate
		for ; len(active) > 0; active = active[1:] {
			first := active[0]
			sentSize := min(capacity, first.remainingSize)
			capacity, first.remainingSize = capacity-sentSize, first.remainingSize-sentSize
			if first.remainingSize > 0 && first.deadline > now {
				break
			}
			shortfall += first.remainingSize
		}
		if c.job != nil {
			position, _ := slices.BinarySearchFunc(active, c.job, compareDeadlines)
			active = slices.Insert(active, position, c.job)
		}
	}
	return shortfall
}
