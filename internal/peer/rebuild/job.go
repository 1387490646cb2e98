package rebuild

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/delta"
	"pkgswarm/internal/delta/deltaworker"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
	"pkgswarm/internal/peer/rebuild/planner"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/demand"
)

const (
	// Until the delta's header arrives, the package counts as parts of typicalPartSize with typicalCompressionRatio.
	typicalPartSize         = 6 << 20
	typicalCompressionRatio = 4
	// headerRequestSize limits the request for a delta of several parts until its header has arrived. The pieces arrive
	// in any order, and only the header tells which parts are worth their deltas.
	headerRequestSize = 256 << 10
	// After streamingDelay, a rebuild downloads the piece hash list, so that it can store each part as it ends.
	// A shorter one is verified by the package's hash, and needs no source of the package.
	streamingDelay = 20 * time.Second
	// processingTimeDivisor scales the priority that a delta gains from the rebuilds that follow it. At full weight,
	// long upgrades delay the short ones by more than they gain.
	processingTimeDivisor = 4
	// A client's part with kernel modules gets two workers, which divide its duration by moduleSpeedup. It yields
	// nothing until its end, so two such parts at once would both be overtaken by the network.
	moduleSpeedup = 1.7
	// deltaProgressWeight is the share of a rebuild's progress that the download of its deltas makes.
	deltaProgressWeight = 0.4
)

// job fetches one package. The goroutine in run owns its fields, unless stated otherwise.
type job struct {
	rebuilder *Rebuilder
	chain     chain
	// plain is zero unless the client accepts that form. plainFile is set once the job has produced it.
	plain     plainlist.Form
	plainFile *PlainFile
	// cancel, done and planChanges are immutable.
	cancel            context.CancelFunc
	done, planChanges chan struct{}
	// The Rebuilder's mutex guards plan and wasActive, which is set if the last plan had work for the job.
	plan      planner.Package
	wasActive bool
	// needsPriority is set by each [Rebuilder.Prioritize] for the package.
	needsPriority atomic.Bool
	// doneBytes is the value of [Rebuilder.PollProgress].
	doneBytes atomic.Int64
	// The Rebuilder's mutex guards polledBytes, which has been the polled value of doneBytes since pollTime.
	polledBytes int64
	pollTime    time.Time

	target *partialDownload
	// lastDelta produces the target. earlierDeltas lead to its base, and are fetched whole.
	lastDelta     *deltaDownload
	earlierDeltas []*deltaDownload
	// parts describes each of plan.Parts. It is an estimate while headerSize is zero.
	parts      []delta.Part
	headerSize int64
	// isPlainOnly is set if the last delta cannot yield the published form.
	isPlainOnly bool
	worker      worker
	// targetError is the failure of the download of target, which is not repeated.
	targetError error
	hasFailure  bool
	// rebuiltBytes and savedBytes are the job's share of the statistics.
	rebuiltBytes, savedBytes int64
}

func newJob(r *Rebuilder, location index.Location, chain chain, plain plainlist.Form, cancel context.CancelFunc) *job {
	j := &job{
		rebuilder: r, chain: chain, plain: plain,
		cancel: cancel, done: make(chan struct{}), planChanges: make(chan struct{}, 1),
		target: &partialDownload{Location: location, rebuilder: r},
	}
	j.plan.MinimizesBytes, j.plan.IsBaseUnverified = r.config.Mode == ModeAlways, chain.isBaseUnverified
	plainSize := typicalCompressionRatio * location.Size
	if plain.Size > 0 {
		j.worker.Form, j.plan.IsIndivisible, plainSize = delta.FormPlain, true, plain.Size
	}
	var deltas []*deltaDownload
	for _, step := range chain.deltas {
		j.plan.HasLateDelta = j.plan.HasLateDelta || step.Key == index.DeriveLateKey(step.SHA256)
		download := newDeltaDownload(r, step, plain.Size == 0)
		download.needsSupplement = chain.lacksOptionalFiles
		deltas = append(deltas, download)
	}
	j.earlierDeltas, j.lastDelta = deltas[:len(deltas)-1], deltas[len(deltas)-1]
	j.lastDelta.needsHints = plain.Size == 0
	j.plan.DeltaRatio = float64(j.sumDeltaSizes()) / float64(location.Size)
	if j.plan.IsDeltaPending = chain.isPending; chain.isPending {
		// All machines then download the same packages, the smallest first, and few are incomplete at the switch.
		j.plan.DeltaRatio = 1 + 1/float64(location.Size)
	}
	j.parts = estimateParts(j.lastDelta, location.Size, plainSize)
	return j
}

