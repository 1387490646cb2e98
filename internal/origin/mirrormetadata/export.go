// Package mirrormetadata maintains an archive's .pkgswarm directory, from which a
// static mirror serves the signed state, the index, patches and piece hash lists.
package mirrormetadata

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/dirscan"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

const objectsDirectory = index.MetadataDirectory + "/objects"

// Exporter writes metadata directories. It syncs what it writes before it replaces the
// state. An export verifies every file that this Exporter has not yet verified,
// and repairs it. Calls must not overlap.
type Exporter struct {
	Store *store.Store
	// OnProgress is called concurrently for each file that an export lists, checks, writes or deletes.
	OnProgress          func()
	hashes, deltaHashes dirscan.HashCache
	// unsyncedPaths has a key for each relative path that was written since the last successful sync.
	unsyncedPaths sync.Map
}

// objectKind selects what an export does with an object.
type objectKind int

const (
	// retiredObject is kept for one more generation, but is not written.
	retiredObject objectKind = iota + 1
	storedBlob
	pieceHashList
)

// Export writes the objects of view under archiveDirectory, then state, and then
// deletes unused objects. view must show the head of state. indexObjects lists
// the snapshots, deltas and histories to keep. Objects that the store lacks are omitted.
func (e *Exporter) Export(
	ctx context.Context, archiveDirectory string, state *index.SignedState, view catalog.Reader,
	indexObjects []index.Blob,
) error {
	root, err := os.OpenRoot(archiveDirectory)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := createPublicDirectory(root, objectsDirectory); err != nil {
		return err
	}
	var existing *dirscan.Tree
	var scan errgroup.Group
	scan.Go(func() (err error) {
		existing, err = e.scanDirectory(ctx, filepath.Join(archiveDirectory, objectsDirectory))
		return err
	})
	objects, err := listObjects(state, view, indexObjects)
	if err := errors.Join(err, scan.Wait()); err != nil {
		return err
	}
	err = parallel.ForEach(ctx, slices.Collect(maps.Keys(objects)),
		func(ctx context.Context, objectHash index.Hash) error {
			defer e.OnProgress()
			if objects[objectHash] == retiredObject || e.isIntact(ctx, existing, objectHash) {
				return nil
			}
			return e.writeObject(root, objectHash, objects[objectHash])
		})
	if err != nil {
		return err
	}
	e.hashes.Retain(existing.Files)
	if err := e.exportDeltas(ctx, root, state, view); err != nil {
		return err
	}
	if err := e.syncWrittenFiles(ctx, root); err != nil {
		return err
	}
	if err := WriteState(archiveDirectory, state); err != nil {
		return err
	}
	return parallel.ForEach(ctx, existing.Files, func(_ context.Context, file dirscan.File) error {
		defer e.OnProgress()
		if objectHash, err := index.ParseHash(path.Base(file.Path)); err == nil && objects[objectHash] != 0 {
			return nil
		}
		// The temporary file of an interrupted export is gone if this export wrote its object.
		return root.RemoveAll(path.Join(objectsDirectory, file.Path))
	})
}

func (e *Exporter) scanDirectory(ctx context.Context, directory string) (*dirscan.Tree, error) {
	return dirscan.Scan(ctx, directory, func(string, bool) (isExcluded bool) {
		e.OnProgress()
		return false
	})
}

// WriteState replaces the signed state under archiveDirectory, unless it equals state.
func WriteState(archiveDirectory string, state *index.SignedState) error {
	root, err := os.OpenRoot(archiveDirectory)
	if err != nil {
		return err
	}
	defer root.Close()
	if current, _ := root.ReadFile(index.StatePath); bytes.Equal(current, state.Encode()) {
		return nil
	}
	return replaceFileDurably(root, index.StatePath, bytes.NewReader(state.Encode()))
}

func listObjects(
	state *index.SignedState, view catalog.Reader, indexObjects []index.Blob,
) (map[index.Hash]objectKind, error) {
	objects := map[index.Hash]objectKind{}
	addBlob := func(blob index.Blob, isRetired bool) {
		blobKind, listKind := storedBlob, pieceHashList
		if isRetired {
			blobKind, listKind = retiredObject, retiredObject
		}
		if !blob.Key.IsNumbered() {
			objects[blob.SHA256] = max(objects[blob.SHA256], blobKind)
		}
		if blob.NeedsPieceHashes() {
			objects[blob.PieceRoot] = max(objects[blob.PieceRoot], listKind)
		}
	}
	for _, object := range indexObjects {
		addBlob(object, false)
	}
	for record, err := range view.Records("") {
		if err != nil {
			return nil, err
		}
		if record.Retired && record.RetiredGeneration < state.Head.Generation {
			continue
		}
		addBlob(record.Blob, record.Retired)
		for _, patch := range record.Patches {
			addBlob(patch.Blob, record.Retired)
		}
	}
	return objects, nil
}

