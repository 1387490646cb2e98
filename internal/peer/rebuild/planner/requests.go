package planner

import (
	"math"
	"slices"
	"time"
)

const (
	// The incomplete requested parts total windowDuration at the network's rate, and at least minWindowSize bytes.
	minWindowSize  = 8 << 20
	windowDuration = 4 * time.Second
	// A swarm delivers all requested pieces in any order, so their parts complete together, and the processor is idle
	// until then. A client's requests therefore have a smaller, ordered window too: orderedWindowDuration at the
	// network's rate, minOrderedWindowSize, or the missing deltas divided by orderedStageCount, whichever is largest.
	// One package is charged at most maxPackageShare of it, because its source may be slow.
	minOrderedWindowSize  = 1 << 20
	orderedWindowDuration = 3 * time.Second
	orderedStageCount     = 4
	maxPackageShare       = 1.0 / 3
	// Until the rate is measured, the deltas of published packages total probeSize, and whole packages that plus
	// windowDuration at the highest rate so far. In a storm that leaves the origin's uplink to the deltas.
	probeSize = 1 << 20
	// unmeasuredLookahead is the cost, for each worker, of the deltas to request before any rebuild has ended.
	unmeasuredLookahead = 2 * time.Second
	// packageLookahead is the cost, for each worker, of one package's deltas to request at once.
	packageLookahead = 3 * time.Second
)

// windows holds the bytes that one plan may still request.
type windows struct {
	// remainingBytes is keyed by [Package.IsAwaited].
	remainingBytes map[bool]float64
	// orderedBytes is the used part of orderedSize. packageBytes holds all that each package has requested in it.
	orderedSize, orderedBytes float64
	packageBytes              map[*Package]float64
	// isProbe is set until the rate is measured. probeDeltaBytes and probePackageBytes then replace the ordered window.
	isProbe                            bool
	probeDeltaBytes, probePackageBytes float64
}

func (p *Planner) newWindows(now time.Time) *windows {
	var missingDeltaBytes float64
	for _, part := range p.iterateParts {
		if part.isAssigned {
			missingDeltaBytes += float64(part.MissingDeltaBytes)
		}
	}
	rate := p.estimateRate(now)
	size := max(minWindowSize, rate*windowDuration.Seconds())
	w := &windows{
		remainingBytes: map[bool]float64{true: size, false: size}, packageBytes: map[*Package]float64{},
		orderedSize: max(minOrderedWindowSize, rate*orderedWindowDuration.Seconds(),
			missingDeltaBytes/orderedStageCount),
		isProbe: !p.Network.IsMeasured(now), probeDeltaBytes: probeSize,
		probePackageBytes: probeSize + p.Network.peakRate*windowDuration.Seconds(),
	}
	// The timeouts of deltas without a source must not run in series.
	if p.hasStalled = p.hasStalled || p.Network.measureStall(now) > orderedWindowDuration; p.hasStalled {
		w.orderedSize = math.Inf(1)
	}
	return w
}

// admitOrdered reports whether byteCount more bytes of pkg may be requested, and then counts them.
func (w *windows) admitOrdered(pkg *Package, byteCount int64) bool {
	previous, maxCharge := w.packageBytes[pkg], maxPackageShare*w.orderedSize
	if max(w.orderedBytes, previous) >= w.orderedSize {
		return false
	}
	w.packageBytes[pkg] += float64(byteCount)
	w.orderedBytes += min(w.packageBytes[pkg], maxCharge) - min(previous, maxCharge)
	return true
}

// admitDelta reports whether there is room for the delta of the assigned part.
func (w *windows) admitDelta(pkg *Package, part *Part) bool {
	switch {
	case w.remainingBytes[pkg.IsAwaited] <= 0:
		return false
	case !pkg.IsAwaited || pkg.MinimizesBytes:
		return true
	case pkg.IsIndivisible:
		// Its rebuild is short, so its order does not matter. It precedes whole packages.
		w.admitOrdered(pkg, part.MissingDeltaBytes)
		return true
	case w.isProbe:
		w.probeDeltaBytes -= float64(part.DeltaSize)
		return w.probeDeltaBytes >= 0
	default:
		return w.admitOrdered(pkg, part.MissingDeltaBytes)
	}
}

