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
	"pkgswarm/internal/delta/deflate"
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
	causes := []error{
		xz.ErrInvalid, patch.ErrInvalid, hints.ErrInvalid, deflate.ErrInvalid, debian.ErrMalformed,
		plainform.ErrUnsupported, errInvalidField,
	}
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

// Rebuild writes form to output. It uses up to workerCount threads.
func (d *Delta) Rebuild(ctx context.Context, form Form, base Base, output io.WriterAt, workerCount int) error {
	parallel := *d
	parallel.Threads = NewThreadBudget(workerCount)
	return forEachPart(ctx, len(d.Parts), workerCount, func(ctx context.Context, partIndex int) error {
		offset := d.Parts[partIndex].Output(form).Offset
		return parallel.RebuildPart(ctx, partIndex, form, base, io.NewOffsetWriter(output, offset))
	})
}

// CheckPart returns an error wrapping [ErrBaseMismatch] if a file that the part needs is missing or has another size.
// It reads the start of the part's patch, and no content of the base.
func (d *Delta) CheckPart(partIndex int, base Base) error {
	m, err := d.readManifest(&d.Parts[partIndex])
	if err != nil {
		return err
	}
	return base.checkFiles(m.listRequiredFiles())
}

// RebuildPart writes the part's [Part.Output] range of form to output, and never more bytes than that. It returns
// an error wrapping [ErrBaseMismatch] before any output, or one wrapping [ErrCorrupt] at any time.
func (d *Delta) RebuildPart(ctx context.Context, partIndex int, form Form, base Base, output io.Writer) error {
	d.Threads.addBusy(1)
	defer d.Threads.addBusy(-1)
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
	var memory arena.Arena
	defer memory.Free()
	block, c, err := d.decodeBlock(ctx, &memory, partIndex, form, base)
	if err != nil {
		return err
	}
	if form == FormPlain {
		return part.writePlainOutput(output, block.plain)
	}

	checked := &checkedWriter{output: output, remaining: part.Target.Size}
	blockHints := hints.NewCoder(&memory, c.Coder, d.Version, len(block.plain))
	if err := c.compress(ctx, checked, blockHints, block); err != nil {
		return err
	}
	if checked.remaining != 0 || checked.checksum != c.codeChecksum(0) {
		return fmt.Errorf("%w: wrong size or checksum of the output", ErrCorrupt)
	}
	return nil
}

// decodeBlock returns the block of a part, and the decoder of its hints section if form needs that. Both are valid
// until memory is freed.
func (d *Delta) decodeBlock(ctx context.Context, memory *arena.Arena, partIndex int, form Form, base Base) (
	block plainTarget, c *compressor, _ error,
) {
	// patchMemory is freed before the block's match finder, the largest allocation, is needed.
	var patchMemory arena.Arena
	defer patchMemory.Free()
	patcher, err := d.openPatch(ctx, &patchMemory, partIndex, base)
	if err != nil {
		return block, nil, err
	}
	part := patcher.part
	block.plain = arena.Allocate[byte](memory, int(part.block.Size))
	if len(patcher.modules) == 0 && form == FormPublished {
		block.runs = allocateRuns(memory, len(block.plain))
	}
	if block.runs, err = patcher.decodeRemainder(ctx, block.runs, block.plain); err != nil {
		return block, nil, err
	}
	if slices.Contains(part.ListInputs(form), part.Hints) {
		encodedHints, err := d.readSection(arena.Allocate[byte](memory, int(part.Hints.Size)), part.Hints.Offset)
		if err != nil {
			return block, nil, err
		}
		c = newCompressor(entropy.NewDecoder(encodedHints))
	}
	return block, c, patcher.rebuildModules(ctx, block.plain, c)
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
