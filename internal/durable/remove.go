package durable

import (
	"errors"
	"io/fs"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// IsMountPoint reports whether fullPath is the root of a mount. Unlike a comparison of devices, it finds bind mounts.
func IsMountPoint(fullPath string) bool {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, fullPath, unix.AT_SYMLINK_NOFOLLOW, 0, &status)
	return err == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// OwnershipTest reports whether the caller of [RemoveOwned] owns an entry. The tree's root has the relativePath ".".
type OwnershipTest func(relativePath string, info fs.FileInfo) bool

// OwnsAll is the [OwnershipTest] of a tree that has only the caller's files.
func OwnsAll(string, fs.FileInfo) bool { return true }

// RemoveOwned deletes the files at and below name in directory that satisfy isOwned, and the directories that
// become empty. It follows no symbolic link out of directory, and enters no mount. The deletions are not synced.
func RemoveOwned(directory, name string, isOwned OwnershipTest) error {
	root, err := os.OpenRoot(directory)
	if err == nil {
		defer root.Close()
		err = removeEntry(root, name, ".", isOwned)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func removeEntry(parent *os.Root, name, relativePath string, isOwned OwnershipTest) error {
	info, err := parent.Lstat(name)
	if err != nil || !info.IsDir() && !isOwned(relativePath, info) || IsMountPoint(path.Join(parent.Name(), name)) {
		return err
	}
	if info.IsDir() {
		if err := removeChildren(parent, name, relativePath, isOwned); err != nil {
			return err
		}
	}
	if err := parent.Remove(name); !errors.Is(err, unix.ENOTEMPTY) {
		return err
	}
	return nil
}

func removeChildren(parent *os.Root, name, relativePath string, isOwned OwnershipTest) error {
	directory, err := parent.OpenRoot(name)
	if err != nil {
		return err
	}
	defer directory.Close()
	entries, err := fs.ReadDir(directory.FS(), ".")
	for _, entry := range entries {
		entryErr := removeEntry(directory, entry.Name(), path.Join(relativePath, entry.Name()), isOwned)
		if err == nil && !errors.Is(entryErr, fs.ErrNotExist) {
			err = entryErr
		}
	}
	return err
}