// admitPackage reports whether there is room for the missing bytes of the unassigned part.
func (w *windows) admitPackage(pkg *Package, part *Part) bool {
	if w.isProbe {
		w.probePackageBytes -= float64(part.MissingBytes)
		return w.probePackageBytes+float64(part.MissingBytes) > 0
	}
	return w.remainingBytes[pkg.IsAwaited] > 0 && w.admitOrdered(pkg, part.MissingBytes)
}

// countWindowBytes returns the room that the requested delta of part takes. A delta that counts in full until its end
// keeps later ones from delaying it. The order of plain packages does not matter, and their ends would idle the link.
func (pkg *Package) countWindowBytes(part *Part) int64 {
	if pkg.IsIndivisible {
		return part.MissingDeltaBytes
	}
	return part.DeltaSize
}

func (p *Planner) needsBaseProbe(pkg *Package) bool {
	return p.baseSuccessCount == 0 && pkg.IsBaseUnverified && pkg.IsAwaited && !pkg.MinimizesBytes
}

// selectBaseProbe returns the one package that may request its deltas although it needs a probe, or nil.
func (p *Planner) selectBaseProbe() *Package {
	for pkg, part := range p.iterateParts {
		if p.needsBaseProbe(pkg) && part.isAssigned {
			return pkg
		}
	}
	return nil
}

// selectRequests fills the window with the deltas of the assigned parts, and then with the other parts from the
// end of the queue.
func (p *Planner) selectRequests(now time.Time) {
	w := p.newWindows(now)
	p.requestDeltas(w)
	p.requestPackages(w, now)
}

// requestDeltas requests only the first deltas until the processor's speed is known, if the network has other work.
func (p *Planner) requestDeltas(w *windows) {
	var unassignedBytes int64
	for _, part := range p.iterateParts {
		if part.Request = RequestNothing; part.IsNeeded() && !part.isAssigned {
			unassignedBytes += part.MissingBytes
		}
	}
	remainingCost := time.Duration(math.MaxInt64)
	if unassignedBytes >= minWindowSize/8 && !p.publishedSpeed.isMeasured() && !p.plainSpeed.isMeasured() {
		remainingCost = time.Duration(p.WorkerCount) * unmeasuredLookahead
	}
	requestedCosts, baseProbe := map[*Package]time.Duration{}, p.selectBaseProbe()
	for pkg, part := range p.iterateParts {
		if !part.isAssigned {
			continue
		}
		ignoresWindow := p.hasDeltaFailure && (pkg.MinimizesBytes || !pkg.IsAwaited)
		awaitsProbe := p.needsBaseProbe(pkg) && pkg != baseProbe && !pkg.BlocksReader
		isInWindow := !awaitsProbe && requestedCosts[pkg] < time.Duration(p.WorkerCount)*packageLookahead &&
			(remainingCost > 0 && w.admitDelta(pkg, part) || pkg.BlocksReader || ignoresWindow)
		if part.MissingDeltaBytes > 0 && isInWindow {
			part.Request = RequestDelta
			requestedCosts[pkg] += part.Cost * time.Duration(1+part.ExtraWorkerCount)
			if !ignoresWindow {
				w.remainingBytes[pkg.IsAwaited] -= float64(pkg.countWindowBytes(part))
			}
		}
		remainingCost -= part.Cost
	}
}

// requestPackages also sets [Package.ProcessingTime].
func (p *Planner) requestPackages(w *windows, now time.Time) {
	var processorSeconds float64
	for _, pkg := range slices.Backward(p.queue) {
		hasRequest := false
		for _, partIndex := range slices.Backward(pkg.partOrder) {
			switch part := &pkg.Parts[partIndex]; {
			case part.isAssigned:
				processorSeconds += p.predictSeconds(pkg, part, now) * float64(1+part.ExtraWorkerCount)
			case !part.IsNeeded():
			case part.State == Failed:
				part.Request = RequestPackage
			case w.admitPackage(pkg, part), pkg.BlocksReader && !hasRequest:
				hasRequest = true
				part.Request = RequestPackage
				w.remainingBytes[pkg.IsAwaited] -= float64(part.MissingBytes)
			}
		}
		pkg.ProcessingTime = time.Duration(processorSeconds / float64(p.WorkerCount) * float64(time.Second))
	}
}
