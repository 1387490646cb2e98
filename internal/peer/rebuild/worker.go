package rebuild

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"pkgswarm/internal/delta/deltaworker"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/peer/rebuild/planner"
)

// A process hangs if it reports no part for minWorkerTimeout, and for workerTimeoutFactor times the cost of each
// running part. minWorkerTimeout is below the timeout of the gateway.
const (
	minWorkerTimeout    = 75 * time.Second
	workerTimeoutFactor = 20
)

var errNoScratchSpace = errors.New("too little scratch space")

// worker is the process of a job and its files. The zero value has not started.
type worker struct {
	deltaworker.Rebuild
	process *deltaworker.Process
	results <-chan deltaworker.Result
	// startTime is when the first process started. progressTime is when a part last started or ended.
	startTime, progressTime time.Time
	// scratchBytes is the disk space that is reserved for process, and outputBytes that for Output.
	scratchBytes, outputBytes int64
	// startedParts is the set of the indexes of the parts that process has received.
	startedParts map[int]bool
	// unstoredBytes maps the index of a piece that is not stored to the number of its bytes that Output holds.
	unstoredBytes map[int]int64
}

// countWrittenBytes returns the disk space of Output, which is sparse and grows while parts run.
func (w *worker) countWrittenBytes() int64 {
	const blockSize = 512
	info, err := w.Output.Stat()
	if err != nil {
		return 0 // Output is nil.
	}
	return info.Sys().(*syscall.Stat_t).Blocks * blockSize
}

// stopProcess ends the process and closes its inputs. Output remains, and a later part starts another process.
func (j *job) stopProcess() {
	w := &j.worker
	if w.process != nil {
		w.process.Close()
	}
	// Close accepts a nil file.
	for _, file := range append(w.Deltas, w.Base) {
		file.Close()
	}
	j.rebuilder.updateState(func() { j.rebuilder.scratchBytes -= w.scratchBytes })
	w.process, w.results, w.Deltas, w.Base, w.scratchBytes = nil, nil, nil, nil, 0
}

func (j *job) closeWorker() {
	j.stopProcess()
	j.worker.Output.Close()
	j.rebuilder.updateState(func() { j.rebuilder.scratchBytes -= j.worker.outputBytes })
}

// reserveScratchSpace fails unless the temporary files of all workers fit the disk. The size of the target stands for
// that of the other versions, which is not known in advance.
func (j *job) reserveScratchSpace() error {
	r := j.rebuilder
	uncompressedCount := int64(len(j.earlierDeltas))
	if j.worker.Base != nil {
		uncompressedCount++
	}
	size, outputBytes := j.sumDeltaSizes(), j.getOutputSize()-j.worker.outputBytes
	for _, part := range j.parts {
		size += uncompressedCount * part.PlainSize
	}
	capacity, err := r.config.Store.ReadScratchCapacity()
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if available := max(capacity-r.scratchBytes, 0); size+outputBytes > available {
		return fmt.Errorf("%w: the rebuild needs %d bytes, and %d are available",
			errNoScratchSpace, size+outputBytes, available)
	}
	r.scratchBytes += size + outputBytes
	j.worker.scratchBytes = size
	j.worker.outputBytes += outputBytes
	return nil
}

func (j *job) startWorker() (err error) {
	config, w := j.rebuilder.config, &j.worker
	if w.Output == nil {
		w.startTime, w.startedParts, w.unstoredBytes = time.Now(), map[int]bool{}, map[int]int64{}
		if w.Output, err = durable.CreateUnlinked(config.ScratchDirectory); err != nil {
			return err
		}
	}
	w.ScratchDirectory, w.MaxPartCount = config.ScratchDirectory, j.rebuilder.planner.WorkerCount
	w.IsBackground = !j.plan.IsAwaited
	if j.chain.isInstalled {
		w.RootDirectory = j.rebuilder.installed.findRootDirectory()
	}
	// The descriptor outlasts an eviction. A corrupt base fails the verification of the result.
	w.Base, err = os.Open(config.Store.FormatPath(j.chain.base))
	if err != nil && !j.chain.isInstalled {
		return err
	}
	if err := j.reserveScratchSpace(); err != nil {
		return err
	}
	for _, download := range j.listDeltas() {
		file, err := durable.CreateUnlinked(config.ScratchDirectory)
		if err != nil {
			return err
		}
		w.Deltas = append(w.Deltas, file)
		initialRange := download.wholeRange()
		if download == j.lastDelta {
			initialRange.Size = j.headerSize
		}
		err = errors.Join(file.Truncate(download.wholeRange().Size), download.copyRanges(file, initialRange))
		if err != nil {
			return err
		}
	}
	w.process, err = j.rebuilder.workers.Start(w.Rebuild)
	if err != nil {
		return err
	}
	w.results = w.process.Results
	return nil
}

