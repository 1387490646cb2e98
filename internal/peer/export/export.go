// Package export maintains a plain archive tree that a static HTTP server can
// serve as a mirror. Its files are hard links into the store.
//
// There are two trees: the exported one and a spare. An update changes the spare
// and exchanges the two directories in one rename, so that a reader sees one
// generation or the next, and never a mixture.
package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

const (
	// markerPath identifies a tree that this package may overwrite, and names its generation.
	markerPath    = index.MetadataDirectory + "/export"
	markerFormat  = "pkgswarm export 1 generation %d\n"
	directoryMode = 0o755
	fileMode      = 0o644
)

// Generation describes what to export.
type Generation struct {
	Catalog catalog.Reader
	// State is the signed state whose head is that of Catalog.
	State *index.SignedState
	// Objects lists the snapshots, deltas and histories.
	Objects []index.Location
}

// Exporter owns one export directory. It is safe for concurrent use.
type Exporter struct {
	directory      string
	spareDirectory string
	blobs          *store.Store
	// mutex serializes updates.
	mutex sync.Mutex
}

// Open prepares directory, which must be missing, empty or an earlier export.
// spareDirectory must be on the store's file system, and so must directory.
func Open(directory, spareDirectory string, blobs *store.Store) (*Exporter, error) {
	exporter := &Exporter{directory: directory, spareDirectory: spareDirectory, blobs: blobs}
	if err := exporter.prepareDirectories(); err != nil {
		return nil, fmt.Errorf("export directory %s: %w", directory, err)
	}
	return exporter, nil
}

func (e *Exporter) prepareDirectories() (err error) {
	if err := errors.Join(durable.MkdirAll(e.directory, directoryMode), durable.MkdirAll(e.spareDirectory, directoryMode)); err != nil {
		return err
	}
	if e.directory, err = filepath.Abs(e.directory); err != nil {
		return err
	}
	if e.directory, err = filepath.EvalSymlinks(e.directory); err != nil {
		return err
	}
	names, err := os.ReadDir(e.directory)
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(e.directory, markerPath)); err != nil && len(names) > 0 {
		return fmt.Errorf("it contains %s, which an export would delete; use an empty directory, and adopt existing files with 'pkgswarm import'", names[0].Name())
	}
	// This rename needs the same permissions as the exchange of the two trees.
	probePath := filepath.Join(filepath.Dir(e.directory), ".pkgswarm-probe-"+filepath.Base(e.directory))
	sourcePath := filepath.Join(e.spareDirectory, filepath.Base(probePath))
	if err := os.MkdirAll(sourcePath, directoryMode); err != nil {
		return err
	}
	if err := unix.Rename(sourcePath, probePath); err != nil {
		return fmt.Errorf("its parent must be writable and on the same mount as %s: %w", e.spareDirectory, err)
	}
	return os.Remove(probePath)
}

// ReadGeneration returns the number of the exported generation, or zero if there is none.
func (e *Exporter) ReadGeneration() (generation uint64) {
	marker, _ := os.ReadFile(filepath.Join(e.directory, markerPath))
	_, _ = fmt.Sscanf(string(marker), markerFormat, &generation)
	return generation
}

// ReadState returns the encoded signed state of the exported generation.
func (e *Exporter) ReadState() ([]byte, error) {
	return os.ReadFile(filepath.Join(e.directory, index.StatePath))
}

// ExportGeneration atomically and durably makes the directory show the stored
// files of generation, including its retired packages and by-hash indexes. It
// does nothing if the directory shows a later generation.
func (e *Exporter) ExportGeneration(ctx context.Context, generation Generation) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.ReadGeneration() > generation.Catalog.Generation() {
		return nil
	}
	updateSpare := func() error { return updateTree(ctx, e.spareDirectory, e.blobs, generation) }
	for _, step := range []func() error{
		updateSpare,
		func() error { return durable.SyncTree(e.spareDirectory) },
		e.exchangeTrees,
		func() error { return durable.SyncDirectory(filepath.Dir(e.directory)) },
		// The previous tree must not keep evicted or withdrawn content alive.
		updateSpare,
	} {
		if err := step(); err != nil {
			return fmt.Errorf("export generation %d to %s: %w", generation.Catalog.Generation(), e.directory, err)
		}
	}
	return nil
}

func (e *Exporter) exchangeTrees() error {
	if err := unix.Renameat2(unix.AT_FDCWD, e.spareDirectory, unix.AT_FDCWD, e.directory, unix.RENAME_EXCHANGE); err != nil {
		return &fs.PathError{Op: "exchange with", Path: e.spareDirectory, Err: err}
	}
	return nil
}
