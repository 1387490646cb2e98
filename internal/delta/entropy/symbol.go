package entropy

import "math/bits"

// SymbolCount is the size of the alphabet.
const SymbolCount = 16

// Row holds one context's contribution to the logit of each binary decision of a symbol, in units of 1/1024, as do the
// learning rates. A word has four, so one addition sums or updates several. A borrow between them does not accumulate.
//
// The first word has the two highest bits and the flag of CodeLikelySymbol, the second word has the third bit, and the
// others have the lowest bit.
type Row [SymbolCount / 4]uint64

// laneProbabilities is indexed by the upper bits of a logit in a [Row].
var laneProbabilities = func() (table [2 * logitCount]uint16) {
	for index := range table {
		table[index] = toProbability(2 * int(int16(index<<(logitShift-1))))
	}
	return table
}()

// CodeSymbol codes the lowest four bits of symbol with one row for each of four contexts.
func (c *RangeCoder) CodeSymbol(learningRate int32, symbol int, r0, r1, r2, r3 *Row) int {
	logits, thirdLogits := r0[0]+r1[0]+r2[0]+r3[0], r0[1]+r1[1]+r2[1]+r3[1]
	first, firstStep := c.codeLane(learningRate, symbol>>3, logits, 0)
	second, step := c.codeLane(learningRate, symbol>>2, logits, 1+first)
	addStep(0, firstStep+step, r0, r1, r2, r3)
	c.setWidth(c.width)
	last := 2 + first&1
	logits = r0[last] + r1[last] + r2[last] + r3[last]
	third, step := c.codeLane(learningRate, symbol>>1, thirdLogits, 2*first+second)
	addStep(1, step, r0, r1, r2, r3)
	fourth, step := c.codeLane(learningRate, symbol, logits, 2*second+third)
	addStep(last, step, r0, r1, r2, r3)
	c.setWidth(c.width)
	return 8*first + 4*second + 2*third + fourth
}

// CodeLikelySymbol is like CodeSymbol, and needs only one decision if symbol equals likely.
func (c *RangeCoder) CodeLikelySymbol(learningRate int32, symbol, likely int, r0, r1, r2, r3 *Row) int {
	isLikely, step := c.codeLane(learningRate, ToBit(symbol == likely), r0[0]+r1[0]+r2[0]+r3[0], 3)
	addStep(0, step, r0, r1, r2, r3)
	if c.setWidth(c.width); isLikely == 1 {
		return likely
	}
	return c.CodeSymbol(learningRate, symbol, r0, r1, r2, r3)
}

// codeLane codes the lowest bit of value with the logit at lane of logits, and returns it with the step of its word.
// setWidth must follow at least every second call.
func (c *RangeCoder) codeLane(learningRate int32, value int, logits uint64, lane int) (bit int, step uint64) {
	shift := 16 * lane & 63
	probability := laneProbabilities[uint16(logits>>shift)>>(logitShift-1)]
	bound := c.width >> 16 * uint64(probability)
	bit = c.selectSide(bound, value&1)
	c.width = bound + (c.width-2*bound)&uint64(bit-1)
	// Bits of bound round the step at random, so that small ones add up. The most extreme probability yields no step if
	// learningRate is below 256, so no logit overflows.
	dither := int32(bound>>16)&0xfc00 | 0x200
	return bit, uint64(((int32(bit)<<16-int32(probability))*learningRate+dither)>>16) << shift
}

func addStep(index int, step uint64, r0, r1, r2, r3 *Row) {
	r0[index] += step
	r1[index] += step
	r2[index] += step
	r3[index] += step
}

// NumberRows holds the rows of one context of a number.
type NumberRows struct {
	class Row
	// leading is indexed by the class, and trailing by the magnitude of a signed number.
	leading  [SymbolCount]Row
	trailing [3]Row
}

// CodeUnsigned codes value as its class, the number of its base-4 digits, and the two leading digits. The other digits
// have no model.
func (c *RangeCoder) CodeUnsigned(learningRate int32, value uint32, n0, n1, n2, n3 *NumberRows) uint32 {
	const lastClass, maxUniformBits = SymbolCount - 1, 28
	class := min((bits.Len32(value)+1)/2, lastClass)
	if class = c.CodeSymbol(learningRate, class, &n0.class, &n1.class, &n2.class, &n3.class); class == 0 {
		return 0
	}
	uniformBits := max(2*class-4, 0)
	if class == lastClass {
		uniformBits = maxUniformBits
	}
	leading := uint32(c.CodeSymbol(learningRate, int(value>>uniformBits),
		&n0.leading[class], &n1.leading[class], &n2.leading[class], &n3.leading[class]))
	if uniformBits == 0 {
		return leading
	}
	return leading<<uniformBits | uint32(c.CodeUniform(int(value), uniformBits))
}

// CodeDifference codes the magnitude of value, and then its sign with its three lowest bits, which show an alignment.
func (c *RangeCoder) CodeDifference(learningRate int32, value int32, n0, n1, n2, n3 *NumberRows) int32 {
	signMask := value >> 31
	high := c.CodeUnsigned(learningRate, uint32(value^signMask)>>3, n0, n1, n2, n3)
	index := min(high, 2)
	low := int32(c.CodeSymbol(learningRate, int(value&7|signMask&8),
		&n0.trailing[index], &n1.trailing[index], &n2.trailing[index], &n3.trailing[index]))
	return (int32(high)^-(low>>3))<<3 | low&7
}

// ByteRows holds the rows of one context of a byte.
type ByteRows struct {
	High Row
	// Low is indexed by the high half of the byte.
	Low [SymbolCount]Row
}

// CodeByte codes the lowest eight bits of value.
func (c *RangeCoder) CodeByte(learningRate int32, value int, b0, b1, b2, b3 *ByteRows) int {
	high := c.CodeSymbol(learningRate, value>>4, &b0.High, &b1.High, &b2.High, &b3.High) & 15
	return high<<4 | c.CodeSymbol(learningRate, value, &b0.Low[high], &b1.Low[high], &b2.Low[high], &b3.Low[high])
}