// divideRange returns the share at partIndex of partCount equal ones.
func divideRange(whole delta.Range, partIndex, partCount int64) delta.Range {
	start, end := whole.Size*partIndex/partCount, whole.Size*(partIndex+1)/partCount
	return delta.Range{Offset: whole.Offset + start, Size: end - start}
}

// estimateParts returns the parts that stand for those of last until its header arrives.
func estimateParts(last *deltaDownload, targetSize, plainSize int64) (parts []delta.Part) {
	patch := delta.Range{Size: last.patch.Size}
	hints := delta.Range{Offset: patch.End(), Size: last.hints.Size}
	supplement := delta.Range{Offset: hints.End(), Size: last.supplement.Size}
	partCount := 1 + targetSize/typicalPartSize
	for partIndex := range partCount {
		parts = append(parts, delta.Part{
			Target: divideRange(delta.Range{Size: targetSize}, partIndex, partCount),
			Patch:  divideRange(patch, partIndex, partCount), Hints: divideRange(hints, partIndex, partCount),
			Supplement: divideRange(supplement, partIndex, partCount), PlainSize: plainSize / partCount,
		})
	}
	return parts
}

func (j *job) sumDeltaSizes() (size int64) {
	for _, segment := range j.listSegments() {
		size += segment.Size
	}
	return size
}

