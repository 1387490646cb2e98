package export

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// RemoveLinks deletes the paths of content that the store is about to delete, so that the deletion frees disk
// space, and takes effect on a full disk. It takes no lock. The next export deletes any path that it misses.
func (e *Exporter) RemoveLinks(generation catalog.Reader, contentHash index.Hash) {
	paths := []string{index.FormatObjectPath(contentHash)}
	records, _ := generation.ListRecordsByHash(contentHash)
	for _, record := range records {
		if !record.Retired || debian.IsImmutablePath(record.Path) {
			paths = append(paths, record.Path)
		} else if fullPath := filepath.Join(e.formatPreviousPath(), record.Path); e.isStoreLink(fullPath, contentHash) {
			_ = os.Remove(fullPath)
		}
	}
	for _, path := range paths {
		for _, tree := range e.listTrees() {
			if fullPath := filepath.Join(tree, path); e.isStoreLink(fullPath, contentHash) {
				_ = os.Remove(fullPath)
			}
		}
	}
}

// fileID is equal for all hard links to a file.
type fileID struct{ device, inode uint64 }

func readFileID(info fs.FileInfo) fileID {
	status := info.Sys().(*syscall.Stat_t)
	return fileID{uint64(status.Dev), status.Ino} //nolint:unconvert // The type of Dev depends on the architecture.
}

// indexStoredFiles returns the complete blobs that satisfy isIncluded.
func (e *Exporter) indexStoredFiles(isIncluded func(index.Blob) bool) map[fileID]index.Blob {
	blobs := map[fileID]index.Blob{}
	for blob := range e.blobs.Blobs() {
		if !isIncluded(blob) {
			continue
		}
		if info, err := os.Stat(e.blobs.FormatPath(blob.SHA256)); err == nil {
			blobs[readFileID(info)] = blob
		}
	}
	return blobs
}

// visitUnlistedFiles visits the exported retired files that the catalog does not list, because it was rebuilt
// or has skipped generations. They stay exported for as long as they are stored. The caller holds mutex.
func (e *Exporter) visitUnlistedFiles(
	ctx context.Context, generation catalog.Reader, visit func(relativePath string, blob index.Blob),
) error {
	if err := e.blobs.WaitForRebuild(ctx); err != nil {
		return err
	}
	lacksRetired := generation.LacksRetired()
	blobs := e.indexStoredFiles(func(blob index.Blob) bool {
		return generation.MayPredateHistory(blob) ||
			lacksRetired && blob.Key.IsNumbered() && !generation.IsReferenced(blob.SHA256)
	})
	if len(blobs) == 0 {
		return nil
	}
	// The tree of an earlier epoch may have the files of a thief, which the new epoch's retired lists omit.
	startsEpoch := index.ComputeEpoch(readGeneration(e.directory)) != index.ComputeEpoch(generation.Generation())
	var retiredBlobs map[string]index.Blob
	if startsEpoch {
		retiredBlobs = e.readRetiredLists(generation)
	}
	return visitFiles(e.directory, func(relativePath string, info fs.FileInfo) error {
		blob, isUnlisted := blobs[readFileID(info)]
		if !isUnlisted || !debian.IsImmutablePath(relativePath) ||
			startsEpoch && retiredBlobs[relativePath].SHA256 != blob.SHA256 {
			return nil
		}
		_, hasOtherContent, err := generation.Lookup(relativePath)
		if err == nil && !hasOtherContent {
			visit(relativePath, blob)
		}
		return err
	})
}

// readRetiredLists returns the content of each path in those retired lists of generation that are stored.
func (e *Exporter) readRetiredLists(generation catalog.Reader) map[string]index.Blob {
	retiredBlobs := map[string]index.Blob{}
	head, _ := generation.Head()
	for _, section := range head.Sections {
		file, isStored := e.blobs.AcquireHash(section.Retired.SHA256)
		if !isStored {
			continue
		}
		for change, err := range index.ReadChanges(file.NewReader(), section.Name) {
			if err != nil {
				break
			}
			retiredBlobs[change.Path] = change.Blob
		}
		file.Release()
	}
	return retiredBlobs
}

