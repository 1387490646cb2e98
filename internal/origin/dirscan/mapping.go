package dirscan

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// A write through a shared memory mapping updates the file's times only if it faults, which it does in a clean page.

// isMemoryFileSystem reports whether file is on a file system whose pages never become clean.
func isMemoryFileSystem(file *os.File) bool {
	fileSystemType := readFileSystemType(file)
	return fileSystemType == unix.TMPFS_MAGIC || fileSystemType == unix.RAMFS_MAGIC
}

// readFileSystemType returns zero after an error.
func readFileSystemType(file *os.File) uint32 {
	var status unix.Statfs_t
	_ = unix.Fstatfs(int(file.Fd()), &status)
	return uint32(status.Type)
}

// cleanPages writes the dirty pages of file, so that every later write changes its fingerprint.
func cleanPages(file *os.File) (err error) {
	switch readFileSystemType(file) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC:
		// This call needs no journal commit, but it does not pass a stacked file system.
		err = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	default:
		err = unix.Fdatasync(int(file.Fd()))
	}
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EROFS) || errors.Is(err, errors.ErrUnsupported) {
		return nil // The file system or the sandbox does not support the call.
	}
	return os.NewSyscallError("sync", err)
}
