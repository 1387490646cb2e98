package hold

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pkgswarm/internal/aptconfig"
)

// ErrLaterLists reports package lists of a later generation than the held one.
var ErrLaterLists = errors.New("the peer is on hold, and apt's lists are later than its generation")

// CheckLists returns an error wrapping [ErrLaterLists] if listsDirectory has a later version of a held suite.
func (h Hold) CheckLists(listsDirectory string) error {
	if releaseNames := h.listLaterReleases(listsDirectory, listNames(listsDirectory)); len(releaseNames) > 0 {
		return fmt.Errorf("%w: %s; run 'apt update' or 'pkgswarm unhold'", ErrLaterLists,
			strings.Join(releaseNames, ", "))
	}
	return nil
}

// RemoveLaterLists deletes the lists that fail [Hold.CheckLists], and returns the names of their release files.
func (h Hold) RemoveLaterLists(listsDirectory string) (releaseNames []string, err error) {
	releaseNames = h.listLaterReleases(listsDirectory, listNames(listsDirectory))
	for _, releaseName := range releaseNames {
		if err := (aptconfig.Lists{Directory: listsDirectory}).RemoveSuite(releaseName); err != nil {
			return nil, err
		}
	}
	return releaseNames, nil
}

func (h Hold) listLaterReleases(listsDirectory string, names []string) []string {
	if len(h.overrides.HeldReleases) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !aptconfig.IsReleaseList(name) || !h.isLaterRelease(filepath.Join(listsDirectory, name)) ||
			(h.isOtherList != nil && h.isOtherList(name))
	})
}

// listNames returns no names for an unreadable directory, which apt reports.
func listNames(directory string) (names []string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}
