// Package deflate converts between a gzip file and its opened form, in which the tokens are bytes instead of Huffman
// codes. An edit of the content changes the opened form only nearby, and closing it repeats no search for matches, so
// it reproduces the file of any compressor.
//
// The opened form is the gzip header, the blocks, and the bytes after the last block. A block is the bits of its header
// (RFC 1951), padded to a byte, and then its stored length and bytes, or these tokens:
//
//	literal below 0x7f   the byte
//	other literal        0x7f, the byte
//	end of the block     0x7f, 0
//	match                0x80 | (distance-1)>>8, length-3, (distance-1)&0xff
package deflate

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// ErrInvalid reports data that is not a gzip file or an opened one, or whose conversion exceeds its limit.
var ErrInvalid = errors.New("invalid gzip data")

const (
	escapeByte = 0x7f
	matchFlag  = 0x80

	endOfBlock          = 256
	lastLengthSymbol    = 285
	lastDistanceSymbol  = 29
	literalSymbolCount  = 288
	distanceSymbolCount = 32

	// minBlockSpacing bounds the number of blocks, because each costs time that its size does not show.
	minBlockSpacing = 512
	spareBlockCount = 8
)

// The types of blocks.
const (
	blockStored = iota
	blockFixed
	blockDynamic
)

// converter holds the state of one conversion in either direction.
type converter struct {
	input               bitReader
	output              bitWriter
	maxSize             int
	literals, distances huffmanCode
}

// Open appends the opened form of compressed to opened, up to maxSize bytes in total. For a few unusual files, [Close]
// is not its inverse.
func Open(opened, compressed []byte, maxSize int) ([]byte, error) {
	c := &converter{input: bitReader{data: compressed}, output: bitWriter{data: opened}, maxSize: maxSize}
	return c.convertFile(true)
}

// Close appends the gzip file of an opened form to compressed, up to maxSize bytes in total.
func Close(compressed, opened []byte, maxSize int) ([]byte, error) {
	c := &converter{input: bitReader{data: opened}, output: bitWriter{data: compressed}, maxSize: maxSize}
	return c.convertFile(false)
}

func (c *converter) convertFile(opens bool) ([]byte, error) {
	if err := c.copyBytes(measureFileHeader(c.input.data)); err != nil {
		return nil, err
	}
	for blockCount, isFinal := 0, false; !isFinal; blockCount++ {
		if blockCount > spareBlockCount+len(c.input.data)/minBlockSpacing {
			return nil, fmt.Errorf("%w: more than %d blocks", ErrInvalid, blockCount)
		}
		isFinal = c.input.peekBits()&1 == 1
		if err := c.convertBlock(opens); err != nil {
			return nil, err
		}
	}
	if err := c.copyBytes(len(c.input.takeRemainder())); err != nil {
		return nil, err
	}
	return c.output.data, nil
}

// measureFileHeader returns the size of the gzip header (RFC 1952), or -1.
func measureFileHeader(data []byte) int {
	const fixedSize, flagChecksum, flagExtra, flagName, flagComment = 10, 2, 4, 8, 16
	if len(data) < fixedSize+2 || !bytes.HasPrefix(data, []byte("\x1f\x8b\x08")) {
		return -1
	}
	size, flags := fixedSize, data[3]
	if flags&flagExtra != 0 {
		size += 2 + int(data[size]) + int(data[size+1])<<8
	}
	for _, flag := range []byte{flagName, flagComment} {
		if flags&flag != 0 {
			size += bytes.IndexByte(data[min(size, len(data)):], 0) + 1
		}
	}
	return size + int(flags&flagChecksum)
}

// copyBytes copies size bytes from the next byte boundary of the input to that of the output.
func (c *converter) copyBytes(size int) error {
	remainder := c.input.takeRemainder()
	c.output.writeBytes(nil)
	if size < 0 || size > len(remainder) || size > c.maxSize-len(c.output.data) || c.input.isOverrun() {
		return fmt.Errorf("%w: %d bytes at offset %d", ErrInvalid, size, c.input.position/8)
	}
	c.output.writeBytes(remainder[:size])
	c.input.position += 8 * size
	return nil
}

func (c *converter) convertBlock(opens bool) error {
	header := c.input
	blockType := c.input.readBits(3) >> 1
	if err := c.readCodes(blockType); err != nil {
		return err
	}
	for header.position < c.input.position {
		count := min(c.input.position-header.position, 16)
		c.output.writeBits(header.readBits(count), count)
	}
	switch {
	case blockType == blockStored:
		c.input.takeRemainder()
		return c.copyBytes(4 + int(uint16(c.input.peekBits())))
	case opens:
		return c.openTokens()
	default:
		return c.closeTokens()
	}
}

var (
	fixedLengths = slices.Concat(bytes.Repeat([]byte{8}, 144), bytes.Repeat([]byte{9}, 112),
		bytes.Repeat([]byte{7}, 24), bytes.Repeat([]byte{8}, 8), bytes.Repeat([]byte{5}, distanceSymbolCount))
	codeLengthOrder = [...]uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}
)

