package patch

import (
	"math/bits"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

const (
	lengthLearningRate    = 160
	distanceLearningRate  = 65
	alignmentLearningRate = 45
	// A distance is near if it has up to nearBits above its four lowest bits.
	nearBits = 5
)

type matchRows struct {
	lengthBySymbols   [5][256]entropy.Row
	lengthByRemaining [33][8]entropy.Row
	lengthByPrevious  [2][256]entropy.Row
	lengthByLengths   [32 * 32]entropy.Row
	mediumLength      struct {
		bySymbol   [5]entropy.Row
		byLength   [32]entropy.Row
		byPosition [16]entropy.Row
		byPrevious [256]entropy.Row
	}
	longLength struct {
		bias       entropy.ByteRows
		bySymbol   [5]entropy.ByteRows
		byLength   [32]entropy.ByteRows
		byPosition [16]entropy.ByteRows
	}

	slotByLength   [33]entropy.Row
	slotBySlots    [256]entropy.Row
	slotByPrevious [2][256]entropy.Row
	slotBySymbols  [4][256]entropy.Row
	nearDistance   struct {
		bias               entropy.NumberRows
		byLength           [33]entropy.NumberRows
		byPrevious, bySlot [16]entropy.NumberRows
	}
	alignmentByHigh                      [1<<nearBits + 1]entropy.Row
	alignmentByPosition                  [16][33]entropy.Row
	alignmentByPrevious, alignmentByLast [256]entropy.Row
}

// codeMatch codes the length and the distance that symbol does not imply.
func (c *Coder) codeMatch(token xz.Token, symbol, position, end int, previous byte) (length int, distance uint32) {
	model := &c.gaps
	length = xz.MinMatchLength + symbol - tokenMatch
	if symbol < tokenMatch || symbol == tokenLongMatch {
		length = c.codeLength(int(token.Length), symbol, position, end, previous)
	}
	model.lengths = model.lengths<<5 | min(length, 20+entropy.CountBits(length))&31
	if symbol < tokenMatch {
		distance = model.history.Distances[symbol-tokenRepeat]
		model.history.Update(xz.KindRepeat+xz.Kind(symbol-tokenRepeat), distance)
		return length, distance
	}
	distance = c.codeDistance(token.Distance, min(length, 32), position, previous)
	model.history.Update(xz.KindMatch, distance)
	return length, distance
}

// codeLength codes the length of a repeat or a long match. The longest possible one has a symbol of its own.
func (c *Coder) codeLength(length, tokenSymbol, position, end int, previous byte) int {
	const symbolMedium, symbolLong, symbolMax = 13, 14, 15
	const firstLongExcess = symbolMedium + entropy.SymbolCount
	model, kind := &c.gaps, min(tokenSymbol-tokenRepeat, 4)
	minLength, maxLength := xz.MinMatchLength, min(end-position, xz.MaxMatchLength)
	if tokenSymbol == tokenLongMatch {
		minLength = minLongMatchLength
	}
	excess, symbol := length-minLength, symbolLong
	if length == maxLength {
		symbol = symbolMax
	} else if excess < firstLongExcess {
		symbol = min(excess, symbolMedium)
	}
	symbol = c.main.CodeSymbol(lengthLearningRate, symbol,
		&c.lengthBySymbols[kind][model.symbols&0xff],
		&c.lengthByRemaining[min(max(maxLength-minLength, 0), 32)][(position+minLength)&7],
		&c.lengthByPrevious[kind/4][previous],
		&c.lengthByLengths[model.lengths&0x3ff])
	switch symbol {
	case symbolMax:
		return maxLength
	case symbolMedium:
		rows := &c.mediumLength
		return minLength + symbolMedium + c.main.CodeSymbol(lengthLearningRate, excess-symbolMedium,
			&rows.bySymbol[kind], &rows.byLength[model.lengths&31],
			&rows.byPosition[(position+minLength)&15], &rows.byPrevious[previous])
	case symbolLong:
		rows := &c.longLength
		return minLength + firstLongExcess + c.main.CodeByte(lengthLearningRate, excess-firstLongExcess, &rows.bias,
			&rows.bySymbol[kind], &rows.byLength[model.lengths&31], &rows.byPosition[(position+minLength)&15])
	default:
		return minLength + symbol
	}
}

// codeDistance codes the slot of a distance, which is usually its bit length, the bits below the leading one, and the
// four lowest bits, which show an alignment.
func (c *Coder) codeDistance(distance uint32, length, position int, previous byte) uint32 {
	const lastSlot = entropy.SymbolCount - 1
	model, high := &c.gaps, distance>>4
	slot := c.main.CodeSymbol(distanceLearningRate, min(max(bits.Len32(high)-nearBits, 0), lastSlot),
		&c.slotByLength[length], &c.slotBySlots[model.slots&0xff], &c.slotByPrevious[min(length/4, 1)][previous],
		&c.slotBySymbols[min(length, 5)&3][model.symbols&0xff])
	if slot == 0 || slot == lastSlot {
		rows := &c.nearDistance
		high = c.main.CodeUnsigned(distanceLearningRate, high,
			&rows.bias, &rows.byLength[length], &rows.byPrevious[previous>>4], &rows.bySlot[slot])
	} else {
		uniformBits := slot + nearBits - 1
		high = 1<<uniformBits | uint32(c.main.CodeUniform(int(high), uniformBits))
	}
	model.slots = model.slots<<4 | slot
	recent := &model.history.Distances
	low := c.main.CodeSymbol(alignmentLearningRate, int(distance),
		&c.alignmentByHigh[min(high, 1<<nearBits)], &c.alignmentByPosition[position&15][length],
		&c.alignmentByPrevious[previous], &c.alignmentByLast[recent[0]&15<<4|recent[1]&15])
	return high<<4 | uint32(low)
}
