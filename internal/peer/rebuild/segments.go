package rebuild

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/format/index"
)

// deltaDownload is one delta of a chain. The origin publishes its patches, hints and supplements as separate blobs,
// so that a peer completes, and then shares, just those that it needs. Ranges are those of the whole delta, and the
// methods ignore their bytes in other segments. One goroutine uses it.
type deltaDownload struct {
	patch, hints, supplement *partialDownload
	// needsHints and needsSupplement select the segments besides patch.
	needsHints, needsSupplement bool
}

func newDeltaDownload(r *Rebuilder, step chainDelta, isEvictable bool) *deltaDownload {
	newSegment := func(entry index.Entry) *partialDownload {
		location := index.Location{Blob: entry.Blob, Paths: []string{entry.Path}, Generation: entry.Generation}
		return &partialDownload{Location: location, rebuilder: r, isDelta: true, isEvictable: isEvictable}
	}
	return &deltaDownload{
		patch: newSegment(step.Entry), hints: newSegment(step.Hints), supplement: newSegment(step.Docs),
	}
}

func (d *deltaDownload) wholeRange() delta.Range {
	return delta.Range{Size: d.patch.Size + d.hints.Size + d.supplement.Size}
}

// iterateSegments yields each needed segment and its offset in the delta.
func (d *deltaDownload) iterateSegments(yield func(*partialDownload, int64) bool) {
	_ = yield(d.patch, 0) &&
		(!d.needsHints || d.hints.Size == 0 || yield(d.hints, d.patch.Size)) &&
		(!d.needsSupplement || d.supplement.Size == 0 || yield(d.supplement, d.patch.Size+d.hints.Size))
}

// clipRanges returns the bytes of ranges in the segment at offset, relative to its start.
func clipRanges(ranges []delta.Range, segment *partialDownload, offset int64) (clipped []delta.Range) {
	for _, byteRange := range ranges {
		start, end := max(byteRange.Offset-offset, 0), min(byteRange.End()-offset, segment.Size)
		if start < end {
			clipped = append(clipped, delta.Range{Offset: start, Size: end - start})
		}
	}
	return clipped
}

// countBytes returns the needed bytes of ranges, and the missing ones among them.
func (d *deltaDownload) countBytes(ranges ...delta.Range) (neededBytes, missingBytes int64) {
	for segment, offset := range d.iterateSegments {
		for _, byteRange := range clipRanges(ranges, segment, offset) {
			neededBytes += byteRange.Size
			missingBytes += segment.countMissingBytes(byteRange)
		}
	}
	return neededBytes, missingBytes
}

// requestRanges is like [partialDownload.requestRanges].
func (d *deltaDownload) requestRanges(ctx context.Context, ranges []delta.Range, ended chan struct{}) (err error) {
	for segment, offset := range d.iterateSegments {
		err = errors.Join(err, segment.requestRanges(ctx, clipRanges(ranges, segment, offset), ended))
	}
	return err
}

// copyRanges copies verified bytes to the same offsets of destination.
func (d *deltaDownload) copyRanges(destination *os.File, ranges ...delta.Range) error {
	for segment, offset := range d.iterateSegments {
		for _, byteRange := range clipRanges(ranges, segment, offset) {
			content := io.NewSectionReader(segment.file.NewReader(), byteRange.Offset, byteRange.Size)
			if _, err := io.Copy(io.NewOffsetWriter(destination, offset+byteRange.Offset), content); err != nil {
				return err
			}
		}
	}
	return nil
}

// listInputs returns the ranges of its delta that part may read.
func listInputs(part delta.Part) []delta.Range {
	return []delta.Range{part.Patch, part.Hints, part.Supplement}
}

// listSegments returns the needed segments of all deltas of the chain.
func (j *job) listSegments() (segments []*partialDownload) {
	for _, download := range j.listDeltas() {
		for segment := range download.iterateSegments {
			segments = append(segments, segment)
		}
	}
	return segments
}

func (j *job) listDeltas() []*deltaDownload { return append(slices.Clip(j.earlierDeltas), j.lastDelta) }
