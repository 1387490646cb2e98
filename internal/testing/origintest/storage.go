// Package origintest provides a catalog and a store for tests of the origin's parts.
package origintest

import (
	"context"
	"crypto/sha256"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/testcheck"
)

// Storage is closed at the end of its test.
type Storage struct {
	Catalog *catalog.Catalog
	Store   *store.Store
	t       *testing.T
}

// OpenStorage returns an empty catalog and store.
func OpenStorage(t *testing.T, options store.Options) *Storage {
	directory := t.TempDir()
	openedCatalog, err := catalog.Open(filepath.Join(directory, "catalog.db"))
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { openedCatalog.Close() })
	openedStore, err := store.Open(filepath.Join(directory, "store"), options)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { openedStore.Close() })
	return &Storage{openedCatalog, openedStore, t}
}

// HashContent returns the SHA-256 hash of content.
func HashContent(content string) index.Hash { return sha256.Sum256([]byte(content)) }

// CommitGeneration stores and commits the next generation. changes maps paths to their new content, which must not
// be published already, or to "" for a removal.
func (s *Storage) CommitGeneration(changes map[string]string) {
	batch := s.Store.NewBatch()
	defer batch.Release()
	parent, _ := s.Catalog.Head()
	var keyedBlobs []index.Blob
	request := catalog.BuildRequest{
		Generation: parent.Generation + 1, NextPieceNumber: max(parent.NextPieceNumber, 1), Time: time.Now(),
		Fetch: func(_ context.Context, object index.Location) (io.ReadCloser, error) {
			return s.Store.OpenContent(object.SHA256)
		},
		Put: func(object index.Blob, _ []byte, content *io.SectionReader) error {
			keyedBlobs = append(keyedBlobs, object)
			_, err := batch.Import(content, object.Size)
			return err
		},
	}
	for _, filePath := range slices.Sorted(maps.Keys(changes)) {
		if changes[filePath] == "" {
			request.RemovedPaths = append(request.RemovedPaths, filePath)
			continue
		}
		blob, err := batch.Import(strings.NewReader(changes[filePath]), int64(len(changes[filePath])))
		testcheck.RequireNoError(s.t, err)
		blob.Key = index.BlobKey(request.NextPieceNumber)
		request.NextPieceNumber += uint64(blob.PieceCount())
		keyedBlobs = append(keyedBlobs, blob)
		request.Entries = append(request.Entries,
			index.Entry{Path: filePath, Blob: blob, Generation: request.Generation, ModTime: time.Unix(1000, 0)})
	}
	incoming, err := s.Catalog.Build(s.t.Context(), request)
	testcheck.RequireNoError(s.t, err)
	testcheck.RequireNoError(s.t, batch.Commit(keyedBlobs...))
	testcheck.RequireNoError(s.t, incoming.Commit())
}
