// Package peertest provides an in-memory archive for the tests of the peer's parts.
package peertest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/testcheck"
)

// ErrUnavailable reports content that the archive does not deliver.
var ErrUnavailable = errors.New("content is unavailable")

// Archive publishes generations, and keeps all their files and index objects in memory.
type Archive struct {
	Swarm   *indextest.Swarm
	Catalog *catalog.Catalog

	t               testing.TB
	nextPieceNumber uint64
	entriesByHash   map[index.Hash]index.Entry
	// contents maps an index.Hash to a []byte.
	contents sync.Map
}

// OpenCatalog returns an empty catalog that is closed when t ends.
func OpenCatalog(t testing.TB) *catalog.Catalog {
	opened, err := catalog.Open(filepath.Join(t.TempDir(), "catalog.db"))
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, opened.Close()) })
	return opened
}

// OpenStore returns an empty store that is closed when t ends.
func OpenStore(t testing.TB, options store.Options) *store.Store {
	opened, err := store.Open(t.TempDir(), options)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, opened.Close()) })
	return opened
}

// NewArchive returns an archive of a new swarm, without a generation.
func NewArchive(t testing.TB) *Archive {
	return &Archive{
		Swarm: indextest.NewSwarm(t, "127.0.0.1:1"), Catalog: OpenCatalog(t),
		t: t, nextPieceNumber: 1, entriesByHash: map[index.Hash]index.Entry{},
	}
}

// Publish adds a generation that consists of contents, keyed by path, and returns its state.
func (a *Archive) Publish(contents map[string]string) *index.SignedState {
	request := catalog.BuildRequest{Generation: a.Catalog.Generation() + 1, Time: time.Now(), Fetch: a.OpenObject}
	request.Put = func(object index.Blob, _ []byte, reader *io.SectionReader) error {
		content, err := io.ReadAll(reader)
		a.contents.Store(object.SHA256, content)
		return err
	}
	for entry, err := range a.Catalog.Entries("") {
		testcheck.RequireNoError(a.t, err)
		if _, isKept := contents[entry.Path]; !isKept {
			request.RemovedPaths = append(request.RemovedPaths, entry.Path)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(contents)) {
		request.Entries = append(request.Entries, a.createEntry(path, []byte(contents[path])))
	}
	request.NextPieceNumber = a.nextPieceNumber
	incoming, err := a.Catalog.Build(a.t.Context(), request)
	testcheck.RequireNoError(a.t, err)
	testcheck.RequireNoError(a.t, incoming.Commit())
	return a.State()
}

// createEntry numbers content, unless an earlier entry has done so.
func (a *Archive) createEntry(path string, content []byte) index.Entry {
	entry := indextest.NewEntry(a.t, path, index.BlobKey(a.nextPieceNumber), content)
	if _, isNumbered := a.entriesByHash[entry.SHA256]; !isNumbered {
		entry.Generation = a.Catalog.Generation() + 1
		entry.ModTime = time.Now().Truncate(time.Second)
		a.nextPieceNumber += uint64(entry.PieceCount())
		a.entriesByHash[entry.SHA256] = entry
		a.contents.Store(entry.SHA256, content)
	}
	entry = a.entriesByHash[entry.SHA256]
	entry.Path = path
	entry.Section = debian.InferSection(path)
	return entry
}

// State signs the last generation and the roster of a.Swarm.
func (a *Archive) State() *index.SignedState {
	head, _ := a.Catalog.Head()
	return a.Swarm.NewState(&head)
}

// FindEntry returns the live entry at path, or else the one retired last.
func (a *Archive) FindEntry(path string) index.Entry {
	record, isFound, err := a.Catalog.Lookup(path)
	if !isFound {
		a.t.Fatalf("expected an entry at %s, actual none (error %v)", path, err)
	}
	return record.Entry
}

// OpenObject is a [catalog.FetchFunc] that opens files too.
func (a *Archive) OpenObject(_ context.Context, object index.Location) (io.ReadCloser, error) {
	content, isFound := a.contents.Load(object.SHA256)
	if !isFound {
		return nil, ErrUnavailable
	}
	return io.NopCloser(bytes.NewReader(content.([]byte))), nil
}

// Stage stages the last generation in target.
func (a *Archive) Stage(target *catalog.Catalog) *catalog.Incoming {
	head, _ := a.Catalog.Head()
	incoming, err := target.CatchUp(a.t.Context(), head, nil, a.OpenObject)
	testcheck.RequireNoError(a.t, err)
	return incoming
}

// StoreFiles stores every file of the last generation in blobs.
func (a *Archive) StoreFiles(blobs *store.Store) {
	batch := blobs.NewBatch()
	defer batch.Release()
	var addedBlobs []index.Blob
	for entry, err := range a.Catalog.Entries("") {
		testcheck.RequireNoError(a.t, err)
		if blobs.IsComplete(entry.SHA256) {
			continue
		}
		content, err := a.OpenObject(a.t.Context(), index.Location{Blob: entry.Blob})
		testcheck.RequireNoError(a.t, err)
		_, err = batch.Import(content, entry.Size)
		testcheck.RequireNoError(a.t, err)
		addedBlobs = append(addedBlobs, entry.Blob)
	}
	testcheck.RequireNoError(a.t, batch.Commit(addedBlobs...))
}

// StoreBlob stores one file in blobs, as a download does.
func (a *Archive) StoreBlob(blobs *store.Store, blob index.Blob) error {
	content, err := a.OpenObject(a.t.Context(), index.Location{Blob: blob})
	if err != nil {
		return err
	}
	file, err := blobs.Acquire(blob)
	if err != nil {
		return err
	}
	defer file.Release()
	if err := file.WriteAll(content); err != nil {
		return err
	}
	return file.Commit()
}

// OpenLocalState returns the local state of a new peer of the archive's swarm.
func (a *Archive) OpenLocalState() *localstate.File {
	file, err := localstate.Open(filepath.Join(a.t.TempDir(), "peer.json"), a.Swarm.Swarm, slog.Default())
	testcheck.RequireNoError(a.t, err)
	return file
}
