package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	changeListMagic = "PSWI" + string(rune(FormatVersion))
	// targetBlockSize is the uncompressed size at which a writer ends a block.
	targetBlockSize = 192 << 10
	// maxBlockSize is the size limit of a block and of each decompressed column.
	maxBlockSize    = 256 << 10
	blockHeaderSize = 4
)

// The kinds of a change.
const (
	liveKind = iota
	removedKind
	retiredKind
)

// loadCompressor returns the shared compressor, whose tables are too large to allocate for each delta.
var loadCompressor = sync.OnceValues(func() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(maxBlockSize),
		zstd.WithEncoderCRC(false))
})

// Change is one element of a delta, snapshot or retired list: an entry that is added or
// replaced, or the removal of a path. A snapshot has no removals.
type Change struct {
	// Entry has only Path and Section if Removed is set.
	Entry
	Removed bool
	// RetiredGeneration is set only in a retired list, to the generation that retired the entry.
	RetiredGeneration uint64
}

// WriteChanges streams the changes of one section, in strictly ascending path
// order, to output. Equal input gives equal output.
func WriteChanges(output io.Writer, changes iter.Seq2[Change, error]) error {
	compressor, err := loadCompressor()
	if err != nil {
		return fmt.Errorf("create compressor: %w", err)
	}
	if _, err := io.WriteString(output, changeListMagic); err != nil {
		return err
	}
	writer := blockWriter{output: output, compressor: compressor}
	for change, err := range changes {
		if err != nil {
			return err
		}
		if err := writer.addChange(change); err != nil {
			return err
		}
	}
	if err := writer.flushBlock(); err != nil {
		return err
	}
	_, err = output.Write(make([]byte, blockHeaderSize))
	return err
}

// blockWriter stores changes in three columns, because hashes between the paths
// would make the paths' entropy coding ineffective.
type blockWriter struct {
	output                 io.Writer
	compressor             *zstd.Encoder
	paths, numbers, hashes encoder
	previousPath           string
}

func (w *blockWriter) addChange(change Change) error {
	if err := validateChange(change, w.previousPath); err != nil {
		return err
	}
	prefixLength := 0
	for prefixLength < len(w.previousPath) && change.Path[prefixLength] == w.previousPath[prefixLength] {
		prefixLength++
	}
	w.previousPath = change.Path
	w.paths.writeCount(prefixLength)
	w.paths.writeFixed([]byte(change.Path[prefixLength:] + "\x00"))
	switch {
	case change.Removed:
		w.paths.writeUint(removedKind)
	case change.RetiredGeneration > 0:
		w.paths.writeUint(retiredKind)
		w.numbers.writeUint(change.RetiredGeneration)
	default:
		w.paths.writeUint(liveKind)
	}
	if !change.Removed {
		writeEntryFields(&w.numbers, &w.hashes, change.Entry)
	}
	if len(w.paths.data)+len(w.numbers.data)+len(w.hashes.data) < targetBlockSize {
		return nil
	}
	return w.flushBlock()
}

func (w *blockWriter) flushBlock() error {
	if len(w.paths.data) == 0 {
		return nil
	}
	block := encoder{data: make([]byte, blockHeaderSize)}
	block.writeBytes(w.compressor.EncodeAll(w.paths.data, nil))
	block.writeBytes(w.compressor.EncodeAll(w.numbers.data, nil))
	block.writeFixed(w.hashes.data)
	binary.BigEndian.PutUint32(block.data, uint32(len(block.data)-blockHeaderSize))
	w.paths.data, w.numbers.data, w.hashes.data = w.paths.data[:0], w.numbers.data[:0], w.hashes.data[:0]
	_, err := w.output.Write(block.data)
	return err
}

func validateChange(change Change, previousPath string) error {
	if change.Path <= previousPath {
		return fmt.Errorf("path %q is not sorted after %q", change.Path, previousPath)
	}
	if change.Removed {
		return ValidatePath(change.Path)
	}
	return change.Validate()
}

// ReadChanges is the inverse of WriteChanges. It sets each change's Section to
// section, holds one block in memory, and reads input to its end. An error ends
// the sequence.
func ReadChanges(input io.Reader, section string) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		reader := blockReader{input: input, section: section}
		if err := reader.yieldChanges(yield); err != nil {
			yield(Change{}, err)
		}
	}
}

type blockReader struct {
	input                  io.Reader
	section                string
	buffer                 []byte
	paths, numbers, hashes decoder
	previousPath           string
}

func (r *blockReader) yieldChanges(yield func(Change, error) bool) error {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBlockSize))
	if err != nil {
		return fmt.Errorf("create decompressor: %w", err)
	}
	defer decompressor.Close()
	if err := r.fillBuffer(len(changeListMagic)); err != nil {
		return err
	}
	if string(r.buffer) != changeListMagic {
		return fmt.Errorf("%w: change list starts with %q, expected %q", ErrMalformed, r.buffer, changeListMagic)
	}
	for {
		if hasBlock, err := r.readBlock(decompressor); !hasBlock || err != nil {
			return err
		}
		for len(r.paths.data) > 0 {
			change, err := r.readChange()
			if err != nil || !yield(change, nil) {
				return err
			}
		}
		if err := errors.Join(r.numbers.checkEnd(), r.hashes.checkEnd()); err != nil {
			return err
		}
	}
}

func (r *blockReader) fillBuffer(size int) error {
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	if _, err := io.ReadFull(r.input, r.buffer); err != nil {
		return fmt.Errorf("read %d bytes of change list: %w", size, err)
	}
	return nil
}

// readBlock loads the next block's columns. It returns false at the end of the list.
func (r *blockReader) readBlock(decompressor *zstd.Decoder) (bool, error) {
	if err := r.fillBuffer(blockHeaderSize); err != nil {
		return false, err
	}
	size := binary.BigEndian.Uint32(r.buffer)
	if size == 0 {
		trailingData, err := io.ReadAll(io.LimitReader(r.input, 1))
		if len(trailingData) > 0 {
			err = fmt.Errorf("%w: data follows the end of the change list", ErrMalformed)
		}
		return false, err
	}
	if size > maxBlockSize {
		return false, fmt.Errorf("%w: block size %d exceeds the limit %d", ErrMalformed, size, maxBlockSize)
	}
	if err := r.fillBuffer(int(size)); err != nil {
		return false, err
	}
	block := decoder{data: r.buffer}
	for _, column := range []*decoder{&r.paths, &r.numbers} {
		var err error
		column.data, err = decompressor.DecodeAll(block.readBytes("column size", maxBlockSize), nil)
		if err != nil {
			block.setError("decompress column: %v", err)
		}
	}
	r.hashes = block
	return true, block.err
}

func (r *blockReader) readChange() (Change, error) {
	prefixLength := r.paths.readCount("path prefix length", len(r.previousPath))
	var suffix []byte
	suffix, r.paths.data, _ = bytes.Cut(r.paths.data, []byte{0})
	kind := r.paths.readUint("change kind", retiredKind)
	change := Change{Removed: kind == removedKind}
	if kind == retiredKind {
		change.RetiredGeneration = r.numbers.readCounter("retired generation")
	}
	if !change.Removed {
		change.Entry = readEntryFields(&r.numbers, &r.hashes)
	}
	change.Path, change.Section = r.previousPath[:prefixLength]+string(suffix), r.section
	if err := errors.Join(r.paths.err, r.numbers.err, r.hashes.err); err != nil {
		return Change{}, err
	}
	if err := validateChange(change, r.previousPath); err != nil {
		return Change{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	r.previousPath = change.Path
	return change, nil
}
