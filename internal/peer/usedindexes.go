package peer

import (
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/debian"
	"pkgswarm/internal/index"
)

const (
	// maxUsedIndexCount limits the apt indexes that each switch fetches in advance.
	maxUsedIndexCount = 512
	// usedIndexExpiryDays is the time without a request after which an index is no longer fetched in advance.
	usedIndexExpiryDays = 30
	secondsPerDay       = 24 * 60 * 60
)

func getDayNumber() int64 { return time.Now().Unix() / secondsPerDay }

// listUsedIndexes returns the mutable paths of the apt indexes that clients use.
func (p *peer) listUsedIndexes() []string {
	return slices.Sorted(maps.Keys(p.local.get().UsedIndexes))
}

// recordIndexUse remembers that a client requested entry, if it is an apt index.
// It writes to disk at most once a day for each index.
func (p *peer) recordIndexUse(entry index.Entry) {
	if !debian.IsIndexPath(entry.Path) {
		return
	}
	indexPath, today := p.findMutablePath(entry), getDayNumber()
	if debian.IsImmutablePath(indexPath) || p.local.get().UsedIndexes[indexPath] == today {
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

// findMutablePath returns the ordinary name of a by-hash entry, or else entry.Path.
func (p *peer) findMutablePath(entry index.Entry) string {
	if directory, _, isByHash := strings.Cut(entry.Path, "/by-hash/"); isByHash {
		for record, err := range p.catalog.Records(directory + "/") {
			if err == nil && record.SHA256 == entry.SHA256 && path.Dir(record.Path) == directory {
				return record.Path
			}
		}
	}
	return entry.Path
}
