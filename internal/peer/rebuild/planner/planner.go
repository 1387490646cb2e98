// Package planner divides the parts of requested packages between the processor, which rebuilds a part from a
// delta, and the network, which downloads it. It does no I/O and reads no clock.
//
// The packages form one queue, with the smallest ratio of delta size to package size first. The processor takes
// parts from its start, and the network from its end, so that both finish together. Plain packages follow the others:
// their deltas keep the processor busy for the shortest time, but they have the first claim on it.
// journal/delta-planning.md has the measurements behind the constants.
package planner

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"
)

const (
	// requestLatency is the assumed time from a request for a delta to its first byte.
	requestLatency = 300 * time.Millisecond
	// The network leaves the processor's backlog alone if that ends within shortUpgradeDuration of the upgrade's
	// start, and within maxTimeShare of the time that a download without deltas would still take.
	shortUpgradeDuration = 30 * time.Second
	maxTimeShare         = 0.7
	// That does not apply above minFastRate, once the deltas of plain packages were minBacklog ahead of the workers.
	// Deltas alone do not fill such a link, so only whole packages show its rate.
	minBacklog = 30 * time.Millisecond
	// assumedRate, in bytes per second, is the least that a plan for plain packages assumes without a measurement.
	assumedRate = 12.5e6
	// No delta is requested for a client while the network delivers over minFastRate bytes per second, and over
	// fastRateFactor times the rate at which all workers would rebuild it.
	minFastRate    = 8e6
	fastRateFactor = 1.5
	maxControlCost = 10 * time.Millisecond
	// rankCount is the number of classes into which the share of their delta divides the parts of a package.
	rankCount = 8
	// A running part is overdue after overdueFactor times its predicted duration.
	overdueFactor = 1.5
	// After these times without a received byte, the parts whose deltas were requested are downloaded instead.
	// maxStallTimeout applies where bytes matter more than time. It is below the timeout of the gateway.
	minStallTimeout = 15 * time.Second
	maxStallTimeout = 75 * time.Second
	// After unmirroredStallTimeout, the network also fetches a package whose delta only the content servers have.
	// A mirror may have the package while they are unreachable, or they may only be busy.
	unmirroredStallTimeout = 2 * time.Second
)

// State is the progress of a part's rebuild.
type State int

// The values of State. [Planner.Update] starts a part by setting Running, and preempts it by setting Pending.
const (
	Pending State = iota
	Running
	Rebuilt
	Failed
)

// Request is the data that the network must fetch now for a part.
type Request int

// The values of Request.
const (
	RequestNothing Request = iota
	RequestDelta
	RequestPackage
)

// Part is a range of a package that one worker rebuilds independently.
type Part struct {
	// Size and DeltaSize count the bytes of the package and of the deltas. The caller updates the missing bytes.
	Size, MissingBytes           int64
	DeltaSize, MissingDeltaBytes int64
	// Cost is the duration of the rebuild on the reference machine. It occupies ExtraWorkerCount further workers.
	Cost             time.Duration
	ExtraWorkerCount int
	State            State
	Request          Request

	startTime time.Time
	// isAssigned is set if the processor is to supply the part.
	isAssigned bool
}

// IsNeeded reports whether the part is neither stored nor rebuilt.
func (p Part) IsNeeded() bool { return p.MissingBytes > 0 && p.State != Rebuilt }

func (p Part) isReady() bool { return p.State == Pending && p.IsNeeded() && p.MissingDeltaBytes == 0 }

// Package is a requested package that has a delta and a base.
type Package struct {
	Parts []Part
	// DeltaRatio is the size of the deltas divided by the size of the package. It orders the divisible packages.
	DeltaRatio float64
	// IsIndivisible is set for the plain form: either all parts are rebuilt, or all are downloaded.
	IsIndivisible bool
	// IsAwaited is set if a client waits. Other packages are rebuilt however long that takes.
	IsAwaited bool
	// Position is the index of the package among its client's requests, which are answered in that order.
	Position uint64
	// MinimizesBytes assigns every part to the processor, even if the network is faster.
	MinimizesBytes bool
	// ProcessingTime is set by [Planner.Update]: the time to rebuild this package and all after it in the queue.
	ProcessingTime time.Duration
	// BlocksReader is set once a client waits for this package before any other. Its requests then need no room in
	// the window, and only its own bytes count as progress.
	BlocksReader bool
	// HasDeltaSource is set if peers have the missing deltas, which may then be queued behind other uploads.
	HasDeltaSource bool
	// IsBaseUnverified is set if the files of the base may all be missing. Until a part of such a package has been
	// rebuilt, only one of them requests its deltas, and none does once the failures outnumber the successes.
	IsBaseUnverified bool
	// HasLateDelta is set if one of the deltas followed its generation, so that no mirror has it.
	HasLateDelta bool
	// IsDeltaPending is set if the origin is still building the delta, so that only the network can supply the parts.
	IsDeltaPending bool
	// IsDeltaOverdue is set by [Planner.Update] from unmirroredStallTimeout until the late delta advances or has a
	// source. The parts are downloaded meanwhile, and the caller keeps its last requests for the delta.
	IsDeltaOverdue bool

	// sortKey is DeltaRatio, or for a plain package the cost of each saved byte, in which fixed costs matter.
	sortKey float64
	// missingDeltaBytes is the sum over the parts at the last plan.
	missingDeltaBytes int64
	// partOrder lists the indexes of Parts in the processor's order.
	partOrder []int
	// missingBytes is the sum over the parts and their deltas. It has not changed since progressTime.
	missingBytes int64
	progressTime time.Time
}

