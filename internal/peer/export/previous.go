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

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// previousSuffix follows the name of the spare directory in that of the previous generation's tree.
const previousSuffix = ".previous"

// detachedSuffix follows the name of the spare directory in that of a root that is being deleted.
const detachedSuffix = ".detached"

// RemoveSpareTrees deletes the trees that an [Exporter] with spareDirectory keeps beside the exported one.
func RemoveSpareTrees(spareDirectory string) error {
	return errors.Join(os.RemoveAll(spareDirectory), os.RemoveAll(spareDirectory+previousSuffix),
		os.RemoveAll(spareDirectory+detachedSuffix))
}

func (e *Exporter) formatPreviousPath() string { return e.spareDirectory + previousSuffix }

func (e *Exporter) listTrees() []string {
	return []string{e.directory, e.spareDirectory, e.formatPreviousPath()}
}

// retainPreviousTree exchanges the spare tree, which has just left the export directory, with the previous one if it
// shows an earlier generation. A reader such as rsync may still have it as its working directory. isDurable describes
// the spare tree before the call, and the result describes it afterward. The caller holds mutex.
func (e *Exporter) retainPreviousTree(ctx context.Context, isDurable bool) (bool, error) {
	spareMarker, spareErr := os.ReadFile(filepath.Join(e.spareDirectory, markerPath))
	marker, err := os.ReadFile(filepath.Join(e.directory, markerPath))
	if spareErr == nil && err == nil && string(spareMarker) != string(marker) {
		// An empty tree has nothing to sync.
		if os.Mkdir(e.formatPreviousPath(), directoryMode) == nil {
			e.isPreviousDurable = true
		}
		// Without space for the directory the spare tree is updated, so that the export continues.
		if exchangeDirectories(e.spareDirectory, e.formatPreviousPath()) == nil {
			isDurable, e.isPreviousDurable = e.isPreviousDurable, isDurable
			err = durable.SyncDirectory(filepath.Dir(e.spareDirectory))
		}
	}
	if err = errors.Join(err, e.prunePreviousTree(ctx)); err != nil {
		e.isPreviousDurable = false
	}
	return isDurable, err
}

// detachReaders gives the spare tree a new root directory if the tree has another marker than the given one. A
// reader that still has the old root as its working directory then fails, instead of copying two generations.
// It returns the relative paths that need a sync. The caller holds mutex.
func (e *Exporter) detachReaders(marker []byte) (map[string]bool, error) {
	changes, oldRoot := map[string]bool{}, e.spareDirectory+detachedSuffix
	if err := cmp.Or(removePath(oldRoot), durable.MkdirAll(e.spareDirectory, directoryMode)); err != nil {
		return nil, err
	}
	spareMarker, err := os.ReadFile(filepath.Join(e.spareDirectory, markerPath))
	if errors.Is(err, fs.ErrNotExist) || bytes.Equal(spareMarker, marker) {
		return changes, nil
	}
	if err := os.Rename(e.spareDirectory, oldRoot); err != nil && !isDiskFull(err) {
		return nil, err
	}
	if os.Mkdir(e.spareDirectory, directoryMode) == nil {
		entries, _ := os.ReadDir(oldRoot)
		for _, entry := range entries {
			// The update creates again what cannot be moved.
			err := os.Rename(filepath.Join(oldRoot, entry.Name()), filepath.Join(e.spareDirectory, entry.Name()))
			if err == nil && entry.IsDir() {
				changes[entry.Name()] = true
			}
		}
	} else if err := removePath(e.spareDirectory); err != nil {
		return nil, err
	}
	changes["."] = true
	// On a full disk, only the deletion of the tree makes room for the new root.
	return changes, cmp.Or(removePath(oldRoot), os.MkdirAll(e.spareDirectory, directoryMode),
		durable.SyncDirectory(filepath.Dir(e.spareDirectory)))
}

// prunePreviousTree deletes the archive files of the previous tree that are no links into the store.
func (e *Exporter) prunePreviousTree(ctx context.Context) error {
	storedFiles := e.indexStoredFiles(func(index.Blob) bool { return true })
	changedDirectories := map[string]bool{}
	err := visitFiles(e.formatPreviousPath(), func(relativePath string, info fs.FileInfo) error {
		_, isStored := storedFiles[readFileID(info)]
		if isStored || strings.HasPrefix(relativePath, index.MetadataDirectory+"/") {
			return context.Cause(ctx)
		}
		err := os.Remove(filepath.Join(e.formatPreviousPath(), relativePath))
		if err == nil {
			changedDirectories[path.Dir(relativePath)] = true
		} else if info.IsDir() || isForeignPathError(err) || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err != nil || len(changedDirectories) == 0 {
		return err
	}
	return durable.SyncPaths(ctx, e.formatPreviousPath(), maps.Keys(changedDirectories))
}
