// Package entropy is an arithmetic coder with adaptive models for bits and for symbols.
//
// Every Code method both encodes and decodes: an encoder writes its argument and returns it, and a decoder ignores the
// argument and returns the decoded value. A format is therefore written once for both directions. Every architecture
// computes the same probabilities. A decoder reads zeros after the end of its input and never fails; callers bound the
// decoded values.
package entropy

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
)

// The table of probabilities has logits in steps of 1/32.
const (
	logitShift = 6
	logitCount = 1024
)

// Weight is the contribution of one context to a logit, in units of 1/2048.
type Weight int16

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

// RangeCoder is the arithmetic coder without a model of its own.
type RangeCoder struct {
	isDecoder bool
	// data is the encoder's output or the decoder's remaining input.
	data []byte
	// value is the encoder's lower bound, or the decoder's offset from that bound.
	value, width uint64
}

// NewRangeEncoder returns a coder that encodes.
func NewRangeEncoder() RangeCoder { return RangeCoder{width: math.MaxUint64} }

// NewRangeDecoder returns a coder that decodes data.
func NewRangeDecoder(data []byte) RangeCoder {
	c := RangeCoder{isDecoder: true, data: data, width: math.MaxUint64}
	c.shiftValue()
	c.shiftValue()
	return c
}

// IsDecoder reports whether the coder decodes.
func (c *RangeCoder) IsDecoder() bool { return c.isDecoder }

// Finish ends an encoder's stream and returns it.
func (c *RangeCoder) Finish() []byte {
	c.raiseLowerBound(-c.value & (1<<(bits.Len64(c.width)-1) - 1))
	return bytes.TrimRight(binary.BigEndian.AppendUint64(c.data, c.value), "\x00")
}

func (c *RangeCoder) raiseLowerBound(amount uint64) {
	c.value += amount
	c.propagateCarry(c.value < amount)
}

func (c *RangeCoder) propagateCarry(hasCarry bool) {
	for index := len(c.data) - 1; hasCarry; index-- {
		c.data[index]++
		hasCarry = c.data[index] == 0
	}
}

func (c *RangeCoder) shiftValue() {
	var word [4]byte
	if c.isDecoder && len(c.data) >= len(word) {
		word, c.data = [4]byte(c.data), c.data[len(word):]
	} else if c.isDecoder {
		c.data = c.data[copy(word[:], c.data):]
	} else {
		c.data = binary.BigEndian.AppendUint32(c.data, uint32(c.value>>32))
	}
	c.value = c.value<<32 | uint64(binary.BigEndian.Uint32(word[:]))
}

func (c *RangeCoder) setWidth(width uint64) {
	if width < 1<<32 {
		width <<= 32
		c.shiftValue()
	}
	c.width = width
}

// CodeWeighted codes a 0 or a 1 with the caller's weights. For frequent decisions, small dense arrays of weights stay
// in the cache, whereas each hashed context occupies a cache line.
func (c *RangeCoder) CodeWeighted(learningRate int32, bit int, w0, w1, w2, w3, w4, w5 *Weight) int {
	probability := toProbability(int(*w0) + int(*w1) + int(*w2) + (int(*w3) + int(*w4) + int(*w5)))
	bound := c.width >> 16 * uint64(probability)
	bit = c.selectSide(bound, bit)
	step := computeStep(learningRate, bit, probability)
	*w0 += step
	*w1 += step
	*w2 += step
	*w3 += step
	*w4 += step
	*w5 += step
	c.setWidth(bound + (c.width-2*bound)&uint64(bit-1))
	return bit
}

// CodeWithFourWeights is CodeWeighted for fewer contexts.
func (c *RangeCoder) CodeWithFourWeights(learningRate int32, bit int, w0, w1, w2, w3 *Weight) int {
	probability := toProbability(int(*w0) + int(*w1) + (int(*w2) + int(*w3)))
	bound := c.width >> 16 * uint64(probability)
	bit = c.selectSide(bound, bit)
	step := computeStep(learningRate, bit, probability)
	*w0 += step
	*w1 += step
	*w2 += step
	*w3 += step
	c.setWidth(bound + (c.width-2*bound)&uint64(bit-1))
	return bit
}

func toProbability(logit int) uint16 {
	return probabilities[min(max(logit>>logitShift+logitCount/2, 0), logitCount-1)]
}

// selectSide codes bit, for which a one has the values below bound.
func (c *RangeCoder) selectSide(bound uint64, bit int) int {
	if c.isDecoder {
		bit = ToBit(c.value < bound)
		c.value -= bound & uint64(bit-1)
	} else {
		c.raiseLowerBound(bound & uint64(bit-1))
	}
	return bit
}

func computeStep(learningRate int32, bit int, probability uint16) Weight {
	return Weight(((int32(bit)<<16-int32(probability))*learningRate + 1<<15) >> 16)
}

// CodeUniform codes the lowest bitCount bits of value, at most 30, without a model.
func (c *RangeCoder) CodeUniform(value, bitCount int) int {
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
