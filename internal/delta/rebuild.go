package delta

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/hints"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/plainform"
	"pkgswarm/internal/delta/xz"
	"pkgswarm/internal/format/debian"
)

var errInvalidField = errors.New("invalid field")

// classifyError wraps an error about malformed data in sentinel, which tells whose data it was, unless it has been
// classified already. I/O errors and nil pass unchanged.
func classifyError(err, sentinel error) error {
	isCause := func(cause error) bool { return errors.Is(err, cause) }
	causes := []error{xz.ErrInvalid, patch.ErrInvalid, hints.ErrInvalid, debian.ErrMalformed, errInvalidField}
	isMalformed := slices.ContainsFunc(causes, isCause)
	if isMalformed && !slices.ContainsFunc([]error{ErrUnsupported, ErrCorrupt, ErrBaseMismatch}, isCause) {
		return fmt.Errorf("%w: %w", sentinel, err)
	}
	return err
}

// forEachPart calls visit for each index below partCount, on up to workerCount goroutines, until the first error.
func forEachPart(ctx context.Context, partCount, workerCount int, visit func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(workerCount, 1))
	for partIndex := range partCount {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return visit(ctx, partIndex)
		})
	}
	return group.Wait()
}

// Rebuild writes form to output. It rebuilds up to workerCount parts at once.
func (d *Delta) Rebuild(ctx context.Context, form Form, base Base, output io.WriterAt, workerCount int) error {
	return forEachPart(ctx, len(d.Parts), workerCount, func(ctx context.Context, partIndex int) error {
		offset := d.Parts[partIndex].Output(form).Offset
		return d.RebuildPart(ctx, partIndex, form, base, io.NewOffsetWriter(output, offset))
	})
}

// CheckPart returns an error wrapping [ErrBaseMismatch] if a file that the part needs is missing or has another size.
// It reads the start of the part's patch, and no content of the base.
func (d *Delta) CheckPart(partIndex int, base Base) error {
	m, err := d.readManifest(&d.Parts[partIndex])
	if err != nil {
		return err
	}
	return base.checkFiles(m.files)
}

// RebuildPart writes the part's [Part.Output] range of form to output, and never more bytes than that. It returns
// an error wrapping [ErrBaseMismatch] before any output, or one wrapping [ErrCorrupt] at any time.
func (d *Delta) RebuildPart(ctx context.Context, partIndex int, form Form, base Base, output io.Writer) error {
	if err := d.rebuildPart(ctx, partIndex, form, base, output); err != nil {
		return fmt.Errorf("rebuild part %d: %w", partIndex, classifyError(err, ErrCorrupt))
	}
	return nil
}

func (d *Delta) rebuildPart(ctx context.Context, partIndex int, form Form, base Base, output io.Writer) error {
	part := &d.Parts[partIndex]
	if part.Output(form).Size == 0 {
		return fmt.Errorf("%w: the delta does not yield form %d", ErrUnsupported, form)
	}
	// patchMemory is freed before the block's match finder, the largest allocation, is needed.
	var memory, patchMemory arena.Arena
	defer memory.Free()
	defer patchMemory.Free()
	patcher, err := d.openPatch(ctx, &patchMemory, partIndex, base)
	if err != nil {
		return err
	}
	block := plainTarget{plain: arena.Allocate[byte](&memory, int(part.block.Size))}
	if len(patcher.modules) == 0 && form == FormPublished {
		block.runs = allocateRuns(&memory, len(block.plain))
	}
	block.runs, err = patcher.decodeRemainder(block.runs, block.plain)
	if err != nil {
		return err
	}
	if len(patcher.modules) == 0 && form == FormPlain {
		return part.writePlainOutput(output, block.plain)
	}
	encodedHints, err := d.readSection(arena.Allocate[byte](&memory, int(part.Hints.Size)), part.Hints.Offset)
	if err != nil {
		return err
	}
	c := &compressor{fieldCoder: fieldCoder{Coder: entropy.NewDecoder(encodedHints)}}
	if len(patcher.modules) > 0 {
		maxSize, _ := patcher.findMaxModuleSizes()
		moduleHints := hints.NewCoder(&patchMemory, c.Coder, maxSize)
		err := patcher.decodeModules(ctx, func(current module, target plainTarget) error {
			window := &windowWriter{window: block.plain, offset: current.Offset - part.block.Offset}
			return c.compress(ctx, &checkedWriter{output: window, remaining: current.Size}, moduleHints, target)
		})
		if err != nil {
			return err
		}
	}
	patchMemory.Free()
	if form == FormPlain {
		return part.writePlainOutput(output, block.plain)
	}

	checked := &checkedWriter{output: output, remaining: part.Target.Size}
	if err := c.compress(ctx, checked, hints.NewCoder(&memory, c.Coder, len(block.plain)), block); err != nil {
		return err
	}
	if checked.remaining != 0 || checked.checksum != c.codeChecksum(0) {
		return fmt.Errorf("%w: wrong size or checksum of the output", ErrCorrupt)
	}
	return nil
}

