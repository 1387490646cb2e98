package peer

import (
	"maps"
	"slices"
	"time"

	"pkgswarm/internal/format/debian"
)

const (
	// maxUsedIndexCount limits the apt indexes that each switch fetches in advance.
	maxUsedIndexCount = 512
	// usedIndexExpiryDays is the time without a request after which an index is no longer fetched in advance.
	usedIndexExpiryDays = 30
	secondsPerDay       = 24 * 60 * 60
)

// listUsedIndexes returns the mutable paths of the apt indexes that clients use.
func (p *peer) listUsedIndexes() []string {
	return slices.Sorted(maps.Keys(p.local.getState().UsedIndexes))
}

// recordIndexUse remembers that a client requested indexPath, if it is an apt index.
// It writes to disk at most once a day for each index.
func (p *peer) recordIndexUse(indexPath string) {
	today := time.Now().Unix() / secondsPerDay
	if !debian.IsIndexPath(indexPath) || debian.IsImmutablePath(indexPath) || p.local.getState().UsedIndexes[indexPath] == today {
		return
	}
	p.local.updateOrLog(func(state *localState) {
		maps.DeleteFunc(state.UsedIndexes, func(usedPath string, requestDay int64) bool {
			// apt requests an index only when it has changed.
			record, isFound, _ := p.catalog.Lookup(usedPath)
			isUnchanged := isFound && !record.Retired && record.ModTime.Unix()/secondsPerDay <= requestDay
			return today-requestDay > usedIndexExpiryDays && !isUnchanged
		})
		if _, isKnown := state.UsedIndexes[indexPath]; isKnown || len(state.UsedIndexes) < maxUsedIndexCount {
			state.UsedIndexes[indexPath] = today
		}
	})
	p.changes.notifyAll()
}
