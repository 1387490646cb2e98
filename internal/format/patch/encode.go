package patch

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	// minPrefixLength is the common prefix from which a line counts as an edit of the base line.
	minPrefixLength = 4
	// lookaheadLineCount is the number of base lines at the cursor that a target line is compared with.
	lookaheadLineCount = 3
	// bytesPerWorker is the new content that justifies one compression worker, which needs about 6 MB.
	bytesPerWorker = 4 << 20
)

// Encode writes to w a patch that turns base into target. An empty base gives a
// compressed copy of target. The output depends only on the two contents. The
// compression uses up to workerCount goroutines, but at least two, and memory in proportion.
func Encode(w io.Writer, base, target *io.SectionReader, workerCount int) error {
	lines, err := indexLines(base)
	if err != nil {
		return fmt.Errorf("index patch base: %w", err)
	}
	if _, err := w.Write([]byte{formatVersion}); err != nil {
		return fmt.Errorf("write patch format version: %w", err)
	}
	// Each worker allocates its tables, even if the target is too small to give it a job.
	workerCount = int(min(int64(workerCount), target.Size()/windowSize))
	workerCount = int(min(int64(workerCount), (target.Size()-base.Size())/bytesPerWorker))
	compressor, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedBetterCompression),
		zstd.WithWindowSize(windowSize), zstd.WithEncoderCRC(false),
		// With one worker the library would produce a different stream.
		zstd.WithConcurrentBlocks(true), zstd.WithEncoderConcurrency(max(workerCount, 2)))
	if err != nil {
		return fmt.Errorf("create patch compressor: %w", err)
	}
	e := &encoder{
		base:   baseWindow{source: base},
		lines:  lines,
		output: instructionWriter{writer: bufio.NewWriterSize(compressor, bufferSize)},
	}
	if err := errors.Join(scanLines(target, e.encodeLine), e.output.close(), compressor.Close()); err != nil {
		return fmt.Errorf("encode patch: %w", err)
	}
	return nil
}

// encoder follows the base with a cursor while it reads the target's lines.
type encoder struct {
	base   baseWindow
	lines  lineIndex
	output instructionWriter
	// cursor is the base offset at which the next target line is expected.
	cursor int64
}

func (e *encoder) encodeLine(line []byte) error {
	window, err := e.base.readAt(e.cursor)
	if err != nil {
		return err
	}
	skippedLength := 0
	for range lookaheadLineCount {
		if bytes.HasPrefix(window[skippedLength:], line) {
			e.copyLine(e.cursor+int64(skippedLength), line)
			return nil
		}
		skippedLength += measureLine(window[skippedLength:])
	}
	prefixLength, baseLineLength := measureCommonPrefix(window, line), measureLine(window)

	if offset, found := e.lines.findUnique(line); found {
		if window, err = e.base.readAt(offset); err != nil {
			return err
		}
		if bytes.HasPrefix(window, line) {
			e.copyLine(offset, line)
			return nil
		}
	}
	if prefixLength >= minPrefixLength {
		e.output.addCopy(e.cursor, int64(prefixLength))
		e.cursor += int64(baseLineLength)
		line = line[prefixLength:]
	}
	e.output.addInsert(line)
	return nil
}

func (e *encoder) copyLine(offset int64, line []byte) {
	e.output.addCopy(offset, int64(len(line)))
	e.cursor = offset + int64(len(line))
}

func measureCommonPrefix(a, b []byte) int {
	length := 0
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return length
}

// baseWindow caches one region of the base.
type baseWindow struct {
	source *io.SectionReader
	buffer [4 * maxLineLength]byte
	start  int64
	end    int64
}

// readAt returns at least maxLineLength bytes at offset, or all that remain.
// The result is valid until the next call.
func (w *baseWindow) readAt(offset int64) ([]byte, error) {
	if offset < w.start || min(offset+maxLineLength, w.source.Size()) > w.end {
		length := min(int64(len(w.buffer)), w.source.Size()-offset)
		if count, err := w.source.ReadAt(w.buffer[:length], offset); int64(count) < length {
			return nil, fmt.Errorf("read %d bytes at base offset %d: %w", length, offset, err)
		}
		w.start, w.end = offset, offset+length
	}
	return w.buffer[offset-w.start : w.end-w.start], nil
}

// instructionWriter merges adjacent instructions. At most one of the copy and
// the literals is pending. The buffered writer retains write errors until close.
type instructionWriter struct {
	writer          *bufio.Writer
	literals        []byte
	copyOffset      int64
	copyLength      int64
	previousCopyEnd int64
}

func (w *instructionWriter) addCopy(offset, length int64) {
	if w.copyLength == 0 || offset != w.copyOffset+w.copyLength {
		w.writePending()
		w.copyOffset = offset
	}
	w.copyLength += length
}

func (w *instructionWriter) addInsert(literals []byte) {
	if w.copyLength > 0 || len(w.literals) >= bufferSize {
		w.writePending()
	}
	w.literals = append(w.literals, literals...)
}

func (w *instructionWriter) writePending() {
	header := w.writer.AvailableBuffer()
	switch {
	case w.copyLength > 0:
		header = binary.AppendUvarint(header, uint64(w.copyLength)<<1|copyFlag)
		header = binary.AppendVarint(header, w.copyOffset-w.previousCopyEnd)
		w.previousCopyEnd = w.copyOffset + w.copyLength
	case len(w.literals) > 0:
		header = binary.AppendUvarint(header, uint64(len(w.literals))<<1)
	}
	_, _ = w.writer.Write(header)
	_, _ = w.writer.Write(w.literals)
	w.copyLength, w.literals = 0, w.literals[:0]
}

func (w *instructionWriter) close() error {
	w.writePending()
	return w.writer.Flush()
}
