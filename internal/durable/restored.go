package durable

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// InitialSync makes the files that a process finds at its start durable. Those that were just copied from a backup
// are not. It is safe for concurrent use.
type InitialSync struct {
	directory string
	trees     []string
	lock      *semaphore.Weighted
	// isDone is guarded by lock.
	isDone    bool
	pathCount atomic.Int64
}

// NewInitialSync covers directory and its files, and everything below each of trees.
func NewInitialSync(directory string, trees ...string) *InitialSync {
	return &InitialSync{directory: directory, trees: trees, lock: semaphore.NewWeighted(1)}
}

// Sync returns nil once this call or an earlier one has synced the files.
func (s *InitialSync) Sync(ctx context.Context) error {
	if err := s.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.lock.Release(1)
	if s.isDone {
		return nil
	}
	for rootIndex, root := range append([]string{s.directory}, s.trees...) {
		if err := s.syncParent(ctx, root); err != nil {
			return err
		}
		if err := SyncPaths(ctx, root, s.iteratePaths(root, rootIndex > 0)); err != nil {
			return err
		}
	}
	s.isDone = true
	return nil
}

// syncParent makes the name of root durable. If root is a mount point, the parent's file system may support no sync.
func (s *InitialSync) syncParent(ctx context.Context, root string) error {
	s.pathCount.Add(1)
	err := SyncPaths(ctx, root, slices.Values([]string{".."}))
	if errors.Is(err, unix.EACCES) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EROFS) {
		return nil
	}
	return err
}

// PathCount returns the number of syncs that have started. It stops increasing while the disk hangs.
func (s *InitialSync) PathCount() int64 { return s.pathCount.Load() }

// iteratePaths omits what the process may not read, and therefore does not rely on.
func (s *InitialSync) iteratePaths(root string, isRecursive bool) iter.Seq[string] {
	return func(yield func(string) bool) {
		visitPath := func(path string) bool {
			s.pathCount.Add(1)
			return unix.Access(filepath.Join(root, path), unix.R_OK) == unix.EACCES || yield(path)
		}
		// The owner of root deletes files concurrently, and reports an unreadable directory itself.
		_ = fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
			case entry.IsDir() && path != "." && !isRecursive:
				return fs.SkipDir
			case (entry.IsDir() || entry.Type().IsRegular()) && !visitPath(path):
				return fs.SkipAll
			}
			return nil
		})
	}
}
