package patch

import (
	"bufio"
	"bytes"
	"hash/crc32"
	"io"
	"math"
)

const (
	// maxLineLength is the length at which a line without a newline is split.
	maxLineLength = 4 << 10
	// minIndexedLineLength excludes lines that are cheaper to insert than to copy.
	minIndexedLineLength = 10
	// baseBytesPerSlot and maxSlotCount size the line index: a third of the base, at most 256 MiB.
	baseBytesPerSlot = 24
	maxSlotCount     = 32 << 20
	maxProbeCount    = 8
	// repeatedLine is the position of a line that occurs more than once.
	repeatedLine = math.MaxUint32
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// lineIndex is a lossy hash table from a line of the base to its offset. Only a
// unique line identifies a position: after a match on a repeated line, such as
// "Priority: optional", the next line would differ again.
type lineIndex []lineSlot

type lineSlot struct {
	checksum uint32
	// position is zero for an empty slot, repeatedLine, or the line's offset plus one.
	position uint32
}

// indexLines indexes the lines in the first 4 GiB of base.
func indexLines(base *io.SectionReader) (lineIndex, error) {
	lines := make(lineIndex, min(base.Size()/baseBytesPerSlot+maxProbeCount, maxSlotCount))
	position := int64(1)
	return lines, scanLines(base, func(line []byte) error {
		if slot, checksum := lines.findSlot(line); slot != nil && position < repeatedLine {
			if slot.position == 0 {
				*slot = lineSlot{checksum: checksum, position: uint32(position)}
			} else {
				slot.position = repeatedLine
			}
		}
		position += int64(len(line))
		return nil
	})
}

// findSlot returns the slot that holds line, else an empty slot for it, else nil.
func (x lineIndex) findSlot(line []byte) (slot *lineSlot, checksum uint32) {
	if len(line) < minIndexedLineLength {
		return nil, 0
	}
	checksum = crc32.ChecksumIEEE(line)
	firstSlot := crc32.Checksum(line, castagnoliTable)
	for probe := range uint32(maxProbeCount) {
		if slot := &x[(firstSlot+probe)%uint32(len(x))]; slot.position == 0 || slot.checksum == checksum {
			return slot, checksum
		}
	}
	return nil, 0
}

// findUnique returns the probable offset of line. The caller compares the bytes.
func (x lineIndex) findUnique(line []byte) (offset int64, found bool) {
	slot, _ := x.findSlot(line)
	if slot == nil || slot.position == 0 || slot.position == repeatedLine {
		return 0, false
	}
	return int64(slot.position) - 1, true
}

// measureLine returns the length of the first line of data, including its newline.
func measureLine(data []byte) int {
	data = data[:min(len(data), maxLineLength)]
	if newlineIndex := bytes.IndexByte(data, '\n'); newlineIndex >= 0 {
		return newlineIndex + 1
	}
	return len(data)
}

// scanLines calls visit for each line of source, without moving source's read offset.
func scanLines(source *io.SectionReader, visit func(line []byte) error) error {
	scanner := bufio.NewScanner(io.NewSectionReader(source, 0, source.Size()))
	scanner.Buffer(make([]byte, bufferSize), bufferSize)
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		if len(data) == 0 || len(data) < maxLineLength && !atEOF {
			return 0, nil, nil
		}
		length := measureLine(data)
		return length, data[:length], nil
	})
	for scanner.Scan() {
		if err := visit(scanner.Bytes()); err != nil {
			return err
		}
	}
	return scanner.Err()
}
