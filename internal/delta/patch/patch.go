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

// models holds the rows and weights of all contexts. They are dense arrays, because rows that share a hash disturb each
// other, and small ones, because a cache miss costs more than a symbol. The functions that use them name the indexes.
type models struct {
	copyRows
	tokenRows
	literalRows
	matchRows
	editRows
	displacements displacementCaches
}

// Coder encodes or decodes a sequence of targets, which share its adaptive models.
type Coder struct {
	// skips holds the numbers of scanned bytes between unexpected edits. It is a stream of its own because the encoder
	// knows each number only after the decoder has needed it.
	main, skips entropy.RangeCoder
	*models
	// output holds the target as far as it has been reconstructed, and then the unedited bytes of the copies. The
	// encoder maintains it too.
	output []byte
	runs   []Run
	copies []Copy
	// readBuffer receives the reads of the base that serve several copies.
	readBuffer []byte
	edits      editModel
	gaps       gapModel

	// Only the encoder has the target and its remaining tokens.
	target []byte
	tokens []xz.Token
}

func newCoder(memory *arena.Arena, main, skips entropy.RangeCoder) *Coder {
	return &Coder{main: main, skips: skips, models: &arena.Allocate[models](memory, 1)[0]}
}

// NewEncoder returns a coder for Encode and Finish. It is valid until memory is freed.
func NewEncoder(memory *arena.Arena) *Coder {
	return newCoder(memory, entropy.NewRangeEncoder(), entropy.NewRangeEncoder())
}

// NewDecoder returns a coder for Decode. It is valid until memory is freed.
func NewDecoder(memory *arena.Arena, encoded []byte) (*Coder, error) {
	skips, main, err := SplitStreams(encoded)
	if err != nil {
		return nil, err
	}
	c := newCoder(memory, entropy.NewRangeDecoder(main), entropy.NewRangeDecoder(skips))
	c.codeSkip()
	return c, nil
}

// SplitStreams returns the two streams of an encoded patch.
func SplitStreams(encoded []byte) (skips, main []byte, _ error) {
	skipsSize, length := binary.Uvarint(encoded)
	if length <= 0 || skipsSize > uint64(len(encoded)-length) {
		return nil, nil, fmt.Errorf("%w: skip stream of %d bytes in %d", ErrInvalid, skipsSize, len(encoded))
	}
	return encoded[length:][:skipsSize], encoded[length:][skipsSize:], nil
}

// Finish returns the patch of all encoded targets.
func (c *Coder) Finish() []byte {
	c.codeSkip()
	skips := c.skips.Finish()
	return append(append(binary.AppendUvarint(nil, uint64(len(skips))), skips...), c.main.Finish()...)
}

// Encode appends target to the patch. The copies must come from [SelectCopies] for the same tokens, and each read of
// base is one of them. Encode appends the target's first runs to runs, up to its capacity.
func (c *Coder) Encode(runs []Run, base io.ReaderAt, target []byte, tokens []xz.Token, copies []Copy) ([]Run, error) {
	var memory arena.Arena
	defer memory.Free()
	c.output, c.runs = arena.Allocate[byte](&memory, len(target)), runs
	c.target, c.tokens = target, tokens
	err := c.codeTarget(&memory, base, copies)
	return c.runs, err
}

// Decode fills output with the next target, and appends the same runs as Encode.
func (c *Coder) Decode(runs []Run, base io.ReaderAt, output []byte) ([]Run, error) {
	var memory arena.Arena
	defer memory.Free()
	c.output, c.runs = output, runs
	err := c.codeTarget(&memory, base, nil)
	return c.runs, err
}

// Copies returns those of the last target. They are valid until the next one.
func (c *Coder) Copies() []Copy { return c.copies }

func (c *Coder) codeTarget(memory *arena.Arena, base io.ReaderAt, copies []Copy) error {
	copies, err := c.codeCopies(copies)
	if c.copies = copies; err != nil {
		return err
	}
	if err := c.readCopies(memory, base, copies); err != nil {
		return err
	}
	c.displacements.startTarget(copies)
	c.edits.lastPosition = 0
	c.gaps.startTarget()
	position := 0
	for _, next := range copies {
		if err := c.codeGap(position, int(next.Position)); err != nil {
			return err
		}
		position = next.End()
		c.codeEdits(next)
		c.appendRun(int(next.Length), DistanceUnknown)
	}
	return c.codeGap(position, len(c.output))
}

// appendRun records that length bytes have been coded, and consumes the encoder's tokens for them.
func (c *Coder) appendRun(length int, distance uint32) {
	for remaining := length; remaining > 0 && len(c.tokens) > 0; c.tokens = c.tokens[1:] {
		remaining -= int(c.tokens[0].Length)
	}
	c.runs = AppendRun(c.runs, length, distance)
}

// AppendRun appends a run to runs, or extends the last one, unless runs has reached its capacity.
func AppendRun(runs []Run, length int, distance uint32) []Run {
	count := len(runs)
	switch isMatch := distance != DistanceLiterals && distance != DistanceUnknown; {
	case count == cap(runs):
	case count > 0 && !isMatch && runs[count-1].Distance == distance:
		runs[count-1].Length += uint32(length)
	default:
		runs = append(runs, Run{uint32(length), distance})
	}
	return runs
}
