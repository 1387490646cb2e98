package export

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// RemoveLinks deletes the immutable paths of content that the store is about to delete, so that
// the deletion frees disk space. It takes no lock. The next export deletes any path that it misses.
func (e *Exporter) RemoveLinks(generation catalog.Reader, contentHash index.Hash) {
	storedInfo, err := os.Stat(e.blobs.FormatPath(contentHash))
	if err != nil {
		return
	}
	paths := []string{index.FormatObjectPath(contentHash)}
	if record, isFound, _ := generation.LookupHash(contentHash); isFound {
		location, _, _ := generation.LocateKey(record.Key)
		isMutable := func(path string) bool { return !debian.IsImmutablePath(path) }
		paths = append(paths, slices.DeleteFunc(location.Paths, isMutable)...)
	}
	for _, path := range paths {
		for _, tree := range []string{e.directory, e.spareDirectory} {
			fullPath := filepath.Join(tree, path)
			if info, err := os.Lstat(fullPath); err == nil && os.SameFile(info, storedInfo) {
				_ = os.Remove(fullPath)
			}
		}
	}
}

// RestoreStore links the valid exported copies of generation's files into the store, if that lacks them.
func (e *Exporter) RestoreStore(ctx context.Context, generation catalog.Reader) error {
	var sources []store.LinkSource
	addIfMissing := func(blob index.Blob, path string) {
		if !e.blobs.IsComplete(blob.SHA256) {
			sources = append(sources, store.LinkSource{Blob: blob, Path: filepath.Join(e.directory, path)})
		}
	}
	head, _ := generation.Head()
	for _, object := range head.Objects() {
		addIfMissing(object.Blob, index.FormatObjectPath(object.SHA256))
	}
	for entry, err := range generation.Entries("") {
		if err != nil {
			return err
		}
		addIfMissing(entry.Blob, entry.Path)
	}
	return e.blobs.LinkFiles(ctx, sources, e.onRestore)
}

// RemoveContents deletes the exported files that have one of contentHashes. It reads
// every file, and so works for a tree that no catalog describes.
func (e *Exporter) RemoveContents(ctx context.Context, contentHashes []index.Hash) error {
	// The root stays on this tree if an export exchanges the directories meanwhile.
	root, err := os.OpenRoot(e.directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = removeIfListed(root, path, contentHashes)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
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
	hasher := sha256.New()
	if _, err := io.Copy(hasher, file); err != nil {
		return err
	}
	if slices.Contains(contentHashes, index.Hash(hasher.Sum(nil))) {
		return root.Remove(path)
	}
	return nil
}
