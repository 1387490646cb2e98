package xz

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
)

// Decoder decompresses blocks. The zero value is ready for use.
type Decoder struct {
	model
	width, code uint32
	// inputOffset wraps around input in a corrupt chunk, which is detected at the chunk's end.
	inputOffset int
	input       [maxChunkCompressedSize]byte
}

// Decode decompresses the chunks of one block into plain, which must have the block's PlainSize.
func (d *Decoder) Decode(plain, chunks []byte) error {
	return d.decodeBlock(plain, chunks, nil)
}

// AppendTokens is like Decode, and appends the block's tokens to tokens. A stored chunk yields literals.
func (d *Decoder) AppendTokens(tokens []Token, plain, chunks []byte) ([]Token, error) {
	err := d.decodeBlock(plain, chunks, &tokens)
	return tokens, err
}

func (d *Decoder) decodeBlock(plain, chunks []byte, tokens *[]Token) error {
	d.model = model{history: NewHistory()}
	for position := 0; position < len(plain); {
		chunk, payloadSize, err := parseChunk(chunks)
		if err != nil {
			return err
		}
		end := position + chunk.PlainSize
		resetsDictionary := chunk.Control == controlStoredReset || chunk.Control == controlResetDictionary
		if chunk.headerSize()+payloadSize > len(chunks) || end > len(plain) || resetsDictionary != (position == 0) {
			return fmt.Errorf("%w: chunk %+v at position %d", ErrInvalid, chunk, position)
		}
		payload := chunks[chunk.headerSize():][:payloadSize]
		if chunk.IsStored() {
			copy(plain[position:], payload)
			for count := 0; tokens != nil && count < payloadSize; count++ {
				*tokens = append(*tokens, Token{Length: 1, Cost: 8 * CostPerBit})
			}
		} else {
			d.startChunk(chunk)
			if err := d.decodeChunk(plain[:end], position, payload, tokens); err != nil {
				return err
			}
		}
		position = end
		chunks = chunks[chunk.headerSize()+payloadSize:]
	}
	return nil
}

func (d *Decoder) decodeChunk(plain []byte, position int, payload []byte, tokens *[]Token) error {
	copy(d.input[:], payload)
	d.width, d.code, d.inputOffset = math.MaxUint32, binary.BigEndian.Uint32(d.input[1:]), 5
	previousCost := d.measureCost()
	for position < len(plain) {
		token := Token{Length: 1}
		positionState := position & d.positionMask & 15
		if d.decodeBit(&d.isMatch[d.history.State&15][positionState]) == 0 {
			plain[position] = d.decodeLiteral(d.selectLiteralTree(plain, position, &d.history))
		} else {
			token = d.decodeMatch(positionState)
			end := position + int(token.Length)
			if token.Distance-1 >= uint32(position) || end > len(plain) {
				return fmt.Errorf("%w: token %+v at position %d", ErrInvalid, token, position)
			}
			CopyMatch(plain, position, int(token.Distance), int(token.Length))
		}
		d.history.Update(token.Kind, token.Distance)
		position += int(token.Length)
		if tokens != nil {
			cost := d.measureCost()
			token.Cost = uint8(min(cost-previousCost, math.MaxUint8))
			previousCost = cost
			*tokens = append(*tokens, token)
		}
	}
	// An encoder that flushes its exact lower bound leaves a code of zero. No other chunk can be reproduced.
	if d.inputOffset != len(payload) || d.code != 0 || payload[0] != 0 {
		return fmt.Errorf("%w: range coder does not end with the chunk at position %d", ErrInvalid, position)
	}
	return nil
}

// measureCost returns the amount of input consumed so far, in the unit of [Token.Cost], plus a constant.
func (d *Decoder) measureCost() int {
	exponent := bits.Len32(d.width)
	return (d.inputOffset*8-exponent)*CostPerBit - int(d.width>>(exponent-3)&3)
}

