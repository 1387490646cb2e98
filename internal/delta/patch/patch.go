// Package patch codes uncompressed data, the target, as its difference from a base.
//
// The target alternates between copies and gaps. A copy takes bytes from the base and edits some of them, mostly
// addresses that have moved. A gap consists of the LZMA tokens that the target's own xz encoder chose. So generation
// needs no compressor, and the hints need not describe those tokens again.
package patch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

// ErrInvalid reports a patch that refers to bytes outside its target or exceeds a limit.
var ErrInvalid = errors.New("invalid patch")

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

// Run describes the LZMA tokens of Length bytes of the target: one match at Distance, or one of the cases below.
type Run struct {
	Length, Distance uint32
}

const (
	// DistanceLiterals marks a run of tokens of one byte each.
	DistanceLiterals = 0
	// DistanceUnknown marks a run whose tokens the patch does not contain.
	DistanceUnknown = 1<<32 - 1
)

// Coder encodes or decodes a sequence of targets, which share its adaptive models.
type Coder struct {
	// skips holds the numbers of copied bytes between unexpected edits. It is a stream of its own because the encoder
	// knows each number only after the decoder has needed it.
	main, skips *entropy.Coder
	// output is the target as far as it has been reconstructed, and zero beyond. The encoder maintains it too.
	output []byte
	runs   []Run
	edits  editModel
	gaps   gapModel

	// Only the encoder has the target and its remaining tokens.
	target []byte
	tokens []xz.Token
}

// NewEncoder returns a coder for Encode and Finish. It is valid until memory is freed.
func NewEncoder(memory *arena.Arena, totalTargetSize int) *Coder {
	return &Coder{main: entropy.NewEncoder(), skips: entropy.NewEncoder(), edits: newEditModel(memory, totalTargetSize)}
}

// NewDecoder returns a coder for Decode. It is valid until memory is freed.
func NewDecoder(memory *arena.Arena, totalTargetSize int, encoded []byte) (*Coder, error) {
	skipsSize, length := binary.Uvarint(encoded)
	if length <= 0 || skipsSize > uint64(len(encoded)-length) {
		return nil, fmt.Errorf("%w: skip stream of %d bytes in %d", ErrInvalid, skipsSize, len(encoded))
	}
	c := &Coder{
		skips: entropy.NewDecoder(encoded[length:][:skipsSize]),
		main:  entropy.NewDecoder(encoded[length:][skipsSize:]),
		edits: newEditModel(memory, totalTargetSize),
	}
	c.codeSkip()
	return c, nil
}

// Finish returns the patch of all encoded targets.
func (c *Coder) Finish() []byte {
	c.codeSkip()
	skips := c.skips.Finish()
	return append(append(binary.AppendUvarint(nil, uint64(len(skips))), skips...), c.main.Finish()...)
}

// Encode appends target to the patch. The copies must come from [SelectCopies] for the same tokens. Encode appends
// the target's first runs to runs, up to its capacity.
func (c *Coder) Encode(runs []Run, base io.ReaderAt, target []byte, tokens []xz.Token, copies []Copy) ([]Run, error) {
	var memory arena.Arena
	defer memory.Free()
	c.output, c.runs = arena.Allocate[byte](&memory, len(target)), runs
	c.target, c.tokens = target, tokens
	err := c.codeTarget(base, copies)
	return c.runs, err
}

// Decode fills output with the next target, and appends the same runs as Encode.
func (c *Coder) Decode(runs []Run, base io.ReaderAt, output []byte) ([]Run, error) {
	clear(output)
	c.output, c.runs = output, runs
	err := c.codeTarget(base, nil)
	return c.runs, err
}