// computeSortKey counts only the bytes that a rebuild would still save. A package that the network has begun therefore
// moves to the end of the queue, and the plan does not alternate between the two sources.
func (pkg *Package) computeSortKey() float64 {
	if total := sumParts(pkg.Parts); pkg.IsIndivisible {
		return total.Cost.Seconds() / float64(max(total.MissingBytes-total.DeltaSize, 1))
	}
	var size, missingBytes int64 = 1, 1
	for _, part := range pkg.Parts {
		if part.State == Pending && part.IsNeeded() {
			size, missingBytes = size+part.Size, missingBytes+part.MissingBytes
		}
	}
	return pkg.DeltaRatio * float64(size) / float64(missingBytes)
}

// sortParts puts the parts with the smallest share of delta first, like the packages of the queue. A kernel image has
// a delta of half its size, and its modules one of an eighth.
func (pkg *Package) sortParts() {
	pkg.partOrder = pkg.partOrder[:0]
	for partIndex := range pkg.Parts {
		pkg.partOrder = append(pkg.partOrder, partIndex)
	}
	if pkg.IsIndivisible {
		return
	}
	slices.SortStableFunc(pkg.partOrder, func(a, b int) int {
		return cmp.Compare(pkg.Parts[a].computeRank(), pkg.Parts[b].computeRank())
	})
}

// computeRank returns the delta's share of the part, rounded so that similar parts stay in the order of the package.
func (p Part) computeRank() int64 { return rankCount * p.DeltaSize / max(p.MissingBytes, 1) }

// isControlPart reports whether part is the small first part of a plain package. It runs beside the next part, because
// a worker of its own would mostly wait for its process and for the next plan.
func (pkg *Package) isControlPart(part *Part) bool {
	return pkg.IsIndivisible && len(pkg.Parts) > 1 && part == &pkg.Parts[0] && part.Cost < maxControlCost
}

// measureStall returns the time for which pkg has blocked a reader and received none of its requested deltas.
func (pkg *Package) measureStall(now time.Time) time.Duration {
	var missingBytes int64
	var requestsDelta bool
	for _, part := range pkg.Parts {
		missingBytes += part.MissingBytes + part.MissingDeltaBytes
		requestsDelta = requestsDelta || part.Request == RequestDelta
	}
	if missingBytes != pkg.missingBytes || !requestsDelta || !pkg.BlocksReader {
		pkg.missingBytes, pkg.progressTime = missingBytes, now
	}
	return now.Sub(pkg.progressTime)
}

// Planner holds the queue and the measured rates. It is not safe for concurrent use.
type Planner struct {
	// WorkerCount is the number of parts that may be Running. It must be positive.
	WorkerCount int
	Network     RateEstimator

	queue []*Package
	// The fixed costs of the small parts of plain packages would make the others seem slow, so each form has its own.
	publishedSpeed, plainSpeed formSpeed
	// startTime is when queue last became non-empty. savedBytes counts the bytes that rebuilt parts saved since.
	startTime  time.Time
	savedBytes int64
	// hasDeltaFailure is set if the download of a delta has failed since startTime.
	hasDeltaFailure bool
	// hasStalled is set if the network has been silent for orderedWindowDuration since startTime.
	hasStalled bool
	// hasFastLink is set if a burst has reached minFastRate since startTime. A lower rate is then that of the sources,
	// and an idle network would not notice that it has risen.
	hasFastLink bool
	// hasBacklog is set if the workers have been minBacklog behind since startTime.
	hasBacklog bool
	// baseSuccessCount and baseFailureCount count the parts with IsBaseUnverified that have ended since startTime.
	baseSuccessCount, baseFailureCount int
}

