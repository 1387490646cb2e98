package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
)

// identityPath holds the result of readIdentity for the tree's root, which no copy of the tree has.
// A tree of version 0.2 or earlier lacks it.
const identityPath = index.MetadataDirectory + "/export-identity"

// readIdentity describes the inode of directory.
func readIdentity(directory string) ([]byte, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, directory, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return nil, &fs.PathError{Op: "statx", Path: directory, Err: err}
	}
	return fmt.Appendf(nil, "inode %d created %d.%09d\n", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}

// checkIdentity reports whether the tree at directory has an identity file, and whether a peer wrote that there.
func checkIdentity(directory string) (isPresent, isValid bool) {
	recorded, readErr := os.ReadFile(filepath.Join(directory, identityPath))
	actual, err := readIdentity(directory)
	return !errors.Is(readErr, fs.ErrNotExist), err == nil && bytes.Equal(recorded, actual)
}

// isWrittenInPlace reports whether the marker of the tree at directory was written after it and the root were
// created. That is false in a copy that keeps hard links or modification times.
func isWrittenInPlace(directory string) bool {
	var root, marker unix.Statx_t
	const mask = unix.STATX_BTIME | unix.STATX_MTIME
	if errors.Join(unix.Statx(unix.AT_FDCWD, directory, 0, mask, &root),
		unix.Statx(unix.AT_FDCWD, filepath.Join(directory, markerPath), 0, mask, &marker)) != nil {
		return false
	}
	precedesWrite := func(birth unix.StatxTimestamp) bool {
		return cmp.Or(cmp.Compare(birth.Sec, marker.Mtime.Sec), cmp.Compare(birth.Nsec, marker.Mtime.Nsec)) <= 0
	}
	return precedesWrite(root.Btime) && precedesWrite(marker.Btime)
}

// formatSiblingPath returns a hidden path beside the export directory.
func (e *Exporter) formatSiblingPath(purpose string) string {
	return filepath.Join(filepath.Dir(e.directory), ".pkgswarm-"+purpose+"-"+filepath.Base(e.directory))
}

// lockDirectory excludes other peers from the export directory, through a file that its readers cannot open.
// The export continues without a lock if the disk is full or the file system has no such locks.
func (e *Exporter) lockDirectory() error {
	lock, err := os.OpenFile(e.formatSiblingPath("lock"), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if e.lock != nil {
		e.lock.Close()
	}
	e.lock = nil
	if err == nil && errors.Is(unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return errors.Join(errors.New("another running peer exports to it"), lock.Close())
	}
	e.lock = lock
	return nil
}

// claimDirectory creates or checks the export directory before an update changes it. The caller holds mutex.
func (e *Exporter) claimDirectory(ctx context.Context) error {
	if identity, err := readIdentity(e.directory); err == nil && bytes.Equal(identity, e.exportedIdentity) {
		return nil
	}
	e.exportedIdentity = nil
	if err := durable.MkdirAllPublic(e.directory); err != nil {
		return err
	}
	if err := cmp.Or(e.checkOwnership(), e.lockDirectory()); err != nil {
		return err
	}
	if _, isValid := checkIdentity(e.directory); isValid || !e.IsPresent() {
		return nil
	}
	if err := e.preserveUnknownFiles(ctx); err != nil {
		return err
	}
	// The update of the spare tree destroys the evidence by which checkOwnership accepted the directory.
	identity, err := readIdentity(e.directory)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(e.directory, identityPath), identity, fileMode)
}

// checkOwnership returns an error unless the export directory is empty, was created by a peer, or looks like a
// moved export or one of version 0.2. Some copies look the same, so claimDirectory preserves their files.
func (e *Exporter) checkOwnership() error {
	hasIdentity, isValid := checkIdentity(e.directory)
	entries, err := os.ReadDir(e.directory)
	if isValid || len(entries) == 0 {
		return err
	}
	foreignPath := entries[0].Name()
	if e.IsPresent() {
		unknownPaths, hasStoreLink, err := e.compareWithState()
		isEarlierExport := !hasIdentity && isWrittenInPlace(e.directory)
		if err != nil || isEarlierExport && hasStoreLink {
			return err
		}
		if isEarlierExport {
			dropIndexedPaths(e.directory, unknownPaths)
			// A peer retains packages for longer than the index lists them.
			maps.DeleteFunc(unknownPaths, func(path string, _ bool) bool { return debian.IsImmutablePath(path) })
		}
		if len(unknownPaths) == 0 {
			return nil
		}
		foreignPath = slices.Min(slices.Collect(maps.Keys(unknownPaths)))
	}
	return fmt.Errorf("it contains %s, which an export would delete; use an empty directory, "+
		"and adopt existing files with 'pkgswarm import'", foreignPath)
}

// compareWithState returns the exported archive paths that are neither links into the store nor in another tree.
func (e *Exporter) compareWithState() (unknownPaths map[string]bool, hasStoreLink bool, err error) {
	unknownPaths = map[string]bool{}
	storedFiles := e.indexStoredFiles(func(index.Blob) bool { return true })
	err = visitFiles(e.directory, func(relativePath string, info fs.FileInfo) error {
		if _, isStored := storedFiles[readFileID(info)]; isStored {
			hasStoreLink = true
			return nil
		}
		_, err := os.Lstat(filepath.Join(e.spareDirectory, relativePath))
		if err != nil {
			// An expired file leaves the spare tree first, then the exported one, and last the previous one.
			_, err = os.Lstat(filepath.Join(e.formatPreviousPath(), relativePath))
		}
		if err != nil && !strings.HasPrefix(relativePath, index.MetadataDirectory+"/") {
			unknownPaths[relativePath] = true
		}
		return nil
	})
	return unknownPaths, hasStoreLink, err
}

// dropIndexedPaths deletes from paths those that an index object in the tree at directory lists.
// After an error, paths keeps more elements.
func dropIndexedPaths(directory string, paths map[string]bool) {
	root := filepath.Join(directory, index.MetadataDirectory)
	_ = visitFiles(root, func(relativePath string, info fs.FileInfo) error {
		if !info.Mode().IsRegular() {
			return nil
		}
		object, err := os.Open(filepath.Join(root, relativePath))
		if err != nil {
			return err
		}
		for change, err := range index.ReadChanges(object, "") {
			if err != nil {
				break // The object is no snapshot or delta.
			}
			delete(paths, change.Path)
		}
		return object.Close()
	})
}

// visitFiles calls visit for everything below root but directories. It skips what is deleted meanwhile.
func visitFiles(root string, visit func(relativePath string, info fs.FileInfo) error) error {
	return filepath.Walk(root, func(fullPath string, info fs.FileInfo, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist) || err == nil && info.IsDir():
			return nil
		case info == nil:
			return err
		}
		// A directory that cannot be read counts as a file.
		return visit(strings.TrimPrefix(fullPath, root+"/"), info)
	})
}