// updateWorker starts the planned parts. It stops a process for which the plan has no further part, and fails if the
// process hangs.
func (j *job) updateWorker(parts []planner.Part) error {
	j.stopPreemptedProcess(parts)
	if err := j.startParts(parts); err != nil || j.worker.process == nil {
		return err
	}
	var timeout time.Duration
	hasNextPart := false
	for _, part := range parts {
		if part.State == planner.Running {
			timeout = max(timeout, minWorkerTimeout, workerTimeoutFactor*part.Cost)
		} else if part.State == planner.Pending && part.IsNeeded() {
			hasNextPart = hasNextPart || part.Request == planner.RequestDelta || part.MissingDeltaBytes == 0
		}
	}
	if timeout == 0 && !hasNextPart {
		j.stopProcess()
	}
	if timeout > 0 && time.Since(j.worker.progressTime) > timeout {
		return fmt.Errorf("%s finished no part within %v", deltaworker.CommandName, timeout)
	}
	return nil
}

// stopPreemptedProcess stops the process if the planner has returned one of its parts to Pending.
// Its unfinished parts then start again in a later process.
func (j *job) stopPreemptedProcess(parts []planner.Part) {
	for partIndex := range j.worker.startedParts {
		if parts[partIndex].State == planner.Pending {
			j.stopProcess()
			clear(j.worker.startedParts)
			return
		}
	}
}

// startParts passes the parts that the planner has started to the worker.
func (j *job) startParts(parts []planner.Part) error {
	w := &j.worker
	for partIndex, part := range j.parts {
		if parts[partIndex].State != planner.Running || w.startedParts[partIndex] {
			continue
		}
		if w.process == nil {
			if err := j.startWorker(); err != nil {
				return err
			}
		}
		if err := j.lastDelta.copyRanges(w.Deltas[len(w.Deltas)-1], listInputs(part)...); err != nil {
			return err
		}
		w.startedParts[partIndex], w.progressTime = true, time.Now()
		w.process.StartPart(partIndex)
		j.rebuilder.progressCount.Add(1)
	}
	return nil
}

// storeRebuiltPieces verifies and stores the pieces that rebuilt parts cover, if their hashes are known.
func (j *job) storeRebuiltPieces() error {
	if len(j.worker.unstoredBytes) == 0 || j.target.file.PieceHashes() == nil {
		return nil
	}
	var storedIndexes []int
	var storedBytes int64
	buffer := make([]byte, j.target.PieceSize())
	for pieceIndex, rebuiltLength := range j.worker.unstoredBytes {
		offset, length := j.target.PieceRange(pieceIndex)
		if j.target.file.HasPiece(pieceIndex) {
			delete(j.worker.unstoredBytes, pieceIndex)
			continue
		}
		if rebuiltLength < int64(length) {
			continue
		}
		if _, err := j.worker.Output.ReadAt(buffer[:length], offset); err != nil {
			return err
		}
		if err := j.target.file.WritePiece(pieceIndex, buffer[:length]); err != nil {
			return err
		}
		storedIndexes = append(storedIndexes, pieceIndex)
		storedBytes += int64(length)
	}
	if storedBytes > 0 {
		j.countRebuiltBytes(storedBytes)
		j.rebuilder.NotifyStored(j.target.Key, storedIndexes...)
	}
	return nil
}

// commitTarget completes the package, each part of which is stored or rebuilt.
func (j *job) commitTarget() error {
	// The piece hash list may have arrived since the last call.
	if err := j.storeRebuiltPieces(); err != nil {
		return err
	}
	if missingBytes := j.target.countMissingBytes(j.target.wholeRange()); missingBytes > 0 {
		if err := j.target.file.WriteAll(io.NewSectionReader(j.worker.Output, 0, j.target.Size)); err != nil {
			return err
		}
		j.countRebuiltBytes(missingBytes)
	}
	// The package's commit ends the fetches, so the deltas are committed first.
	for _, download := range j.listSegments() {
		if download.results != nil && download.countMissingBytes(download.wholeRange()) == 0 {
			_ = download.commitFile() // After a failure, this peer does not share the delta.
		}
	}
	return j.target.commitFile()
}

// countRebuiltBytes adds verified bytes to the statistics, before a client can see the package complete.
func (j *job) countRebuiltBytes(byteCount int64) {
	j.rebuiltBytes += byteCount
	savedBytes := j.rebuiltBytes
	for _, download := range j.listSegments() {
		savedBytes -= download.Size - download.countMissingBytes(download.wholeRange())
	}
	// A counter never decreases.
	increase := max(savedBytes-j.savedBytes, 0)
	j.savedBytes += increase
	j.rebuilder.updateState(func() {
		j.rebuilder.statistics.BytesRebuilt += byteCount
		j.rebuilder.statistics.BytesSaved += increase
	})
}
