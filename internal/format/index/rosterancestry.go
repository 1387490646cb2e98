package index

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A roster that lacks a withdrawal has either ended it or never had it. Once the time of a removal is dropped, only
// its ancestry tells which: the ranges of time that contain every change of its ancestors. The changes that a
// restored origin has lost lie between two ranges.

// maxTimeRangeCount limits those ranges. Each process of the origin that changes the roster adds one.
const maxTimeRangeCount = 32

// timeRange holds the Unix milliseconds from first to last.
type timeRange struct{ first, last uint64 }

// findLatest returns the latest change time.
func (c changeTimes) findLatest() uint64 {
	latest := c.horizon
	for _, changeTime := range c.byKey {
		latest = max(latest, changeTime)
	}
	return latest
}

// listSeen returns the ancestry. A roster without one may descend from every earlier change.
func (c changeTimes) listSeen() []timeRange {
	if len(c.seen) == 0 {
		return []timeRange{{0, c.findLatest()}}
	}
	return c.seen
}

// hasSeen returns false if no ancestor has a change at changeTime.
func (c changeTimes) hasSeen(changeTime uint64) bool {
	return slices.ContainsFunc(c.listSeen(), func(seen timeRange) bool {
		return seen.first <= changeTime && changeTime <= seen.last
	})
}

// addTimeRanges returns a sorted, disjoint union. It joins the oldest ranges until maxTimeRangeCount remain.
func addTimeRanges(ranges []timeRange, added ...timeRange) (union []timeRange) {
	sorted := slices.Concat(ranges, added)
	slices.SortFunc(sorted, func(left, right timeRange) int { return cmp.Compare(left.first, right.first) })
	for _, next := range sorted {
		if lastIndex := len(union) - 1; lastIndex >= 0 && next.first <= union[lastIndex].last {
			union[lastIndex].last = max(union[lastIndex].last, next.last)
		} else {
			union = append(union, next)
		}
	}
	excessCount := max(0, len(union)-maxTimeRangeCount)
	union[excessCount].first = union[0].first
	return union[excessCount:]
}

// JoinAncestrySince joins the ranges of the changes since startTime, the start of the process that signs r.
// No restore lies between them.
func (r *Roster) JoinAncestrySince(startTime time.Time) {
	seen, start := r.changeTimes.seen, startTime.UnixMilli()
	firstIndex := slices.IndexFunc(seen, func(seen timeRange) bool { return int64(seen.first) >= start })
	if firstIndex >= 0 {
		r.changeTimes.seen = addTimeRanges(seen, timeRange{seen[firstIndex].first, seen[len(seen)-1].last})
	}
}

func (e *encoder) writeTimeRanges(ranges []timeRange) {
	e.writeCount(len(ranges))
	var previous uint64
	for _, next := range ranges {
		e.writeUint(next.first - previous)
		e.writeUint(next.last - next.first)
		previous = next.last
	}
}

func (d *decoder) readTimeRanges() (ranges []timeRange) {
	var previous uint64
	for range d.readCount("time range count", maxTimeRangeCount) {
		first := previous + d.readUint("time range offset", math.MaxInt64-previous)
		previous = first + d.readUint("time range length", math.MaxInt64-first)
		ranges = append(ranges, timeRange{first, previous})
	}
	return ranges
}
