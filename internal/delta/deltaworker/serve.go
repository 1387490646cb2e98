package deltaworker

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/delta/plainform"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// worker is the child's state for one task.
type worker struct {
	task
	parent *channel
	output *os.File
	// base is nil unless HasBaseFile is set.
	base    *io.SectionReader
	inputs  []*io.SectionReader
	bases   []openBaseFunc
	threads *delta.ThreadBudget

	// mutex guards resources, which the end of the task closes.
	mutex     sync.Mutex
	resources []io.Closer
}

// Serve is the main function of the child. The process must exit when it returns.
func Serve(ctx context.Context) error {
	parent, err := newChannel(os.Stdin)
	if err != nil {
		return err
	}
	var memoryLimit atomic.Int64
	memoryLimit.Store(math.MaxInt64)
	exitErrors := make(chan error, 2)
	go func() { exitErrors <- watchMemory(ctx, &memoryLimit) }()
	go func() { exitErrors <- serveRequests(ctx, parent, &memoryLimit) }()
	return <-exitErrors
}

// serveRequests returns when the parent closes its socket, without waiting for the work that it has started.
func serveRequests(ctx context.Context, parent *channel, memoryLimit *atomic.Int64) error {
	var w *worker
	for isFirst := true; ; isFirst = false {
		var next request
		files, err := parent.receiveMessage(&next)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("read a request: %w", err)
		case (next.Task == nil) == (w == nil):
			return errors.New("expected exactly one task before the other requests")
		case next.Task != nil:
			if isFirst {
				lowerPriority(next.Task.IsBackground)
			}
			memoryLimit.Store(next.Task.computeMemoryLimit())
			w = &worker{task: *next.Task, parent: parent, threads: delta.NewThreadBudget(1)}
			if err := w.startTask(ctx, files); err != nil {
				return err
			}
		case next.PartIndex != nil:
			go func(w *worker) { w.sendResult(*next.PartIndex, w.rebuildPart(ctx, *next.PartIndex)) }(w)
		case next.EndsTask:
			w.closeResources()
			w = nil
		default:
			w.threads.SetLimit(next.ThreadCount)
		}
	}
}

func (w *worker) startTask(ctx context.Context, files []*os.File) error {
	for fileIndex, file := range files {
		w.addResource(file)
		reader, err := newFileReader(file)
		switch {
		case err != nil:
			return err
		case fileIndex == 0:
			w.output = file
		case fileIndex == 1 && w.HasBaseFile:
			w.base = reader
		default:
			w.inputs = append(w.inputs, reader)
		}
	}
	if len(w.inputs) == 0 {
		return fmt.Errorf("the task has no input among its %d files", len(files))
	}
	w.bases = w.listBases()
	if w.TargetHash != nil {
		go func() { w.sendResult(0, w.generateDelta(ctx)) }()
	}
	return nil
}

func (w *worker) addResource(resource io.Closer) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.resources = append(w.resources, resource)
}

func (w *worker) closeResources() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, resource := range w.resources {
		resource.Close()
	}
}

func newFileReader(file *os.File) (*io.SectionReader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(file, 0, info.Size()), nil
}

func (w *worker) sendResult(partIndex int, err error) {
	result := Result{PartIndex: partIndex, IsUnsupported: errors.Is(err, delta.ErrUnsupported)}
	if err != nil {
		result.Error = fmt.Sprintf("%.*s", maxErrorLength, err)
	}
	_ = w.parent.sendMessage(result) // Without a parent, serveRequests ends too.
}

// openBaseFunc returns the same base on every call.
type openBaseFunc func() (delta.Base, error)

