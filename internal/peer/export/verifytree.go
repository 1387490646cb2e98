package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// VerifyWithoutCatalog deletes the exported files that differ from the tree's own signed index, and returns their
// number. It needs no lock: a directory that has been exported never shows another generation.
func (e *Exporter) VerifyWithoutCatalog(ctx context.Context, swarm *index.Swarm) (removedCount int, err error) {
	root, err := os.OpenRoot(e.directory)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	encodedState, err := root.ReadFile(index.StatePath)
	if err != nil {
		return 0, err
	}
	state, err := swarm.VerifyState(encodedState)
	if err != nil || state.Head == nil {
		return 0, err
	}
	validHashes, err := readValidHashes(root, state.Head.Head)
	for path, hashes := range validHashes {
		if ctx.Err() != nil {
			return removedCount, context.Cause(ctx)
		}
		// A retired path may now be a directory, or be below a file.
		if info, err := root.Lstat(path); err != nil || !info.Mode().IsRegular() {
			continue
		}
		actualHash, fileErr := hashFileInRoot(root, path)
		if fileErr == nil && !slices.Contains(hashes, actualHash) {
			removedCount++
			fileErr = root.Remove(path)
		}
		if err == nil && !errors.Is(fileErr, fs.ErrNotExist) {
			err = fileErr
		}
	}
	return removedCount, err
}

// readValidHashes returns the contents that head lists for each path. After an error it lacks some paths.
func readValidHashes(root *os.Root, head index.Head) (validHashes map[string][]index.Hash, err error) {
	validHashes = map[string][]index.Hash{}
	for _, object := range head.Objects() {
		validHashes[index.FormatObjectPath(object.SHA256)] = []index.Hash{object.SHA256}
	}
	for _, section := range head.Sections {
		err = errors.Join(err, addListedHashes(root, section.Snapshot, validHashes))
	}
	if err != nil {
		return validHashes, err // A retired path may be live in the unreadable snapshot.
	}
	for _, section := range head.Sections {
		err = errors.Join(err, addListedHashes(root, section.Retired, validHashes))
	}
	return validHashes, err
}

// addListedHashes adds the entries of a snapshot or a retired list to validHashes.
func addListedHashes(root *os.Root, list index.Blob, validHashes map[string][]index.Hash) error {
	if list.Size == 0 {
		return nil
	}
	path := index.FormatObjectPath(list.SHA256)
	actualHash, err := hashFileInRoot(root, path)
	if err == nil && actualHash != list.SHA256 {
		err = index.ErrHashMismatch
	}
	if err != nil {
		return fmt.Errorf("cannot verify the exported files that %s lists: %w", path, err)
	}
	file, err := root.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for change, err := range index.ReadChanges(file, "") {
		if err != nil {
			return err
		}
		validHashes[change.Path] = append(validHashes[change.Path], change.SHA256)
	}
	return nil
}

// hashFileInRoot reads path from the disk, not from the page cache.
func hashFileInRoot(root *os.Root, path string) (index.Hash, error) {
	file, err := root.Open(path)
	if err != nil {
		return index.Hash{}, err
	}
	defer file.Close()
	if err := durable.DropCachedPages(file); err != nil {
		return index.Hash{}, err
	}
	return hashContent(file)
}
