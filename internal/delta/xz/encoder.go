package xz

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"
)

const (
	queueSize       = 1024
	maxBitsPerToken = 64
)

// Encoder compresses a block from given tokens. The zero value is ready for StartBlock.
//
// It works in two stages. Modeling queues each bit with its probability, and range coding drains the queue in a loop
// without unpredictable branches.
type Encoder struct {
	model
	plain    []byte
	position int
	chunk    Chunk

	prices     priceTables
	matchCount uint

	// A queue entry is probability<<1 | bit. The probability of a direct bit is zero.
	queue       [queueSize]uint16
	queueLength uint
	low         uint64
	width       uint32
	// digits holds the chunk's bytes, each with a carry into its predecessor in bit 8.
	digits     [maxChunkCompressedSize]uint16
	digitCount int
	output     [6 + maxChunkCompressedSize]byte
}

// StartBlock starts a block with the uncompressed content plain.
func (e *Encoder) StartBlock(plain []byte) {
	e.model = model{history: NewHistory()}
	e.plain = plain
	e.position = 0
}

// StartChunk starts the next chunk, which must be valid and lie within the block.
func (e *Encoder) StartChunk(chunk Chunk) {
	e.startChunk(chunk)
	e.chunk = chunk
	e.updatePrices()
	e.low, e.width, e.queueLength = 0, math.MaxUint32, 0
	e.digits[0], e.digitCount = 0, 1
}

// FinishChunk writes the chunk to output. Unless it is stored, its tokens must have been encoded.
func (e *Encoder) FinishChunk(output io.Writer) error {
	encoded := append(e.output[:0], e.chunk.Control|byte((e.chunk.PlainSize-1)>>16))
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(e.chunk.PlainSize-1))
	if e.chunk.IsStored() {
		encoded = append(encoded, e.plain[e.position:][:e.chunk.PlainSize]...)
		e.position += e.chunk.PlainSize
		_, err := output.Write(encoded)
		return err
	}
	e.drainQueue()
	payloadSize := e.digitCount + 4
	if payloadSize > maxChunkCompressedSize {
		return fmt.Errorf("%w: chunk of %d compressed bytes", ErrInvalid, payloadSize)
	}
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(payloadSize-1))
	if e.chunk.Control >= controlSetProperties {
		encoded = append(encoded, e.chunk.Properties)
	}
	payload := e.output[len(encoded):][:payloadSize]
	binary.BigEndian.PutUint32(payload[e.digitCount:], uint32(e.low))
	carry := uint16(e.low >> 32)
	for index := e.digitCount - 1; index >= 0; index-- {
		sum := e.digits[index] + carry
		payload[index], carry = byte(sum), sum>>8
	}
	_, err := output.Write(e.output[:len(encoded)+payloadSize])
	return err
}

// Encode appends token to the chunk. The token must lie within the chunk, and its source within the block.
func (e *Encoder) Encode(token Token) {
	if e.queueLength > queueSize-maxBitsPerToken {
		e.drainQueue()
	}
	state, positionState := e.history.State&15, e.position&e.positionMask&15
	switch token.Kind {
	case KindLiteral:
		e.queueBit(&e.isMatch[state][positionState], 0)
		e.queueLiteral(e.selectLiteralTree(e.plain, e.position, &e.history))
	case KindMatch:
		e.queueBit(&e.isMatch[state][positionState], 1)
		e.queueBit(&e.isRep[state], 0)
		e.queueMatchLength(&e.matchLength, token.Length, positionState)
		e.queueDistance(token)
		e.matchCount++
		if e.matchCount%priceInterval == 0 {
			e.updatePrices()
		}
	case KindShortRepeat:
		e.queueBit(&e.isMatch[state][positionState], 1)
		e.queueBit(&e.isRep[state], 1)
		e.queueBit(&e.isRepG0[state], 0)
		e.queueBit(&e.isRep0Long[state][positionState], 0)
	default:
		index := uint32(token.Kind - KindRepeat)
		e.queueBit(&e.isMatch[state][positionState], 1)
		e.queueBit(&e.isRep[state], 1)
		e.queueBit(&e.isRepG0[state], min(index, 1))
		if index == 0 {
			e.queueBit(&e.isRep0Long[state][positionState], 1)
		} else {
			e.queueBit(&e.isRepG1[state], index>>1)
		}
		if index >= 2 {
			e.queueBit(&e.isRepG2[state], index&1)
		}
		e.queueMatchLength(&e.repeatLength, token.Length, positionState)
	}
	e.history.Update(token.Kind, token.Distance)
	e.position += int(token.Length)
}

