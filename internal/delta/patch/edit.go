package patch

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

const (
	skipLearningRate       = 70
	changeLearningRate     = 180
	residualLearningRate   = 100
	editedByteLearningRate = 170
	isEditedLearningRate   = 450
)

const (
	wordSize = 4
	// scanWindowSize is the distance from the last edit up to which the coder looks for candidates.
	scanWindowSize = 128
	// A pattern remains a candidate while at least one in scoreStep of its occurrences is edited.
	scoreStep = 5
	// maxResidualBits separates a moved address from bytes that were replaced.
	maxResidualBits = 26
	weightIndexBits = 13
	rowIndexBits    = 9
)

// The symbols of an edit. One below predictionCount is the index of the predicted change.
const (
	predictionCount = 7
	// changeResidual plus an index is a change near that prediction.
	changeResidual = predictionCount
	changeByte     = changeResidual + predictionCount
)

type editRows struct {
	// scores is nonzero for the byte patterns at which edits have recently occurred. Only at those candidate positions
	// does the patch code whether there is an edit. Any other edit is unexpected, and is located by a skip.
	scores [1 << 16]uint8

	isEditedByScore                                         [64][8]entropy.Weight
	isEditedByPattern, isEditedByIntervals, isEditedByValue [1 << weightIndexBits]entropy.Weight

	skipRows, jumpRows struct {
		bias                     entropy.NumberRows
		byLast, byOlder, byThird [33]entropy.NumberRows
	}

	changeByPredictions                                 [1 << 12]entropy.Row
	changeByPattern, changeBySymbols, changeByIntervals [1 << rowIndexBits]entropy.Row

	residualBySymbol, residualByLast [entropy.SymbolCount]entropy.NumberRows
	residualByPattern                [64]entropy.NumberRows
	residualByMagnitude              [33]entropy.NumberRows

	byteByPattern, byteByChange, byteByOld, byteByValue [256]entropy.ByteRows
}

// editModel predicts where copies differ from the base, and by how much. Most edits in machine code add to a 32-bit
// word the distance by which the address in it has moved. The model learns this without parsing any file format.
type editModel struct {
	// skip counts scanned bytes: in the encoder those since the last unexpected edit, negated, and in the decoder those
	// before the next one.
	skip int
	// skipBits and jumpBits hold the bit lengths of the last skips and jumps, five bits each.
	skipBits, jumpBits int

	recentChanges [2]int32
	// lastPosition is that of the last edit. intervals holds the last distances between edits, a byte each, and symbols
	// the ways in which they were coded, four bits each.
	lastPosition       int
	intervals, symbols int
}

func (c *Coder) codeSkip() {
	model := &c.edits
	rows, last := &c.skipRows, model.skipBits
	model.skip = int(c.skips.CodeUnsigned(skipLearningRate, uint32(-model.skip),
		&rows.bias, &rows.byLast[last&31], &rows.byOlder[last>>5&31], &rows.byThird[last>>10&31]) & (1<<31 - 1))
	model.skipBits = last<<5 | entropy.CountBits(model.skip)
	if !c.skips.IsDecoder() {
		model.skip = 0
	}
}

// hashPattern hashes the first two bytes of window, which may be an opcode, and the magnitude of the word after them.
func hashPattern(window uint64) uint16 {
	word := int32(window >> 16)
	return uint16(window) + uint16(bits.Len32(uint32(word^word>>31)|1)+3)>>2*0x9e37
}

func hashContext(context, indexBits int) uint32 {
	return uint32(context) * 0x9e3779b1 >> (32 - indexBits)
}

