// Package patch encodes a file as its difference from a base file. It is tuned
// for line-oriented text such as apt's indexes and is correct for any bytes.
//
// A patch is one format version byte followed by a zstd stream of instructions:
//
//	insert: uvarint(length<<1)    the literal bytes
//	copy:   uvarint(length<<1|1)  varint(base offset - end of the previous copy)
//
// A length is never zero. Neither direction holds a file in memory.
package patch

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	formatVersion = 1
	copyFlag      = 1
	// windowSize is the zstd window. It bounds the memory of both directions (journal/apt-index-patches.md).
	windowSize = 512 << 10
	bufferSize = 64 << 10
)

// ErrMalformed reports a patch that violates the format or does not fit its base or target size.
var ErrMalformed = errors.New("malformed patch")

// Apply writes the targetSize bytes that patch describes to w. It never writes
// more than targetSize bytes. The caller verifies the hash of the output.
func Apply(w io.Writer, base *io.SectionReader, patch io.Reader, targetSize int64) error {
	output := newOutputBuffer(w)
	err := visitInstructions(base, patch, targetSize, func(current instruction) error {
		_, err := io.CopyN(output, current.content, current.length)
		return err
	})
	if err != nil {
		return err
	}
	return output.Flush()
}

func newOutputBuffer(w io.Writer) *bufio.Writer {
	// The wrapper hides any ReadFrom method of w, which would bypass the buffer.
	return bufio.NewWriterSize(struct{ io.Writer }{w}, bufferSize)
}

// instruction describes the length bytes of the target at targetOffset.
type instruction struct {
	targetOffset, length int64
	isCopy               bool
	baseOffset           int64 // of a copy
	// content supplies the bytes. Those of an insert must be read before the next instruction.
	content io.Reader
}

// visitInstructions validates each instruction of patch and passes it to visit.
func visitInstructions(base *io.SectionReader, patch io.Reader, targetSize int64, visit func(instruction) error) error {
	var version [1]byte
	if _, err := io.ReadFull(patch, version[:]); err != nil {
		return fmt.Errorf("read patch format version: %w", err)
	}
	if version[0] != formatVersion {
		return fmt.Errorf("%w: format version: expected %d, actual %d", ErrMalformed, formatVersion, version[0])
	}
	decompressor, err := zstd.NewReader(patch, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true),
		zstd.WithDecoderMaxWindow(windowSize), zstd.WithDecoderMaxMemory(windowSize))
	if err != nil {
		return fmt.Errorf("create patch decompressor: %w", err)
	}
	defer decompressor.Close()
	instructions := bufio.NewReader(decompressor)

	var copyEnd int64
	for targetOffset := int64(0); targetOffset < targetSize; {
		header, err := binary.ReadUvarint(instructions)
		if err != nil {
			return fmt.Errorf("read instruction at target offset %d: %w", targetOffset, err)
		}
		length := int64(header >> 1)
		if length == 0 || length > targetSize-targetOffset {
			return fmt.Errorf("%w: length %d at offset %d of a %d-byte target",
				ErrMalformed, length, targetOffset, targetSize)
		}
		current := instruction{
			targetOffset: targetOffset, length: length, isCopy: header&copyFlag != 0, content: instructions,
		}
		if current.isCopy {
			distance, err := binary.ReadVarint(instructions)
			if err != nil {
				return fmt.Errorf("read copy distance at target offset %d: %w", targetOffset, err)
			}
			if distance < -copyEnd || distance > base.Size()-copyEnd-length {
				return fmt.Errorf("%w: copy of %d bytes at distance %d from offset %d exceeds the %d-byte base",
					ErrMalformed, length, distance, copyEnd, base.Size())
			}
			current.baseOffset = copyEnd + distance
			current.content = io.NewSectionReader(base, current.baseOffset, length)
			copyEnd += distance + length
		}
		if err := visit(current); err != nil {
			return fmt.Errorf("write %d bytes at target offset %d: %w", length, targetOffset, err)
		}
		targetOffset += length
	}
	if _, err := instructions.ReadByte(); err != io.EOF {
		return errors.Join(fmt.Errorf("%w: no end of stream after the %d-byte target", ErrMalformed, targetSize), err)
	}
	return nil
}
