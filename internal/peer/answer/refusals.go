package answer

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/peer/gateway"
)

// suiteRefusalDuration covers the index requests of one "apt update".
const suiteRefusalDuration = 10 * time.Minute

func (a *Archive) recordReleaseResult(releasePath string, err error) {
	if err == nil {
		a.refusalTimes.Remove(path.Dir(releasePath))
	} else if !errors.Is(err, gateway.ErrNotFound) {
		a.refusalTimes.Add(path.Dir(releasePath), time.Now())
	}
}

// mayHaveSuite reports whether directory has a release file in the current generation, or there is no generation.
func (a *Archive) mayHaveSuite(directory string) bool {
	return slices.ContainsFunc([]string{"InRelease", "Release"}, func(name string) bool {
		_, err := a.Resolver.LookupPath(path.Join(directory, name))
		return !errors.Is(err, gateway.ErrNotFound)
	})
}

// checkSuiteNotRefused returns an error for a mutable path of a suite whose Release
// file apt has just taken from a mirror. The peer's version of that path may not
// match it, and apt does not fail over after a hash mismatch.
func (a *Archive) checkSuiteNotRefused(archivePath string) error {
	for _, directory := range a.refusalTimes.Keys() {
		refusalTime, _ := a.refusalTimes.Peek(directory)
		isInSuite := directory == "." || strings.HasPrefix(archivePath, directory+"/")
		if isInSuite && time.Since(refusalTime) < suiteRefusalDuration && !debian.IsImmutablePath(archivePath) {
			return fmt.Errorf("the Release file of %s was refused, so its indexes must come from the same mirror",
				directory)
		}
	}
	return nil
}
