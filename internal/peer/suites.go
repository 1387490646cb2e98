package peer

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"sync"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/transfer/mirror"
)

// suiteCache holds the result of listSuites for one generation.
type suiteCache struct {
	mutex      sync.Mutex
	generation uint64
	suites     []mirror.Suite
}

// getSuites returns the suites of the generation of view. After a read error, it returns those of an earlier one.
func (c *suiteCache) getSuites(view catalog.Reader) []mirror.Suite {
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
func listSuites(view catalog.Reader, prefix string) ([]mirror.Suite, error) {
	versions, isLive := map[string][]mirror.ReleaseVersion{}, map[string]bool{}
	for record, err := range view.Records(prefix) {
		if err != nil {
			return nil, err
		}
		if debian.IsSuiteReleasePath(record.Path) && !record.Revoked {
			version := mirror.ReleaseVersion{Generation: record.Generation, Date: record.ModTime}
			versions[record.Path] = append(versions[record.Path], version)
			if !record.Retired {
				isLive[record.Path] = true
			}
		}
	}
	var suites []mirror.Suite
	for _, releasePath := range slices.Sorted(maps.Keys(isLive)) {
		directory, name := path.Split(releasePath)
		if name == "Release" && isLive[directory+"InRelease"] {
			continue // apt requests InRelease.
		}
		suite := mirror.Suite{ReleasePath: releasePath, Versions: versions[releasePath]}
		if isLive[directory+"Release"] {
			// The ModTime of an InRelease file beside a Release file may be later than its Date.
			suite.Versions = versions[directory+"Release"]
		}
		slices.SortFunc(suite.Versions, func(left, right mirror.ReleaseVersion) int {
			return cmp.Compare(left.Generation, right.Generation)
		})
		suites = append(suites, suite)
	}
	slices.SortStableFunc(suites, func(left, right mirror.Suite) int {
		leftVersion, rightVersion := left.NewestVersion(), right.NewestVersion()
		return cmp.Or(cmp.Compare(rightVersion.Generation, leftVersion.Generation),
			rightVersion.Date.Compare(leftVersion.Date))
	})
	return suites, nil
}
