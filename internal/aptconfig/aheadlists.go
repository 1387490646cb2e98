package aptconfig

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// aheadRecordPrefix precedes the name of a suite's release file in the lists directory. apt's sandbox user can write
// to auxfiles, and apt does not clean it. The record's first line is the file's archive path.
// Each further line is the SHA-256 hash of a version that was ahead.
const aheadRecordPrefix = "auxfiles/pkgswarm-ahead_"

// Lists is the directory of apt's package lists. It records which suites are ahead of apt's mirror.
// Each releasePath is a path whose base name is that of a suite's release file in this directory.
type Lists struct {
	Directory string
	// IsExcluded, if not nil, selects the names of the lists that ListAhead and RemoveAhead ignore.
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

// LocateList returns the path of the release file that apt uses at present.
func (l Lists) LocateList(releasePath string) string {
	return filepath.Join(l.Directory, filepath.Base(releasePath))
}

// IsSigned reports whether apt has verified the signature of the suite's present lists.
func (l Lists) IsSigned(releasePath string) bool {
	prefix := l.LocateList(CutReleaseName(releasePath))
	return slices.ContainsFunc([]string{"InRelease", "Release.gpg"}, func(name string) bool {
		_, err := os.Stat(prefix + name)
		return err == nil
	})
}

// CutReleaseName returns releasePath up to its last underscore. The paths of the suite's other lists start with that.
func CutReleaseName(releasePath string) string {
	return releasePath[:strings.LastIndexByte(releasePath, '_')+1]
}

func (l Lists) locateRecord(releasePath string) string {
	return filepath.Join(l.Directory, aheadRecordPrefix+filepath.Base(releasePath))
}

// IsRecordedAhead reports whether the suite has a record.
func (l Lists) IsRecordedAhead(releasePath string) bool {
	_, err := os.Stat(l.locateRecord(releasePath))
	return err == nil
}

// RecordAhead records that apt's mirror may lack the release file at archivePath with the hexadecimal SHA-256 hash.
// It keeps the hash of the present list, which remains if the update fails.
func (l Lists) RecordAhead(releasePath, archivePath, hash string) error {
	lines := []string{archivePath, hash}
	if present, isAhead := l.readRecord(releasePath); isAhead {
		lines = append(lines, present.hash)
	}
	return os.WriteFile(l.locateRecord(releasePath), []byte(strings.Join(lines, "\n")+"\n"), 0o644)
}

// ForgetAhead deletes the suite's record.
func (l Lists) ForgetAhead(releasePath string) { os.Remove(l.locateRecord(releasePath)) }

// AheadRelease is a release file in apt's lists that the mirror lacked at the last update.
type AheadRelease struct {
	ListPath, ArchivePath string
	hash                  string
}

// readRecord returns the suite's present release file, and whether the record has its hash.
func (l Lists) readRecord(releasePath string) (release AheadRelease, isAhead bool) {
	record, _ := os.ReadFile(l.locateRecord(releasePath))
	lines := strings.Split(string(record), "\n")
	content, err := os.ReadFile(l.LocateList(releasePath))
	release = AheadRelease{l.LocateList(releasePath), lines[0], fmt.Sprintf("%x", sha256.Sum256(content))}
	return release, err == nil && slices.Contains(lines[1:], release.hash)
}

// listRecordedNames returns the name of each release file that has a record.
func (l Lists) listRecordedNames() (names []string) {
	prefix := filepath.Join(l.Directory, aheadRecordPrefix)
	for _, path := range listDirectory(filepath.Dir(prefix)) {
		if name, isRecord := strings.CutPrefix(path, prefix); isRecord && (l.IsExcluded == nil || !l.IsExcluded(name)) {
			names = append(names, name)
		}
	}
	return names
}

// ListAhead returns the release files that are ahead.
func (l Lists) ListAhead() (releases []AheadRelease) {
	for _, name := range l.listRecordedNames() {
		if release, isAhead := l.readRecord(name); isAhead {
			releases = append(releases, release)
		}
	}
	return releases
}

// RemoveAhead deletes the lists of each suite that is ahead, because apt would not replace them with its mirror's
// earlier ones. It reports whether it has deleted any. It deletes the release file and the record last, so a
// repetition after a crash completes the work.
func (l Lists) RemoveAhead() (hasRemoved bool, err error) {
	var paths []string
	for _, release := range l.ListAhead() {
		isRelease := func(path string) bool { return path == release.ListPath }
		paths = append(append(paths, slices.DeleteFunc(l.listSuitePaths(release.ListPath), isRelease)...),
			release.ListPath)
		hasRemoved = true
	}
	for _, name := range l.listRecordedNames() {
		paths = append(paths, l.locateRecord(name))
	}
	return hasRemoved, removeInOrder(paths...)
}

// SumSuiteSizes returns the bytes of the suite's present lists.
func (l Lists) SumSuiteSizes(releasePath string) (totalSize int64) {
	for _, path := range l.listSuitePaths(releasePath) {
		if info, err := os.Stat(path); err == nil {
			totalSize += info.Size()
		}
	}
	return totalSize
}

func (l Lists) listSuitePaths(releasePath string) []string {
	listPath := l.LocateList(releasePath)
	prefix := listPath[:max(strings.LastIndexByte(listPath, '_')+1, len(l.Directory))]
	return slices.DeleteFunc(listDirectory(l.Directory), func(path string) bool {
		return !strings.HasSuffix(prefix, "_") || !strings.HasPrefix(path, prefix)
	})
}