func (e *Encoder) queueBit(node *probability, bit uint32) {
	e.storeBit(e.queueLength, node, bit)
	e.queueLength++
}

func (e *Encoder) storeBit(queueIndex uint, node *probability, bit uint32) {
	current := *node
	*node = current.adapt(bit)
	e.queue[queueIndex%queueSize] = uint16(current.value()*2 + bit)
}

func (e *Encoder) queueLiteral(tree *[0x400]probability, matchByte, matchMask uint32) {
	if matchMask == 0 {
		e.queueTree(tree[:], uint32(e.plain[e.position]), 8)
		return
	}
	queueIndex := e.queueLength
	for symbol := uint32(e.plain[e.position]) | 0x100; symbol < 0x10000; queueIndex++ {
		matchByte <<= 1
		e.storeBit(queueIndex, &tree[(matchMask+matchByte&matchMask+symbol>>8)&0x3ff], symbol>>7&1)
		symbol <<= 1
		matchMask &^= matchByte ^ symbol
	}
	e.queueLength = queueIndex
}

// queueTree queues the bitCount bits of symbol, from the highest down.
func (e *Encoder) queueTree(tree []probability, symbol uint32, bitCount int) {
	start := e.queueLength
	end := start + uint(bitCount)
	// The upper half of path is the node's index, and the lower half holds the remaining bits.
	path := 1<<32 | uint64(symbol<<((32-bitCount)&31))
	for queueIndex := start; queueIndex < end; queueIndex++ {
		e.storeBit(queueIndex, &tree[path>>32], uint32(path)>>31)
		path <<= 1
	}
	e.queueLength = end
}

func (e *Encoder) queueMatchLength(lengths *lengthModel, length uint16, positionState int) {
	switch value := uint32(length - MinMatchLength); {
	case value < 8:
		e.queueBit(&lengths.isMiddle, 0)
		e.queueTree(lengths.low[positionState][:], value, 3)
	case value < 16:
		e.queueBit(&lengths.isMiddle, 1)
		e.queueBit(&lengths.isHigh, 0)
		e.queueTree(lengths.middle[positionState][:], value-8, 3)
	default:
		e.queueBit(&lengths.isMiddle, 1)
		e.queueBit(&lengths.isHigh, 1)
		e.queueTree(lengths.high[:], value-16, 8)
	}
}

func (e *Encoder) queueDistance(token Token) {
	slot, footer, footerBits := splitDistance(token.Distance)
	e.queueTree(e.slots[min(token.Length-MinMatchLength, 3)][:], slot, 6)
	reversed := uint32(bits.Reverse8(uint8(footer)))
	if slot < firstDirectSlot {
		e.queueTree(e.footers[slot][:], reversed>>(8-footerBits), footerBits)
		return
	}
	queueIndex := e.queueLength
	for shift := footerBits - 1; shift >= alignBits; shift-- {
		e.queue[queueIndex%queueSize] = uint16(footer >> (shift & 31) & 1)
		queueIndex++
	}
	e.queueLength = queueIndex
	e.queueTree(e.align[:], reversed>>(8-alignBits), alignBits)
}

func (e *Encoder) drainQueue() {
	low, width, digitCount := e.low, e.width, e.digitCount
	for _, entry := range e.queue[:e.queueLength] {
		bitMask := -uint32(entry & 1)
		bound := width >> probabilityBits * uint32(entry>>1)
		rest := width - bound
		if entry < 2 {
			bound, rest = width>>1, width>>1
		}
		low += uint64(bound & bitMask)
		width = bound
		if bitMask != 0 {
			width = rest
		}
		// The digit is stored in every iteration, and kept only if the range is too narrow.
		e.digits[uint16(digitCount)] = uint16(low >> 24)
		shiftedLow, shiftedWidth := uint64(uint32(low)<<8), width<<8
		digitCount += int((uint64(width) - minRange) >> 63)
		if width < minRange {
			low, width = shiftedLow, shiftedWidth
		}
	}
	e.low, e.width, e.digitCount, e.queueLength = low, width, digitCount, 0
}
