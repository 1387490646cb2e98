// Package usedindexes remembers the apt indexes that clients request, so that each switch fetches them in advance.
package usedindexes

import (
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
	// maxSpeculativeSize limits an index that a switch downloads whole although apt may not request it again.
	maxSpeculativeSize = 256 << 10
	// defaultComponent is the component that nearly every apt source enables.
	defaultComponent = "main"
)

// Record keeps the used indexes in the local state. It is safe for concurrent use.
type Record struct {
	Local   *localstate.File
	Catalog catalog.Reader
	// Architectures lists those whose Packages files a new peer expects.
	Architectures []string
	// OnChange is called after AddRequest has changed the record.
	OnChange func()
}

// ListPaths returns the mutable paths of the apt indexes that clients use.
func (r *Record) ListPaths() []string {
	return slices.Sorted(maps.Keys(r.Local.State().UsedIndexes))
}

// ListRequiredEntries returns the used indexes that a switch to generation stores in advance. It omits a large index
// without patches, such as Contents, because apt may update that with pdiffs or no longer use it. apt always needs
// Packages.
func (r *Record) ListRequiredEntries(generation catalog.Reader) ([]index.Entry, error) {
	entries, err := LookupLiveEntries(generation, r.ListPaths())
	return slices.DeleteFunc(entries, func(entry index.Entry) bool {
		if entry.Size <= maxSpeculativeSize || len(entry.Patches) > 0 || debian.IsSuiteReleasePath(entry.Path) {
			return false
		}
		uncompressedPath := debian.TrimCompression(entry.Path)
		pdiffIndex, hasPdiffs, _ := generation.Lookup(uncompressedPath + ".diff/Index")
		return path.Base(uncompressedPath) != "Packages" || hasPdiffs && !pdiffIndex.Retired
	}), err
}

// ListExpectedPaths returns the used indexes. If there are none yet, it returns the Release
// files that clients await, and the Packages indexes of their suites' default component.
func (r *Record) ListExpectedPaths(awaitedReleases []string) []string {
	indexPaths := r.ListPaths()
	if len(indexPaths) > 0 {
		return indexPaths
	}
	for _, releasePath := range awaitedReleases {
		indexPaths = append(indexPaths, releasePath)
		componentDirectory := path.Join(path.Dir(releasePath), defaultComponent)
		for _, architecture := range r.Architectures {
			indexPaths = append(indexPaths, path.Join(componentDirectory, "binary-"+architecture, "Packages"))
		}
	}
	return indexPaths
}

// AddRequest remembers that a client requested indexPath, if it is an apt index.
// It writes to disk at most once a day for each index.
func (r *Record) AddRequest(indexPath string) {
	today := time.Now().Unix() / secondsPerDay
	if !debian.IsIndexPath(indexPath) || debian.IsImmutablePath(indexPath) || isPdiffPatch(indexPath) ||
		r.Local.State().UsedIndexes[indexPath] == today {
		return
	}
	r.Local.UpdateOrLog(func(state *localstate.State) {
		maps.DeleteFunc(state.UsedIndexes, func(usedPath string, requestDay int64) bool {
			// apt requests an index only when it has changed.
			record, isFound, _ := r.Catalog.Lookup(usedPath)
			isUnchanged := isFound && !record.Retired && record.ModTime.Unix()/secondsPerDay <= requestDay
			return isPdiffPatch(usedPath) || today-requestDay > usedIndexExpiryDays && !isUnchanged
		})
		if _, isKnown := state.UsedIndexes[indexPath]; isKnown || len(state.UsedIndexes) < maxUsedIndexCount {
			state.UsedIndexes[indexPath] = today
		}
	})
	r.OnChange()
}

// isPdiffPatch reports whether indexPath is one of apt's own patches. Each has a new name, and apt requests it once.
func isPdiffPatch(indexPath string) bool {
	return strings.HasSuffix(path.Dir(indexPath), ".diff") && path.Base(indexPath) != "Index"
}

// LookupLiveEntries returns the entries at those paths that are part of generation.
func LookupLiveEntries(generation catalog.Reader, paths []string) ([]index.Entry, error) {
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
