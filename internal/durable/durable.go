// Package durable provides file system writes that survive power loss once they
// return without an error, and the lock of a state directory.
package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// WriteFile atomically and durably replaces the file at path with data.
// A crash leaves either the previous content or data.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return WriteStream(path, mode, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// WriteStream is [WriteFile] for content that writeContent streams to an
// unbuffered writer. If writeContent fails, the file at path is unchanged.
func WriteStream(path string, mode fs.FileMode, writeContent func(io.Writer) error) error {
	directory := filepath.Dir(path)
	pendingFile, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(mode))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer func() { _ = pendingFile.Cleanup() }()
	if err := writeContent(pendingFile); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := pendingFile.CloseAtomicallyReplace(); err != nil {
		return fmt.Errorf("replace %s: %w", path, err)
	}
	return SyncDirectory(directory)
}

// MkdirAll durably creates the directory at path and its missing parents.
func MkdirAll(path string, mode fs.FileMode) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		// An earlier call may have ended between mkdir and the sync, unless it had no access to parent.
		if unix.Access(parent, unix.R_OK|unix.W_OK) != nil {
			return nil
		}
		return SyncDirectory(parent)
	}
	if parent != path {
		if err := MkdirAll(parent, mode); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(directory string) error { return syncPath(directory) }

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// SyncFileSystem makes every write to the file system that holds path durable.
// It is faster than one fsync for each of thousands of files, but it also waits
// for the unsynced writes of other processes. On FUSE, where syncfs succeeds
// without reaching the server, the error wraps [errors.ErrUnsupported].
func SyncFileSystem(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var status unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &status) == nil && status.Type == unix.FUSE_SUPER_MAGIC {
		return &fs.PathError{Op: "syncfs", Path: path, Err: errors.ErrUnsupported}
	}
	if err := unix.Syncfs(int(file.Fd())); err != nil {
		return &fs.PathError{Op: "syncfs", Path: path, Err: err}
	}
	return nil
}

// SyncTree makes directory and everything below it durable.
func SyncTree(directory string) error {
	if err := SyncFileSystem(directory); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() && !entry.Type().IsRegular() {
			return err
		}
		return syncPath(path)
	})
}
