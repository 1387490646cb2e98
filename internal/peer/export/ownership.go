package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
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

// claimDirectory creates or checks the export directory before generation replaces it. The caller holds mutex.
func (e *Exporter) claimDirectory(generation catalog.Reader) error {
	if identity, err := readIdentity(e.directory); err == nil && bytes.Equal(identity, e.exportedIdentity) {
		return nil
	}
	e.exportedIdentity = nil
	if err := durable.MkdirAll(e.directory, directoryMode); err != nil {
		return err
	}
	if err := cmp.Or(e.checkOwnership(), e.lockDirectory()); err != nil {
		return err
	}
	if _, isValid := checkIdentity(e.directory); isValid || !e.IsPresent() {
		return nil
	}
	if err := e.preserveRetiredFiles(generation); err != nil {
		return err
	}
	// The update of the spare tree destroys the evidence by which checkOwnership accepted the directory.
	identity, err := readIdentity(e.directory)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(e.directory, identityPath), identity, fileMode)
}

// preserveRetiredFiles durably links the exported packages that are not live in generation, and have no link in the
// state directory, into a sibling directory. A tree without an identity may be a copy with the operator's packages.
func (e *Exporter) preserveRetiredFiles(generation catalog.Reader) error {
	destination, directories := e.formatSiblingPath("preserved"), map[string]bool{}
	stateLinkCounts := e.countStateLinks()
	err := visitFiles(e.directory, func(relativePath string, info fs.FileInfo) error {
		record, isFound, err := generation.Lookup(relativePath)
		if err != nil || isFound && !record.Retired || info.IsDir() || stateLinkCounts[readFileID(info)] > 0 ||
			!debian.IsImmutablePath(relativePath) || debian.IsByHashPath(relativePath) {
			return err
		}
		linkPath := filepath.Join(destination, relativePath)
		directories[filepath.Dir(relativePath)] = true
		err = cmp.Or(durable.MkdirAll(filepath.Dir(linkPath), 0o700),
			os.Link(filepath.Join(e.directory, relativePath), linkPath))
		if errors.Is(err, fs.ErrExist) {
			return nil
		}
		return err
	})
	if err != nil || len(directories) == 0 {
		return err
	}
	slog.Warn("the export directory had packages that are no longer published; delete their copies if you do not "+
		"need them", "directory", destination)
	return durable.SyncPaths(context.Background(), destination, maps.Keys(directories))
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
		isEarlierExport := !hasIdentity && isWrittenInPlace(e.directory)
		// Trees that were moved together keep their hard links.
		_, isSpareValid := checkIdentity(e.spareDirectory)
		if err != nil || len(unknownPaths) == 0 || sharesFiles && !isSpareValid && (hasIdentity || isEarlierExport) {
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

// countStateLinks counts the hard links of each file in the store and the spare trees.
func (e *Exporter) countStateLinks() map[fileID]uint64 {
	stateLinkCounts := map[fileID]uint64{}
	for id := range e.indexStoredFiles(func(index.Blob) bool { return true }) {
		stateLinkCounts[id]++
	}
	countLink := func(_ string, info fs.FileInfo) error {
		stateLinkCounts[readFileID(info)]++
		return nil
	}
	// After an error, fewer files count as shared.
	_ = errors.Join(visitFiles(e.spareDirectory, countLink), visitFiles(e.formatPreviousPath(), countLink))
	return stateLinkCounts
}

// compareWithState returns the exported archive paths that the spare tree lacks, and whether exported files
// have hard links in the state directory, and none of those elsewhere, as in a copy by "cp -al".
func (e *Exporter) compareWithState() (unknownPaths map[string]bool, sharesFiles bool, err error) {
	unknownPaths = map[string]bool{}
	stateLinkCounts, exportLinkCounts := e.countStateLinks(), map[fileID]uint64{}
	sharedLinkCounts := map[fileID]uint64{}
	err = visitFiles(e.directory, func(relativePath string, info fs.FileInfo) error {
		_, err := os.Lstat(filepath.Join(e.spareDirectory, relativePath))
		if err != nil && !strings.HasPrefix(relativePath, index.MetadataDirectory+"/") {
			unknownPaths[relativePath] = true
		}
		id := readFileID(info)
		exportLinkCounts[id]++
		linkCount := uint64(info.Sys().(*syscall.Stat_t).Nlink) //nolint:unconvert // It depends on the architecture.
		if stateLinkCounts[id] > 0 {
			sharedLinkCounts[id] = linkCount
		}
		return nil
	})
	maps.DeleteFunc(exportLinkCounts, func(id fileID, exportLinkCount uint64) bool {
		return stateLinkCounts[id]+exportLinkCount >= sharedLinkCounts[id]
	})
	return unknownPaths, len(sharedLinkCounts) > 0 && len(exportLinkCounts) == 0, err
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
