// Package delta rebuilds a Debian package from an older version and a delta: bit for bit, or in its plain form.
//
// A delta has one part for each xz block of the new package. A part's patch turns files of the older version into the
// block's uncompressed content, and its hints replay the decisions of the xz encoder. Parts are independent: each
// yields a known byte range of the package. docs/reference/delta-format.md specifies the format and its limits.
//
// The checksums in a delta detect accidents only. Callers verify the output against a trusted hash.
package delta

import (
	"errors"
	"io"
)

// FormatVersion is the version that [Generate] writes. It changes with every change to the container or to a model.
// [Open] reads all versions up to it.
const FormatVersion = 2

var (
	// ErrUnsupported reports a package that no delta can reproduce, or a delta of a later [FormatVersion].
	ErrUnsupported = errors.New("unsupported by the delta format")
	// ErrCorrupt reports a delta that is malformed or exceeds a limit.
	ErrCorrupt = errors.New("corrupt delta")
	// ErrBaseMismatch reports that a file of the base is missing or differs from the one that the delta was made for.
	ErrBaseMismatch = errors.New("base does not match the delta")
)

// Range is a range of bytes in a file.
type Range struct {
	Offset, Size int64
}

// End returns the offset after the range.
func (r Range) End() int64 { return r.Offset + r.Size }

// intersect returns the bytes of r within outer, relative to the start of outer.
func (r Range) intersect(outer Range) Range {
	start := max(r.Offset, outer.Offset)
	return Range{start - outer.Offset, max(min(r.End(), outer.End())-start, 0)}
}

func (r Range) slice(data []byte) []byte { return data[r.Offset:r.End()] }

// Form is an encoding of the new package that a delta can yield.
type Form int

const (
	// FormPublished is the package's file, bit for bit.
	FormPublished Form = iota
	// FormPlain is the package with uncompressed members, as package plainform defines it.
	FormPlain
)

// Part describes the independent piece of a delta for one block.
type Part struct {
	// Target is the range of the published form that the part yields. It is empty if the delta lacks that form.
	Target Range
	// Patch and Hints are the ranges of the delta that the part reads.
	Patch, Hints Range
	// Supplement is the range that the part also reads if the base lacks files for which [IsOptionalBaseFile] holds.
	// It may be empty.
	Supplement Range
	// PlainSize counts the uncompressed bytes of the block and of the kernel modules in it.
	PlainSize int64

	version int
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

// HasModuleGroups reports whether the part has kernel modules that several threads can rebuild.
func (p *Part) HasModuleGroups() bool { return p.version > 1 && p.PlainSize > p.block.Size }

// ListInputs returns the ranges of the delta, besides its header and Supplement, that the part reads to yield form.
func (p *Part) ListInputs(form Form) []Range {
	if hasModuleHints := p.version == 1 && p.PlainSize > p.block.Size; form == FormPlain && !hasModuleHints {
		return []Range{p.Patch}
	}
	return []Range{p.Patch, p.Hints}
}

// Delta is an opened delta, which consists of a header, all patches, all hints and all supplements. It is safe for
// concurrent use.
type Delta struct {
	// Version is the delta's format version.
	Version int
	// TargetSize is the size of the published form, or zero.
	TargetSize int64
	HeaderSize int64
	// PatchSize is the size of the header and the patches. The hints follow up to SupplementOffset, and the supplements
	// up to Size.
	PatchSize, SupplementOffset, Size int64
	// Parts is in the order of their outputs, which cover each form of the new package.
	Parts []Part
	// Threads, unless nil, lets a part rebuild groups of kernel modules on idle threads.
	Threads *ThreadBudget

	reader io.ReaderAt
}

// OutputSize returns the size of form, or zero if the delta cannot yield it.
func (d *Delta) OutputSize(form Form) int64 { return d.Parts[len(d.Parts)-1].Output(form).End() }
