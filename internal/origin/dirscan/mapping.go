package dirscan

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// A write through a shared memory mapping updates the file's times only if it faults, which it does in a clean page.

// isMemoryFileSystem reports whether the pages of a file system never become clean.
func isMemoryFileSystem(fileSystemType uint32) bool {
	return fileSystemType == unix.TMPFS_MAGIC || fileSystemType == unix.RAMFS_MAGIC
}

// isLocalDiskFileSystem reports whether a file system is known to be neither stacked nor remote.
func isLocalDiskFileSystem(fileSystemType uint32) bool {
	return fileSystemType == unix.EXT4_SUPER_MAGIC || fileSystemType == unix.XFS_SUPER_MAGIC ||
		fileSystemType == unix.BTRFS_SUPER_MAGIC
}

// readFileSystemType returns zero after an error.
func readFileSystemType(file *os.File) uint32 {
	var status unix.Statfs_t
	_ = unix.Fstatfs(int(file.Fd()), &status)
	return uint32(status.Type)
}

// cleanPages writes the dirty pages of file, so that every later write changes its fingerprint.
func cleanPages(file *os.File) (err error) {
	if isLocalDiskFileSystem(readFileSystemType(file)) {
		// This call needs no journal commit, but it does not pass a stacked file system.
		err = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	} else {
		err = unix.Fdatasync(int(file.Fd()))
	}
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EROFS) || errors.Is(err, errors.ErrUnsupported) {
		return nil // The file system or the sandbox does not support the call.
	}
	return os.NewSyscallError("sync", err)
}
