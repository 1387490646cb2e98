package hold

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// RemoveLaterLists deletes the lists that fail [Hold.CheckLists], because apt never replaces lists with earlier ones.
// It returns the names of their release files, which it deletes last, so that a crash hides no later list.
func (h Hold) RemoveLaterLists(listsDirectory string) (releaseNames []string, err error) {
	names := listNames(listsDirectory)
	releaseNames = h.listLaterReleases(listsDirectory, names)
	for _, releaseName := range releaseNames {
		for _, name := range append(selectSuiteFiles(releaseName, names), releaseName) {
			if err := os.Remove(filepath.Join(listsDirectory, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
				return nil, err
			}
		}
	}
	return releaseNames, nil
}

func (h Hold) listLaterReleases(listsDirectory string, names []string) []string {
	if len(h.overrides.HeldReleases) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return parseSuitePrefix(name) == "" || !h.isLaterRelease(filepath.Join(listsDirectory, name)) ||
			(h.isOtherList != nil && h.isOtherList(name))
	})
}

// parseSuitePrefix returns the start of the names of a suite's lists if name is its release file, or else "".
func parseSuitePrefix(name string) string {
	if !strings.HasSuffix(name, "_InRelease") && !strings.HasSuffix(name, "_Release") {
		return ""
	}
	return name[:strings.LastIndexByte(name, '_')+1]
}

// selectSuiteFiles returns the other names of the suite of releaseName, without those of suites in its subdirectories.
func selectSuiteFiles(releaseName string, names []string) []string {
	prefix := parseSuitePrefix(releaseName)
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return name == releaseName || !strings.HasPrefix(name, prefix) ||
			slices.ContainsFunc(names, func(otherName string) bool {
				otherPrefix := parseSuitePrefix(otherName)
				return len(otherPrefix) > len(prefix) && strings.HasPrefix(name, otherPrefix)
			})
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
