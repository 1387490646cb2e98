package export

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// HandleRemoval makes the next export replace or delete the paths of content that has left the store.
func (e *Exporter) HandleRemoval(contentHash index.Hash) { e.removedHashes.Store(contentHash, nil) }

// markRemovedContents makes the files of removedHashes stale. The caller holds mutex.
func (e *Exporter) markRemovedContents() {
	isRemoved := map[index.Hash]bool{}
	for contentHash := range e.removedHashes.Range {
		e.removedHashes.Delete(contentHash)
		isRemoved[contentHash.(index.Hash)] = true
	}
	for _, target := range []*tree{e.exported, e.staging} {
		if target == nil || len(isRemoved) == 0 {
			continue
		}
		for relativePath, file := range target.files {
			if isRemoved[file.contentHash] {
				target.files[relativePath] = treeFile{inode: file.inode}
			}
		}
	}
}

// RemoveLinks deletes the paths of content that the store is about to delete, so that the deletion frees disk
// space, and takes effect on a full disk. It waits for no lock. The next export deletes any path that it misses.
func (e *Exporter) RemoveLinks(generation catalog.Reader, contentHash index.Hash) {
	e.HandleRemoval(contentHash)
	defer e.HandleRemoval(contentHash) // A concurrent export may have linked the content again.
	paths := []string{index.FormatObjectPath(contentHash)}
	records, _ := generation.ListRecordsByHash(contentHash)
	for _, record := range records {
		paths = append(paths, record.Path)
		if record.Retired && e.isStoreLink(filepath.Join(e.stagingDirectory, record.Path), contentHash) &&
			record.RetiredGeneration > readTreeGeneration(e.stagingDirectory) {
			e.tryEndStagingReads()
		}
	}
	for _, relativePath := range paths {
		for _, directory := range []string{e.directory, e.stagingDirectory} {
			fullPath := filepath.Join(directory, relativePath)
			if e.isStoreLink(fullPath, contentHash) && !isInMount(directory, relativePath) {
				_ = os.Remove(fullPath)
			}
		}
	}
}

// tryEndStagingReads calls endStagingReads, or leaves that to the next update if mutex is held.
func (e *Exporter) tryEndStagingReads() {
	e.breaksStagingTree.Store(true)
	if e.mutex.TryLock() {
		defer e.mutex.Unlock()
		_ = e.endStagingReads() // The deletion must proceed, because only it can end a full disk.
	}
}

// endStagingReads makes a copy of the previous generation fail, if it would lack a listed file. The caller holds mutex.
func (e *Exporter) endStagingReads() error {
	if !e.breaksStagingTree.Swap(false) || e.isStagingRenewed {
		return nil
	}
	if err := e.renewDirectory(e.stagingDirectory); err != nil {
		if !isDiskFull(err) { // That failure leaves the tree unchanged.
			e.staging = nil
		}
		return err
	}
	e.isStagingRenewed = true
	return nil
}

func (e *Exporter) isStoreLink(fullPath string, contentHash index.Hash) bool {
	info, err := os.Lstat(fullPath)
	if err != nil {
		return false
	}
	storedInfo, err := os.Stat(e.blobs.FormatPath(contentHash))
	return err == nil && os.SameFile(info, storedInfo)
}

// RemoveContents deletes the exported files that have one of contentHashes. It reads
// every file, and so works for a tree that no catalog describes.
func (e *Exporter) RemoveContents(ctx context.Context, contentHashes []index.Hash) error {
	defer func() {
		for _, contentHash := range contentHashes {
			e.HandleRemoval(contentHash)
		}
	}()
	return errors.Join(removeContents(ctx, e.directory, contentHashes),
		removeContents(ctx, e.stagingDirectory, contentHashes))
}

// RemovePreservedContents deletes the preserved files that have one of contentHashes. It reads every such file.
func (e *Exporter) RemovePreservedContents(ctx context.Context, contentHashes []index.Hash) error {
	// The lock waits for an export that began before the withdrawal.
	e.mutex.Lock()
	_, err := os.Lstat(e.formatPreservedPath())
	e.mutex.Unlock()
	if err != nil {
		return ignoreNotExist(err)
	}
	return removeContents(ctx, e.formatPreservedPath(), contentHashes)
}

func removeContents(ctx context.Context, directory string, contentHashes []index.Hash) error {
	// The root stays on this tree if an export exchanges the directories meanwhile.
	root, err := os.OpenRoot(directory)
	if err != nil {
		return ignoreNotExist(err)
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != "." && durable.IsMountPoint(filepath.Join(directory, path)) {
			return fs.SkipDir
		}
		if err == nil && entry.Type().IsRegular() {
			err = removeIfListed(root, path, contentHashes)
		}
		// Only a path that no export has created is forbidden or invalid.
		if ignoreNotExist(err) != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrInvalid) {
			return err
		}
		return context.Cause(ctx)
	})
}

func removeIfListed(root *os.Root, path string, contentHashes []index.Hash) error {
	file, err := root.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	contentHash, err := hashContent(file)
	if err == nil && slices.Contains(contentHashes, contentHash) {
		return root.Remove(path)
	}
	return err
}