// run returns nil when the package is complete or plainFile is set.
// After an error the caller downloads the missing pieces.
func (j *job) run(ctx context.Context) error {
	defer j.closeWorker()
	defer func() {
		for _, download := range append(j.listSegments(), j.target) {
			download.close()
		}
	}()
	if err := j.target.acquireFile(); err != nil {
		return err
	}
	if j.plain.Size > 0 {
		if err := j.resumePlainForm(); err != nil {
			return err
		}
	}
	j.publishProgress(true)
	// No plan concerns a package that has all its pieces and lacks only its commit.
	notify.SendSignal(j.planChanges)
	for !j.target.file.IsComplete() && j.plainFile == nil {
		var err error
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-j.planChanges:
		case result, isRunning := <-j.worker.results:
			err = j.handleResult(result, isRunning)
		}
		if err == nil {
			err = j.advance(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// advance reports the progress to the planner, and carries out its last plan.
func (j *job) advance(ctx context.Context) error {
	for _, download := range j.listSegments() {
		if err := download.pollError(); err != nil {
			if ctx.Err() == nil {
				j.rebuilder.updateState(j.rebuilder.planner.RecordDeltaFailure)
			}
			return err
		}
	}
	if err := j.target.pollError(); err != nil {
		j.targetError = err
		j.rebuilder.updateState(func() { j.plan.MinimizesBytes = true })
	}
	hasNewParts, err := j.readHeader()
	if err := errors.Join(err, j.storeRebuiltPieces()); err != nil {
		return err
	}
	parts := j.publishProgress(hasNewParts)
	j.updateDoneBytes(parts)
	isNeeded := slices.ContainsFunc(parts, planner.Part.IsNeeded)
	switch isPlain := j.worker.Form == delta.FormPlain; {
	case isPlain && slices.ContainsFunc(parts, func(part planner.Part) bool { return part.State == planner.Failed }):
		return j.abandonPlainForm()
	case isPlain && !isNeeded && j.target.countMissingBytes(j.target.wholeRange()) > 0:
		return j.finishPlainForm()
	case !isNeeded:
		return j.commitTarget()
	}
	if hasNewParts {
		// The requests stay as they are until the new parts have a plan.
		return nil
	}
	err = errors.Join(j.updateRequests(ctx, parts), j.updateWorker(parts))
	if errors.Is(err, errNoScratchSpace) && j.worker.Form == delta.FormPlain {
		return j.abandonPlainForm()
	}
	if j.needsPriority.Swap(false) {
		for _, download := range append(j.listSegments(), j.target) {
			download.prioritizeRequest()
		}
	}
	return err
}

// readHeader replaces the estimated parts once the header of the last delta has arrived.
func (j *job) readHeader() (hasNewParts bool, _ error) {
	patch := j.lastDelta.patch
	if j.headerSize > 0 || patch.file == nil || !patch.file.HasPiece(0) {
		return false, nil
	}
	header, err := delta.Open(patch.file.NewReader(), j.lastDelta.wholeRange().Size)
	switch {
	case errors.Is(err, store.ErrMissing):
		return false, nil
	case err != nil:
		return false, err
	case header.TargetSize == 0 && j.worker.Form == delta.FormPlain:
		// The delta yields no published form. These ranges serve only to count the missing bytes.
		for partIndex := range header.Parts {
			part := &header.Parts[partIndex]
			part.Target = divideRange(j.target.wholeRange(), int64(partIndex), int64(len(header.Parts)))
		}
		j.isPlainOnly = true
	case header.TargetSize != j.target.Size:
		return false, fmt.Errorf("size of the delta's target: expected %d, actual %d", j.target.Size, header.TargetSize)
	}
	j.parts, j.headerSize = header.Parts, header.HeaderSize
	return true, j.selectForm(header)
}

// describeParts counts the missing bytes of each part. Every part waits for the header and the earlier deltas, and
// is charged an equal share of the latter.
func (j *job) describeParts() (parts []planner.Part) {
	var sharedSize, sharedMissingBytes int64
	for _, download := range j.earlierDeltas {
		neededBytes, missingBytes := download.countBytes(download.wholeRange())
		sharedSize, sharedMissingBytes = sharedSize+neededBytes, sharedMissingBytes+missingBytes
	}
	if j.headerSize == 0 {
		sharedMissingBytes++
	}
	partCount := int64(len(j.parts))
	missingShare := (sharedMissingBytes + partCount - 1) / partCount
	// The plain form needs every part until the last byte of the published file has arrived.
	var minMissingBytes int64
	if j.worker.Form == delta.FormPlain {
		minMissingBytes = min(j.target.countMissingBytes(j.target.wholeRange()), 1)
	}
	for _, part := range j.parts {
		// An intermediate version is only patched.
		patch := delta.Part{Patch: delta.Range{Size: sharedSize / partCount}}
		patch.PlainSize = int64(len(j.earlierDeltas)) * part.PlainSize
		cost := part.EstimateCost(j.worker.Form)
		if sharedSize > 0 {
			cost += patch.EstimateCost(delta.FormPlain)
		}
		var extraWorkerCount int
		if part.HasModuleGroups() && j.plan.IsAwaited && j.rebuilder.planner.WorkerCount > 1 {
			extraWorkerCount, cost = 1, time.Duration(float64(cost)/moduleSpeedup)
		}
		neededBytes, missingBytes := j.lastDelta.countBytes(listInputs(part)...)
		parts = append(parts, planner.Part{
			Size:              part.Target.Size,
			MissingBytes:      max(j.target.countMissingBytes(part.Target), minMissingBytes),
			DeltaSize:         neededBytes + sharedSize/partCount,
			MissingDeltaBytes: missingBytes + missingShare,
			Cost:              cost,
			ExtraWorkerCount:  extraWorkerCount,
		})
	}
	return parts
}

// publishProgress passes the missing bytes to the planner, and returns a copy of the planned parts.
func (j *job) publishProgress(hasNewParts bool) []planner.Part {
	current := j.describeParts()
	hasDeltaSource := !slices.ContainsFunc(j.listSegments(), func(download *partialDownload) bool {
		return !j.rebuilder.HasPeerSource(download.Key) && download.countMissingBytes(download.wholeRange()) > 0
	})
	j.rebuilder.mutex.Lock()
	defer j.rebuilder.mutex.Unlock()
	j.plan.HasDeltaSource = hasDeltaSource
	needsPlan := hasNewParts
	if hasNewParts {
		j.plan.Parts = current
	}
	for partIndex, part := range current {
		planned := &j.plan.Parts[partIndex]
		if planned.MissingBytes == part.MissingBytes && planned.MissingDeltaBytes == part.MissingDeltaBytes {
			continue
		}
		j.rebuilder.progressCount.Add(1)
		needsPlan = needsPlan || part.MissingBytes == 0 || part.MissingDeltaBytes == 0 && planned.MissingDeltaBytes > 0
		planned.MissingBytes, planned.MissingDeltaBytes = part.MissingBytes, part.MissingDeltaBytes
	}
	if needsPlan {
		notify.SendSignal(j.rebuilder.planRequests)
	}
	return slices.Clone(j.plan.Parts)
}

func (j *job) getOutputSize() int64 {
	if j.worker.Form == delta.FormPlain {
		return j.plain.Size
	}
	return j.target.Size
}

// updateDoneBytes counts the stored bytes in full, and the others by the received deltas and the worker's output.
func (j *job) updateDoneBytes(parts []planner.Part) {
	var missingBytes, deltaSize, missingDeltaBytes float64
	for _, part := range parts {
		missingBytes += float64(part.MissingBytes)
		deltaSize += float64(part.DeltaSize)
		missingDeltaBytes += float64(part.MissingDeltaBytes)
	}
	deltaShare := max(1-missingDeltaBytes/deltaSize, 0)
	outputShare := min(float64(j.worker.countWrittenBytes())/float64(j.getOutputSize()), 1)
	doneShare := deltaProgressWeight*deltaShare + (1-deltaProgressWeight)*outputShare
	if doneBytes := j.target.Size - int64(missingBytes*(1-doneShare)); doneBytes > j.doneBytes.Load() {
		j.doneBytes.Store(doneBytes)
		j.rebuilder.progressCount.Add(1)
	}
}

func (j *job) updateRequests(ctx context.Context, parts []planner.Part) (err error) {
	var deltaRanges, targetRanges []delta.Range
	for partIndex, part := range j.parts {
		switch parts[partIndex].Request {
		case planner.RequestDelta:
			deltaRanges = append(deltaRanges, listInputs(part)...)
		case planner.RequestPackage:
			targetRanges = append(targetRanges, part.Target)
		case planner.RequestNothing:
		}
		if (parts[partIndex].State == planner.Failed || j.chain.isPending) && j.targetError != nil {
			return j.targetError
		}
	}
	if j.worker.Form == delta.FormPlain && len(targetRanges) > 0 {
		targetRanges = []delta.Range{j.target.wholeRange()}
	}
	j.rebuilder.mutex.Lock()
	deltaContext := demand.WithProcessingTime(ctx, j.plan.ProcessingTime/processingTimeDivisor)
	isDeltaOverdue := j.plan.IsDeltaOverdue
	j.rebuilder.mutex.Unlock()
	firstByte := delta.Range{Size: 1}
	if len(deltaRanges) > 0 {
		if j.headerSize == 0 && len(j.parts) > 1 {
			deltaRanges = []delta.Range{{Size: headerRequestSize}}
		}
		deltaRanges = append(deltaRanges, firstByte)
		for _, download := range j.earlierDeltas {
			err = errors.Join(err,
				download.requestRanges(deltaContext, []delta.Range{download.wholeRange()}, j.planChanges))
		}
	}
	if !isDeltaOverdue {
		err = errors.Join(err, j.lastDelta.requestRanges(deltaContext, deltaRanges, j.planChanges))
	}
	if j.worker.Form == delta.FormPublished && j.worker.Output != nil &&
		time.Since(j.worker.startTime) > streamingDelay {
		// The piece hash list arrives with any piece.
		targetRanges = append(targetRanges, firstByte)
	}
	if len(targetRanges) == 0 || j.targetError != nil {
		// The tracker must not count on this peer to fetch the package.
		_ = j.target.stopFetch()
		return err
	}
	return errors.Join(err, j.target.requestRanges(ctx, targetRanges, j.planChanges))
}

func (j *job) handleResult(result deltaworker.Result, isRunning bool) error {
	if !isRunning {
		return j.worker.process.Kill()
	}
	j.worker.progressTime = time.Now()
	if result.Error != "" {
		j.reportFailure(fmt.Errorf("part %d: %s", result.PartIndex, result.Error))
		j.rebuilder.updateState(func() { j.rebuilder.planner.FailPart(&j.plan, result.PartIndex) })
		return nil
	}
	if j.worker.Form == delta.FormPublished {
		for pieceIndex, overlap := range j.target.iteratePieces(j.parts[result.PartIndex].Target) {
			j.worker.unstoredBytes[pieceIndex] += overlap
		}
	}
	if j.isLastNeededPart(result.PartIndex) {
		// The plan gives the core to another package now, which would otherwise have to start a process.
		j.stopProcess()
	}
	j.rebuilder.progressCount.Add(1)
	j.rebuilder.updateState(func() { j.rebuilder.planner.FinishPart(&j.plan, result.PartIndex, time.Now()) })
	return nil
}

func (j *job) isLastNeededPart(partIndex int) bool {
	j.rebuilder.mutex.Lock()
	defer j.rebuilder.mutex.Unlock()
	return !slices.ContainsFunc(j.plan.Parts[:partIndex], planner.Part.IsNeeded) &&
		!slices.ContainsFunc(j.plan.Parts[partIndex+1:], planner.Part.IsNeeded)
}

// reportFailure logs and counts the job's first failure.
func (j *job) reportFailure(err error) {
	if j.hasFailure {
		return
	}
	j.hasFailure = true
	j.rebuilder.config.Logger.Info("a delta is not usable, so the peer downloads instead",
		"path", j.target.Paths[0], "error", err)
	j.rebuilder.updateState(func() { j.rebuilder.statistics.FailureTotal++ })
}
