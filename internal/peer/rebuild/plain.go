package rebuild

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/delta"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
	"pkgswarm/internal/peer/rebuild/planner"
)

// maxPlainCostShare of the published form's cost is the most that the plain form may cost. Otherwise, as with
// compressed kernel modules, the published form is better: the network can supply some of its parts.
const maxPlainCostShare = 0.6

// installationTimeout is the time within which dpkg is expected to install a plain package.
const installationTimeout = 15 * time.Minute

// minDivisibleCost is the cost below which the network could not help with a package anyway.
const minDivisibleCost = time.Second

// PlainFile is the verified plain form of a package, in an unnamed file.
type PlainFile struct {
	file      *os.File
	size      int64
	rebuilder *Rebuilder
}

// ReadAt implements [io.ReaderAt].
func (f *PlainFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.file.ReadAt(buffer, offset)
}

// Close deletes the file.
func (f *PlainFile) Close() {
	f.file.Close()
	f.rebuilder.updateState(func() { f.rebuilder.scratchBytes -= f.size })
}

type withoutDeltasKey struct{}

// WithoutDeltas returns a context with which [Rebuilder.Fetch] only downloads.
func WithoutDeltas(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutDeltasKey{}, true)
}

// FetchPlain returns the plain form of the package at location, which matches expected, if a rebuild yields that
// before the published file. Its deltas are then durable, so that a repetition needs no download.
// Otherwise it returns nil. The caller then fetches whatever is missing of the published file, [WithoutDeltas].
func (r *Rebuilder) FetchPlain(ctx context.Context, location index.Location, expected plainlist.Form) *PlainFile {
	return r.rebuildPackage(ctx, location, expected)
}

// waitForInstallation delays the prefetch of a package that apt has just received in the plain form. dpkg is about to
// replace its base, so a rebuild would end in a download. The prefetch is canceled once dpkg's status changes.
// The result is false if ctx has ended.
func (r *Rebuilder) waitForInstallation(ctx context.Context, contentHash index.Hash) bool {
	r.mutex.Lock()
	delay := time.Until(r.plainTimes[contentHash].Add(installationTimeout))
	r.mutex.Unlock()
	return delay <= 0 || notify.WaitForDelay(ctx, delay)
}

// selectForm switches to the published form unless header yields the expected plain form at a much lower cost.
func (j *job) selectForm(header *delta.Delta) error {
	var plainCost, publishedCost time.Duration
	for _, part := range header.Parts {
		plainCost += part.EstimateCost(delta.FormPlain)
		publishedCost += part.EstimateCost(delta.FormPublished)
	}
	isCostly := !j.isPlainOnly && plainCost.Seconds() > maxPlainCostShare*publishedCost.Seconds()
	if header.OutputSize(delta.FormPlain) != j.plain.Size || isCostly && plainCost > minDivisibleCost {
		return j.abandonPlainForm()
	}
	return nil
}

// abandonPlainForm discards the plain output, and continues with the published form. Failed parts stay so.
func (j *job) abandonPlainForm() error {
	if j.worker.Form != delta.FormPlain {
		return nil
	}
	if j.isPlainOnly {
		return errors.New("the plain form has failed, and the delta yields no other")
	}
	j.closeWorker()
	j.worker, j.lastDelta.needsHints = worker{}, true
	for _, download := range j.listSegments() {
		download.markEvictable()
		// A fetch keeps its first priority. The next one counts the longer rebuild, and so precedes whole parts.
		if download.countMissingBytes(download.wholeRange()) > 0 {
			_ = download.stopFetch() // A failure recurs in the next fetch.
		}
	}
	parts := j.describeParts()
	j.rebuilder.updateState(func() {
		for partIndex, part := range j.plan.Parts[:min(len(parts), len(j.plan.Parts))] {
			if part.State == planner.Failed {
				parts[partIndex].State = planner.Failed
			}
		}
		j.plan.Parts, j.plan.IsIndivisible = parts, false
		j.plan.MinimizesBytes = j.rebuilder.config.Mode == ModeAlways || j.targetError != nil
	})
	return nil
}

// finishPlainForm sets plainFile, once every part is rebuilt. If the output is wrong, the job continues with the
// published form, which the store verifies.
func (j *job) finishPlainForm() error {
	output, r := j.worker.Output, j.rebuilder
	hasher := sha256.New()
	_, err := io.CopyBuffer(hasher, io.NewSectionReader(output, 0, j.plain.Size), make([]byte, 256<<10))
	if actualHash := index.Hash(hasher.Sum(nil)); err == nil && actualHash != j.plain.SHA256 {
		err = fmt.Errorf("plain form: %w: expected %s, actual %s", index.ErrHashMismatch, j.plain.SHA256, actualHash)
	}
	for _, download := range j.listSegments() {
		if err == nil {
			err = download.retainFile()
		}
	}
	if err == nil && j.plan.HasLateDelta {
		err = r.config.LateDeltas.SaveResults()
	}
	if err != nil {
		j.reportFailure(err)
		return j.abandonPlainForm()
	}
	j.plainFile = &PlainFile{file: output, size: j.worker.outputBytes, rebuilder: r}
	j.worker.Output, j.worker.outputBytes = nil, 0
	j.countRebuiltBytes(j.target.Size)
	r.updateState(func() {
		r.statistics.PlainPackageTotal++
		maps.DeleteFunc(r.plainTimes, func(_ index.Hash, past time.Time) bool {
			return time.Since(past) > installationTimeout
		})
		r.plainTimes[j.target.SHA256] = time.Now()
	})
	return nil
}

// resumePlainForm makes a job whose deltas are stored use them, because an earlier one may have reported its result.
func (j *job) resumePlainForm() (err error) {
	for _, download := range j.listSegments() {
		if !j.rebuilder.config.Store.IsComplete(download.SHA256) {
			return nil
		}
	}
	for _, download := range j.listSegments() {
		err = errors.Join(err, download.acquireFile())
	}
	j.rebuilder.updateState(func() { j.plan.MinimizesBytes = true })
	return err
}
