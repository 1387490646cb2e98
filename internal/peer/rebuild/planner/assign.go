package planner

import (
	"slices"
	"time"
)

// schedule is the predicted work of the assigned parts. Times are seconds from now.
type schedule struct {
	// idleTimes holds the time at which each worker ends its last part.
	idleTimes []float64
	// pendingSeconds is the processor time of the assigned parts that have not started.
	pendingSeconds float64
	// deltaBytes is the remainder of the assigned deltas. networkBytes adds that of all unassigned packages.
	deltaBytes, networkBytes int64
}

// occupyWorkers gives part to the workers that are idle first, from readyTime on. It returns the time of its end.
func (s *schedule) occupyWorkers(part *Part, readyTime, seconds float64) float64 {
	slices.Sort(s.idleTimes)
	idleTimes := s.idleTimes[:min(1+part.ExtraWorkerCount, len(s.idleTimes))]
	endTime := seconds
	for _, idleTime := range idleTimes {
		endTime += max(idleTime, readyTime) / float64(len(idleTimes))
	}
	for workerIndex := range idleTimes {
		idleTimes[workerIndex] = endTime
	}
	return endTime
}

// iterateUnits yields the groups of parts that come from one source: each part, or all of an indivisible package.
// It omits the groups that are complete.
func (p *Planner) iterateUnits(yield func(*Package, []Part) bool) {
	for _, pkg := range p.queue {
		for _, partIndex := range pkg.partOrder {
			unit := pkg.Parts[partIndex : partIndex+1]
			if pkg.IsIndivisible {
				unit = pkg.Parts
			}
			if slices.ContainsFunc(unit, Part.IsNeeded) && !yield(pkg, unit) {
				return
			}
			if pkg.IsIndivisible {
				break
			}
		}
	}
}

// sumParts returns one part with the total sizes and cost of unit. It is Failed if one of them is, and has
// RequestPackage if one of them does.
func sumParts(unit []Part) (total Part) {
	for _, part := range unit {
		total.Size += part.Size
		total.MissingBytes += part.MissingBytes
		total.DeltaSize += part.DeltaSize
		total.MissingDeltaBytes += part.MissingDeltaBytes
		total.Cost += part.Cost
		total.State, total.Request = max(total.State, part.State), max(total.Request, part.Request)
	}
	return total
}

// predictSeconds returns the time that a worker still needs for part. For an overdue part it grows with the delay,
// so the network takes over from a worker that hangs.
func (p *Planner) predictSeconds(pkg *Package, part *Part, now time.Time) float64 {
	speed := p.getSpeed(pkg)
	seconds := speed.slowdown * part.Cost.Seconds()
	if part.State != Running {
		return seconds
	}
	elapsed := now.Sub(part.startTime).Seconds()
	// The slowdown grows with the delay too, and could otherwise cancel it.
	return max(seconds-elapsed, elapsed-speed.computeSlowdown()*part.Cost.Seconds())
}

// assignParts gives a unit to the processor if its rebuild ends before the network could have downloaded it and
// all other unassigned units.
func (p *Planner) assignParts(now time.Time, otherBytes int64) {
	current, savedBytes := schedule{idleTimes: make([]float64, p.WorkerCount), networkBytes: otherBytes}, p.savedBytes
	for pkg, unit := range p.iterateUnits {
		if total := sumParts(unit); pkg.IsAwaited {
			current.networkBytes += total.MissingBytes
			savedBytes -= total.DeltaSize - total.MissingDeltaBytes
		}
	}
	for pkg, part := range p.iterateParts {
		part.isAssigned = false
		if pkg.IsAwaited && part.State == Running && !pkg.isControlPart(part) {
			current.occupyWorkers(part, 0, p.predictSeconds(pkg, part, now))
		}
	}
	rate := p.estimateRate(now)
	toleratedTime := min(
		(shortUpgradeDuration - now.Sub(p.startTime)).Seconds(),
		maxTimeShare*float64(current.networkBytes+savedBytes)/rate)
	p.hasBacklog = p.hasBacklog || p.measureReadySeconds(now) > minBacklog.Seconds()
	p.hasFastLink = p.hasFastLink || p.Network.peakRate >= minFastRate
	// An idle network would end the measurement.
	mayBeFast := p.hasFastLink || !p.Network.IsMeasured(now) || p.Network.isProvisional
	if p.hasBacklog && rate >= minFastRate || !p.hasPlainPackage() && mayBeFast {
		toleratedTime = 0
	}

	// The plain packages save the most bytes for their processor time, so they are assigned first. The deltas of the
	// others arrive first, so those start with the plain packages' work, but without their wait for the network.
	initial := current
	current = p.assignUnits(current, true, rate, toleratedTime, now)
	current.deltaBytes, current.idleTimes = 0, initial.idleTimes
	for workerIndex := range current.idleTimes {
		current.idleTimes[workerIndex] += current.pendingSeconds / float64(len(current.idleTimes))
	}
	p.assignUnits(current, false, rate, toleratedTime, now)
}

