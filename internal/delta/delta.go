// Package delta rebuilds a Debian package bit for bit from an older version and a delta.
//
// A delta has one part for each xz block of the new package. A part's patch turns files of the older version into the
// block's uncompressed content, and its hints replay the decisions of the xz encoder. Parts are independent: each
// yields a known byte range of the package. docs/reference/delta-format.md specifies the format and its limits.
//
// The checksums in a delta detect accidents only. Callers verify the output against a trusted hash.
package delta

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"pkgswarm/internal/delta/hints"
	"pkgswarm/internal/delta/plainform"
)

// FormatVersion changes with every change to the container or to a model, because each makes older deltas undecodable.
const FormatVersion = 1

var (
	// ErrUnsupported reports a package that no delta can reproduce, or a delta of another [FormatVersion].
	ErrUnsupported = errors.New("unsupported by the delta format")
	// ErrCorrupt reports a delta that is malformed or exceeds a limit.
	ErrCorrupt = errors.New("corrupt delta")
	// ErrBaseMismatch reports that a file of the base is missing or differs from the one that the delta was made for.
	ErrBaseMismatch = errors.New("base does not match the delta")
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

// Range is a range of bytes in a file.
type Range struct {
	Offset, Size int64
}

// End returns the offset after the range.
func (r Range) End() int64 { return r.Offset + r.Size }

// Form is an encoding of the new package that a delta can yield.
type Form int

const (
	// FormPublished is the package's file, bit for bit.
	FormPublished Form = iota
	// FormPlain is the package with uncompressed members, as package plainform defines it.
	FormPlain
)

// Part describes the independent piece of a delta for one xz block.
type Part struct {
	// Target is the range of the new package that the part yields.
	Target Range
	// Patch and Hints are the ranges of the delta that the part reads.
	Patch, Hints Range
	// PlainSize counts the uncompressed bytes of the block and of the kernel modules in it.
	PlainSize int64

	// block is the block's range in the package's plain stream, the concatenation of its uncompressed members.
	block Range
	// manifestSize is the size of the manifest at the start of Patch.
	manifestSize int64
	// plainOutput is the range of the plain form that the part yields: plainPrefix, the block and padding.
	plainOutput Range
	plainPrefix []byte
}

// Output returns the range of form that the part yields.
func (p *Part) Output(form Form) Range {
	if form == FormPlain {
		return p.plainOutput
	}
	return p.Target
}

// ListInputs returns the ranges of the delta, besides its header, that the part reads to yield form.
func (p *Part) ListInputs(form Form) []Range {
	if hasModules := p.PlainSize > p.block.Size; form == FormPlain && !hasModules {
		return []Range{p.Patch}
	}
	return []Range{p.Patch, p.Hints}
}

// headerField is a size that the header stores, with its range.
type headerField struct {
	value            *int64
	minimum, maximum int64
}

func (p *Part) listHeaderFields() []headerField {
	return []headerField{
		{&p.Target.Size, 1, maxTargetSize},
		{&p.block.Size, 1, maxBlockSize},
		{&p.PlainSize, 1, maxModulePlainSize},
		{&p.manifestSize, checksumSize, maxManifestSize},
		{&p.Patch.Size, 2 * checksumSize, maxPatchSize},
		{&p.Hints.Size, checksumSize, maxHintsSize},
	}
}

func (p *Part) isWithinLimits() bool {
	for _, field := range p.listHeaderFields() {
		if *field.value < field.minimum || *field.value > field.maximum {
			return false
		}
	}
	return p.block.Size <= p.PlainSize && p.manifestSize+checksumSize <= p.Patch.Size
}

// Delta is an opened delta, which consists of a header, all patches and all hints. It is safe for concurrent use.
type Delta struct {
	// Version is the delta's format version.
	Version int
	// TargetSize is the size of the new package.
	TargetSize int64
	HeaderSize int64
	// PatchSize is the size of the header and the patches, the only bytes that [NewPatchedBase] reads.
	PatchSize int64
	// Parts is in the order of the Target ranges, which cover the new package.
	Parts []Part

	reader io.ReaderAt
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

// Open reads the header of a delta of size bytes. The other bytes need to be readable only once a part uses them.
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
	previous := Part{Patch: Range{Offset: d.HeaderSize}}
	for header = header[preambleSize:]; len(header) > 0; {
		var part Part
		for _, field := range part.listHeaderFields() {
			value, length := binary.Uvarint(header) // A malformed value is zero, which no field allows.
			*field.value, header = int64(value), header[max(length, 0):]
		}
		if !part.isWithinLimits() {
			return nil, fmt.Errorf("%w: part %d has sizes %+v", ErrCorrupt, len(d.Parts), part)
		}
		part.Target.Offset, part.block.Offset = previous.Target.End(), previous.block.End()
		part.Patch.Offset, part.Hints.Offset = previous.Patch.End(), previous.Hints.End()
		d.Parts = append(d.Parts, part)
		previous = part
	}
	d.TargetSize, d.PatchSize = previous.Target.End(), previous.Patch.End()
	for index := range d.Parts {
		d.Parts[index].Hints.Offset += d.PatchSize
	}
	if expectedSize := d.PatchSize + previous.Hints.End(); size != expectedSize {
		return nil, fmt.Errorf("%w: expected %d bytes, actual %d", ErrCorrupt, expectedSize, size)
	}
	// The header does not say where the control member ends. It is one block unless it exceeds 24 MiB.
	d.locatePlainOutputs(1)
	return d, nil
}

// OutputSize returns the size of form, or zero if the delta cannot yield it.
func (d *Delta) OutputSize(form Form) int64 { return d.Parts[len(d.Parts)-1].Output(form).End() }

// locatePlainOutputs divides the plain form among the parts. The first controlPartCount are the control member.
func (d *Delta) locatePlainOutputs(controlPartCount int) {
	if controlPartCount < 1 || controlPartCount >= len(d.Parts) {
		return
	}
	control, data, last := &d.Parts[0], &d.Parts[controlPartCount], &d.Parts[len(d.Parts)-1]
	dataSize := last.block.End() - data.block.Offset
	var padding []byte
	control.plainPrefix, data.plainPrefix, padding = plainform.FormatFraming(data.block.Offset, dataSize)
	var previous Range
	for index := range d.Parts {
		part := &d.Parts[index]
		part.plainOutput = Range{previous.End(), int64(len(part.plainPrefix)) + part.block.Size}
		previous = part.plainOutput
	}
	last.plainOutput.Size += int64(len(padding))
}

func encodeHeader(parts []Part) ([]byte, error) {
	var fields []byte
	for index, part := range parts {
		for _, field := range part.listHeaderFields() {
			fields = binary.AppendUvarint(fields, uint64(*field.value))
		}
		if !part.isWithinLimits() || preambleSize+len(fields)+checksumSize > maxHeaderSize {
			return nil, fmt.Errorf("%w: part %d has sizes %+v", ErrUnsupported, index, part)
		}
	}
	header := append([]byte(magic), FormatVersion)
	header = binary.LittleEndian.AppendUint32(header, uint32(preambleSize+len(fields)+checksumSize))
	return appendChecksum(append(header, fields...)), nil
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
