package xz

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"
)

// Encoder compresses a block from given tokens. The zero value is ready for StartBlock.
type Encoder struct {
	model
	plain    []byte
	position int
	chunk    Chunk

	prices     priceTables
	matchCount uint

	low   uint64
	width uint32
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
	e.low, e.width = 0, math.MaxUint32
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
	state, positionState := e.history.State&15, e.position&e.positionMask&15
	switch token.Kind {
	case KindLiteral:
		e.encodeBit(&e.isMatch[state][positionState], 0)
		e.encodeLiteral(e.selectLiteralTree(e.plain, e.position, &e.history))
	case KindMatch:
		e.encodeBit(&e.isMatch[state][positionState], 1)
		e.encodeBit(&e.isRep[state], 0)
		e.encodeMatchLength(&e.matchLength, token.Length, positionState)
		e.encodeDistance(token)
		e.matchCount++
		if e.matchCount%priceInterval == 0 {
			e.updatePrices()
		}
	case KindShortRepeat:
		e.encodeBit(&e.isMatch[state][positionState], 1)
		e.encodeBit(&e.isRep[state], 1)
		e.encodeBit(&e.isRepG0[state], 0)
		e.encodeBit(&e.isRep0Long[state][positionState], 0)
	default:
		index := uint32(token.Kind - KindRepeat)
		e.encodeBit(&e.isMatch[state][positionState], 1)
		e.encodeBit(&e.isRep[state], 1)
		e.encodeBit(&e.isRepG0[state], min(index, 1))
		if index == 0 {
			e.encodeBit(&e.isRep0Long[state][positionState], 1)
		} else {
			e.encodeBit(&e.isRepG1[state], index>>1)
		}
		if index >= 2 {
			e.encodeBit(&e.isRepG2[state], index&1)
		}
		e.encodeMatchLength(&e.repeatLength, token.Length, positionState)
	}
	e.history.Update(token.Kind, token.Distance)
	e.position += int(token.Length)
}

// narrowRange encodes a bit, which bitMask has in all its bits.
func narrowRange(low uint64, width uint32, node *probability, bitMask uint32) (newLow uint64, newWidth uint32) {
	current := *node
	*node = current.adapt(bitMask)
	bound := width >> probabilityBits * current.value()
	if width -= bound; bitMask == 0 {
		width = bound
	}
	return low + uint64(bound&bitMask), width
}

func (e *Encoder) normalize(low uint64, width uint32) (newLow uint64, newWidth uint32) {
	if width >= minRange {
		return low, width
	}
	e.digits[uint16(e.digitCount)] = uint16(low >> 24)
	e.digitCount++
	return uint64(uint32(low) << 8), width << 8
}

func (e *Encoder) encodeBit(node *probability, bit uint32) {
	e.low, e.width = e.normalize(narrowRange(e.low, e.width, node, -bit))
}

func (e *Encoder) encodeLiteral(tree *[0x400]probability, matchByte, matchMask uint32) {
	if matchMask == 0 {
		e.encodeTree(tree[:], uint32(e.plain[e.position]), 8)
		return
	}
	low, width := e.low, e.width
	for symbol := uint32(e.plain[e.position]) | 0x100; symbol < 0x10000; {
		matchByte <<= 1
		node := &tree[(matchMask+matchByte&matchMask+symbol>>8)&0x3ff]
		low, width = e.normalize(narrowRange(low, width, node, uint32(int32(symbol<<24)>>31)))
		symbol <<= 1
		matchMask &^= matchByte ^ symbol
	}
	e.low, e.width = low, width
}

// encodeTree encodes the bitCount bits of symbol, from the highest down.
func (e *Encoder) encodeTree(tree []probability, symbol uint32, bitCount int) {
	low, width := e.low, e.width
	// The upper half of path is the node's index, and the lower half holds the remaining bits.
	path := 1<<32 | uint64(symbol<<((32-bitCount)&31))
	for range bitCount {
		low, width = e.normalize(narrowRange(low, width, &tree[path>>32], uint32(int32(path)>>31)))
		path <<= 1
	}
	e.low, e.width = low, width
}

func (e *Encoder) encodeMatchLength(lengths *lengthModel, length uint16, positionState int) {
	switch value := uint32(length - MinMatchLength); {
	case value < 8:
		e.encodeBit(&lengths.isMiddle, 0)
		e.encodeTree(lengths.low[positionState][:], value, 3)
	case value < 16:
		e.encodeBit(&lengths.isMiddle, 1)
		e.encodeBit(&lengths.isHigh, 0)
		e.encodeTree(lengths.middle[positionState][:], value-8, 3)
	default:
		e.encodeBit(&lengths.isMiddle, 1)
		e.encodeBit(&lengths.isHigh, 1)
		e.encodeTree(lengths.high[:], value-16, 8)
	}
}

func (e *Encoder) encodeDistance(token Token) {
	slot, footer, footerBits := splitDistance(token.Distance)
	e.encodeTree(e.slots[min(token.Length-MinMatchLength, 3)][:], slot, 6)
	reversed := uint32(bits.Reverse8(uint8(footer)))
	if slot < firstDirectSlot {
		e.encodeTree(e.footers[slot][:], reversed>>(8-footerBits), footerBits)
		return
	}
	low, width := e.low, e.width
	for shift := footerBits - 1; shift >= alignBits; shift-- {
		width >>= 1
		low, width = e.normalize(low+uint64(width&-(footer>>(shift&31)&1)), width)
	}
	e.low, e.width = low, width
	e.encodeTree(e.align[:], reversed>>(8-alignBits), alignBits)
}
