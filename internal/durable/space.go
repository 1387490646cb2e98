package durable

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// Space describes a file system. One that reports no size has a TotalBytes of zero.
type Space struct {
	// FreeBytes excludes the space that is reserved for root.
	FreeBytes, TotalBytes           int64
	FreeInodeCount, TotalInodeCount uint64
}

// ReadSpace returns the space of the file system that has path.
func ReadSpace(path string) (Space, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return Space{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	// The counts are in fragments. Bsize is only the preferred size of a transfer.
	fragmentSize := uint64(status.Frsize)
	return Space{
		int64(status.Bavail * fragmentSize), int64(status.Blocks * fragmentSize), status.Ffree, status.Files,
	}, nil
}
