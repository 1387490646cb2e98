// Package mirrormetadata maintains an archive's .pkgswarm directory, from which a
// static mirror serves the signed state, the index, patches and piece hash lists.
//
// Its functions that take a directory can hang with the file system, so they run in an [archiveaccess.Monitor].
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

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/origin/dirscan"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

const objectsDirectory = index.MetadataDirectory + "/objects"

// Signer provides the origin's signed state.
type Signer interface {
	// State returns the current state.
	State() *index.SignedState
	// SignHead returns the certificate and roster of state with head. Its result depends only on its arguments.
	SignHead(state *index.SignedState, head index.Head) (*index.SignedState, error)
	// MergeArchivedState adds the newer parts of archived to the current state.
	MergeArchivedState(archived *index.SignedState)
}

// Writer writes metadata directories. It syncs what it writes before it replaces the
// state. It verifies every file that it has not yet verified,
// and repairs it. It is safe for concurrent use.
type Writer struct {
	Swarm   *index.Swarm
	Signer  Signer
	Catalog *catalog.Catalog
	Store   *store.Store
	// ListIndexObjects returns the snapshots, deltas and histories to keep.
	ListIndexObjects func(context.Context) []index.Blob

	hashes, deltaHashes dirscan.HashCache
	entryEncoder        EntryEncoder
	// unsyncedFiles has an unsyncedFile key for each file that was written since the last sync of its archive.
	unsyncedFiles sync.Map
}

type unsyncedFile struct{ directory, path string }

// update is one locked modification of an archive's metadata directory.
type update struct {
	*Writer
	*childClient
	directory string
}

func (e *Writer) runUpdate(ctx context.Context, directory string, run func(update) error) error {
	w, err := startChild(ctx, directory)
	if err == nil {
		defer w.Close()
		err = run(update{e, w, directory})
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", filepath.Join(directory, index.MetadataDirectory), err)
	}
	return nil
}

// WriteGeneration gives directory, from which the catalog's generation was just published, that generation's metadata.
// Without mirrors, it only updates the [PublishedEntries] of an existing metadata directory. An error of that update
// goes to onWarning. The catalog must not change until ctx ends or the call returns.
func (e *Writer) WriteGeneration(ctx context.Context, directory string, change Change, onWarning func(error)) error {
	hasMirrors := len(e.Signer.State().Roster.Mirrors) > 0
	if _, err := os.Stat(filepath.Join(directory, index.MetadataDirectory)); err != nil && !hasMirrors {
		return nil
	}
	err := e.runUpdate(ctx, directory, func(u update) error {
		if err := u.writePublishedEntries(ctx, change); err != nil {
			onWarning(err)
		}
		if !hasMirrors {
			return nil
		}
		expected, err := e.buildManifest(ctx)
		if err != nil {
			return err
		}
		return u.writeManifest(ctx, expected)
	})
	if err != nil && !hasMirrors {
		onWarning(err)
		return nil
	}
	return err
}

// writeManifest writes the objects and deltas of expected, then the state, and then deletes unused objects.
// It omits the objects that the store lacks.
func (u update) writeManifest(ctx context.Context, expected *manifest) error {
	// The current state's head can be ahead of or behind that of the catalog.
	state, err := u.Signer.SignHead(u.Signer.State(), expected.head)
	if err != nil {
		return err
	}
	existing, err := u.scanDirectory(ctx, objectsDirectory)
	if err != nil {
		return err
	}
	err = parallel.ForEach(ctx, slices.Collect(maps.Keys(expected.objects)),
		func(ctx context.Context, objectHash index.Hash) error {
			defer archiveaccess.RecordProgress(ctx)
			if expected.objects[objectHash] == retiredObject || u.isIntact(ctx, existing, objectHash) {
				return nil
			}
			return u.writeObject(ctx, objectHash, expected.objects[objectHash])
		})
	if err != nil {
		return err
	}
	u.hashes.Retain(existing.Files)
	if err := u.writeDeltas(ctx, state.Roster.Roster, expected.deltas); err != nil {
		return err
	}
	if err := u.syncWrittenFiles(ctx); err != nil {
		return err
	}
	if err := u.writeState(ctx, state); err != nil {
		return err
	}
	return parallel.ForEach(ctx, existing.Files, func(ctx context.Context, file dirscan.File) error {
		if objectHash, err := index.ParseHash(path.Base(file.Path)); err == nil && expected.objects[objectHash] != 0 {
			return nil
		}
		return u.removePath(ctx, path.Join(objectsDirectory, file.Path))
	})
}

// scanDirectory returns an empty tree if the archive has no subdirectory.
func (u update) scanDirectory(ctx context.Context, subdirectory string) (*dirscan.Tree, error) {
	if _, err := os.Stat(filepath.Join(u.directory, subdirectory)); errors.Is(err, os.ErrNotExist) {
		return &dirscan.Tree{}, nil
	}
	return dirscan.Scan(ctx, filepath.Join(u.directory, subdirectory), nil)
}

// isIntact reports whether existing holds the object with the right content.
func (e *Writer) isIntact(ctx context.Context, existing *dirscan.Tree, objectHash index.Hash) bool {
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

func (u update) writeObject(ctx context.Context, objectHash index.Hash, kind objectKind) error {
	objectPath := index.FormatObjectPath(objectHash)
	if kind == storedBlob {
		return u.writeStoredBlob(ctx, objectPath, objectHash)
	}
	if pieceHashes, found := u.Store.LookupPieceHashes(objectHash); found {
		return u.writeUnsyncedFile(ctx, objectPath, bytes.NewReader(pieceHashes), int64(len(pieceHashes)))
	}
	return nil
}

// writeStoredBlob does nothing if the store lacks contentHash.
func (u update) writeStoredBlob(ctx context.Context, filePath string, contentHash index.Hash) error {
	file, isStored := u.Store.AcquireHash(contentHash)
	if !isStored {
		return nil
	}
	defer file.Release()
	return u.writeUnsyncedFile(ctx, filePath, file.NewReader(), file.Blob().Size)
}

// writeUnsyncedFile replaces filePath, and leaves its durability to syncWrittenFiles.
func (u update) writeUnsyncedFile(ctx context.Context, filePath string, content io.Reader, size int64) error {
	u.unsyncedFiles.Store(unsyncedFile{u.directory, filePath}, nil)
	return u.replaceFile(ctx, filePath, content, size, false)
}

// syncWrittenFiles makes the archive's unsynced files and their parent directories durable, or deletes the files.
func (u update) syncWrittenFiles(ctx context.Context) error {
	var filePaths []string
	directories := map[string]bool{}
	for key := range u.unsyncedFiles.Range {
		if file := key.(unsyncedFile); file.directory == u.directory {
			filePaths = append(filePaths, file.path)
			for parent := file.path; parent != "."; {
				parent = path.Dir(parent)
				directories[parent] = true
			}
		}
	}
	err := u.syncPaths(ctx, filePaths)
	if err == nil {
		err = u.syncPaths(ctx, slices.Collect(maps.Keys(directories)))
	}
	for _, filePath := range filePaths {
		if err == nil {
			u.unsyncedFiles.Delete(unsyncedFile{u.directory, filePath})
		} else {
			// The file's pages now count as clean, so a repetition would verify and sync it without a write.
			_ = u.removePath(ctx, filePath)
		}
	}
	return err
}
