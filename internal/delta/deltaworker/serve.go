package deltaworker

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/delta/plainform"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// firstDescriptor is the descriptor of the first file that a parent passes.
const firstDescriptor = 3

// worker is the state of the child. It closes nothing, because the process ends with its task.
type worker struct {
	task
	output *os.File
	// base is nil unless HasBaseFile is set.
	base   *io.SectionReader
	inputs []*io.SectionReader

	responseMutex sync.Mutex
}

// Serve is the main function of the child. The process must exit when it returns.
func Serve(ctx context.Context) error {
	requests := json.NewDecoder(os.Stdin)
	var w worker
	if err := requests.Decode(&w.task); err != nil {
		return fmt.Errorf("read the task: %w", err)
	}
	if err := w.openFiles(); err != nil {
		return err
	}
	lowerPriority(w.IsBackground)
	exitErrors := make(chan error, 2)
	go func() { exitErrors <- watchMemory(ctx, w.computeMemoryLimit()) }()
	go func() { exitErrors <- w.serveRequests(ctx, requests) }()
	return <-exitErrors
}

func (w *worker) openFiles() error {
	w.output = os.NewFile(firstDescriptor, "output")
	for fileIndex := 1; fileIndex < w.FileCount; fileIndex++ {
		input, err := newFileReader(os.NewFile(uintptr(firstDescriptor+fileIndex), "input"))
		if err != nil {
			return err
		}
		if fileIndex == 1 && w.HasBaseFile {
			w.base = input
		} else {
			w.inputs = append(w.inputs, input)
		}
	}
	if len(w.inputs) == 0 {
		return fmt.Errorf("the task has no input among its %d files", w.FileCount)
	}
	return nil
}

func newFileReader(file *os.File) (*io.SectionReader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(file, 0, info.Size()), nil
}

// serveRequests returns when requests ends, without waiting for the work that it has started.
func (w *worker) serveRequests(ctx context.Context, requests *json.Decoder) error {
	if w.TargetHash != nil {
		go func() { w.sendResult(0, w.generateDelta(ctx)) }()
	}
	bases := w.listBases()
	for {
		var partIndex int
		if err := requests.Decode(&partIndex); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read a part index: %w", err)
		}
		go func() { w.sendResult(partIndex, w.rebuildPart(ctx, partIndex, bases)) }()
	}
}

func (w *worker) sendResult(partIndex int, err error) {
	result := Result{PartIndex: partIndex, IsUnsupported: errors.Is(err, delta.ErrUnsupported)}
	if err != nil {
		result.Error = err.Error()
	}
	w.responseMutex.Lock()
	defer w.responseMutex.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(result) // Without a parent, standard input ends too.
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
	for _, input := range w.inputs[:len(w.inputs)-1] {
		step, err := delta.Open(input, input.Size())
		if err != nil {
			return nil, err
		}
		if base, err = delta.NewPatchedBase(step, base, w.ScratchDirectory); err != nil {
			return nil, err
		}
	}
	return base, nil
}

func (w *worker) rebuildPart(ctx context.Context, partIndex int, bases []openBaseFunc) error {
	input := w.inputs[len(w.inputs)-1]
	last, err := delta.Open(input, input.Size())
	if err != nil {
		return err
	}
	if partIndex < 0 || partIndex >= len(last.Parts) {
		return fmt.Errorf("part index %d is outside the %d parts of the delta", partIndex, len(last.Parts))
	}
	err = delta.ErrBaseMismatch
	for _, openBase := range bases {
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
	if err := delta.Generate(ctx, output, w.base, w.inputs[0], w.ThreadCount); err != nil {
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
	if err := generated.Rebuild(ctx, form, base, rebuilt, w.ThreadCount); err != nil {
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
