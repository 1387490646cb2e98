package delta

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"pkgswarm/internal/delta/hints"
	"pkgswarm/internal/delta/plainform"
)

const (
	magic = "PSDL"
	// The preamble is the magic, the version and the size of the header.
	preambleSize  = len(magic) + 1 + 4
	checksumSize  = 4
	maxHeaderSize = 256 << 10

	// The limits of one part.
	maxBlockSize       = hints.MaxBlockSize
	maxTargetSize      = 64 << 20
	maxManifestSize    = 4 << 20
	maxPatchSize       = 32 << 20
	maxHintsSize       = 16 << 20
	maxModulePlainSize = 1 << 30
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// headerField is a size that the header stores, with its range.
type headerField struct {
	value            *int64
	minimum, maximum int64
}

func (p *Part) listHeaderFields() []headerField {
	fields := []headerField{
		{&p.Target.Size, 0, maxTargetSize},
		{&p.block.Size, 1, maxBlockSize},
		{&p.PlainSize, 1, maxModulePlainSize},
		{&p.manifestSize, checksumSize, maxManifestSize},
		{&p.Patch.Size, 2 * checksumSize, maxPatchSize},
		{&p.Hints.Size, 0, maxHintsSize},
	}
	if p.version == 1 {
		return fields
	}
	return append(fields, headerField{&p.Supplement.Size, 0, maxBlockSize})
}

// isWithinLimits also requires that the part yields the published form exactly if firstPart does.
func (p *Part) isWithinLimits(firstPart *Part) bool {
	for _, field := range p.listHeaderFields() {
		if *field.value < field.minimum || *field.value > field.maximum {
			return false
		}
	}
	hasValidHints := p.Target.Size > 0 && p.Hints.Size >= checksumSize
	if p.version > 1 && firstPart.Target.Size == 0 {
		hasValidHints = p.Target.Size == 0 && p.Hints.Size == 0
	}
	return hasValidHints && p.block.Size <= p.PlainSize && p.manifestSize+checksumSize <= p.Patch.Size
}

// ReadFormat returns the format version of a delta. For one above [FormatVersion], it returns an error wrapping
// [ErrUnsupported].
func ReadFormat(reader io.ReaderAt) (version int, err error) {
	version, _, err = readPreamble(reader)
	return version, err
}

func readPreamble(reader io.ReaderAt) (version int, headerSize int64, _ error) {
	var preamble [preambleSize]byte
	if err := readFull(reader, preamble[:], 0, ErrCorrupt); err != nil {
		return 0, 0, err
	}
	if string(preamble[:len(magic)]) != magic {
		return 0, 0, fmt.Errorf("%w: magic %q", ErrCorrupt, preamble[:len(magic)])
	}
	if version = int(preamble[len(magic)]); version < 1 || version > FormatVersion {
		return 0, 0, fmt.Errorf("%w: expected version 1 to %d, actual %d", ErrUnsupported, FormatVersion, version)
	}
	return version, int64(binary.LittleEndian.Uint32(preamble[len(magic)+1:])), nil
}

// Open reads the header of a delta of which reader has the first size bytes: all of them, or in version 2 also those up
// to PatchSize or SupplementOffset. The other bytes need to be readable only once a part uses them.
func Open(reader io.ReaderAt, size int64) (_ *Delta, err error) {
	d := &Delta{reader: reader}
	if d.Version, d.HeaderSize, err = readPreamble(reader); err != nil {
		return nil, err
	}
	if d.HeaderSize <= int64(preambleSize+checksumSize) || d.HeaderSize > min(size, maxHeaderSize) {
		return nil, fmt.Errorf("%w: header of %d bytes", ErrCorrupt, d.HeaderSize)
	}
	header, err := d.readSection(make([]byte, d.HeaderSize), 0)
	if err != nil {
		return nil, err
	}
	if err := d.parseHeader(header[preambleSize:]); err != nil {
		return nil, err
	}
	if size != d.Size && (d.Version == 1 || size != d.PatchSize && size != d.SupplementOffset) {
		return nil, fmt.Errorf("%w: expected %d bytes, actual %d", ErrCorrupt, d.Size, size)
	}
	return d, nil
}

func (d *Delta) parseHeader(header []byte) error {
	takeNumber := func() int64 {
		value, length := binary.Uvarint(header)
		if length <= 0 {
			return -1
		}
		header = header[length:]
		return int64(value)
	}
	// Version 1 does not say where the control member ends. It is one block unless it exceeds 24 MiB.
	controlPartCount := int64(1)
	if d.Version > 1 {
		controlPartCount = takeNumber()
	}
	for len(header) > 0 || len(d.Parts) == 0 {
		d.Parts = append(d.Parts, Part{version: d.Version})
		part := &d.Parts[len(d.Parts)-1]
		for _, field := range part.listHeaderFields() {
			*field.value = takeNumber()
		}
		if !part.isWithinLimits(&d.Parts[0]) {
			return fmt.Errorf("%w: part %d has sizes %+v", ErrCorrupt, len(d.Parts)-1, *part)
		}
	}
	d.TargetSize = d.locateRanges(0, func(part *Part) *Range { return &part.Target })
	d.locateRanges(0, func(part *Part) *Range { return &part.block })
	d.PatchSize = d.locateRanges(d.HeaderSize, func(part *Part) *Range { return &part.Patch })
	d.SupplementOffset = d.locateRanges(d.PatchSize, func(part *Part) *Range { return &part.Hints })
	d.Size = d.locateRanges(d.SupplementOffset, func(part *Part) *Range { return &part.Supplement })
	if controlPartCount > 0 && controlPartCount < int64(len(d.Parts)) {
		d.locatePlainOutputs(&d.Parts[controlPartCount])
	}
	return nil
}

// locateRanges makes the selected ranges of the parts consecutive from offset on, and returns the end of the last.
func (d *Delta) locateRanges(offset int64, selectRange func(*Part) *Range) int64 {
	for index := range d.Parts {
		selected := selectRange(&d.Parts[index])
		selected.Offset = offset
		offset = selected.End()
	}
	return offset
}

// locatePlainOutputs divides the plain form among the parts. The data member starts with firstDataPart.
func (d *Delta) locatePlainOutputs(firstDataPart *Part) {
	lastPart, controlSize := &d.Parts[len(d.Parts)-1], firstDataPart.block.Offset
	var padding []byte
	d.Parts[0].plainPrefix, firstDataPart.plainPrefix, padding =
		plainform.FormatFraming(controlSize, lastPart.block.End()-controlSize)
	d.locateRanges(0, func(part *Part) *Range {
		part.plainOutput.Size = int64(len(part.plainPrefix)) + part.block.Size
		return &part.plainOutput
	})
	lastPart.plainOutput.Size += int64(len(padding))
}

// encodeHeader takes a controlPartCount of zero for a package without a plain form.
func encodeHeader(parts []Part, controlPartCount int) ([]byte, error) {
	version := parts[0].version
	var fields []byte
	if version > 1 {
		fields = binary.AppendUvarint(nil, uint64(controlPartCount))
	}
	for index, part := range parts {
		for _, field := range part.listHeaderFields() {
			fields = binary.AppendUvarint(fields, uint64(*field.value))
		}
		if !part.isWithinLimits(&parts[0]) || preambleSize+len(fields)+checksumSize > maxHeaderSize {
			return nil, fmt.Errorf("%w: part %d has sizes %+v", ErrUnsupported, index, part)
		}
	}
	header := append([]byte(magic), byte(version))
	header = binary.LittleEndian.AppendUint32(header, uint32(preambleSize+len(fields)+checksumSize))
	return appendChecksum(append(header, fields...)), nil
}

// joinStreams concatenates streams, each after its size.
func joinStreams(streams [][]byte) (joined []byte) {
	for _, stream := range streams {
		joined = append(binary.AppendUvarint(joined, uint64(len(stream))), stream...)
	}
	return joined
}

// splitStreams is the inverse of joinStreams.
func splitStreams(joined []byte, streamCount int) (streams [][]byte, _ error) {
	for index := range streamCount {
		size, length := binary.Uvarint(joined)
		if length <= 0 || size > uint64(len(joined)-length) {
			return nil, fmt.Errorf("%w: stream %d of %d bytes in %d", ErrCorrupt, index, size, len(joined))
		}
		streams, joined = append(streams, slices.Clip(joined[length:][:size])), joined[length:][size:]
	}
	return streams, nil
}

func appendChecksum(section []byte) []byte {
	return binary.LittleEndian.AppendUint32(section, crc32.Checksum(section, checksumTable))
}

// readSection fills buffer with the section at offset, and returns the section without its checksum.
func (d *Delta) readSection(buffer []byte, offset int64) ([]byte, error) {
	if err := readFull(d.reader, buffer, offset, ErrCorrupt); err != nil {
		return nil, err
	}
	content := buffer[:len(buffer)-checksumSize]
	if crc32.Checksum(content, checksumTable) != binary.LittleEndian.Uint32(buffer[len(content):]) {
		return nil, fmt.Errorf("%w: wrong checksum of the section at offset %d", ErrCorrupt, offset)
	}
	return content, nil
}

// readFull fills buffer from offset. If the data ends earlier, it returns an error wrapping errTruncated.
func readFull(reader io.ReaderAt, buffer []byte, offset int64, errTruncated error) error {
	count, err := reader.ReadAt(buffer, offset)
	switch {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: truncated at offset %d", errTruncated, offset+int64(count))
	default:
		return fmt.Errorf("read %d bytes at offset %d: %w", len(buffer), offset, err)
	}
}
