package patch

import (
	"math/bits"

	"pkgswarm/internal/delta/entropy"
)

const (
	literalLearningRate = 110
	addressLearningRate = 160
	// addressSize is the number of bytes of a relative address that have a model of their own. The fourth is its sign.
	addressSize = 3
)

// predictionRows holds the rows of a byte for a context that predicts the byte itself.
type predictionRows struct {
	high [entropy.SymbolCount]entropy.Row
	// low is indexed by the predicted low half if the high half was right, and otherwise by 16.
	low [entropy.SymbolCount + 1]entropy.Row
}

func (r *predictionRows) selectLow(predicted, high int) *entropy.Row {
	if predicted>>4 == high {
		return &r.low[predicted&15]
	}
	return &r.low[entropy.SymbolCount]
}

type literalRows struct {
	literalByKinds                    [kindCount * kindCount][4]entropy.ByteRows
	literalByPrevious, literalByOlder [256]entropy.ByteRows
	highByMatch                       [2][256]entropy.Row
	lowByMatch                        [2]predictionRows

	addressByOpcode   [2][addressSize]entropy.ByteRows
	addressByPrevious [addressSize - 1][256]entropy.ByteRows
	addressByMatch    [addressSize]predictionRows
	addressByLast     [2][addressSize]predictionRows
	// lastAddressBytes maps the lowest zero, one or two bytes of an address to the byte that followed them last.
	// Its size is rounded up, so that no later row spans two cache lines.
	lastAddressBytes [64 + 1<<8 + 1<<16]byte
}

// codeLiteral codes the byte at position. previous holds the bytes before it, and matchByte is the byte at the most
// recent distance.
func (c *Coder) codeLiteral(position int, previous uint64, matchByte int) {
	if index := findAddressIndex(previous); index < addressSize {
		c.codeAddressByte(position, previous, index, matchByte)
		return
	}
	value, kinds := c.peekByte(position), c.gaps.kinds
	b0, b1 := &c.literalByKinds[kinds&15][position&3], &c.literalByPrevious[byte(previous)]
	b2, followsMatch := &c.literalByOlder[byte(previous>>8)], min(kinds&3, 1)
	high := 15 & c.main.CodeSymbol(literalLearningRate, value>>4,
		&b0.High, &b1.High, &b2.High, &c.highByMatch[followsMatch][byte(matchByte)])
	low := c.main.CodeSymbol(literalLearningRate, value,
		&b0.Low[high], &b1.Low[high], &b2.Low[high], c.lowByMatch[followsMatch].selectLow(matchByte, high))
	c.output[position] = byte(high<<4 | low)
}

// The x86 instructions with a relative address that the model recognizes: a call, and a mov or lea with a register.
const (
	callOpcode           = 0xe8
	moveOpcode, moveMask = 0x8905, 0xf9c7
)

// findAddressIndex returns how many of the previous bytes belong to an unfinished relative address, or addressSize.
func findAddressIndex(previous uint64) int {
	for index := range addressSize {
		if byte(previous) == callOpcode || previous&moveMask == moveOpcode {
			return index
		}
		previous >>= 8
	}
	return addressSize
}

// codeAddressByte codes the byte at index of a relative address as a byte of the absolute one, which often recurs.
func (c *Coder) codeAddressByte(position int, previous uint64, index, matchByte int) {
	indexBits := 8 * index
	address := int(bits.ReverseBytes32(uint32(previous))>>(32-indexBits)) + position - index + wordSize
	known, offset := address&(1<<indexBits-1), address>>indexBits
	isCall := entropy.ToBit(byte(previous>>indexBits) == callOpcode)
	lastByte := &c.lastAddressBytes[0x0101&(1<<indexBits-1)+known]
	b0, b1 := &c.addressByOpcode[isCall][index], &c.addressByOpcode[isCall][index]
	if index > 0 {
		b1 = &c.addressByPrevious[index-1][byte(known>>(indexBits-8))]
	}
	value, last, matched := c.peekByte(position)+offset, int(*lastByte), (matchByte+offset)&0xff
	byMatch, byLast := &c.addressByMatch[index], &c.addressByLast[isCall][index]
	high := 15 & c.main.CodeSymbol(addressLearningRate, value>>4,
		&b0.High, &b1.High, &byMatch.high[matched>>4], &byLast.high[last>>4])
	low := c.main.CodeSymbol(addressLearningRate, value,
		&b0.Low[high], &b1.Low[high], byMatch.selectLow(matched, high), byLast.selectLow(last, high))
	*lastByte = byte(high<<4 | low)
	c.output[position] = *lastByte - byte(offset)
}
