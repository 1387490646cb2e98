package deflate

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// bitReader reads the lowest bit of each byte first, and zeros after the end of its data.
type bitReader struct {
	data []byte
	// position counts bits.
	position int
}

func (r *bitReader) isOverrun() bool { return r.position > 8*len(r.data) }

// peekBits returns at least the next 56 bits.
func (r *bitReader) peekBits() uint64 {
	offset := r.position / 8
	if offset+8 <= len(r.data) {
		return binary.LittleEndian.Uint64(r.data[offset:]) >> (r.position & 7)
	}
	var padded [8]byte
	copy(padded[:], r.data[min(offset, len(r.data)):])
	return binary.LittleEndian.Uint64(padded[:]) >> (r.position & 7)
}

func (r *bitReader) readBits(count int) int {
	value := r.peekBits() & (1<<count - 1)
	r.position += count
	return int(value)
}

// takeRemainder skips to a byte boundary, and returns the data from there on.
func (r *bitReader) takeRemainder() []byte {
	r.position = (r.position + 7) &^ 7
	return r.data[min(r.position/8, len(r.data)):]
}

// bitWriter is the inverse of bitReader.
type bitWriter struct {
	data         []byte
	pending      uint64
	pendingCount int
}

// writeBits writes value, which has count bits, at most 32.
func (w *bitWriter) writeBits(value, count int) {
	w.pending |= uint64(value) << (w.pendingCount & 63)
	if w.pendingCount += count; w.pendingCount >= 32 {
		w.data = binary.LittleEndian.AppendUint32(w.data, uint32(w.pending))
		w.pending, w.pendingCount = w.pending>>32, w.pendingCount-32
	}
}

// writeBytes fills the current byte with zeros, and appends data.
func (w *bitWriter) writeBytes(data []byte) {
	for ; w.pendingCount > 0; w.pendingCount -= 8 {
		w.data = append(w.data, byte(w.pending))
		w.pending >>= 8
	}
	w.data, w.pendingCount = append(w.data, data...), 0
}

const maxCodeLength = 15

// huffmanCode is a canonical Huffman code, which may be incomplete.
type huffmanCode struct {
	// lengths is zero for a symbol without a code. codes holds the bits in the order of the stream.
	lengths [literalSymbolCount]uint8
	codes   [literalSymbolCount]uint16
	// table maps the next bits to symbol<<4 | length, or to zero.
	table []uint16
}

func (h *huffmanCode) assignCodes(lengths []uint8) error {
	clear(h.lengths[copy(h.lengths[:], lengths):])
	var nextCodes [maxCodeLength + 2]int
	for _, length := range lengths {
		nextCodes[length+1] += 2
	}
	nextCodes[1] = 0
	for length := 2; length < len(nextCodes); length++ {
		nextCodes[length] += 2 * nextCodes[length-1]
	}
	if nextCodes[maxCodeLength+1] > 2<<maxCodeLength {
		return fmt.Errorf("%w: oversubscribed Huffman code", ErrInvalid)
	}
	for symbol, length := range lengths {
		if length > 0 {
			h.codes[symbol] = bits.Reverse16(uint16(nextCodes[length])) >> (16 - length)
			nextCodes[length]++
		}
	}
	return nil
}

// buildTable prepares readSymbol.
func (h *huffmanCode) buildTable() {
	var maxLength uint8
	for _, length := range &h.lengths {
		maxLength = max(maxLength, length)
	}
	h.table = append(h.table[:0], make([]uint16, 1<<maxLength)...)
	for symbol, length := range &h.lengths {
		for index := int(h.codes[symbol]); length > 0 && index < len(h.table); index += 1 << length {
			h.table[index] = uint16(symbol)<<4 | uint16(length)
		}
	}
}

// readSymbol returns -1 for bits that are not a code.
func (h *huffmanCode) readSymbol(input *bitReader) int {
	entry := h.table[int(input.peekBits())&(len(h.table)-1)]
	if entry == 0 {
		return -1
	}
	input.position += int(entry & 15)
	return int(entry >> 4)
}

// writeSymbol reports whether symbol has a code.
func (h *huffmanCode) writeSymbol(output *bitWriter, symbol int) bool {
	length := int(h.lengths[symbol])
	output.writeBits(int(h.codes[symbol])&(1<<length-1), length)
	return length > 0
}