// codeEdits turns the bytes that were copied to the output into the target's. It scans for candidates only within
// scanWindowSize bytes of an edit. A jump passes the windows without one.
func (c *Coder) codeEdits(current Copy) {
	model := &c.edits
	position, end := int(current.Position), current.End()
	// Only the encoder knows nextEdit.
	nextEdit := -1
	for position < end {
		scanEnd := min(position+scanWindowSize, end)
		limit := position + min(max(model.skip, 0), scanEnd-position)
		if !c.main.IsDecoder() {
			if nextEdit < position {
				nextEdit = position + xz.CountCommonPrefix(c.output[position:end], c.target[position:])
			}
			limit = min(nextEdit, scanEnd)
		}
		found, isExpected := c.codeCandidates(current, position, min(limit+1, scanEnd), nextEdit)
		if !isExpected {
			found = limit
		}
		model.skip -= found - position + entropy.ToBit(isExpected)
		if found == scanEnd {
			position = c.codeJump(found, nextEdit, end)
			continue
		}
		if !isExpected {
			c.codeSkip()
		}
		position = found + c.codeEdit(current, found, isExpected)
	}
}

// codeCandidates codes for each candidate from position up to end whether it is edited, and returns the first that is.
func (c *Coder) codeCandidates(current Copy, position, end, nextEdit int) (editPosition int, isFound bool) {
	model, rows, shift := &c.edits, &c.editRows, current.Source-current.Position
	for windows := c.output[position-2 : end+5]; len(windows) >= 8; windows = windows[1:] {
		window := binary.LittleEndian.Uint64(windows)
		pattern := int(hashPattern(window))
		score := rows.scores[pattern]
		if score == 0 {
			continue
		}
		position = end + 7 - len(windows)
		address := locateAddress(position, shift, uint32(window>>16))
		coarse := c.displacements.findCoarse(address)
		hits := entropy.ToBit(coarse.isHit()) | entropy.ToBit(coarse.entry.amount == -shift)<<1 |
			entropy.ToBit(address-uint32(current.Source) < uint32(current.Length))<<2
		isEdited := c.main.CodeWithFourWeights(isEditedLearningRate, entropy.ToBit(position == nextEdit),
			&rows.isEditedByScore[min(score, 48+score>>4)&63][hits&7],
			&rows.isEditedByPattern[hashContext(pattern<<3|hits, weightIndexBits)],
			&rows.isEditedByIntervals[hashContext(model.intervals<<16+position-model.lastPosition, weightIndexBits)],
			&rows.isEditedByValue[hashContext(pattern<<8|int(byte(window>>16)), weightIndexBits)])
		if isEdited == 1 {
			return position, true
		}
		rows.scores[pattern] = score - 1
	}
	return end, false
}

// codeJump returns the start of the window that contains nextEdit, or end if the copy has no further edit.
func (c *Coder) codeJump(position, nextEdit, end int) int {
	if position == end {
		return end
	}
	model, rows := &c.edits, &c.jumpRows
	jump := uint32((1 + (nextEdit-position)/scanWindowSize) * entropy.ToBit(nextEdit < end))
	jump = c.main.CodeUnsigned(skipLearningRate, jump, &rows.bias, &rows.byLast[model.jumpBits&31],
		&rows.byOlder[model.jumpBits>>5&31], &rows.byThird[entropy.CountBits((end-position)/scanWindowSize)])
	model.jumpBits = model.jumpBits<<5 | entropy.CountBits(int(jump))&31
	if jump == 0 {
		return end
	}
	return int(min(int64(position)+int64(jump-1)*scanWindowSize, int64(end)))
}

