package export

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/foreignfile"
)

func (e *Exporter) prepareDirectories() (err error) {
	if err := durable.MkdirAllPublic(e.directory); err != nil {
		return err
	}
	// Each export also creates the staging directory.
	if err := durable.MkdirAll(e.stagingDirectory, directoryMode); err != nil && !isDiskFull(err) {
		return err
	}
	if e.directory, err = filepath.Abs(e.directory); err != nil {
		return err
	}
	if e.directory, err = filepath.EvalSymlinks(e.directory); err != nil {
		return err
	}
	if err := e.checkOwnership(); err != nil {
		return err
	}
	if err := e.probeExchange(); err != nil {
		return err
	}
	return e.lockDirectory()
}

// probeExchange exchanges two empty directories, so that an unsuitable location fails before any download.
func (e *Exporter) probeExchange() error {
	probePath, sourcePath := e.formatSiblingPath("probe"), e.stagingDirectory+probeSuffix
	defer os.Remove(probePath)
	defer os.Remove(sourcePath)
	err := errors.Join(os.MkdirAll(sourcePath, directoryMode), os.MkdirAll(probePath, directoryMode))
	if err == nil {
		err = exchangeDirectories(sourcePath, probePath)
	}
	if isDiskFull(err) {
		return nil // The peer must run to free space. The first export reports an unsuitable location.
	}
	if errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("its file system must support RENAME_EXCHANGE, as ext4, XFS and Btrfs do: %w", err)
	}
	if err != nil {
		return fmt.Errorf("its parent must be writable and on the same mount as %s: %w", e.stagingDirectory, err)
	}
	return nil
}

const maxIdentitySize = 1 << 10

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
	recorded, readErr := foreignfile.ReadFile(filepath.Join(directory, identityPath), maxIdentitySize)
	actual, err := readIdentity(directory)
	return !errors.Is(readErr, fs.ErrNotExist), err == nil && bytes.Equal(recorded, actual)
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

// hasKnownTree reports whether e.exported describes the export directory. The caller holds mutex.
func (e *Exporter) hasKnownTree() bool {
	identity, _ := readIdentity(e.directory)
	return e.exported != nil && bytes.Equal(identity, e.exported.identity) && !e.IsDeleted()
}

// claimDirectory creates or checks an export directory that e.exported does not describe. The caller holds mutex.
func (e *Exporter) claimDirectory() error {
	if e.hasKnownTree() {
		return nil
	}
	e.exported = nil
	if err := durable.MkdirAllPublic(e.directory); err != nil {
		return err
	}
	if err := e.checkOwnership(); err != nil {
		return err
	}
	return e.lockDirectory()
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

// checkOwnership returns an error unless the export directory is empty, has a valid identity, was written by version
// 0.2 or earlier, or was moved with the state directory, so that the store or the staging tree has each of its files.
func (e *Exporter) checkOwnership() error {
	hasIdentity, isValid := checkIdentity(e.directory)
	entries, err := os.ReadDir(e.directory)
	if isValid || len(entries) == 0 || !hasIdentity && isWrittenInPlace(e.directory) {
		return err
	}
	refusePath := func(relativePath string) error {
		return fmt.Errorf("it contains %s, which this peer has not exported; use an empty directory, "+
			"and adopt existing files with 'pkgswarm import'", relativePath)
	}
	if !e.IsPresent() {
		return refusePath(entries[0].Name())
	}
	storedFiles := e.indexStoredFiles()
	return visitFiles(e.directory, func(relativePath string, info fs.FileInfo) error {
		_, isStored := storedFiles[readFileID(info)]
		_, stagingErr := os.Lstat(filepath.Join(e.stagingDirectory, relativePath))
		if isStored || isMetadata(relativePath) || stagingErr == nil {
			return nil
		}
		return refusePath(relativePath)
	})
}

// isInBothTrees reports whether relativePath is one file in the exported and the staging tree, which only a peer links.
func (e *Exporter) isInBothTrees(relativePath string) bool {
	exportedInfo, _ := os.Lstat(filepath.Join(e.directory, relativePath))
	stagingInfo, _ := os.Lstat(filepath.Join(e.stagingDirectory, relativePath))
	return os.SameFile(exportedInfo, stagingInfo)
}