func (d *Decoder) decodeMatch(positionState int) Token {
	state := d.history.State & 15
	if d.decodeBit(&d.isRep[state]) == 0 {
		length := d.decodeLength(&d.matchLength, positionState)
		return Token{Kind: KindMatch, Length: length, Distance: d.decodeDistance(length)}
	}
	var index uint32
	switch {
	case d.decodeBit(&d.isRepG0[state]) == 0:
		if d.decodeBit(&d.isRep0Long[state][positionState]) == 0 {
			return Token{Kind: KindShortRepeat, Length: 1, Distance: d.history.Distances[0]}
		}
	case d.decodeBit(&d.isRepG1[state]) == 0:
		index = 1
	default:
		index = 2 + d.decodeBit(&d.isRepG2[state])
	}
	length := d.decodeLength(&d.repeatLength, positionState)
	return Token{Kind: KindRepeat + Kind(index), Length: length, Distance: d.history.Distances[index]}
}

func (d *Decoder) decodeLength(lengths *lengthModel, positionState int) uint16 {
	switch {
	case d.decodeBit(&lengths.isMiddle) == 0:
		return MinMatchLength + uint16(d.decodeTree(lengths.low[positionState][:]))
	case d.decodeBit(&lengths.isHigh) == 0:
		return MinMatchLength + 8 + uint16(d.decodeTree(lengths.middle[positionState][:]))
	default:
		return MinMatchLength + 16 + uint16(d.decodeTree(lengths.high[:]))
	}
}

func (d *Decoder) decodeDistance(length uint16) uint32 {
	slot := d.decodeTree(d.slots[min(length-MinMatchLength, 3)][:])
	if slot < firstFooterSlot {
		return slot + 1
	}
	footerBits := slot/2 - 1
	distance := (2|slot&1)<<footerBits + 1
	if slot < firstDirectSlot {
		return distance + bits.Reverse32(d.decodeTree(d.footers[slot][:1<<footerBits]))>>(32-footerBits)
	}
	width, code := d.width, d.code
	var direct uint32
	for range footerBits - alignBits {
		width >>= 1
		bit := (code-width)>>31 ^ 1
		direct = direct<<1 | bit
		width, code = d.normalize(width, code-width&-bit)
	}
	d.width, d.code = width, code
	return distance + direct<<alignBits + uint32(bits.Reverse8(uint8(d.decodeTree(d.align[:])))>>(8-alignBits))
}

// splitRange decodes one bit without a branch, because the bits of literals and distances are unpredictable.
func splitRange(width, code uint32, zeroProbability probability) (newWidth, newCode, bit uint32) {
	bound := width >> probabilityBits * zeroProbability.value()
	zeroMask := uint32((uint64(code) - uint64(bound)) >> 32)
	return width - bound + (2*bound-width)&zeroMask, code - bound + bound&zeroMask, zeroMask + 1
}

func (d *Decoder) normalize(width, code uint32) (newWidth, newCode uint32) {
	if width >= minRange {
		return width, code
	}
	d.inputOffset++
	return width << 8, code<<8 | uint32(d.input[uint16(d.inputOffset-1)])
}

func (d *Decoder) decodeBit(node *probability) uint32 {
	width, code, bit := splitRange(d.width, d.code, *node)
	*node = node.adapt(-bit)
	d.width, d.code = d.normalize(width, code)
	return bit
}

// decodeTree decodes a symbol below len(tree), which is a power of two, from its highest bit down.
func (d *Decoder) decodeTree(tree []probability) uint32 {
	width, code := d.width, d.code
	symbol := uint(1)
	for symbol < uint(len(tree)) {
		var bit uint32
		width, code, bit = splitRange(width, code, tree[symbol])
		tree[symbol] = tree[symbol].adapt(-bit)
		symbol = symbol*2 + uint(bit)
		width, code = d.normalize(width, code)
	}
	d.width, d.code = width, code
	return uint32(symbol) - uint32(len(tree))
}

func (d *Decoder) decodeLiteral(tree *[0x400]probability, matchByte, matchMask uint32) byte {
	if matchMask == 0 {
		return byte(d.decodeTree(tree[:0x100]))
	}
	width, code := d.width, d.code
	symbol := uint32(1)
	for symbol < 0x100 {
		matchByte <<= 1
		node := &tree[(matchMask+matchByte&matchMask+symbol)&0x3ff]
		var bit uint32
		width, code, bit = splitRange(width, code, *node)
		*node = node.adapt(-bit)
		symbol = symbol*2 + bit
		matchMask &^= matchByte ^ -bit
		width, code = d.normalize(width, code)
	}
	d.width, d.code = width, code
	return byte(symbol)
}
