package export

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// Verify returns the numbers of wrong and of missing files in the export of generation, and makes the next
// update replace them. It does not read hard links into the store, which verifies those itself.
// A missing file that the last update exported counts as wrong.
func (e *Exporter) Verify(ctx context.Context, generation catalog.Reader) (damagedCount, missingCount int, _ error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.spareChanges = nil
	paths, err := listUnsharedPaths(ctx, e.directory)
	if err != nil {
		return 0, 0, err
	}
	damagedCount, err = e.removeCorruptMetadata(ctx, e.directory, paths, nil)
	if err != nil {
		return 0, 0, err
	}
	for entry, err := range generation.Entries("") {
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return 0, 0, err
		}
		fullPath := filepath.Join(e.directory, entry.Path)
		if !e.isStoreLink(fullPath, entry.SHA256) && e.blobs.IsComplete(entry.SHA256) &&
			!hasHashOnDisk(fullPath, entry.SHA256) {
			if _, err := os.Lstat(fullPath); errors.Is(err, fs.ErrNotExist) && !e.wasExported(entry) {
				missingCount++
				continue
			}
			damagedCount++
			_ = os.Remove(fullPath) // The update reports a path that it cannot replace.
		}
	}
	return damagedCount, missingCount, nil
}

// wasExported reports whether the last update exported entry. A successful one leaves the same links in the spare tree,
// and also links the files that were stored during the update. The caller holds mutex.
func (e *Exporter) wasExported(entry index.Entry) bool {
	return e.rootEntries.Load() != nil && !e.unexportedPaths[entry.Path] &&
		e.isStoreLink(filepath.Join(e.spareDirectory, entry.Path), entry.SHA256)
}

// removeCorruptMetadata deletes the wrong files among paths of tree, and returns their number. It checks
// those in fileHashes, and those that are named by a hash and are no links into the store.
func (e *Exporter) removeCorruptMetadata(
	ctx context.Context, tree string, paths map[string]bool, fileHashes map[string]index.Hash,
) (int, error) {
	var removedCount atomic.Int64
	err := parallel.ForEach(ctx, slices.Collect(maps.Keys(paths)), func(_ context.Context, relativePath string) error {
		expectedHash, isKnown := fileHashes[relativePath]
		if !isKnown {
			expectedHash, isKnown = parseObjectPath(relativePath)
		}
		fullPath := filepath.Join(tree, relativePath)
		if !isKnown || e.isStoreLink(fullPath, expectedHash) || hasHashOnDisk(fullPath, expectedHash) {
			return nil
		}
		if _, err := os.Lstat(fullPath); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		removedCount.Add(1)
		return removePath(fullPath)
	})
	return int(removedCount.Load()), err
}

func parseObjectPath(relativePath string) (contentHash index.Hash, isObject bool) {
	err := contentHash.UnmarshalText([]byte(path.Base(relativePath)))
	return contentHash, err == nil && relativePath == index.FormatObjectPath(contentHash)
}

func (e *Exporter) isStoreLink(fullPath string, contentHash index.Hash) bool {
	info, err := os.Lstat(fullPath)
	storedInfo, storedErr := os.Stat(e.blobs.FormatPath(contentHash))
	return err == nil && storedErr == nil && os.SameFile(info, storedInfo)
}

// hasHashOnDisk ignores the page cache of a synced file, which can hold bytes whose write has failed.
func hasHashOnDisk(fullPath string, expectedHash index.Hash) bool {
	if info, err := os.Lstat(fullPath); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(fullPath)
	if err != nil {
		return false
	}
	defer file.Close()
	if durable.DropCachedPages(file) != nil {
		return false
	}
	actualHash, err := hashContent(file)
	return err == nil && actualHash == expectedHash
}

func hashContent(content io.Reader) (index.Hash, error) {
	hasher := sha256.New()
	_, err := io.Copy(hasher, content)
	return index.Hash(hasher.Sum(nil)), err
}
