package export

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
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

// lockTree excludes other peers from the tree at directory, wherever that is moved, until the result is closed.
func lockTree(directory string) (*os.File, error) {
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	// Any other error means that the file system has no such locks.
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil, errors.Join(errors.New("another running peer exports to it"), lock.Close())
	}
	return lock, nil
}

// claimDirectory creates or checks the export directory before an update replaces it. The caller holds mutex.
func (e *Exporter) claimDirectory() error {
	if identity, err := readIdentity(e.directory); err == nil && bytes.Equal(identity, e.exportedIdentity) {
		return nil
	}
	e.exportedIdentity = nil
	if err := cmp.Or(durable.MkdirAll(e.directory, directoryMode), e.checkOwnership()); err != nil {
		return err
	}
	if _, isValid := checkIdentity(e.directory); isValid || !e.IsPresent() {
		return nil
	}
	// The update of the spare tree destroys the evidence by which checkOwnership accepted the directory.
	identity, err := readIdentity(e.directory)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(e.directory, identityPath), identity, fileMode)
}

// checkOwnership returns an error unless the export directory is empty, was created by a peer, or is a
// tree of this state directory. The marker alone proves nothing, because every copy of an export has it.
func (e *Exporter) checkOwnership() error {
	hasIdentity, isValid := checkIdentity(e.directory)
	entries, err := os.ReadDir(e.directory)
	if isValid || len(entries) == 0 {
		return err
	}
	foreignPath := entries[0].Name()
	if e.IsPresent() {
		unknownPaths, sharesFiles, err := e.compareWithState()
		// Trees that were moved together keep their hard links.
		if _, isSpareValid := checkIdentity(e.spareDirectory); err != nil || sharesFiles && !isSpareValid {
			return err
		}
		if !hasIdentity {
			dropIndexedPaths(e.directory, unknownPaths)
		}
		if len(unknownPaths) == 0 {
			return nil
		}
		foreignPath = slices.Min(slices.Collect(maps.Keys(unknownPaths)))
	}
	return fmt.Errorf("it contains %s, which an export would delete; use an empty directory, "+
		"and adopt existing files with 'pkgswarm import'", foreignPath)
}

// compareWithState returns the exported archive paths that the spare tree lacks, and whether an exported file
// has hard links in the state directory and nowhere else. The files of a copy by "cp -al" have further links.
func (e *Exporter) compareWithState() (unknownPaths map[string]bool, sharesFiles bool, err error) {
	unknownPaths = map[string]bool{}
	stateLinkCounts, exportLinkCounts := map[fileID]uint64{}, map[fileID]uint64{}
	for id := range e.indexStoredFiles(func(index.Blob) bool { return true }) {
		stateLinkCounts[id]++
	}
	countLink := func(_ string, info fs.FileInfo) error {
		stateLinkCounts[readFileID(info)]++
		return nil
	}
	// After an error, fewer files count as shared.
	_ = errors.Join(visitFiles(e.spareDirectory, countLink), visitFiles(e.formatPreviousPath(), countLink))
	err = visitFiles(e.directory, func(relativePath string, info fs.FileInfo) error {
		_, err := os.Lstat(filepath.Join(e.spareDirectory, relativePath))
		if err != nil && !strings.HasPrefix(relativePath, index.MetadataDirectory+"/") {
			unknownPaths[relativePath] = true
		}
		id := readFileID(info)
		exportLinkCounts[id]++
		linkCount := uint64(info.Sys().(*syscall.Stat_t).Nlink) //nolint:unconvert // It depends on the architecture.
		sharesFiles = sharesFiles || stateLinkCounts[id] > 0 && stateLinkCounts[id]+exportLinkCounts[id] == linkCount
		return nil
	})
	return unknownPaths, sharesFiles, err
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
