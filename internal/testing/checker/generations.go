package checker

import (
	"math"
	"slices"
	"strings"
)

// view bounds the archive version that a peer showed during an event. Version 0 is no generation.
type view struct {
	*Event
	minVersion, maxVersion int
}

func isByHashPath(path string) bool { return strings.Contains(path, "/by-hash/") }

func (a *analysis) isDeltaPath(path string) bool {
	return a.HasDeltas && strings.HasPrefix(path, metadataDirectory+"/deltas/")
}

// isMutablePath reports whether a peer must answer path from its current generation.
func isMutablePath(path string) bool { return strings.HasPrefix(path, "dists/") && !isByHashPath(path) }

// listViews returns the views among one node's events, and reports listings that mix generations.
func (a *analysis) listViews(events []*Event) []view {
	var views []view
	for _, event := range events {
		var versions []int
		switch {
		case event.Kind == KindStatus:
			views = append(views, a.convertStatus(event))
		case event.Kind == KindResponse && isMutablePath(event.Path):
			versions = a.versionsByFile[publishedFile{event.Path, event.Content}]
		case event.Kind == KindList && len(event.Files) == 0:
			versions = []int{0}
		case event.Kind == KindList:
			versions = slices.DeleteFunc(
				slices.Clone(a.versions),
				func(version int) bool { return !a.matchesListing(version, event.Files) },
			)
			if len(versions) == 0 {
				a.reportViolation(PromiseOneGeneration, event, "the %d listed files equal no archive version",
					len(event.Files))
			}
		}
		if len(versions) > 0 {
			views = append(views, view{event, versions[0], versions[len(versions)-1]})
		}
	}
	return views
}

// convertStatus bounds the version of a generation by the nearest acknowledged generations.
func (a *analysis) convertStatus(status *Event) view {
	result := view{status, 0, math.MaxInt}
	if status.Generation == 0 {
		result.maxVersion = 0
	}
	for _, acknowledgement := range a.acknowledgements {
		if acknowledgement.Generation <= status.Generation {
			result.minVersion = max(result.minVersion, acknowledgement.ArchiveVersion)
		}
		if acknowledgement.Generation >= status.Generation {
			result.maxVersion = min(result.maxVersion, acknowledgement.ArchiveVersion)
		}
	}
	return result
}

// matchesListing reports whether files are exactly the archive version, apart
// from the deltas and the by-hash aliases of its contents that a publish may add.
func (a *analysis) matchesListing(version int, files []ListedFile) bool {
	archive, matchedPaths := a.Archives[version], make(map[string]bool)
	for _, file := range files {
		switch content, exists := archive[file.Path]; {
		case exists && content == file.Content && !matchedPaths[file.Path]:
			matchedPaths[file.Path] = true
		case a.isDeltaPath(file.Path):
		case exists || !isByHashPath(file.Path) || !slices.Contains(a.versionsByContent[file.Content], version):
			return false
		}
	}
	return len(matchedPaths) == len(archive)
}

// checkViewOrder checks that one node's generation never decreases on one disk.
// A node with a damaged disk may show no generation, but not an older one.
func (a *analysis) checkViewOrder(events []*Event, views []view) {
	damages, diskReplacements := selectEvents(events, KindStoreDamage), selectEvents(events, KindDiskReplacement)
	for _, later := range views {
		if later.maxVersion == 0 &&
			slices.ContainsFunc(damages, func(damage *Event) bool { return !later.isBefore(damage) }) {
			continue
		}
		for _, earlier := range views {
			decreased := later.maxVersion < earlier.minVersion ||
				(later.Kind == KindStatus && later.Generation < earlier.Generation)
			if decreased && earlier.isBefore(later.Event) &&
				!hasEventBetween(diskReplacements, earlier.Event, later.Event) {
				a.reportViolation(
					PromiseOneGeneration,
					later.Event,
					"archive version %d (generation %d) is shown after version %d (generation %d) of %s",
					later.maxVersion,
					later.Generation,
					earlier.minVersion,
					earlier.Generation,
					earlier.Event,
				)
				break
			}
		}
	}
}