// readCodes reads the rest of a block's header.
func (c *converter) readCodes(blockType int) (err error) {
	lengths, literalCount := fixedLengths, literalSymbolCount
	switch blockType {
	case blockStored:
		return nil
	case blockFixed:
	case blockDynamic:
		literalCount = 257 + c.input.readBits(5)
		if lengths, err = c.readCodeLengths(literalCount + 1 + c.input.readBits(5)); err != nil {
			return err
		}
	default:
		return fmt.Errorf("%w: block type %d", ErrInvalid, blockType)
	}
	return errors.Join(c.literals.assignCodes(lengths[:literalCount]), c.distances.assignCodes(lengths[literalCount:]))
}

func (c *converter) readCodeLengths(count int) (lengths []uint8, _ error) {
	var codeLengths [len(codeLengthOrder)]uint8
	for _, symbol := range codeLengthOrder[:4+c.input.readBits(4)] {
		codeLengths[symbol] = uint8(c.input.readBits(3))
	}
	code := &c.distances
	if err := code.assignCodes(codeLengths[:]); err != nil {
		return nil, err
	}
	code.buildTable()
	for len(lengths) < count {
		symbol := code.readSymbol(&c.input)
		length, repeatCount := uint8(symbol), 1
		switch {
		case symbol == 16 && len(lengths) > 0:
			length, repeatCount = lengths[len(lengths)-1], 3+c.input.readBits(2)
		case symbol == 17:
			length, repeatCount = 0, 3+c.input.readBits(3)
		case symbol == 18:
			length, repeatCount = 0, 11+c.input.readBits(7)
		}
		if length > maxCodeLength || repeatCount > count-len(lengths) {
			return nil, fmt.Errorf("%w: code length symbol %d", ErrInvalid, symbol)
		}
		for range repeatCount {
			lengths = append(lengths, length)
		}
	}
	return lengths, nil
}

// Lengths and distances have 1<<groupBits symbols for each number of extra bits, and twice as many without any.
const lengthGroupBits, distanceGroupBits = 2, 1

// readValue returns the length or distance, minus its minimum, of the symbol at index.
func (c *converter) readValue(index, groupBits int) int {
	extraBits := max(index>>groupBits-1, 0)
	return (index-extraBits<<groupBits)<<extraBits | c.input.readBits(extraBits)
}

// writeValue is the inverse of readValue.
func (c *converter) writeValue(code *huffmanCode, firstSymbol, value, groupBits int) bool {
	extraBits := max(bits.Len(uint(value))-1-groupBits, 0)
	hasCode := code.writeSymbol(&c.output, firstSymbol+extraBits<<groupBits+value>>extraBits)
	c.output.writeBits(value&(1<<extraBits-1), extraBits)
	return hasCode
}

func (c *converter) openTokens() error {
	c.literals.buildTable()
	c.distances.buildTable()
	c.output.writeBytes(nil)
	for output := c.output.data; len(output) <= c.maxSize && !c.input.isOverrun(); {
		switch symbol := c.literals.readSymbol(&c.input); {
		case symbol < 0 || symbol > lastLengthSymbol:
			return fmt.Errorf("%w: symbol %d at offset %d", ErrInvalid, symbol, c.input.position/8)
		case symbol < escapeByte:
			output = append(output, byte(symbol))
		case symbol < endOfBlock:
			output = append(output, escapeByte, byte(symbol))
		case symbol == endOfBlock:
			c.output.data = append(output, escapeByte, 0)
			return nil
		default:
			length := 0xff
			if symbol < lastLengthSymbol {
				length = c.readValue(symbol-endOfBlock-1, lengthGroupBits)
			}
			if symbol = c.distances.readSymbol(&c.input); symbol < 0 || symbol > lastDistanceSymbol {
				return fmt.Errorf("%w: distance symbol %d at offset %d", ErrInvalid, symbol, c.input.position/8)
			}
			distance := c.readValue(symbol, distanceGroupBits)
			output = append(output, matchFlag|byte(distance>>8), byte(length), byte(distance))
		}
	}
	return fmt.Errorf("%w: a block is truncated or exceeds %d opened bytes", ErrInvalid, c.maxSize)
}

func (c *converter) closeTokens() error {
	c.input.takeRemainder()
	for hasCode := true; hasCode && len(c.output.data) <= c.maxSize && !c.input.isOverrun(); {
		switch first := c.input.readBits(8); {
		case first < escapeByte:
			hasCode = c.literals.writeSymbol(&c.output, first)
		case first > escapeByte:
			if length := c.input.readBits(8); length == 0xff {
				hasCode = c.literals.writeSymbol(&c.output, lastLengthSymbol)
			} else {
				hasCode = c.writeValue(&c.literals, endOfBlock+1, length, lengthGroupBits)
			}
			distance := (first-matchFlag)<<8 | c.input.readBits(8)
			hasCode = c.writeValue(&c.distances, 0, distance, distanceGroupBits) && hasCode
		default:
			if literal := c.input.readBits(8); literal != 0 {
				hasCode = c.literals.writeSymbol(&c.output, literal)
			} else if hasCode = c.literals.writeSymbol(&c.output, endOfBlock); hasCode {
				return nil
			}
		}
	}
	return fmt.Errorf("%w: the token before offset %d has no code, is truncated or exceeds %d bytes",
		ErrInvalid, c.input.position/8, c.maxSize)
}