// Add appends pkg to the queue.
func (p *Planner) Add(pkg *Package, now time.Time) {
	if len(p.queue) == 0 {
		p.startTime, p.savedBytes, p.hasDeltaFailure = now, 0, false
		p.baseSuccessCount, p.baseFailureCount, p.hasBacklog, p.hasStalled, p.hasFastLink = 0, 0, false, false, false
	}
	p.queue = append(p.queue, pkg)
}

// Remove deletes pkg from the queue, which frees its workers.
func (p *Planner) Remove(pkg *Package) {
	p.queue = slices.DeleteFunc(p.queue, func(other *Package) bool { return other == pkg })
}

// RecordDeltaFailure reports that the download of a delta has failed. Until the queue is empty, packages that use
// deltas regardless of time then request them outside the window, so that further timeouts do not run in series.
func (p *Planner) RecordDeltaFailure() { p.hasDeltaFailure = true }

// FinishPart records the successful rebuild of the running part at partIndex.
func (p *Planner) FinishPart(pkg *Package, partIndex int, now time.Time) {
	part := &pkg.Parts[partIndex]
	part.State = Rebuilt
	p.savedBytes += part.Size - part.DeltaSize
	// The first part is the control member, which may need no file.
	if pkg.IsBaseUnverified && partIndex > 0 {
		p.baseSuccessCount++
	}
	// The duration at idle priority does not predict the duration for a client.
	if pkg.IsAwaited && !pkg.isControlPart(part) {
		p.getSpeed(pkg).addSample(part.Cost, now.Sub(part.startTime))
	}
}

// FailPart records the failed rebuild of the running part at partIndex.
func (p *Planner) FailPart(pkg *Package, partIndex int) {
	pkg.Parts[partIndex].State = Failed
	if pkg.IsBaseUnverified {
		p.baseFailureCount++
	}
}

// Update sets the Request of every part, and starts parts on idle workers. otherBytes is the remaining size of the
// downloads outside the queue.
func (p *Planner) Update(now time.Time, otherBytes int64) {
	for _, pkg := range p.queue {
		pkg.sortParts()
		pkg.sortKey = pkg.computeSortKey()
	}
	slices.SortStableFunc(p.queue, func(a, b *Package) int {
		return cmp.Or(compareFlags(a.IsAwaited, b.IsAwaited), compareFlags(!a.IsIndivisible, !b.IsIndivisible),
			cmp.Compare(a.sortKey, b.sortKey))
	})
	p.estimateSlowdown(&p.publishedSpeed, now)
	p.estimateSlowdown(&p.plainSpeed, now)
	p.failStalledParts(now)
	p.assignParts(now, otherBytes)
	p.selectRequests(now)
	p.startParts(now)
}

// compareFlags sorts true first.
func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}

// CountRequestedBytes returns the missing bytes of all requests.
func (p *Planner) CountRequestedBytes() (byteCount int64) {
	for _, part := range p.iterateParts {
		switch part.Request {
		case RequestDelta:
			byteCount += part.MissingDeltaBytes
		case RequestPackage:
			byteCount += part.MissingBytes
		case RequestNothing:
		}
	}
	return byteCount
}

// Describe returns log attributes that explain the last plan.
func (p *Planner) Describe(now time.Time) []any {
	var runningCount int
	var readyBytes, assignedBytes, unassignedBytes int64
	for _, part := range p.iterateParts {
		switch {
		case part.State == Running:
			runningCount++
		case !part.IsNeeded():
		case !part.isAssigned:
			unassignedBytes += part.MissingBytes
		case part.MissingDeltaBytes == 0:
			readyBytes += part.MissingBytes
		default:
			assignedBytes += part.MissingBytes
		}
	}
	return []any{
		"network_rate", fmt.Sprintf("%.0f", p.Network.Rate(now)),
		"slowdown", fmt.Sprintf("%.2f", p.publishedSpeed.slowdown),
		"plain_slowdown", fmt.Sprintf("%.2f", p.plainSpeed.slowdown),
		"running_count", runningCount, "ready_bytes", readyBytes, "assigned_bytes", assignedBytes,
		"unassigned_bytes", unassignedBytes, "requested_bytes", p.CountRequestedBytes(),
		"received_bytes", p.Network.receivedBytes,
	}
}

// iterateParts yields the parts in the processor's order.
func (p *Planner) iterateParts(yield func(*Package, *Part) bool) { iterateParts(p.queue)(yield) }

func iterateParts(packages []*Package) iter.Seq2[*Package, *Part] {
	return func(yield func(*Package, *Part) bool) {
		for _, pkg := range packages {
			for _, partIndex := range pkg.partOrder {
				if !yield(pkg, &pkg.Parts[partIndex]) {
					return
				}
			}
		}
	}
}

