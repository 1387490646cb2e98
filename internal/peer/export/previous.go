package export

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"pkgswarm/internal/format/index"
)

// previousSuffix follows the name of the spare directory in that of the previous generation's tree.
const previousSuffix = ".previous"

// detachedSuffix follows the name of the spare directory in that of a tree that is being deleted.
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

// retainPreviousTree makes the spare tree, which has left the export directory, the previous one. A reader such as
// rsync may still have one of its directories as its working directory. The caller holds mutex.
func (e *Exporter) retainPreviousTree() error {
	if entries, err := os.ReadDir(e.spareDirectory); err != nil || len(entries) == 0 {
		return err
	}
	e.spareChanges = nil
	if err := e.removePreviousTree(); err != nil {
		return err
	}
	err := os.Rename(e.spareDirectory, e.formatPreviousPath())
	if isDiskFull(err) {
		return removePath(e.spareDirectory)
	}
	return err
}

// removePreviousTree first moves the entries out of the root. A reader of the root then
// fails at once, instead of listing directories that have lost some of their files.
func (e *Exporter) removePreviousTree() error {
	previousPath, detachedPath := e.formatPreviousPath(), e.spareDirectory+detachedSuffix
	if err := removePath(detachedPath); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(previousPath); len(entries) > 0 && os.Mkdir(detachedPath, directoryMode) == nil {
		for _, entry := range entries {
			_ = os.Rename(filepath.Join(previousPath, entry.Name()), filepath.Join(detachedPath, entry.Name()))
		}
	}
	return errors.Join(removePath(previousPath), removePath(detachedPath))
}

// prunePreviousTree deletes the archive files of the previous tree that are no links into the store or the export.
func (e *Exporter) prunePreviousTree(ctx context.Context) error {
	storedFiles := e.indexStoredFiles(func(index.Blob) bool { return true })
	return visitFiles(e.formatPreviousPath(), func(relativePath string, info fs.FileInfo) error {
		_, isStored := storedFiles[readFileID(info)]
		if isStored || strings.HasPrefix(relativePath, index.MetadataDirectory+"/") {
			return context.Cause(ctx)
		}
		// compareWithState needs this link until the next refresh deletes the exported one.
		if exported, _ := os.Lstat(filepath.Join(e.directory, relativePath)); os.SameFile(exported, info) {
			return context.Cause(ctx)
		}
		err := os.Remove(filepath.Join(e.formatPreviousPath(), relativePath))
		if info.IsDir() || isForeignPathError(err) || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
