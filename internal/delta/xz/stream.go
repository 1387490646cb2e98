// Package xz converts between the blocks of an xz stream and their LZMA tokens. Unlike a general compression library,
// it exposes the encoder's decisions, and it encodes given decisions without searching, which reproduces a block bit
// for bit. It does not verify the stream's checksums.
package xz

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// ErrInvalid reports data that is not a single xz stream with LZMA2 as its only filter.
var ErrInvalid = errors.New("invalid or unsupported xz data")

const (
	streamMagic      = "\xfd7zXZ\x00"
	streamHeaderSize = 12
	lzma2FilterID    = 0x21

	maxChunkPlainSize      = 2 << 20
	maxChunkCompressedSize = 64 << 10
)

// The control bytes of LZMA2 chunks. Each LZMA control implies the resets of the lower ones.
const (
	controlStoredReset     = 0x01
	controlStored          = 0x02
	controlLZMA            = 0x80
	controlResetState      = 0xa0
	controlSetProperties   = 0xc0
	controlResetDictionary = 0xe0
)

// Chunk is the header of an LZMA2 chunk without its compressed size.
type Chunk struct {
	// Control is the control byte without the size bits.
	Control byte
	// Properties encodes lc, lp and pb if Control sets them, and is zero otherwise.
	Properties byte
	PlainSize  int
}

// IsStored reports whether the chunk holds uncompressed bytes, and therefore no tokens.
func (c Chunk) IsStored() bool { return c.Control < controlLZMA }

// ResetsState reports whether the chunk starts with the initial probabilities and [History].
func (c Chunk) ResetsState() bool { return c.Control >= controlResetState }

// Validate returns an error wrapping [ErrInvalid] unless an LZMA2 chunk can have this header.
func (c Chunk) Validate() error {
	isValid := c.Control&0x1f == 0 && c.PlainSize <= maxChunkPlainSize
	if c.IsStored() {
		isValid = (c.Control == controlStoredReset || c.Control == controlStored) &&
			c.PlainSize <= maxChunkCompressedSize
	}
	if !isValid || c.PlainSize < 1 || c.Properties >= 9*5*5 || c.Properties%9+c.Properties/9%5 > 4 {
		return fmt.Errorf("%w: chunk header %+v", ErrInvalid, c)
	}
	return nil
}

func (c Chunk) headerSize() int {
	switch {
	case c.IsStored():
		return 3
	case c.Control < controlSetProperties:
		return 5
	default:
		return 6
	}
}

// parseChunk parses the chunk header at the start of data.
func parseChunk(data []byte) (chunk Chunk, payloadSize int, err error) {
	var header [6]byte
	copy(header[:], data)
	chunk = Chunk{Control: header[0], PlainSize: int(binary.BigEndian.Uint16(header[1:])) + 1}
	payloadSize = chunk.PlainSize
	if !chunk.IsStored() {
		chunk.Control &= 0xe0
		chunk.PlainSize += int(header[0]&0x1f) << 16
		payloadSize = int(binary.BigEndian.Uint16(header[3:])) + 1
	}
	if chunk.Control >= controlSetProperties {
		chunk.Properties = header[5]
	}
	return chunk, payloadSize, chunk.Validate()
}

// Block describes the LZMA2 chunks of an xz block.
type Block struct {
	// Offset and Size locate the chunks in the stream. They exclude the block's header, end marker and check.
	Offset, Size   int64
	PlainSize      int
	DictionarySize int
	Chunks         []Chunk
}

// ListBlocks returns the blocks of stream that are not empty. It reads only headers, and refuses a block of more
// than maxPlainSize uncompressed bytes.
func ListBlocks(stream *io.SectionReader, maxPlainSize int) ([]Block, error) {
	var header [1024]byte
	if err := readHeader(stream, header[:streamHeaderSize], 0); err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(header[:], []byte(streamMagic)) {
		return nil, fmt.Errorf("%w: magic %x", ErrInvalid, header[:len(streamMagic)])
	}
	var checkSize int64
	if checkType := header[7] & 0x0f; checkType > 0 {
		checkSize = 4 << ((checkType - 1) / 3)
	}
	var blocks []Block
	for offset := int64(streamHeaderSize); ; {
		if err := readHeader(stream, header[:1], offset); err != nil {
			return nil, err
		}
		if header[0] == 0 { // The stream's index follows its last block.
			return blocks, nil
		}
		blockHeader := header[:(int(header[0])+1)*4]
		if err := readHeader(stream, blockHeader, offset); err != nil {
			return nil, err
		}
		dictionarySize, err := parseDictionarySize(blockHeader)
		if err != nil {
			return nil, err
		}
		block := Block{Offset: offset + int64(len(blockHeader)), DictionarySize: dictionarySize}
		if err := block.readChunkHeaders(stream, maxPlainSize); err != nil {
			return nil, err
		}
		if block.PlainSize > 0 {
			blocks = append(blocks, block)
		}
		offset = (block.Offset+block.Size+1+3)&^3 + checkSize
	}
}

func readHeader(stream *io.SectionReader, header []byte, offset int64) error {
	_, err := stream.ReadAt(header, offset)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: truncated at offset %d", ErrInvalid, offset)
	}
	return err
}

func parseDictionarySize(blockHeader []byte) (int, error) {
	flags, fields := blockHeader[1], blockHeader[2:]
	for _, sizeFlag := range []byte{0x40, 0x80} {
		if flags&sizeFlag != 0 {
			_, length := binary.Uvarint(fields)
			fields = fields[max(length, 0):]
		}
	}
	const maxSizeCode = 36 // 1 GiB
	if flags&0x3f != 0 || len(fields) < 3 || fields[0] != lzma2FilterID || fields[2] > maxSizeCode {
		return 0, fmt.Errorf("%w: block header %x", ErrInvalid, blockHeader)
	}
	return (2 | int(fields[2]&1)) << (fields[2]/2 + 11), nil
}

func (b *Block) readChunkHeaders(stream *io.SectionReader, maxPlainSize int) error {
	var header [7]byte // The longest header, and the first byte of the payload.
	for b.PlainSize <= maxPlainSize {
		if err := readHeader(stream, header[:], b.Offset+b.Size); err != nil {
			return err
		}
		if header[0] == 0 {
			return nil
		}
		chunk, payloadSize, err := parseChunk(header[:])
		if err != nil {
			return err
		}
		if firstByte := header[chunk.headerSize()]; !chunk.IsStored() && firstByte != 0 {
			return fmt.Errorf("%w: first byte of a range coder: expected 0, actual %d", ErrInvalid, firstByte)
		}
		b.Chunks = append(b.Chunks, chunk)
		b.Size += int64(chunk.headerSize() + payloadSize)
		b.PlainSize += chunk.PlainSize
	}
	return fmt.Errorf("%w: block at offset %d exceeds %d uncompressed bytes", ErrInvalid, b.Offset, maxPlainSize)
}
