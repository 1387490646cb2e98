package mirror

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"sync"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// SuiteCache implements [Options.ListSuites] for a catalog. Its zero value is ready for use.
type SuiteCache struct {
	mutex      sync.Mutex
	generation uint64
	suites     []Suite
}

// ListSuites returns the suites of the generation of view. After a read error, it returns those of an earlier one.
func (c *SuiteCache) ListSuites(view catalog.Reader) []Suite {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if generation := view.Generation(); generation != c.generation {
		// The scan of the whole index is needed only for an archive whose repositories are in subdirectories, or flat.
		suites, err := listSuites(view, "dists/")
		if err == nil && len(suites) == 0 {
			suites, err = listSuites(view, "")
		}
		if err == nil {
			c.generation, c.suites = generation, suites
		}
	}
	return c.suites
}

// listSuites returns the live suites below prefix with their retained versions, the newest first.
func listSuites(view catalog.Reader, prefix string) ([]Suite, error) {
	versions, isLive := map[string][]ReleaseVersion{}, map[string]bool{}
	indexGenerations := map[index.Hash]uint64{}
	for record, err := range view.Records(prefix) {
		if err != nil {
			return nil, err
		}
		if debian.IsByHashPath(record.Path) {
			indexGenerations[record.SHA256] = record.Generation
		} else if debian.IsSuiteReleasePath(record.Path) && !record.Revoked {
			version := ReleaseVersion{Generation: record.Generation, Date: record.ModTime}
			versions[record.Path] = append(versions[record.Path], version)
			if !record.Retired {
				isLive[record.Path] = true
			}
		}
	}
	var suites []Suite
	for _, releasePath := range slices.Sorted(maps.Keys(isLive)) {
		directory, name := path.Split(releasePath)
		if name == "Release" && isLive[directory+"InRelease"] {
			continue // apt requests InRelease.
		}
		suite := Suite{ReleasePath: releasePath, Versions: versions[releasePath], IndexGenerations: indexGenerations}
		if isLive[directory+"Release"] {
			// The ModTime of an InRelease file beside a Release file may be later than its Date.
			suite.Versions = versions[directory+"Release"]
		}
		slices.SortFunc(suite.Versions, func(left, right ReleaseVersion) int {
			return cmp.Compare(left.Generation, right.Generation)
		})
		suites = append(suites, suite)
	}
	slices.SortStableFunc(suites, func(left, right Suite) int {
		leftVersion, rightVersion := left.NewestVersion(), right.NewestVersion()
		return cmp.Or(cmp.Compare(rightVersion.Generation, leftVersion.Generation),
			rightVersion.Date.Compare(leftVersion.Date))
	})
	return suites, nil
}