// isIntact reports whether existing holds the object with the right content.
func (e *Exporter) isIntact(ctx context.Context, existing *dirscan.Tree, objectHash index.Hash) bool {
	return hasContent(ctx, existing, &e.hashes, index.FormatObjectPath(objectHash)[len(objectsDirectory)+1:],
		objectHash)
}

// hasContent reports whether the file at filePath in existing has expectedHash.
func hasContent(
	ctx context.Context, existing *dirscan.Tree, hashes *dirscan.HashCache, filePath string, expectedHash index.Hash,
) bool {
	fileIndex, found := existing.Find(filePath)
	if !found {
		return false
	}
	file := existing.Files[fileIndex]
	actualHash, found := hashes.Lookup(file, dirscan.ContentRecord)
	if !found {
		hasher := sha256.New()
		err := existing.ReadFile(ctx, file, func(content io.Reader) error {
			_, err := io.CopyN(hasher, content, file.Size())
			return err
		})
		if err != nil {
			return false
		}
		hasher.Sum(actualHash[:0])
		hashes.Add(file, dirscan.ContentRecord, actualHash)
	}
	return actualHash == expectedHash
}

func (e *Exporter) writeObject(root *os.Root, objectHash index.Hash, kind objectKind) error {
	objectPath := index.FormatObjectPath(objectHash)
	if kind == pieceHashList {
		if pieceHashes, found := e.Store.LookupPieceHashes(objectHash); found {
			return e.writeUnsyncedFile(root, objectPath, bytes.NewReader(pieceHashes))
		}
	} else if file, found := e.Store.AcquireHash(objectHash); found {
		defer file.Release()
		return e.writeUnsyncedFile(root, objectPath, file.NewReader())
	}
	return nil
}

// writeUnsyncedFile replaces filePath, and leaves its durability to syncWrittenFiles.
func (e *Exporter) writeUnsyncedFile(root *os.Root, filePath string, content io.Reader) error {
	e.unsyncedPaths.Store(filePath, nil)
	return replaceFile(root, filePath, content, func(*os.File) error { return nil })
}

// syncWrittenFiles makes unsyncedPaths and their parent directories below root durable, or deletes the files.
func (e *Exporter) syncWrittenFiles(ctx context.Context, root *os.Root) error {
	filePaths, directories := map[string]bool{}, map[string]bool{}
	for key := range e.unsyncedPaths.Range {
		filePaths[key.(string)] = true
		for directory := key.(string); directory != "."; {
			directory = path.Dir(directory)
			directories[directory] = true
		}
	}
	for _, paths := range []map[string]bool{filePaths, directories} {
		err := durable.SyncPaths(ctx, root.Name(), func(yield func(string) bool) {
			for relativePath := range paths {
				if e.OnProgress(); !yield(relativePath) {
					return
				}
			}
		})
		if err := ignoreUnsupportedSync(err); err != nil {
			if ctx.Err() == nil {
				// Their pages now count as clean, so a repetition would verify and sync them without a write.
				for filePath := range filePaths {
					e.OnProgress()
					_ = root.Remove(filePath)
				}
			}
			return err
		}
	}
	e.unsyncedPaths.Clear()
	return nil
}

// ignoreUnsupportedSync returns nil if err says that the file system has no fsync for the file's type.
func ignoreUnsupportedSync(err error) error {
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// replaceFileDurably is replaceFile with a sync of the content before the rename, and of the directory after it.
func replaceFileDurably(root *os.Root, filePath string, content io.Reader) error {
	syncFile := func(file *os.File) error { return ignoreUnsupportedSync(file.Sync()) }
	if err := replaceFile(root, filePath, content, syncFile); err != nil {
		return err
	}
	return ignoreUnsupportedSync(durable.SyncDirectory(filepath.Join(root.Name(), path.Dir(filePath))))
}

// replaceFile atomically writes a file that a web server can read, whatever the umask.
// It calls beforeRename with the temporary file.
func replaceFile(root *os.Root, filePath string, content io.Reader, beforeRename func(*os.File) error) error {
	if err := createPublicDirectory(root, path.Dir(filePath)); err != nil {
		return err
	}
	temporaryPath := filePath + ".tmp"
	file, err := root.Create(temporaryPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	if err := errors.Join(err, file.Chmod(0o644), beforeRename(file), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", filePath, errors.Join(err, root.Remove(temporaryPath)))
	}
	return root.Rename(temporaryPath, filePath)
}

func createPublicDirectory(root *os.Root, directory string) error {
	if _, err := root.Stat(directory); !errors.Is(err, os.ErrNotExist) || directory == "." {
		return err
	}
	if err := createPublicDirectory(root, path.Dir(directory)); err != nil {
		return err
	}
	if err := root.Mkdir(directory, 0o755); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return root.Chmod(directory, 0o755)
}
