package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// VerifyWithoutCatalog deletes the corrupt files of an exported tree of swarm, and returns their number. It fails
// if a file has no known hash. otherGeneration is consulted only for paths that the tree's signed index omits.
// It needs no lock: a directory that has been exported never shows another generation.
func (e *Exporter) VerifyWithoutCatalog(
	ctx context.Context, swarm *index.Swarm, otherGeneration catalog.Reader,
) (removedCount int, err error) {
	root, err := os.OpenRoot(e.directory)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	validHashes := map[string][]index.Hash{}
	if state, statePath, readErr := readHeadState(root.FS(), swarm); readErr != nil {
		err = fmt.Errorf("cannot verify the export without its signed state: %w", readErr)
	} else if state == nil {
		removedCount++
		err = errors.Join(fmt.Errorf("cannot verify the export: %s is corrupt", statePath), root.Remove(statePath))
	} else {
		validHashes, err = readValidHashes(root, state.Head.Head)
	}
	err = errors.Join(err, e.addUnlistedHashes(root, otherGeneration, err == nil, validHashes))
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

// addUnlistedHashes adds the objects and the immutable paths of root that validHashes lacks. The hash comes from the
// file's name, from its link into the store, or, if hasAllLists proves that it is not live, from otherGeneration.
func (e *Exporter) addUnlistedHashes(
	root *os.Root, otherGeneration catalog.Reader, hasAllLists bool, validHashes map[string][]index.Hash,
) error {
	storedFiles := e.indexStoredFiles(func(index.Blob) bool { return true })
	var unknownPaths []string
	err := fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (!entry.Type().IsRegular() || validHashes[path] != nil) {
			return nil
		}
		var info fs.FileInfo
		if err == nil {
			info, err = root.Lstat(path)
		}
		if errors.Is(err, fs.ErrNotExist) || isForeignPathError(err) {
			return nil
		} else if err != nil {
			return err
		}
		if contentHash, isObject := parseObjectPath(path); isObject {
			validHashes[path] = []index.Hash{contentHash}
		} else if !debian.IsImmutablePath(path) {
			return nil
		} else if blob, isStored := storedFiles[readFileID(info)]; isStored {
			validHashes[path] = []index.Hash{blob.SHA256}
		} else if record, isFound, _ := otherGeneration.Lookup(path); hasAllLists && isFound &&
			record.Size == info.Size() {
			validHashes[path] = []index.Hash{record.SHA256}
		} else {
			unknownPaths = append(unknownPaths, path)
		}
		return nil
	})
	if err == nil && len(unknownPaths) > 0 {
		return fmt.Errorf("cannot verify %d exported files that no available index lists, such as %s",
			len(unknownPaths), unknownPaths[0])
	}
	return err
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
