package patchv1

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/patch"
)

var (
	skipField       = entropy.Field{ID: 12, LearningRate: 50}
	isEditedField   = entropy.Field{ID: 13, LearningRate: 220}
	predictionField = entropy.Field{ID: 14, LearningRate: 200}
	residualField   = entropy.Field{ID: 15, LearningRate: 100}
	editedByteField = entropy.Field{ID: 16, LearningRate: 250}
)

const (
	wordSize = 4
	// The sizes of the regions of the base whose displacement the model remembers, as powers of two.
	fineRegionBits   = 4
	mappedRegionBits = 7
	coarseRegionBits = 13

	// A pattern remains a candidate while at least one in scoreStep of its occurrences is edited.
	scoreStep = 8
)

// displacement tells how far the addresses of one region have moved.
type displacement struct {
	key    uint32
	amount int32
}

// editModel predicts where copies differ from the base, and by how much. Most edits in machine code add to a 32-bit
// word the distance by which the address in it has moved. The model learns this without parsing any file format.
type editModel struct {
	// scores is nonzero for the byte patterns at which edits have recently occurred. Only at those candidate positions
	// does the patch code whether there is an edit. Any other edit is unexpected, and is located by a skip.
	scores *[1 << 16]uint8
	// skip counts the copied bytes before the next unexpected edit.
	skip int
	// skipBits holds the bit lengths of the last skips, five bits each.
	skipBits int

	// displacements is a direct-mapped cache. salt separates the keys of different targets.
	displacements []displacement
	salt          uint32

	recentChanges [2]int32
	// lastPosition is that of the last edit. intervals holds the last distances between edits, a byte each, outcomes
	// the ways in which they were coded, four bits each, and flags the results at the last candidates.
	lastPosition               int
	intervals, outcomes, flags int
}

func newEditModel(memory *arena.Arena, totalTargetSize int) editModel {
	count := min(totalTargetSize/16+1, 1<<19)
	return editModel{scores: new([1 << 16]uint8), displacements: arena.Allocate[displacement](memory, count)}
}

// The key spaces of displacements. The first three are regions of the base to which a relative address points: fine
// and coarse ones learned from edits, and mapped ones known from the copies. The last two are keyed by the word itself,
// and by the word without its lowest byte.
const (
	fineSpace = iota
	mappedSpace
	coarseSpace
	valueSpace
	absoluteSpace
)

// slot is a lookup in the cache of displacements.
type slot struct {
	entry *displacement
	key   uint32
}

func (m *editModel) findSlot(space, region uint32) slot {
	key := (region + space*0x2545f491 + m.salt) * 0x9e3779b1
	return slot{&m.displacements[uint64(key)*uint64(len(m.displacements))>>32], key}
}

func (s slot) isHit() bool        { return s.entry.key == s.key }
func (s slot) store(amount int32) { *s.entry = displacement{s.key, amount} }

// startTarget records where the copies move each region of the base.
func (m *editModel) startTarget(copies []patch.Copy) {
	m.salt += 0x3c6ef35f
	m.lastPosition = 0
	for _, next := range copies {
		const half = 1 << (mappedRegionBits - 1)
		start := uint32(next.Source) + half
		for region := start >> mappedRegionBits; region < (start+uint32(next.Length))>>mappedRegionBits; region++ {
			m.findSlot(mappedSpace, region).store(next.Position - next.Source)
		}
	}
}

func (d *Decoder) decodeSkip() {
	model := &d.edits
	d.skips.SelectContexts(skipField, 0, 0, model.skipBits&31, model.skipBits&0x3de, model.skipBits>>5&31,
		model.skipBits&0x739c)
	model.skip = d.skips.CodeNumber(0)
	model.skipBits = model.skipBits<<5 | entropy.CountBits(model.skip)
}

// hashPattern hashes the two bytes before position, which may be an opcode, and the magnitude of the word there.
func hashPattern(data []byte, position int) uint16 {
	window := binary.LittleEndian.Uint64(data[position-2 : position+6])
	word := int32(window >> 16)
	return uint16(window) + uint16(bits.Len32(uint32(word^word>>31))+3)>>2*0x9e37
}

// decodeEdits turns the bytes that were copied to the output into the target's.
func (d *Decoder) decodeEdits(current patch.Copy) {
	model := &d.edits
	output, scores := d.output, model.scores
	position, end := int(current.Position), current.End()
	for position < end {
		nextEdit := position + min(model.skip, end-position)
		start := position
		for position < nextEdit && scores[hashPattern(output, position)] == 0 {
			position++
		}
		model.skip -= position - start
		if position < end {
			position += d.decodeCandidate(current, position)
		}
	}
}