func (p *Part) writePlainOutput(output io.Writer, block []byte) error {
	padding := bytes.Repeat([]byte{plainform.PaddingByte}, int(p.plainOutput.Size)-len(p.plainPrefix)-len(block))
	for _, data := range [][]byte{p.plainPrefix, block, padding} {
		if _, err := output.Write(data); err != nil {
			return err
		}
	}
	return nil
}

// checkedWriter computes the checksum of its output, and refuses more than the remaining bytes.
type checkedWriter struct {
	output    io.Writer
	remaining int64
	checksum  uint32
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	if int64(len(data)) > w.remaining {
		return 0, fmt.Errorf("%w: output exceeds its declared size", errInvalidField)
	}
	w.remaining -= int64(len(data))
	w.checksum = crc32.Update(w.checksum, checksumTable, data)
	return w.output.Write(data)
}

// windowWriter writes to window from offset on, and drops the bytes outside it.
type windowWriter struct {
	window []byte
	offset int64
}

func (w *windowWriter) Write(data []byte) (int, error) {
	written, window := Range{w.offset, int64(len(data))}, Range{Size: int64(len(w.window))}
	if visible := written.intersect(window); visible.Size > 0 {
		copy(visible.slice(w.window), window.intersect(written).slice(data))
	}
	w.offset = written.End()
	return len(data), nil
}

func (d *Delta) readManifest(part *Part) (*manifest, error) {
	encoded, err := d.readSection(make([]byte, part.manifestSize), part.Patch.Offset)
	if err != nil {
		return nil, err
	}
	m := &manifest{}
	return m, classifyError(m.code(entropy.NewDecoder(encoded), part), ErrCorrupt)
}

// patcher decodes the targets of one part's patch: first the remainder, then the modules.
type patcher struct {
	*manifest
	block   Range
	base    Base
	decoder *patch.Coder
}

func (d *Delta) openPatch(ctx context.Context, memory *arena.Arena, partIndex int, base Base) (*patcher, error) {
	part := &d.Parts[partIndex]
	m, err := d.readManifest(part)
	if err != nil {
		return nil, err
	}
	if err := base.prepareFiles(ctx, m.files); err != nil {
		return nil, err
	}
	buffer := arena.Allocate[byte](memory, int(part.Patch.Size-part.manifestSize))
	encoded, err := d.readSection(buffer, part.Patch.Offset+part.manifestSize)
	if err != nil {
		return nil, err
	}
	decoder, err := patch.NewDecoder(memory, int(part.PlainSize), encoded)
	return &patcher{m, part.block, base, decoder}, err
}

func (p *patcher) decodeTarget(runs []patch.Run, base io.ReaderAt, plain []byte, checksum uint32) ([]patch.Run, error) {
	runs, err := p.decoder.Decode(runs, base, plain)
	// The patch has passed its checksum, but the base's bytes are contexts of its model. So an edited base can also
	// make it undecodable.
	if err == nil && crc32.Checksum(plain, checksumTable) != checksum {
		err = fmt.Errorf("%w: wrong checksum of the patched content", ErrBaseMismatch)
	}
	return runs, classifyError(err, ErrBaseMismatch)
}

// decodeRemainder fills plain with the block, except for the ranges of modules.
func (p *patcher) decodeRemainder(runs []patch.Run, plain []byte) ([]patch.Run, error) {
	image := newImageReader(p.base, p.manifest)
	defer image.closeFiles()
	ranges, size := p.listRemainder(p.block)
	runs, err := p.decodeTarget(runs, image, plain[:size], p.remainderChecksum)
	for _, piece := range slices.Backward(ranges[1:]) {
		size -= int(piece.Size)
		copy(piece.slice(plain), plain[size:])
	}
	return runs, err
}

// decodeModules calls visit with each uncompressed module, which is valid during the call.
func (p *patcher) decodeModules(ctx context.Context, visit func(module, plainTarget) error) error {
	var memory arena.Arena
	defer memory.Free()
	maxSize, maxBaseSize := p.findMaxModuleSizes()
	plainBuffer, baseBuffer := arena.Allocate[byte](&memory, maxSize), arena.Allocate[byte](&memory, maxBaseSize)
	runBuffer := allocateRuns(&memory, maxSize)
	for _, current := range p.modules {
		if err := ctx.Err(); err != nil {
			return err
		}
		file := p.files[current.fileIndex]
		plain, base := plainBuffer[:current.plainSize], baseBuffer[:current.basePlainSize]
		if err := readModule(ctx, base, p.base, file); err != nil {
			return fmt.Errorf("read %s: %w", file.path, err)
		}
		runs, err := p.decodeTarget(runBuffer, bytes.NewReader(base), plain, current.checksum)
		if err != nil {
			return fmt.Errorf("patch %s: %w", file.path, err)
		}
		if err := visit(current, plainTarget{plain: plain, runs: runs}); err != nil {
			return err
		}
	}
	return nil
}
