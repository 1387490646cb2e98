package entropy

import (
	"math"
	"math/bits"
)

const (
	// SymbolCount is the size of the alphabet.
	SymbolCount = 16

	frequencyBits = 15
	// frequencyScale leaves room for rounding up each frequency, and for adding 1 to it.
	frequencyScale = 1<<frequencyBits - 1 - SymbolCount*3/2
	// ditherBits is the number of fractional bits of a step. They are rounded at random, so that small steps add up.
	ditherBits       = 6
	ditherMultiplier = 0x1e3779b185ebca87
)

// Row holds the contribution of one context to the logit of each symbol, in units of 1/512 bit.
type Row [SymbolCount]int16

// indicators holds the target frequencies for each symbol.
var indicators = func() (rows [SymbolCount]Row) { //nolint:unused // The assembly uses it.
	for symbol := range rows {
		rows[symbol][symbol] = frequencyScale
	}
	return rows
}()

// CodeSymbol codes the lowest four bits of symbol. It computes their table of frequencies by online multinomial
// logistic regression: the logits are the sum of one row for each of four contexts. learningRate is the step of each
// logit for an error of 1, in units of 1/32768 bit, and is below 16384.
func (c *RangeCoder) CodeSymbol(learningRate, symbol int, r0, r1, r2, r3 *Row) int {
	return codeSymbol(c, learningRate, symbol, r0, r1, r2, r3)
}

// codeSymbolPortably is the specification of codeSymbol.
func codeSymbolPortably(c *RangeCoder, learningRate, symbol int, r0, r1, r2, r3 *Row) int {
	dither, query := c.startSymbol(symbol)
	return c.narrowRange(predictAndLearn(r0, r1, r2, r3, learningRate, dither, query))
}

// startSymbol returns the arguments of predictAndLearn.
func (c *RangeCoder) startSymbol(symbol int) (dither, query int) {
	unit, query := c.width>>frequencyBits, ^(symbol & (SymbolCount - 1))
	if c.isDecoder {
		query = int(min(c.value/unit, 1<<frequencyBits-1))
	}
	return int(unit * ditherMultiplier >> (64 - ditherBits)), query
}

// narrowRange applies the results of predictAndLearn, and returns symbol.
func (c *RangeCoder) narrowRange(symbol int, end, frequency uint64) int {
	unit := c.width >> frequencyBits
	if start := (end - frequency) * unit; c.isDecoder {
		c.value -= start
	} else {
		c.raiseLowerBound(start)
	}
	c.setWidth(frequency * unit)
	return symbol
}

// predictAndLearn computes the frequencies from four rows, and moves the rows toward the symbol.
// query is a point within the symbol's range of cumulative frequencies, or the complement of the symbol. It returns the
// end and the size of that range.
//
// Each float32 operation is explicitly rounded, which rules out fused ones.
func predictAndLearn(r0, r1, r2, r3 *Row, learningRate, dither, query int) (symbol int, end, frequency uint64) {
	var odds [SymbolCount]float32
	for index := range odds {
		// A logit in the exponent and the mantissa gives a linear interpolation between powers of two.
		logit := r0[index] + r1[index] + r2[index] + r3[index]
		odds[index] = math.Float32frombits(uint32(int32(logit)<<14 + 127<<23))
	}
	var sums [4]float32
	for index := range sums {
		sums[index] = (odds[index] + odds[index+4]) + (odds[index+8] + odds[index+12])
	}
	scale := frequencyScale / ((sums[0] + sums[2]) + (sums[1] + sums[3]))
	var shares, ends [SymbolCount]int
	total := 0
	for index := range shares {
		// The addition rounds to an integer, which is then the mantissa.
		shares[index] = int(uint16(math.Float32bits(float32(odds[index]*scale) + 1<<23)))
		total += shares[index] + 1
		ends[index] = total
		symbol += ToBit(total <= query)
	}
	symbol = min(symbol, SymbolCount-1)
	if query < 0 {
		symbol = ^query
	}
	end, frequency = uint64(ends[symbol]), uint64(shares[symbol]+1)
	shares[symbol] -= frequencyScale
	for index, excess := range &shares {
		step := int16(((1<<14-excess*learningRate)>>15 + dither) >> ditherBits)
		r0[index] += step
		r1[index] += step
		r2[index] += step
		r3[index] += step
	}
	return symbol, end, frequency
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
func (c *RangeCoder) CodeUnsigned(learningRate int, value uint32, n0, n1, n2, n3 *NumberRows) uint32 {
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
func (c *RangeCoder) CodeDifference(learningRate int, value int32, n0, n1, n2, n3 *NumberRows) int32 {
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
func (c *RangeCoder) CodeByte(learningRate, value int, b0, b1, b2, b3 *ByteRows) int {
	high := c.CodeSymbol(learningRate, value>>4, &b0.High, &b1.High, &b2.High, &b3.High) & 15
	return high<<4 | c.CodeSymbol(learningRate, value, &b0.Low[high], &b1.Low[high], &b2.Low[high], &b3.Low[high])
}
