package aptconfig

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pkgswarm/internal/durable"
)

// A saved list has this prefix and suffix, so that it belongs to no suite. It is in the lists directory, which only
// root can write to. apt deletes it after a successful update of all sources.
const (
	savedListPrefix = "pkgswarm-saved_"
	savedListSuffix = ".saved"
)

// LocateSavedList returns where [Lists.SaveSuite] keeps the list with the base name of path.
func (l Lists) LocateSavedList(path string) string {
	return filepath.Join(l.Directory, savedListPrefix+filepath.Base(path)+savedListSuffix)
}

// SaveSuite durably moves the suite's indexes aside, and saves its release files, which stay too.
// [Lists.RestoreSuites] ends that.
func (l Lists) SaveSuite(releasePath string) error {
	for _, path := range l.ListReleaseFiles(releasePath) {
		if err := cmp.Or(os.RemoveAll(l.LocateSavedList(path)), os.Link(path, l.LocateSavedList(path))); err != nil {
			return l.RemoveIndexes(releasePath) // The file system has no hard links, or the name is too long.
		}
	}
	for _, path := range l.ListIndexes(releasePath) {
		if os.Rename(path, l.LocateSavedList(path)) != nil {
			return l.RemoveIndexes(releasePath)
		}
	}
	return durable.SyncDirectory(l.Directory)
}

// RestoreSuites restores each saved suite for which apt has downloaded no index, and deletes the other saved lists.
// It returns the paths of the restored release files. A repetition after a crash leaves consistent lists.
func (l Lists) RestoreSuites() (releasePaths []string, err error) {
	var paths []string
	for _, savedPath := range listDirectory(l.Directory) {
		if name, isSaved := strings.CutPrefix(filepath.Base(savedPath), savedListPrefix); isSaved {
			paths = append(paths, l.LocateList(strings.TrimSuffix(name, savedListSuffix)))
		}
	}
	for _, releasePath := range paths {
		if IsReleaseList(releasePath) && len(l.ListIndexes(releasePath)) == 0 {
			if err := l.restoreSuite(releasePath, paths); err != nil {
				return releasePaths, err
			}
			releasePaths = append(releasePaths, releasePath)
		}
	}
	// Without its release file, the rest of a saved suite is never restored.
	for _, path := range slices.Concat(slices.DeleteFunc(slices.Clone(paths), isOtherList), paths) {
		err = cmp.Or(err, os.RemoveAll(l.LocateSavedList(path)))
	}
	return releasePaths, err
}

func isOtherList(path string) bool { return !IsReleaseList(path) }

// restoreSuite takes the original paths of all saved lists.
func (l Lists) restoreSuite(releasePath string, paths []string) error {
	if err := removeInOrder(l.ListReleaseFiles(releasePath)...); err != nil {
		return err
	}
	var releaseFilePaths []string
	for _, name := range releaseNames {
		if path := CutReleaseName(releasePath) + name; slices.Contains(paths, path) {
			releaseFilePaths = append(releaseFilePaths, path)
		}
	}
	for _, path := range slices.Concat(releaseFilePaths, selectIndexes(CutReleaseName(releasePath), paths)) {
		if err := cmp.Or(os.Link(l.LocateSavedList(path), path), durable.SyncDirectory(l.Directory)); err != nil {
			return err
		}
	}
	return nil
}