// decodeCandidate decodes the edit at position, if there is one, and returns the number of bytes that are then final.
func (d *Decoder) decodeCandidate(current patch.Copy, position int) int {
	model := &d.edits
	pattern := hashPattern(d.output, position)
	score := &model.scores[pattern]
	word := binary.LittleEndian.Uint32(d.output[position:])
	shift := current.Source - current.Position
	// address is where in the base the word points, if it is relative to its own end.
	address := uint32(position+wordSize) + uint32(shift) + word
	coarse := model.findSlot(coarseSpace, address>>coarseRegionBits)
	absolute := model.findSlot(absoluteSpace, word>>8)
	value := model.findSlot(valueSpace, word)
	interval := min(position-model.lastPosition, 255)
	isInternal := address-uint32(current.Source) < uint32(current.Length)
	hits := entropy.ToBit(coarse.isHit()) | entropy.ToBit(coarse.entry.amount == -shift)<<1 |
		entropy.ToBit(absolute.isHit())<<2 | entropy.ToBit(value.isHit())<<3 | entropy.ToBit(isInternal)<<4
	if *score == 0 {
		d.decodeSkip()
		hits |= 1 << 5
	} else {
		model.skip--
		d.main.SelectContexts(isEditedField, int(pattern)<<5|hits, model.flags&0xff<<5|hits,
			model.intervals&0xffff<<8|interval, int(pattern)<<8|int(word&0xff),
			(entropy.CountBits(int(*score))<<5|entropy.CountBits(position-model.lastPosition))<<5|hits,
			int(pattern)<<8|int(d.output[position-3]))
		isEdited := d.main.CodeBit(0, 0)
		model.flags = model.flags<<1 | isEdited
		if isEdited == 0 {
			*score--
			return 1
		}
	}
	*score = uint8(min(int(*score)+scoreStep, 255))
	model.intervals = model.intervals<<8 | interval
	model.lastPosition = position

	fine := model.findSlot(fineSpace, address>>fineRegionBits)
	mapped := model.findSlot(mappedSpace, (address+1<<(mappedRegionBits-1))>>mappedRegionBits)
	predictions := [...]int32{
		fine.predictChange(shift), value.predictChange(0), mapped.predictChange(shift), coarse.predictChange(shift),
		absolute.predictChange(0), model.recentChanges[0], model.recentChanges[1],
	}
	length := d.decodeChange(position, current.End(), predictions[:], int(pattern), hits)
	change := int32(binary.LittleEndian.Uint32(d.output[position:]) - word)
	fine.store(change - shift)
	coarse.store(change - shift)
	value.store(change)
	absolute.store(change)
	if change != model.recentChanges[0] {
		model.recentChanges = [2]int32{change, model.recentChanges[0]}
	}
	return length
}

// predictChange returns the slot's amount plus shift, or zero for a miss.
func (s slot) predictChange(shift int32) int32 {
	return (s.entry.amount + shift) & -int32(entropy.ToBit(s.isHit()))
}

// decodeChange decodes an edit as one of the predicted changes of the word at position, as the difference from one, or
// as a new byte. It returns the number of bytes that are then final.
func (d *Decoder) decodeChange(position, end int, predictions []int32, pattern, hits int) int {
	model := &d.edits
	word := binary.LittleEndian.Uint32(d.output[position:])
	outcomes := model.outcomes
	model.outcomes <<= 4
	if position+wordSize <= end {
		// Bit i of present tells that prediction i exists, and of distinct that no earlier one has its value.
		present, distinct := 0, 0
		for index, prediction := range predictions {
			if prediction != 0 {
				present |= 1 << index
				distinct |= entropy.ToBit(!slices.Contains(predictions[:index], prediction)) << index
			}
		}
		d.main.SelectContexts(predictionField, present<<7|distinct, pattern<<6|hits, outcomes&0xfff,
			distinct<<4|outcomes&15, model.intervals&0xffff<<4|outcomes&15, pattern<<7|distinct)
		for ; distinct != 0; distinct &= distinct - 1 {
			index := bits.TrailingZeros(uint(distinct))
			if d.main.CodeFlag(uint8(index), false) {
				binary.LittleEndian.PutUint32(d.output[position:], word+uint32(predictions[index]))
				model.outcomes |= index + 2
				return wordSize
			}
		}
		if d.main.CodeFlag(7, false) {
			reference := min(d.main.CodeTree(8, 0, 3), len(predictions)-1)
			d.main.SelectContexts(residualField, 0, reference, pattern, outcomes&0xff, hits,
				entropy.CountMagnitudeBits(predictions[reference]))
			high := d.main.CodeSigned(0)
			residual := high<<4 | int32(d.main.CodeTree(entropy.EndNumberNode, 0, 4))
			binary.LittleEndian.PutUint32(d.output[position:], word+uint32(predictions[reference]+residual))
			model.outcomes |= 1
			return wordSize
		}
	}
	prefix := 1
	for range 2 {
		d.main.SelectContexts(editedByteField, pattern<<5|prefix, int(word&0xff)<<5|prefix,
			int(model.recentChanges[0]&0xff)<<5|prefix, (int(d.output[position-1])<<8|int(word&0xff))<<5|prefix,
			int(predictions[3]&0xff)<<5|prefix, int(predictions[1]&0xff)<<5|prefix)
		prefix = prefix<<4 | d.main.CodeTree(0, 0, 4)
	}
	d.output[position] += bits.RotateLeft8(uint8(prefix), 4)
	return 1
}
