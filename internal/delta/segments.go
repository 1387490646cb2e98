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
func ListSegments(_ io.ReaderAt, size int64) [SegmentCount]Range {
	return [SegmentCount]Range{SegmentPatch: {Size: size}}
}