func (c *Coder) codeTarget(base io.ReaderAt, copies []Copy) error {
	c.main.SelectContexts(copyCountField, 0, 0, 0, 0, 0, entropy.CountBits(len(c.output)))
	copyCount := c.main.CodeNumber(len(copies))
	if copyCount > min(maxCopyCount, len(c.output)) {
		return fmt.Errorf("%w: %d copies for %d bytes", ErrInvalid, copyCount, len(c.output))
	}
	var memory arena.Arena
	defer memory.Free()
	if c.main.IsDecoder() {
		copies = arena.Allocate[Copy](&memory, copyCount)
	}
	if err := c.codeCopies(copies); err != nil {
		return err
	}
	c.edits.startTarget(copies)
	c.gaps = gapModel{history: xz.NewHistory()}
	position := 0
	for _, next := range copies {
		if err := c.codeGap(position, int(next.Position)); err != nil {
			return err
		}
		position = next.end()
		if count, err := base.ReadAt(c.output[next.Position:position], int64(next.Source)); count < int(next.Length) {
			if errors.Is(err, io.EOF) {
				return fmt.Errorf("%w: copy %+v exceeds the base", ErrInvalid, next)
			}
			return err
		}
		c.codeEdits(next)
		c.appendRun(int(next.Length), DistanceUnknown)
	}
	return c.codeGap(position, len(c.output))
}

// codeCopies codes each copy's source relative to the nearest of the recent alignments.
func (c *Coder) codeCopies(copies []Copy) error {
	var recentShifts [8]int32
	var position, gapBits, lengthBits, changeBits, indexes int
	for copyIndex, next := range copies {
		shift := next.Source - next.Position
		index := findNearest(recentShifts[:], shift)
		c.main.SelectContexts(shiftIndexField, 0, indexes&7, indexes&0o777, lengthBits, changeBits<<3|indexes&7,
			gapBits)
		index = c.main.CodeTree(0, index, 3)
		indexes = indexes<<3&0o7770 | index

		c.main.SelectContexts(shiftField, 0, index, indexes&0o777, lengthBits<<3|index, changeBits<<3|index, gapBits)
		change := shift - recentShifts[index]
		if c.main.CodeFlag(0, change == 0) {
			change = 0
		} else {
			change = c.main.CodeSigned(change)
		}
		shift = recentShifts[index] + change
		changeBits = countMagnitudeBits(change)
		if changeBits > 8 {
			index = len(recentShifts) - 1
		}
		copy(recentShifts[1:], recentShifts[:index])
		recentShifts[0] = shift

		c.main.SelectContexts(gapLengthField, 0, gapBits, lengthBits, changeBits<<3|indexes&7, indexes&0o777,
			changeBits)
		gap := c.main.CodeNumber(int(next.Position) - position)
		gapBits = entropy.CountBits(gap)
		c.main.SelectContexts(copyLengthField, 0, gapBits, lengthBits, changeBits<<3|indexes&7, indexes&0o777,
			changeBits)
		length := c.main.CodeNumber(int(next.Length))
		lengthBits = entropy.CountBits(length)

		remaining := len(c.output) - copyMargin - position
		next = Copy{int32(position + gap), int32(position+gap) + shift, int32(length)}
		if gap > remaining || length < 1 || length > remaining-gap || next.Position < copyMargin || next.Source < 0 {
			return fmt.Errorf("%w: copy %+v in a target of %d bytes", ErrInvalid, next, len(c.output))
		}
		copies[copyIndex] = next
		position = next.end()
	}
	return nil
}

func countMagnitudeBits(value int32) int { return entropy.CountBits(int(max(value, -value))) }

// findNearest returns the index of the first candidate whose difference from value has the fewest bits.
func findNearest(candidates []int32, value int32) int {
	best := 0
	for index, candidate := range candidates {
		if countMagnitudeBits(value-candidate) < countMagnitudeBits(value-candidates[best]) {
			best = index
		}
	}
	return best
}

// appendRun records that length bytes have been coded, and consumes the encoder's tokens for them.
func (c *Coder) appendRun(length int, distance uint32) {
	for remaining := length; remaining > 0 && len(c.tokens) > 0; c.tokens = c.tokens[1:] {
		remaining -= int(c.tokens[0].Length)
	}
	count := len(c.runs)
	switch isMatch := distance != DistanceLiterals && distance != DistanceUnknown; {
	case count == cap(c.runs):
	case count > 0 && !isMatch && c.runs[count-1].Distance == distance:
		c.runs[count-1].Length += uint32(length)
	default:
		c.runs = append(c.runs, Run{uint32(length), distance})
	}
}
