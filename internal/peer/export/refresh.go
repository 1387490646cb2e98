package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"pkgswarm/internal/durable"
)

// treeRefresh moves the paths that differ from the durable spare tree into the exported one of the same generation.
type treeRefresh struct {
	directory, spareDirectory string
	// isVerified is set if the exported tree's directories and metadata are known to be durable.
	isVerified bool
	// changes holds the directories that need a sync in both trees.
	changes map[string]bool
}

// refreshExportedTree durably makes the exported tree equal to the spare, which loses the paths that differed.
// Readers keep their directories, and each path changes in one rename. The caller holds mutex.
func (e *Exporter) refreshExportedTree(ctx context.Context) error {
	refresh := treeRefresh{e.directory, e.spareDirectory, e.exportedIdentity != nil, map[string]bool{}}
	e.exportedIdentity, e.spareChanges = nil, nil
	info, err := os.Lstat(e.directory)
	if err != nil {
		return err
	}
	err = errors.Join(ensureMode(e.directory, info, directoryMode), refresh.updateDirectory(ctx, "."))
	if err := errors.Join(err, durable.SyncPaths(ctx, e.directory, maps.Keys(refresh.changes))); err != nil {
		return err
	}
	// An earlier exchange may not be durable.
	if err := durable.SyncDirectory(filepath.Dir(e.directory)); err != nil {
		return err
	}
	e.spareChanges = refresh.changes
	e.exportedIdentity, err = readIdentity(e.directory)
	return err
}

func (r *treeRefresh) updateDirectory(ctx context.Context, directory string) error {
	spareEntries, spareErr := os.ReadDir(filepath.Join(r.spareDirectory, directory))
	entries, err := os.ReadDir(filepath.Join(r.directory, directory))
	if err := cmp.Or(spareErr, err, context.Cause(ctx)); err != nil {
		return err
	}
	if !r.isVerified {
		r.changes[directory] = true
	}
	expectedNames := map[string]bool{}
	for _, entry := range spareEntries {
		expectedNames[entry.Name()] = true
	}
	// Deletions come first, because they free space.
	for _, entry := range entries {
		if !expectedNames[entry.Name()] {
			r.changes[directory] = true
			err = cmp.Or(err, removePath(filepath.Join(r.directory, directory, entry.Name())))
		}
	}
	for _, entry := range spareEntries {
		if relativePath := path.Join(directory, entry.Name()); relativePath != identityPath &&
			!strings.HasPrefix(entry.Name(), undeletablePrefix) {
			err = cmp.Or(err, r.updatePath(ctx, relativePath))
		}
	}
	return err
}

func (r *treeRefresh) updatePath(ctx context.Context, relativePath string) error {
	fullPath, sparePath := filepath.Join(r.directory, relativePath), filepath.Join(r.spareDirectory, relativePath)
	spareInfo, err := os.Lstat(sparePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // RemoveLinks has deleted it.
	} else if err != nil {
		return err
	}
	info, err := os.Lstat(fullPath)
	switch {
	case err != nil:
	case spareInfo.IsDir() && isWritableDirectory(fullPath, info):
		if err := ensureMode(fullPath, info, directoryMode); err != nil {
			return err
		}
		return r.updateDirectory(ctx, relativePath)
	case spareInfo.IsDir() || info.IsDir():
		if err := removePath(fullPath); err != nil {
			return err
		}
	case os.SameFile(info, spareInfo):
		return nil
	case r.isVerified && isUnshared(relativePath, false) && spareInfo.Sys().(*syscall.Stat_t).Nlink == 1 &&
		info.Mode() == spareInfo.Mode() && info.Size() == spareInfo.Size() && haveEqualContent(fullPath, sparePath):
		return nil
	}
	r.changes[path.Dir(relativePath)] = true
	if err := os.Rename(sparePath, fullPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func haveEqualContent(firstPath, secondPath string) bool {
	first, firstErr := os.ReadFile(firstPath)
	second, secondErr := os.ReadFile(secondPath)
	return firstErr == nil && secondErr == nil && bytes.Equal(first, second)
}
