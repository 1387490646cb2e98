package peer

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/storage/catalog"
)

const (
	// maxUsedIndexCount limits the apt indexes that each switch fetches in advance.
	maxUsedIndexCount = 512
	// usedIndexExpiryDays is the time without a request after which an index is no longer fetched in advance.
	usedIndexExpiryDays = 30
	secondsPerDay       = 24 * 60 * 60
	// defaultComponent is the component that nearly every apt source enables.
	defaultComponent = "main"
)

// listUsedIndexes returns the mutable paths of the apt indexes that clients use.
func (p *peer) listUsedIndexes() []string {
	return slices.Sorted(maps.Keys(p.local.State().UsedIndexes))
}

// listExpectedIndexes returns the used indexes. If there are none yet, it returns the Release
// files that clients await, and the Packages indexes of their suites' default component.
func (p *peer) listExpectedIndexes() []string {
	indexPaths := p.listUsedIndexes()
	if len(indexPaths) > 0 {
		return indexPaths
	}
	for _, releasePath := range p.archive.ListAwaitedReleases() {
		indexPaths = append(indexPaths, releasePath)
		componentDirectory := path.Join(path.Dir(releasePath), defaultComponent)
		for _, architecture := range p.config.Architectures {
			indexPaths = append(indexPaths, path.Join(componentDirectory, "binary-"+architecture, "Packages"))
		}
	}
	return indexPaths
}

// recordIndexUse remembers that a client requested indexPath, if it is an apt index.
// It writes to disk at most once a day for each index.
func (p *peer) recordIndexUse(indexPath string) {
	today := time.Now().Unix() / secondsPerDay
	if !debian.IsIndexPath(indexPath) || debian.IsImmutablePath(indexPath) || isPdiffPatch(indexPath) ||
		p.local.State().UsedIndexes[indexPath] == today {
		return
	}
	p.local.UpdateOrLog(func(state *localstate.State) {
		maps.DeleteFunc(state.UsedIndexes, func(usedPath string, requestDay int64) bool {
			// apt requests an index only when it has changed.
			record, isFound, _ := p.catalog.Lookup(usedPath)
			isUnchanged := isFound && !record.Retired && record.ModTime.Unix()/secondsPerDay <= requestDay
			return isPdiffPatch(usedPath) || today-requestDay > usedIndexExpiryDays && !isUnchanged
		})
		if _, isKnown := state.UsedIndexes[indexPath]; isKnown || len(state.UsedIndexes) < maxUsedIndexCount {
			state.UsedIndexes[indexPath] = today
		}
	})
	p.changes.NotifyAll()
}

// isPdiffPatch reports whether indexPath is one of apt's own patches. Each has a new name, and apt requests it once.
func isPdiffPatch(indexPath string) bool {
	return strings.HasSuffix(path.Dir(indexPath), ".diff") && path.Base(indexPath) != "Index"
}

// listRequiredIndexes returns the apt indexes that clients or the prefetch use.
func (p *peer) listRequiredIndexes(generation catalog.Reader) ([]index.Entry, error) {
	entries, lookupErr := lookupLiveEntries(generation, p.listUsedIndexes())
	suites, selectErr := p.selectPrefetchSuites(generation)
	for _, suite := range suites {
		entries = append(append(entries, suite.Release), suite.Packages...)
	}
	return entries, errors.Join(lookupErr, selectErr)
}

// lookupLiveEntries returns the entries at those paths that are part of generation.
func lookupLiveEntries(generation catalog.Reader, paths []string) ([]index.Entry, error) {
	var entries []index.Entry
	for _, path := range paths {
		record, isFound, err := generation.Lookup(path)
		if err != nil {
			return nil, err
		}
		if isFound && !record.Retired {
			entries = append(entries, record.Entry)
		}
	}
	return entries, nil
}
