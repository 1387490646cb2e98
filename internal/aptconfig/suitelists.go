package aptconfig

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// aheadRecordPrefix precedes the name of a release file that is ahead of apt's mirror, relative to the lists directory.
// apt's sandbox user can write to auxfiles, and apt does not clean it.
const aheadRecordPrefix = "auxfiles/pkgswarm-ahead_"

// releaseNames lists the files that describe and sign a suite.
var releaseNames = []string{"Release.gpg", "Release", "InRelease"}

// Lists is the directory of apt's package lists.
// Each releasePath is a path whose base name is that of a suite's release file in this directory.
type Lists struct {
	Directory string
	// IsExcluded, if not nil, selects the names that ListAheadRecords ignores.
	IsExcluded func(listName string) bool
}

// LocateLists returns the lists of the running apt, without those of other archives than the selected one.
func (c Configuration) LocateLists(ctx context.Context, readMirrorList MirrorListReader) Lists {
	return Lists{Directory: c.ListsDirectory(), IsExcluded: c.MatchOtherLists(ctx, readMirrorList)}
}

// LocateLists is like [Configuration.LocateLists]. If apt-config fails, it returns all lists of the default directory.
func (s System) LocateLists(ctx context.Context, readMirrorList MirrorListReader) Lists {
	if configuration, err := s.ReadConfiguration(ctx); err == nil {
		return configuration.LocateLists(ctx, readMirrorList)
	}
	return Lists{Directory: s.resolvePath(listsDirectory)}
}

// IsRootEnabled reports whether [System.Enable] has run for the root whose lists the running apt updates.
func (c Configuration) IsRootEnabled() bool {
	_, err := os.Stat(System{Root: c.Lookup("Dir")}.resolvePath(settingsPath))
	return !errors.Is(err, os.ErrNotExist)
}

// LocateList returns the path of the list that apt uses at present, and that has the base name of path.
func (l Lists) LocateList(path string) string { return filepath.Join(l.Directory, filepath.Base(path)) }

// LocateRelease is like LocateList for a release file. apt stores an unverified InRelease file as Release.
func (l Lists) LocateRelease(releasePath string) string {
	listPath := l.LocateList(releasePath)
	if _, err := os.Lstat(listPath); err != nil && strings.HasSuffix(listPath, "_InRelease") {
		return CutReleaseName(listPath) + "Release"
	}
	return listPath
}

// LocateAheadRecord returns the path of the file that records that the suite is ahead of apt's mirror.
func (l Lists) LocateAheadRecord(releasePath string) string {
	return filepath.Join(l.Directory, aheadRecordPrefix+filepath.Base(releasePath))
}

// ListAheadRecords returns the name of each release file that has such a record.
func (l Lists) ListAheadRecords() (names []string) {
	prefix := filepath.Join(l.Directory, aheadRecordPrefix)
	for _, path := range listDirectory(filepath.Dir(prefix)) {
		if name, isRecord := strings.CutPrefix(path, prefix); isRecord && (l.IsExcluded == nil || !l.IsExcluded(name)) {
			names = append(names, name)
		}
	}
	return names
}

// ReadAheadTime returns the time at which apt last got lists that are ahead of its mirror, or zero.
func (s System) ReadAheadTime() (aheadTime time.Time) {
	lists := Lists{Directory: s.resolvePath(listsDirectory)}
	for _, name := range lists.ListAheadRecords() {
		if info, err := os.Lstat(lists.LocateAheadRecord(name)); err == nil && info.ModTime().After(aheadTime) {
			aheadTime = info.ModTime()
		}
	}
	return aheadTime
}

// IsReleaseList reports whether path has the name of a suite's InRelease or Release file.
func IsReleaseList(path string) bool {
	return strings.HasSuffix(path, "_InRelease") || strings.HasSuffix(path, "_Release")
}

// CutReleaseName returns releasePath up to its last underscore. The paths of the suite's other lists start with that.
func CutReleaseName(releasePath string) string {
	return releasePath[:strings.LastIndexByte(releasePath, '_')+1]
}

// ListReleaseFiles returns the paths that the suite has of Release.gpg, Release and InRelease, in that order.
func (l Lists) ListReleaseFiles(releasePath string) (paths []string) {
	for _, name := range releaseNames {
		path := l.LocateList(CutReleaseName(filepath.Base(releasePath)) + name)
		if _, err := os.Lstat(path); err == nil {
			paths = append(paths, path)
		}
	}
	return paths
}

// IsSigned reports whether apt has verified the signature of the suite's present lists.
func (l Lists) IsSigned(releasePath string) bool {
	return slices.ContainsFunc(l.ListReleaseFiles(releasePath), func(path string) bool {
		return !strings.HasSuffix(path, "_Release")
	})
}

// ListIndexes returns the paths of the suite's present indexes, without those of suites in its subdirectories.
func (l Lists) ListIndexes(releasePath string) []string {
	if !IsReleaseList(releasePath) {
		return nil
	}
	return selectIndexes(CutReleaseName(l.LocateList(releasePath)), listDirectory(l.Directory))
}

// selectIndexes returns those of paths that are indexes of the suite whose lists start with prefix.
func selectIndexes(prefix string, paths []string) []string {
	var nestedPrefixes []string
	for _, path := range paths {
		if IsReleaseList(path) && len(CutReleaseName(path)) > len(prefix) {
			nestedPrefixes = append(nestedPrefixes, CutReleaseName(path))
		}
	}
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		name, isInSuite := strings.CutPrefix(path, prefix)
		return !isInSuite || slices.Contains(releaseNames, name) ||
			slices.ContainsFunc(nestedPrefixes, func(nested string) bool { return strings.HasPrefix(path, nested) })
	})
}

// RemoveIndexes durably deletes the suite's indexes.
func (l Lists) RemoveIndexes(releasePath string) error {
	return removeInOrder(l.ListIndexes(releasePath)...)
}

// RemoveSuite durably deletes the suite's lists, because apt never replaces them with earlier ones. It deletes the
// release file last, so a repetition after a crash completes the work.
func (l Lists) RemoveSuite(releasePath string) error {
	return removeInOrder(append(l.ListIndexes(releasePath), l.ListReleaseFiles(releasePath)...)...)
}

// SumSuiteSizes returns the bytes of the suite's present indexes.
func (l Lists) SumSuiteSizes(releasePath string) (totalSize int64) {
	for _, path := range l.ListIndexes(releasePath) {
		if info, err := os.Stat(path); err == nil {
			totalSize += info.Size()
		}
	}
	return totalSize
}