// codeEdit codes the edit at position as one of the predicted changes of the word there, as the difference from one, or
// as a new byte. It returns the number of bytes that are then final.
func (c *Coder) codeEdit(current Copy, position int, isExpected bool) (length int) {
	model, shift := &c.edits, current.Source-current.Position
	window := binary.LittleEndian.Uint64(c.output[position-2 : position+6])
	pattern, word := int(hashPattern(window)), uint32(window>>16)
	c.scores[pattern] = uint8(min(int(c.scores[pattern])+scoreStep, 255))
	model.intervals = model.intervals<<8 | min(position-model.lastPosition, 255)
	model.lastPosition = position

	address, caches := locateAddress(position, shift, word), &c.displacements
	fine, coarse := caches.findFine(address), caches.findCoarse(address)
	value, absolute := caches.findValue(word), caches.findAbsolute(word)
	predictions := [predictionCount]int32{
		fine.predictChange(shift), value.predictChange(0), caches.findMapped(address).predictChange(shift),
		coarse.predictChange(shift), absolute.predictChange(0), model.recentChanges[0], model.recentChanges[1],
	}
	var change int32
	symbol := changeByte
	if position+wordSize <= current.End() {
		if !c.main.IsDecoder() {
			change = int32(binary.LittleEndian.Uint32(c.target[position:]) - word)
			symbol = selectChange(word, change, &predictions)
		}
		symbol = c.main.CodeSymbol(changeLearningRate, symbol,
			&c.changeByPredictions[describePredictions(&predictions)&0xfff],
			&c.changeByPattern[hashContext(pattern, rowIndexBits)],
			&c.changeBySymbols[model.symbols&0xff<<1|entropy.ToBit(isExpected)&1],
			&c.changeByIntervals[hashContext(model.intervals&0xffff, rowIndexBits)])
	}
	switch length = wordSize; {
	case symbol < changeResidual:
		change = predictions[symbol]
	case symbol < changeByte:
		prediction := predictions[symbol-changeResidual]
		change = prediction + c.main.CodeDifference(residualLearningRate, change-prediction,
			&c.residualBySymbol[symbol], &c.residualByPattern[hashContext(pattern, 6)],
			&c.residualByLast[model.symbols&15], &c.residualByMagnitude[entropy.CountMagnitudeBits(prediction)])
	default:
		change, length = c.codeEditedByte(position, pattern, predictions[1]), 1
	}
	binary.LittleEndian.PutUint32(c.output[position:], word+uint32(change))
	fine.store(change - shift)
	coarse.store(change - shift)
	value.store(change)
	absolute.store(change)
	older := model.recentChanges[entropy.ToBit(change == model.recentChanges[0])&1]
	model.recentChanges, model.symbols = [2]int32{change, older}, model.symbols<<4|symbol
	return length
}

// describePredictions returns 12 bits that tell which predictions exist and which agree.
func describePredictions(p *[predictionCount]int32) int {
	bit := entropy.ToBit
	return bit(p[0] != 0) | bit(p[1] != 0)<<1 | bit(p[2] != 0)<<2 | bit(p[3] != 0)<<3 | bit(p[4] != 0)<<4 |
		bit(p[0] == p[2])<<5 | bit(p[0] == p[3])<<6 | bit(p[2] == p[3])<<7 | bit(p[1] == p[4])<<8 |
		bit(p[1] == p[5])<<9 | bit(p[4] == p[5])<<10 | bit(p[3] == p[5])<<11
}

// selectChange returns the encoder's symbol for a change of word.
func selectChange(word uint32, change int32, predictions *[predictionCount]int32) int {
	if index := slices.Index(predictions[:], change); index >= 0 {
		return index
	}
	index := findNearest(predictions[:], change)
	if word^(word+uint32(change)) > 0xff && entropy.CountMagnitudeBits(change-predictions[index]) <= maxResidualBits {
		return changeResidual + index
	}
	return changeByte
}

// codeEditedByte returns the change of the byte at position. The lower half comes first, because it shows an alignment.
func (c *Coder) codeEditedByte(position, pattern int, predictedChange int32) int32 {
	oldByte := c.output[position]
	swapped := c.main.CodeByte(editedByteLearningRate, int(bits.RotateLeft8(byte(c.peekByte(position))-oldByte, 4)),
		&c.byteByPattern[hashContext(pattern, 8)], &c.byteByChange[byte(c.edits.recentChanges[0])],
		&c.byteByOld[oldByte], &c.byteByValue[byte(predictedChange)])
	return int32(oldByte+bits.RotateLeft8(byte(swapped), 4)) - int32(oldByte)
}