// RestoreStore links the valid exported copies of generation's live and retired files, patches and index objects
// into the store, if that lacks them.
func (e *Exporter) RestoreStore(ctx context.Context, generation catalog.Reader) error {
	var sources, retiredSources []store.LinkSource
	addIfMissing := func(blob index.Blob, path string) {
		if !e.blobs.IsComplete(blob.SHA256) {
			sources = append(sources, store.LinkSource{Blob: blob, Path: filepath.Join(e.directory, path)})
		}
	}
	head, _ := generation.Head()
	for _, object := range head.Objects() {
		addIfMissing(object.Blob, index.FormatObjectPath(object.SHA256))
	}
	for record, err := range generation.NewestRecords() {
		if err != nil {
			return err
		}
		sourceCount := len(sources)
		if !record.Retired || debian.IsImmutablePath(record.Path) {
			addIfMissing(record.Blob, record.Path)
		}
		for _, patch := range record.Patches {
			addIfMissing(patch.Blob, index.FormatObjectPath(patch.SHA256))
		}
		if record.Retired {
			sources, retiredSources = sources[:sourceCount], append(retiredSources, sources[sourceCount:]...)
		}
	}
	if err := e.blobs.LinkFiles(ctx, sources, e.onRestore); err != nil {
		return err
	}
	// Retired files above the store's limits must not block a switch.
	err := e.blobs.LinkFiles(ctx, retiredSources, e.onRestore)
	if isDiskFull(err) || err != nil && !errors.Is(err, store.ErrNoSpace) {
		return err
	}
	// The histories, which are now stored, list the earlier deltas.
	sources = nil
	for _, object := range content.ListKnownObjects(ctx, e.blobs, head) {
		addIfMissing(object.Blob, index.FormatObjectPath(object.SHA256))
	}
	return e.blobs.LinkFiles(ctx, sources, e.onRestore)
}

// RestoreRetiredFiles is [Exporter.RestoreStore] for the files in the stored retired lists of generation.
func (e *Exporter) RestoreRetiredFiles(ctx context.Context, generation catalog.Reader) error {
	var sources []store.LinkSource
	for path, blob := range e.readRetiredLists(generation) {
		if debian.IsImmutablePath(path) && !e.blobs.IsComplete(blob.SHA256) {
			sources = append(sources, store.LinkSource{Blob: blob, Path: filepath.Join(e.directory, path)})
		}
	}
	return e.blobs.LinkFiles(ctx, sources, e.onRestore)
}

// RestoreObject is [Exporter.RestoreStore] for one index object.
func (e *Exporter) RestoreObject(ctx context.Context, object index.Blob) error {
	if e.blobs.IsComplete(object.SHA256) {
		return nil
	}
	source := store.LinkSource{Blob: object, Path: filepath.Join(e.directory, index.FormatObjectPath(object.SHA256))}
	return e.blobs.LinkFiles(ctx, []store.LinkSource{source}, e.onRestore)
}

// RemoveContents deletes the exported files that have one of contentHashes. It reads
// every file, and so works for a tree that no catalog describes.
func (e *Exporter) RemoveContents(ctx context.Context, contentHashes []index.Hash) (err error) {
	for _, tree := range e.listTrees() {
		if treeErr := removeContents(ctx, tree, contentHashes); !errors.Is(treeErr, fs.ErrNotExist) {
			err = errors.Join(err, treeErr)
		}
	}
	return err
}

func removeContents(ctx context.Context, tree string, contentHashes []index.Hash) error {
	// The root stays on this tree if an export exchanges the directories meanwhile.
	root, err := os.OpenRoot(tree)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = removeIfListed(root, path, contentHashes)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !isForeignPathError(err) {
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