// listBases returns the bases of the last delta. The installed files come first, because they need no decompression.
func (w *worker) listBases() (bases []openBaseFunc) {
	if w.RootDirectory != "" {
		bases = append(bases, sync.OnceValues(func() (delta.Base, error) {
			return w.applyChain(delta.NewInstalledBase(w.RootDirectory))
		}))
	}
	if w.base != nil {
		bases = append(bases, sync.OnceValues(func() (delta.Base, error) {
			base, err := delta.NewPackageBase(w.base, w.ScratchDirectory)
			if err != nil {
				return nil, err
			}
			return w.applyChain(base)
		}))
	}
	return bases
}

// applyChain returns the files that all deltas but the last produce from base. It compresses none of them.
func (w *worker) applyChain(base delta.Base) (delta.Base, error) {
	w.addResource(base)
	for _, input := range w.inputs[:len(w.inputs)-1] {
		step, err := delta.Open(input, input.Size())
		if err != nil {
			return nil, err
		}
		step.Threads = w.threads
		if base, err = delta.NewPatchedBase(step, base, w.ScratchDirectory); err != nil {
			return nil, err
		}
		w.addResource(base)
	}
	return base, nil
}

func (w *worker) rebuildPart(ctx context.Context, partIndex int) error {
	input := w.inputs[len(w.inputs)-1]
	last, err := delta.Open(input, input.Size())
	if err != nil {
		return err
	}
	if partIndex < 0 || partIndex >= len(last.Parts) {
		return fmt.Errorf("part index %d is outside the %d parts of the delta", partIndex, len(last.Parts))
	}
	last.Threads, err = w.threads, delta.ErrBaseMismatch
	for _, openBase := range w.bases {
		var base delta.Base
		if base, err = openBase(); err != nil {
			continue
		}
		output := io.NewOffsetWriter(w.output, last.Parts[partIndex].Output(w.Form).Offset)
		if err = last.RebuildPart(ctx, partIndex, w.Form, base, output); err == nil {
			break
		}
	}
	return err
}

func (w *worker) generateDelta(ctx context.Context) error {
	output := bufio.NewWriter(w.output)
	if err := delta.Generate(ctx, output, w.base, w.inputs[0], w.MaxThreadCount); err != nil {
		return err
	}
	if err := output.Flush(); err != nil {
		return err
	}
	if err := w.verifyDelta(ctx); err != nil {
		return fmt.Errorf("verify the delta: %w", err)
	}
	return nil
}

func (w *worker) verifyDelta(ctx context.Context) error {
	encoded, err := newFileReader(w.output)
	if err != nil {
		return err
	}
	generated, openErr := delta.Open(encoded, encoded.Size())
	base, baseErr := delta.NewPackageBase(w.base, w.ScratchDirectory)
	rebuilt, createErr := durable.CreateUnlinked(w.ScratchDirectory)
	if err := errors.Join(openErr, baseErr, createErr); err != nil {
		return err
	}
	// A rebuild of the published form passes through the plain stream.
	form, expectedHash := delta.FormPublished, *w.TargetHash
	if generated.OutputSize(form) == 0 {
		form = delta.FormPlain
		if expectedHash, err = hashPlainForm(w.inputs[0], expectedHash); err != nil {
			return err
		}
	}
	if err := generated.Rebuild(ctx, form, base, rebuilt, w.MaxThreadCount); err != nil {
		return err
	}
	return verifyHash(rebuilt, expectedHash)
}

// hashPlainForm returns the hash of the plain form of deb, which must have publishedHash.
func hashPlainForm(deb *io.SectionReader, publishedHash index.Hash) (index.Hash, error) {
	hasher := sha256.New()
	err := errors.Join(verifyHash(deb, publishedHash), plainform.Write(hasher, deb))
	return index.Hash(hasher.Sum(nil)), err
}

func verifyHash(content io.Reader, expectedHash index.Hash) error {
	hasher := sha256.New()
	if _, err := io.Copy(hasher, content); err != nil {
		return err
	}
	if actualHash := index.Hash(hasher.Sum(nil)); actualHash != expectedHash {
		return fmt.Errorf("%w: expected %s, actual %s", index.ErrHashMismatch, expectedHash, actualHash)
	}
	return nil
}
