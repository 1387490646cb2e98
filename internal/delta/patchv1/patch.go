// Package patchv1 decodes the patches of format version 1, which codes the copies, edits and gaps of package patch
// one bit at a time. Published deltas depend on every detail of it.
package patchv1

import (
	"errors"
	"fmt"
	"io"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/xz"
)

const (
	maxCopyCount = 1 << 20
	// copyMargin is the number of bytes at each end of a target that no copy covers, so that contexts stay within it.
	copyMargin = 8
)

var (
	copyCountField  = entropy.Field{ID: 1, LearningRate: 300}
	gapLengthField  = entropy.Field{ID: 2, LearningRate: 60}
	copyLengthField = entropy.Field{ID: 3, LearningRate: 60}
	shiftIndexField = entropy.Field{ID: 4, LearningRate: 60}
	shiftField      = entropy.Field{ID: 5, LearningRate: 60}
)

// Decoder decodes a sequence of targets, which share its adaptive models.
type Decoder struct {
	// skips holds the numbers of copied bytes between unexpected edits.
	main, skips *entropy.Coder
	// output is the target as far as it has been reconstructed, and zero beyond.
	output []byte
	runs   []patch.Run
	edits  editModel
	gaps   gapModel
}

// NewDecoder returns a decoder that is valid until memory is freed.
func NewDecoder(memory *arena.Arena, totalTargetSize int, encoded []byte) (*Decoder, error) {
	skips, main, err := patch.SplitStreams(encoded)
	if err != nil {
		return nil, err
	}
	d := &Decoder{skips: entropy.NewDecoder(skips), main: entropy.NewDecoder(main)}
	d.edits = newEditModel(memory, totalTargetSize)
	d.decodeSkip()
	return d, nil
}

// Decode fills output with the next target, and appends its first runs to runs, up to their capacity.
func (d *Decoder) Decode(runs []patch.Run, base io.ReaderAt, output []byte) ([]patch.Run, error) {
	clear(output)
	d.output, d.runs = output, runs
	err := d.decodeTarget(base)
	return d.runs, err
}

func (d *Decoder) decodeTarget(base io.ReaderAt) error {
	d.main.SelectContexts(copyCountField, 0, 0, 0, 0, 0, entropy.CountBits(len(d.output)))
	copyCount := d.main.CodeNumber(0)
	if copyCount > min(maxCopyCount, len(d.output)) {
		return fmt.Errorf("%w: %d copies for %d bytes", patch.ErrInvalid, copyCount, len(d.output))
	}
	var memory arena.Arena
	defer memory.Free()
	copies := arena.Allocate[patch.Copy](&memory, copyCount)
	if err := d.decodeCopies(copies); err != nil {
		return err
	}
	d.edits.startTarget(copies)
	d.gaps = gapModel{history: xz.NewHistory()}
	position := 0
	for _, next := range copies {
		if err := d.decodeGap(position, int(next.Position)); err != nil {
			return err
		}
		position = next.End()
		if count, err := base.ReadAt(d.output[next.Position:position], int64(next.Source)); count < int(next.Length) {
			if errors.Is(err, io.EOF) {
				return fmt.Errorf("%w: copy %+v exceeds the base", patch.ErrInvalid, next)
			}
			return err
		}
		d.decodeEdits(next)
		d.runs = patch.AppendRun(d.runs, int(next.Length), patch.DistanceUnknown)
	}
	return d.decodeGap(position, len(d.output))
}

// decodeCopies decodes each copy's source relative to one of the recent alignments.
func (d *Decoder) decodeCopies(copies []patch.Copy) error {
	var recentShifts [8]int32
	var position, gapBits, lengthBits, changeBits, indexes int
	for copyIndex := range copies {
		d.main.SelectContexts(shiftIndexField, 0, indexes&7, indexes&0o777, lengthBits, changeBits<<3|indexes&7,
			gapBits)
		index := d.main.CodeTree(0, 0, 3)
		indexes = indexes<<3&0o7770 | index

		d.main.SelectContexts(shiftField, 0, index, indexes&0o777, lengthBits<<3|index, changeBits<<3|index, gapBits)
		var change int32
		if !d.main.CodeFlag(0, false) {
			change = d.main.CodeSigned(0)
		}
		shift := recentShifts[index] + change
		changeBits = entropy.CountMagnitudeBits(change)
		if changeBits > 8 {
			index = len(recentShifts) - 1
		}
		copy(recentShifts[1:], recentShifts[:index])
		recentShifts[0] = shift

		d.main.SelectContexts(gapLengthField, 0, gapBits, lengthBits, changeBits<<3|indexes&7, indexes&0o777,
			changeBits)
		gap := d.main.CodeNumber(0)
		gapBits = entropy.CountBits(gap)
		d.main.SelectContexts(copyLengthField, 0, gapBits, lengthBits, changeBits<<3|indexes&7, indexes&0o777,
			changeBits)
		length := d.main.CodeNumber(0)
		lengthBits = entropy.CountBits(length)

		remaining := len(d.output) - copyMargin - position
		next := patch.Copy{Position: int32(position + gap), Source: int32(position+gap) + shift, Length: int32(length)}
		if gap > remaining || length < 1 || length > remaining-gap || next.Position < copyMargin || next.Source < 0 {
			return fmt.Errorf("%w: copy %+v in a target of %d bytes", patch.ErrInvalid, next, len(d.output))
		}
		copies[copyIndex] = next
		position = next.End()
	}
	return nil
}
