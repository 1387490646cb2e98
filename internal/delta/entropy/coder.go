// Package entropy is an adaptive binary arithmetic coder.
//
// Every Code method both encodes and decodes: an encoder writes its argument and returns it, and a decoder ignores the
// argument and returns the decoded value. A format is therefore written once for both directions. All arithmetic is
// integer, so that every architecture computes the same probabilities. A decoder reads zeros after the end of its
// input and never fails; callers bound the decoded values.
package entropy

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
)

const (
	weightIndexBits = 18
	// NodeCount is the number of binary decisions that one selection of contexts distinguishes.
	NodeCount = 256

	// The table of probabilities has logits in steps of 1/32.
	logitShift = 6
	logitCount = 1024
)

// Weight is the contribution of one context to a logit, in units of 1/2048.
type Weight int16

// Coder predicts each bit by online logistic regression: the logit is the sum of one weight for each of six contexts.
type Coder struct {
	isDecoder bool
	// data is the encoder's output or the decoder's remaining input.
	data []byte
	// value is the encoder's lower bound, or the decoder's offset from that bound.
	value, width uint64

	learningRate int32
	offsets      [6]uint32
	weights      [1<<weightIndexBits + NodeCount]Weight
}

// probabilities maps a logit to the probability of a one, in units of 1/65536.
var probabilities = func() (table [logitCount]uint16) {
	const one, decay = 1 << 31, 2081412522 // decay is one * exp(-1/32).
	odds := uint64(one)
	for step := range logitCount / 2 {
		probability := min(one<<16/(one+odds), math.MaxUint16-1)
		table[logitCount/2+step] = uint16(probability)
		table[logitCount/2-1-step] = uint16(1<<16 - probability)
		odds = odds * decay / one
	}
	return table
}()

// NewEncoder returns a coder that encodes.
func NewEncoder() *Coder { return &Coder{width: math.MaxUint64} }

// NewDecoder returns a coder that decodes data.
func NewDecoder(data []byte) *Coder {
	c := &Coder{isDecoder: true, data: data, width: math.MaxUint64}
	c.shiftValue()
	c.shiftValue()
	return c
}

// IsDecoder reports whether the coder decodes.
func (c *Coder) IsDecoder() bool { return c.isDecoder }

// Finish ends an encoder's stream and returns it.
func (c *Coder) Finish() []byte {
	c.raiseLowerBound(-c.value & (1<<(bits.Len64(c.width)-1) - 1))
	return bytes.TrimRight(binary.BigEndian.AppendUint64(c.data, c.value), "\x00")
}

func (c *Coder) raiseLowerBound(amount uint64) {
	c.value += amount
	hasCarry := c.value < amount
	for index := len(c.data) - 1; hasCarry; index-- {
		c.data[index]++
		hasCarry = c.data[index] == 0
	}
}

func (c *Coder) shiftValue() {
	var word [4]byte
	if c.isDecoder {
		c.data = c.data[copy(word[:], c.data):]
	} else {
		c.data = binary.BigEndian.AppendUint32(c.data, uint32(c.value>>32))
	}
	c.value = c.value<<32 | uint64(binary.BigEndian.Uint32(word[:]))
}

func (c *Coder) setWidth(width uint64) {
	if width < 1<<32 {
		width <<= 32
		c.shiftValue()
	}
	c.width = width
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

// CodeBit codes a 0 or a 1 as the decision node of the selected contexts.
func (c *Coder) CodeBit(node uint8, bit int) int {
	const mask = 1<<weightIndexBits - 1
	weights := (*[mask + 1]Weight)(c.weights[node:])
	return c.CodeWeighted(c.learningRate, bit, &weights[c.offsets[0]&mask], &weights[c.offsets[1]&mask],
		&weights[c.offsets[2]&mask], &weights[c.offsets[3]&mask], &weights[c.offsets[4]&mask],
		&weights[c.offsets[5]&mask])
}

// CodeWeighted codes a 0 or a 1 with the caller's weights. For frequent decisions, small dense arrays of weights stay
// in the cache, whereas each hashed context occupies a cache line.
func (c *Coder) CodeWeighted(learningRate int32, bit int, w0, w1, w2, w3, w4, w5 *Weight) int {
	logit := (int(*w0) + int(*w1) + int(*w2) + (int(*w3) + int(*w4) + int(*w5))) >> logitShift
	probability := probabilities[min(max(logit+logitCount/2, 0), logitCount-1)]

	bound := c.width >> 16 * uint64(probability)
	if c.isDecoder {
		bit = ToBit(c.value < bound)
		c.value -= bound & uint64(bit-1)
	} else {
		c.raiseLowerBound(bound & uint64(bit-1))
	}
	step := Weight(((int32(bit)<<16-int32(probability))*c.learningRate + 1<<15) >> 16)
	*w0 += step
	*w1 += step
	*w2 += step
	*w3 += step
	*w4 += step
	*w5 += step
	c.setWidth(bound + (c.width-2*bound)&uint64(bit-1))
	return bit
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

// CodeUniform codes the lowest bitCount bits of value, at most 30, without a model.
func (c *Coder) CodeUniform(value, bitCount int) int {
	mask := 1<<bitCount - 1
	width := c.width >> bitCount
	if c.isDecoder {
		value = int(c.value / width)
		c.value %= width
	} else {
		c.raiseLowerBound(uint64(value&mask) * width)
	}
	c.setWidth(width)
	return value & mask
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
