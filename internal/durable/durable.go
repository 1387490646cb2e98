// Package durable provides file system writes that survive power loss once they
// return without an error, and the lock of a state directory.
package durable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// MaxConcurrentSyncs is the number of fsync calls to run at once. Concurrent calls share the
// journal commits and the device's cache flushes.
const MaxConcurrentSyncs = 32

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
	pendingFile, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory),
		renameio.WithStaticPermissions(mode))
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
	return createDirectories(path, func(directory string) error { return os.MkdirAll(directory, mode) })
}

// MkdirAllPublic is [MkdirAll] with mode 0755, whatever the umask. Existing directories keep their mode.
func MkdirAllPublic(path string) error {
	const mode = 0o755
	return createDirectories(path, func(directory string) error {
		if err := os.MkdirAll(directory, mode); err != nil {
			return err
		}
		info, err := os.Stat(directory)
		if err != nil || info.Mode()&mode == mode {
			return err
		}
		// A file system whose mount options fix the modes refuses the change.
		if err := os.Chmod(directory, info.Mode()|mode); !errors.Is(err, fs.ErrPermission) {
			return err
		}
		return nil
	})
}

func createDirectories(path string, createDirectory func(string) error) error {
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
		if err := createDirectories(parent, createDirectory); err != nil {
			return err
		}
	}
	if err := createDirectory(path); err != nil {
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

// DropCachedPages makes the next reads of file use the disk, except for pages that are dirty or mapped.
func DropCachedPages(file *os.File) error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// SyncPaths makes paths, which are relative to root, durable, and skips those that do not exist.
// Unlike syncfs, it does not wait for the unsynced writes of other processes, and ctx can end it.
func SyncPaths(ctx context.Context, root string, paths iter.Seq[string]) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(MaxConcurrentSyncs)
	for path := range paths {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error {
			err := syncPath(filepath.Join(root, path))
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
				return nil
			}
			return err
		})
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}
