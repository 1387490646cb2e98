package dirscan

import (
	"errors"
	"math"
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

// readFileSystem returns the zero value after an error.
func readFileSystem(file *os.File) (status unix.Statfs_t) {
	_ = unix.Fstatfs(int(file.Fd()), &status)
	return status
}

// loopMajor is the major number of the loop devices.
const loopMajor = 7

// isImage reports whether a program has chosen the inodes and times below directory. The next image may repeat them
// for other content, on the same device.
func isImage(directory *os.File, fileSystem unix.Statfs_t) bool {
	switch uint32(fileSystem.Type) {
	case unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.ISOFS_SUPER_MAGIC, unix.CRAMFS_MAGIC:
		return true
	case unix.OVERLAYFS_SUPER_MAGIC:
		return fileSystem.Flags&unix.ST_RDONLY != 0
	}
	return unix.Major(readDevice(directory)) == loopMajor
}

// readDevice returns zero after an error.
func readDevice(file *os.File) uint64 {
	var status unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &status)
	return status.Dev
}

// mayBeInImageLayer reports whether a file of an overlay with the device overlayDevice may lie in another file system
// than the upper layer. The overlay then gives it another device or, with xino, sets high bits of its inode number.
func mayBeInImageLayer(status *unix.Stat_t, overlayDevice uint64) bool {
	return status.Dev != overlayDevice || status.Ino > math.MaxUint32
}

// cleanPages writes the dirty pages of file, so that every later write changes its fingerprint.
func cleanPages(file *os.File) (err error) {
	if isLocalDiskFileSystem(uint32(readFileSystem(file).Type)) {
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
