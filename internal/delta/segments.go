package delta

import "io"

// Segment names one of the consecutive ranges of a delta that are published as files of their own, so that a machine
// that needs only some can store and share them whole.
type Segment int

// The values of Segment, in the order of their ranges.
const (
	// SegmentPatch has the header, and is never empty.
	SegmentPatch Segment = iota
	SegmentHints
	SegmentDocs
	SegmentCount
)

// ListSegments divides the delta in reader. A delta of format 1, or an invalid one, has only [SegmentPatch].
func ListSegments(reader io.ReaderAt, size int64) [SegmentCount]Range {
	d, err := Open(reader, size)
	if err != nil || d.Version == 1 || d.Size != size {
		return [SegmentCount]Range{SegmentPatch: {Size: size}}
	}
	return [SegmentCount]Range{
		SegmentPatch: {Size: d.PatchSize},
		SegmentHints: {d.PatchSize, d.SupplementOffset - d.PatchSize},
		SegmentDocs:  {d.SupplementOffset, size - d.SupplementOffset},
	}
}
