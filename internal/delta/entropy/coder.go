package entropy

import "math/bits"

const (
	weightIndexBits = 18
	// NodeCount is the number of binary decisions that one selection of contexts distinguishes.
	NodeCount = 256
)

// Coder predicts each bit by online logistic regression: the logit is the sum of one weight for each of six contexts.
type Coder struct {
	RangeCoder
	learningRate int32
	offsets      [6]uint32
	weights      [1<<weightIndexBits + NodeCount]Weight
}

// NewEncoder returns a coder that encodes.
func NewEncoder() *Coder { return &Coder{RangeCoder: NewRangeEncoder()} }

// NewDecoder returns a coder that decodes data.
func NewDecoder(data []byte) *Coder { return &Coder{RangeCoder: NewRangeDecoder(data)} }

// ResetDecoder makes c equal to NewDecoder(data), without its allocation.
func (c *Coder) ResetDecoder(data []byte) {
	c.RangeCoder, c.learningRate, c.offsets = NewRangeDecoder(data), 0, [6]uint32{}
	clear(c.weights[:])
}

// Field identifies a syntax element, which has weights of its own.
type Field struct {
	ID uint32
	// LearningRate is the step of each weight for an error of 1, in units of 1/2048.
	LearningRate int32
}

// SelectContexts sets the contexts that predict the following bits.
func (c *Coder) SelectContexts(field Field, c0, c1, c2, c3, c4, c5 int) {
	const multiplier, step, shift = 0x9e3779b1, 0x3c6ef35f, 32 - weightIndexBits
	seed := field.ID * 0x2545f491
	c.learningRate = field.LearningRate
	c.offsets[0] = (uint32(c0) + seed) * multiplier >> shift
	c.offsets[1] = (uint32(c1) + seed + step) * multiplier >> shift
	c.offsets[2] = (uint32(c2) + seed + 2*step) * multiplier >> shift
	c.offsets[3] = (uint32(c3) + seed + 3*step) * multiplier >> shift
	c.offsets[4] = (uint32(c4) + seed + 4*step) * multiplier >> shift
	c.offsets[5] = (uint32(c5) + seed - step) * multiplier >> shift
}

// LearningRate returns the rate of the selected field.
func (c *Coder) LearningRate() int32 { return c.learningRate }

// CodeBit codes a 0 or a 1 as the decision node of the selected contexts.
func (c *Coder) CodeBit(node uint8, bit int) int {
	const mask = 1<<weightIndexBits - 1
	weights := (*[mask + 1]Weight)(c.weights[node:])
	return c.CodeWeighted(c.learningRate, bit, &weights[c.offsets[0]&mask], &weights[c.offsets[1]&mask],
		&weights[c.offsets[2]&mask], &weights[c.offsets[3]&mask], &weights[c.offsets[4]&mask],
		&weights[c.offsets[5]&mask])
}

// CodeFlag is CodeBit for a bool.
func (c *Coder) CodeFlag(node uint8, flag bool) bool {
	return c.CodeBit(node, ToBit(flag)) != 0
}

// CodeTree codes the lowest bitCount bits of value. It uses the 1<<bitCount nodes from firstNode on.
func (c *Coder) CodeTree(firstNode uint8, value, bitCount int) int {
	path := 1
	for shift := bitCount - 1; shift >= 0; shift-- {
		path = path<<1 | c.CodeBit(firstNode+uint8(path), value>>shift&1)
	}
	return path - 1<<bitCount
}

// CodeNumber and CodeSmallNumber use the nodes from FirstNumberNode up to EndNumberNode.
const (
	FirstNumberNode = 4
	EndNumberNode   = 228
)

// CodeNumber codes a value from 0 to 1<<31 - 1. Its bit length and the two bits after its leading one are modeled.
func (c *Coder) CodeNumber(value int) int {
	return c.codeMantissa(value, c.CodeTree(FirstNumberNode, bits.Len(uint(value)), 5))
}

// CodeSmallNumber is like CodeNumber, and is faster for values below 16.
func (c *Coder) CodeSmallNumber(value int) int {
	bitLength := 0
	for bitLength < 31 && c.CodeFlag(FirstNumberNode+uint8(bitLength), value>>bitLength != 0) {
		bitLength++
	}
	return c.codeMantissa(value, bitLength)
}

func (c *Coder) codeMantissa(value, bitLength int) int {
	if bitLength < 2 {
		return bitLength
	}
	// Values below 64 are modeled completely.
	const firstNode = FirstNumberNode + 32
	if leadingOne := 1 << (bitLength - 1); bitLength <= 6 {
		return leadingOne | c.CodeTree(uint8(firstNode+leadingOne), value, bitLength-1)
	}
	uniformBits := bitLength - 3
	high := 4 | c.CodeTree(uint8(firstNode+64+4*bitLength), value>>uniformBits, 2)
	return high<<uniformBits | c.CodeUniform(value, uniformBits)
}

// CodeSigned codes value as a sign, in the node before FirstNumberNode, and a number.
func (c *Coder) CodeSigned(value int32) int32 {
	signMask := -int32(c.CodeBit(FirstNumberNode-1, ToBit(value < 0)))
	return int32(c.CodeNumber(int(value^signMask))) ^ signMask
}

// ToBit returns 1 for true and 0 for false.
func ToBit(flag bool) int {
	if flag {
		return 1
	}
	return 0
}

// CountBits returns the bit length of value, a context on a logarithmic scale.
func CountBits(value int) int { return bits.Len32(uint32(value)) }

// CountMagnitudeBits returns the bit length of the absolute value.
func CountMagnitudeBits(value int32) int { return CountBits(int(max(value, -value))) }
