package patch

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
)

const (
	copyIndexBits = 20
	maxCopyCount  = 1 << copyIndexBits
	// copyMargin is the number of bytes at each end of a target that no copy covers, so that contexts stay within it.
	copyMargin = 8

	// One read of the base serves the copies within maxJointReadSize bytes, unless they are more than maxReadSpacing
	// apart or that long. A system call costs as much as copying maxReadSpacing bytes.
	maxJointReadSize = 256 << 10
	maxReadSpacing   = 8 << 10
)

const copyLearningRate = 80

type copyRows struct {
	copyCount                          entropy.NumberRows
	choiceBias                         entropy.Row
	choiceByChoices                    [256]entropy.Row
	choiceByLength, choiceByChange     [17]entropy.Row
	shiftChange, gapLength, copyLength struct {
		bias                      entropy.NumberRows
		byGap, byLength, byChange [17]entropy.NumberRows
	}
}

// Copy states that Length bytes of the target at Position resemble those of the base at Source.
type Copy struct {
	Position, Source, Length int32
}

// End returns the position after the copy.
func (c Copy) End() int   { return int(c.Position + c.Length) }
func (c Copy) shift() int { return int(c.Source - c.Position) }

func (c Copy) sourceEnd() int64 { return int64(c.Source) + int64(c.Length) }

// codeCopies codes the list of copies, and each source relative to the nearest of the recent alignments.
func (c *Coder) codeCopies(copies []Copy) ([]Copy, error) {
	countRows := &c.copyCount
	copyCount := c.main.CodeUnsigned(copyLearningRate, uint32(len(copies)), countRows, countRows, countRows, countRows)
	if copyCount > uint32(min(maxCopyCount, len(c.output))) {
		return nil, fmt.Errorf("%w: %d copies for %d bytes", ErrInvalid, copyCount, len(c.output))
	}
	if c.main.IsDecoder() {
		copies = slices.Grow(c.copies[:0], int(copyCount))[:copyCount]
	}
	var recentShifts [8]int32
	// A class is half of a bit length.
	var position, gapClass, lengthClass, changeClass, choices int
	for copyIndex, next := range copies {
		// A choice is the index of a recent shift, and whether the copy has that very shift.
		shift := next.Source - next.Position
		index := findNearest(recentShifts[:], shift)
		choice := c.main.CodeSymbol(copyLearningRate, index<<1|entropy.ToBit(shift == recentShifts[index]),
			&c.choiceBias, &c.choiceByChoices[choices&0xff],
			&c.choiceByLength[lengthClass], &c.choiceByChange[changeClass])
		index, choices = choice>>1, choices<<4|choice
		var change int32
		if choice&1 == 0 {
			rows := &c.shiftChange
			change = c.main.CodeDifference(copyLearningRate, shift-recentShifts[index],
				&rows.bias, &rows.byGap[choice], &rows.byLength[lengthClass], &rows.byChange[changeClass])
		}
		shift = recentShifts[index] + change
		if changeClass = (entropy.CountMagnitudeBits(change) + 1) / 2; changeClass > 4 {
			index = len(recentShifts) - 1
		}
		copy(recentShifts[1:], recentShifts[:index])
		recentShifts[0] = shift

		rows := &c.gapLength
		gap := int64(c.main.CodeUnsigned(copyLearningRate, uint32(int(next.Position)-position),
			&rows.bias, &rows.byGap[gapClass], &rows.byLength[lengthClass], &rows.byChange[changeClass]))
		gapClass, rows = (entropy.CountBits(int(gap))+1)/2, &c.copyLength
		length := int64(c.main.CodeUnsigned(copyLearningRate, uint32(next.Length),
			&rows.bias, &rows.byGap[gapClass], &rows.byLength[lengthClass], &rows.byChange[changeClass]))
		lengthClass = (entropy.CountBits(int(length)) + 1) / 2

		start := int64(position) + gap
		next = Copy{int32(start), int32(start) + shift, int32(length)}
		if start < copyMargin || length < 1 || start+length > int64(len(c.output)-copyMargin) || next.Source < 0 {
			return nil, fmt.Errorf("%w: copy %+v in a target of %d bytes", ErrInvalid, next, len(c.output))
		}
		copies[copyIndex] = next
		position = next.End()
	}
	return copies, nil
}

// findNearest returns the index of the first candidate whose difference from value has the fewest bits.
func findNearest(candidates []int32, value int32) int {
	best := 0
	for index, candidate := range candidates {
		if entropy.CountMagnitudeBits(value-candidate) < entropy.CountMagnitudeBits(value-candidates[best]) {
			best = index
		}
	}
	return best
}

// readCopies fills the copies' ranges of the output from base. The decoder reads the base in ascending order, which
// saves system calls and seeks.
func (c *Coder) readCopies(memory *arena.Arena, base io.ReaderAt, copies []Copy) error {
	keys := arena.Allocate[uint64](memory, len(copies))
	for index, current := range copies {
		keys[index] = uint64(current.Source)<<copyIndexBits | uint64(index)
		// The contexts of a copy's last bytes include the bytes after it.
		clear(c.output[current.End():][:copyMargin])
	}
	if c.main.IsDecoder() {
		slices.Sort(keys)
	}
	for len(keys) > 0 {
		first := copies[keys[0]%maxCopyCount]
		start, end, count := int64(first.Source), first.sourceEnd(), 1
		for ; count < len(keys) && c.main.IsDecoder() && first.Length < maxReadSpacing; count++ {
			next := copies[keys[count]%maxCopyCount]
			if int64(next.Source) > end+maxReadSpacing || next.Length >= maxReadSpacing ||
				next.sourceEnd() > start+maxJointReadSize {
				break
			}
			end = max(end, next.sourceEnd())
		}
		buffer := c.output[first.Position:first.End()]
		if count > 1 {
			c.readBuffer = slices.Grow(c.readBuffer[:0], int(end-start))
			buffer = c.readBuffer[:end-start]
		}
		if readSize, err := base.ReadAt(buffer, start); readSize < len(buffer) {
			if errors.Is(err, io.EOF) {
				return fmt.Errorf("%w: copies up to offset %d exceed the base", ErrInvalid, end)
			}
			return err
		}
		for index := 0; count > 1 && index < count; index++ {
			current := copies[keys[index]%maxCopyCount]
			copy(c.output[current.Position:current.End()], buffer[int64(current.Source)-start:])
		}
		keys = keys[count:]
	}
	return nil
}