// measureReadySeconds returns the time that the workers need for the plain parts that only wait for them.
func (p *Planner) measureReadySeconds(now time.Time) (seconds float64) {
	for pkg, part := range p.iterateParts {
		if pkg.IsIndivisible && part.State == Pending && part.MissingDeltaBytes == 0 {
			seconds += p.predictSeconds(pkg, part, now) / float64(p.WorkerCount)
		}
	}
	return seconds
}

// assignUnits returns current with the assigned units of the packages that have isIndivisible.
func (p *Planner) assignUnits(
	current schedule, isIndivisible bool, rate, toleratedTime float64, now time.Time,
) schedule {
	for pkg, unit := range p.iterateUnits {
		total := sumParts(unit)
		lacksDelta := pkg.IsDeltaPending || pkg.IsDeltaOverdue && total.MissingDeltaBytes > 0
		if pkg.IsIndivisible != isIndivisible || total.State == Failed || lacksDelta {
			continue
		}
		if pkg.IsAwaited && !pkg.MinimizesBytes {
			next, endTime := p.addUnit(current, pkg, unit, rate, now)
			if endTime >= max(float64(current.networkBytes)/rate, toleratedTime) ||
				total.MissingDeltaBytes > 0 && !p.mayRequestDelta(pkg, total, rate) {
				continue
			}
			current = next
		}
		for partIndex := range unit {
			unit[partIndex].isAssigned = unit[partIndex].IsNeeded()
		}
	}
	return current
}

// estimateRate returns the network's rate. Without a measurement it assumes one at which rebuilds still gain.
func (p *Planner) estimateRate(now time.Time) float64 {
	switch {
	case p.Network.IsMeasured(now):
		return p.Network.Rate(now)
	case p.hasPlainPackage():
		return max(p.Network.peakRate, assumedRate)
	default:
		return max(p.Network.peakRate, minFastRate)
	}
}

func (p *Planner) hasPlainPackage() bool {
	return slices.ContainsFunc(p.queue, func(pkg *Package) bool { return pkg.IsIndivisible })
}

// addUnit returns current with unit assigned, and the time at which the rebuild of unit ends.
func (p *Planner) addUnit(
	current schedule, pkg *Package, unit []Part, rate float64, now time.Time,
) (next schedule, endTime float64) {
	total, latency := sumParts(unit), requestLatency.Seconds()
	if pkg.IsIndivisible && total.Request != RequestPackage {
		latency = 0 // The download would have the same.
	}
	next = schedule{
		slices.Clone(current.idleTimes), current.pendingSeconds, current.deltaBytes,
		current.networkBytes - total.MissingBytes + total.MissingDeltaBytes,
	}
	for partIndex := range unit {
		part := &unit[partIndex]
		if !part.IsNeeded() {
			continue
		}
		var readyTime float64
		if next.deltaBytes += part.MissingDeltaBytes; part.MissingDeltaBytes > 0 {
			readyTime = latency + float64(next.deltaBytes)/rate
		}
		seconds := p.predictSeconds(pkg, part, now)
		if part.State == Pending {
			next.pendingSeconds += seconds * float64(1+part.ExtraWorkerCount)
			seconds = next.occupyWorkers(part, readyTime, seconds)
		}
		endTime = max(endTime, seconds)
	}
	return next, endTime
}

// mayRequestDelta is false if the download of total lacks fewer bytes than its delta, if the base of pkg is probably
// missing, or if rate is so high that the rebuild of total would gain less than a wrong prediction costs.
func (p *Planner) mayRequestDelta(pkg *Package, total Part, rate float64) bool {
	// A small part's share of a chain can exceed its size, but a download of it would need a source of the package.
	if total.MissingBytes < min(total.Size, total.MissingDeltaBytes) {
		return false
	}
	processorRate := float64(p.WorkerCount) * float64(total.Size) / (p.getSpeed(pkg).slowdown * total.Cost.Seconds())
	return rate <= max(minFastRate, fastRateFactor*processorRate) &&
		(!pkg.IsBaseUnverified || p.baseFailureCount <= p.baseSuccessCount)
}
