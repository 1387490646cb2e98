package debian

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

var lz4Magic = []byte{0x04, 0x22, 0x4d, 0x18}

// The flags of a frame's header that add a field, and the sizes of the frame's parts.
const (
	lz4DictionaryFlag      = 0x01
	lz4ContentChecksumFlag = 0x04
	lz4ContentSizeFlag     = 0x08
	lz4BlockChecksumFlag   = 0x10
	lz4MinHeaderSize       = 7
	lz4WordSize            = 4
	lz4BlockSizeMask       = 1<<31 - 1
)

// firstLZ4Frame reads the bytes of the first frame of an lz4 file.
type firstLZ4Frame struct {
	// part is the header, a block or the end mark.
	part       io.LimitedReader
	compressed *bufio.Reader
	flags      byte
	isLastPart bool
}

func openFirstLZ4Frame(compressed *bufio.Reader) (io.Reader, error) {
	header, err := compressed.Peek(lz4MinHeaderSize)
	if err != nil || !bytes.HasPrefix(header, lz4Magic) {
		return nil, fmt.Errorf("lz4: header %x does not start a frame", header)
	}
	frame := &firstLZ4Frame{compressed: compressed, flags: header[len(lz4Magic)]}
	headerSize := lz4MinHeaderSize + 2*frame.getOptionalSize(lz4ContentSizeFlag) +
		frame.getOptionalSize(lz4DictionaryFlag)
	frame.part = io.LimitedReader{R: compressed, N: headerSize}
	return frame, nil
}

// getOptionalSize returns the size of a word if the header has flag, and otherwise zero.
func (f *firstLZ4Frame) getOptionalSize(flag byte) int64 {
	if f.flags&flag == 0 {
		return 0
	}
	return lz4WordSize
}

func (f *firstLZ4Frame) Read(buffer []byte) (int, error) {
	if f.part.N == 0 && !f.isLastPart {
		word, err := f.compressed.Peek(lz4WordSize)
		if err != nil {
			return 0, fmt.Errorf("lz4: read a block size: %w", replaceEOF(err))
		}
		blockHeader := binary.LittleEndian.Uint32(word)
		f.part.N = lz4WordSize + int64(blockHeader&lz4BlockSizeMask) + f.getOptionalSize(lz4BlockChecksumFlag)
		if f.isLastPart = blockHeader == 0; f.isLastPart {
			f.part.N = lz4WordSize + f.getOptionalSize(lz4ContentChecksumFlag)
		}
	}
	return f.part.Read(buffer)
}

func replaceEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