// sortForWorkers returns the queue with the plain packages first, in the order of their responses. The client then
// copies and hashes the earlier ones while the last parts run.
func (p *Planner) sortForWorkers() []*Package {
	computeRank := func(pkg *Package) uint64 {
		if pkg.IsIndivisible {
			return pkg.Position
		}
		return math.MaxUint64
	}
	return slices.SortedStableFunc(slices.Values(p.queue), func(a, b *Package) int {
		return cmp.Or(compareFlags(a.IsAwaited, b.IsAwaited), cmp.Compare(computeRank(a), computeRank(b)))
	})
}

// formSpeed describes the rebuilds of one form.
type formSpeed struct {
	speedEstimator
	// slowdown is the wall time of a rebuild divided by its cost.
	slowdown float64
}

func (p *Planner) getSpeed(pkg *Package) *formSpeed {
	if pkg.IsIndivisible {
		return &p.plainSpeed
	}
	return &p.publishedSpeed
}

// estimateSlowdown counts an overdue part as half done, so that a slow processor is noticed before a part ends.
func (p *Planner) estimateSlowdown(speed *formSpeed, now time.Time) {
	estimator := speed.speedEstimator
	for pkg, part := range p.iterateParts {
		elapsed := now.Sub(part.startTime)
		isOverdue := elapsed.Seconds() > overdueFactor*speed.computeSlowdown()*part.Cost.Seconds()
		if pkg.IsAwaited && part.State == Running && isOverdue && p.getSpeed(pkg) == speed &&
			!pkg.isControlPart(part) {
			estimator.addSample(part.Cost/2, elapsed)
		}
	}
	speed.slowdown = estimator.computeSlowdown()
}

func (p *Planner) failStalledParts(now time.Time) {
	for _, pkg := range p.queue {
		timeout := maxStallTimeout
		if pkg.IsAwaited && !pkg.MinimizesBytes {
			timeout = minStallTimeout
		}
		isNetworkStalled := p.Network.measureStall(now) > timeout
		total := sumParts(pkg.Parts)
		isSilent := p.Network.measureStall(now) > unmirroredStallTimeout && total.Request == RequestDelta
		pkg.IsDeltaOverdue = timeout == minStallTimeout && pkg.HasLateDelta && !pkg.HasDeltaSource &&
			(isSilent || pkg.IsDeltaOverdue && total.MissingDeltaBytes == pkg.missingDeltaBytes)
		pkg.missingDeltaBytes = total.MissingDeltaBytes
		if pkg.HasDeltaSource {
			timeout = maxStallTimeout
		}
		isPackageStalled := pkg.measureStall(now) > timeout
		for partIndex := range pkg.Parts {
			part := &pkg.Parts[partIndex]
			if part.MissingDeltaBytes > 0 && (isPackageStalled || isNetworkStalled && part.Request == RequestDelta) {
				part.State = Failed
			}
		}
	}
}

// startParts starts the assigned parts, and then the others whose deltas have arrived: the prediction may be wrong.
// An awaited part does not wait for a background part, but preempts it.
func (p *Planner) startParts(now time.Time) {
	var awaitedCount, totalCount int
	countRunning := func(pkg *Package, part *Part) {
		totalCount += 1 + part.ExtraWorkerCount
		if pkg.IsAwaited {
			awaitedCount += 1 + part.ExtraWorkerCount
		}
	}
	for pkg, part := range p.iterateParts {
		if part.State == Running && !pkg.isControlPart(part) {
			countRunning(pkg, part)
		}
	}
	startPart := func(pkg *Package, part *Part) {
		hasWorker := totalCount < p.WorkerCount || pkg.IsAwaited && awaitedCount < p.WorkerCount
		if pkg.isControlPart(part) {
			return
		}
		if hasWorker && part.isReady() {
			part.State, part.startTime = Running, now
			countRunning(pkg, part)
		}
		if control := &pkg.Parts[0]; pkg.isControlPart(control) && control.isReady() && part.State != Pending {
			control.State, control.startTime = Running, now
		}
	}
	for pkg, part := range iterateParts(p.sortForWorkers()) {
		if pkg.IsAwaited && part.isAssigned {
			startPart(pkg, part)
		}
	}
	for pkg, part := range p.iterateParts {
		startPart(pkg, part)
	}
	p.preemptBackgroundParts(totalCount - p.WorkerCount)
}

// preemptBackgroundParts returns at least excessCount running parts to Pending, from the end of the queue.
// The parts of a package share one process, so they are preempted together.
func (p *Planner) preemptBackgroundParts(excessCount int) {
	for _, pkg := range slices.Backward(p.queue) {
		if excessCount <= 0 || pkg.IsAwaited {
			return
		}
		for partIndex := range pkg.Parts {
			if part := &pkg.Parts[partIndex]; part.State == Running {
				part.State = Pending
				excessCount--
			}
		}
	}
}
