// Package export maintains a plain archive tree that a static HTTP server can
// serve as a mirror. Its files are hard links into the store.
//
// There are two trees: the exported one and a staging tree, which has the previous generation. A switch
// applies the changed paths to the staging tree and exchanges the two directories in one rename.
//
// The export is output only. The peer reads its identity, its signed head, and content that it verifies by hash.
// It deletes only the files that it owns, and moves any other file to a directory beside the export.
package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

const (
	directoryMode = 0o755
	fileMode      = 0o644
)

// ErrCleanup reports that a generation was exported, but that the staging tree could not be updated.
var ErrCleanup = errors.New("cannot update the staging tree")

// Generation describes what to export.
type Generation struct {
	Catalog catalog.Reader
	SwarmID index.Hash
	// State is the signed state whose head is that of Catalog.
	State *index.SignedState
	// RosterState, unless nil, has a later certificate and no head. It replaces State at index.StatePath.
	RosterState *index.SignedState
	// Objects lists the snapshots, deltas and histories.
	Objects []index.Location
	// Selection limits the files of Catalog, but not Objects.
	Selection Selection
	// AllowsMissingFiles leaves out the live files that are not stored. Withdrawn ones are always left out.
	AllowsMissingFiles bool
	// IsExported is set if the state in the export directory has the head of Catalog.
	IsExported bool
}

// Exporter owns one export directory. It is safe for concurrent use.
type Exporter struct {
	directory        string
	stagingDirectory string
	blobs            *store.Store
	onRestore        func(index.Blob)

	// mutex serializes updates and guards the fields below.
	mutex sync.Mutex
	// exported and staging are nil until their tree is scanned, and after a failure that may have changed it.
	exported, staging *tree
	// lock is the result of lockDirectory.
	lock *os.File
	// isStagingRenewed is set if no reader can have entered the staging tree's root while that was exported.
	isStagingRenewed bool

	preservationWarning sync.Once
	// removedHashes is the set of the contents that have left the store since the last markRemovedContents.
	removedHashes sync.Map
	// breaksStagingTree is set when a file that the staging tree's indexes list leaves the store.
	breaksStagingTree atomic.Bool
	// rootEntries lists the root of the tree that this Exporter last exported, or is nil.
	rootEntries atomic.Pointer[[]fs.DirEntry]
}

// Open prepares directory, which must be missing, empty or an earlier export.
// stagingDirectory must be on the store's file system, and so must directory.
// onRestore receives each blob that [Exporter.RestoreStore] adds to blobs.
func Open(directory, stagingDirectory string, blobs *store.Store, onRestore func(index.Blob)) (*Exporter, error) {
	exporter := &Exporter{directory: directory, stagingDirectory: stagingDirectory, blobs: blobs, onRestore: onRestore}
	if err := exporter.prepareDirectories(); err != nil {
		return nil, fmt.Errorf("export directory %s: %w", directory, err)
	}
	return exporter, nil
}

// Close lets another Exporter open the directory.
func (e *Exporter) Close() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lock == nil {
		return nil
	}
	return e.lock.Close()
}

// ExportGeneration atomically and durably makes the directory show generation, and its stored retired
// packages and by-hash indexes. If a live file is not stored, the error wraps [store.ErrMissing].
// If the directory already shows the generation, each path that differs changes in one rename.
func (e *Exporter) ExportGeneration(ctx context.Context, generation Generation) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if ctx.Err() != nil { // A switch cancels the refresh that waits for it. A failed update would cost a scan.
		return context.Cause(ctx)
	}
	err := e.updateExport(ctx, generation)
	if errors.Is(err, store.ErrCorrupt) || errors.Is(err, errRescanRequired) { // The second attempt scans the tree.
		err = e.updateExport(ctx, generation)
	}
	if err == nil {
		if err = e.cleanStagingTree(ctx, generation); err != nil {
			e.staging, err = nil, fmt.Errorf("%w: %w", ErrCleanup, err)
		}
	}
	if err != nil {
		return fmt.Errorf("export generation %d to %s: %w", generation.Catalog.Generation(), e.directory, err)
	}
	return nil
}

func (e *Exporter) updateExport(ctx context.Context, generation Generation) (err error) {
	if err := e.claimDirectory(); err != nil {
		return err
	}
	e.markRemovedContents() // A link that RemoveLinks has deleted is no external change.
	if !generation.IsExported && e.staging != nil && e.staging.hasExternalChange(ctx) {
		e.staging = nil
	}
	if err := e.scanUnknownTrees(ctx, generation.Catalog); err != nil {
		return err
	}
	e.markRemovedContents()
	if generation.IsExported {
		e.rootEntries.Store(nil)
		if err = e.updateTree(ctx, e.exported, generation); err != nil {
			e.exported = nil
			return err
		}
	} else if err = e.switchTrees(ctx, generation); err != nil {
		e.staging = nil
		return err
	}
	entries, err := os.ReadDir(e.directory)
	e.rootEntries.Store(&entries)
	// This also covers the exchange of a process that ended before the sync.
	return errors.Join(err, durable.SyncDirectory(filepath.Dir(e.directory)))
}

// switchTrees makes the staging tree show generation, and exchanges it with the exported one.
func (e *Exporter) switchTrees(ctx context.Context, generation Generation) error {
	err := e.updateTree(ctx, e.staging, generation)
	if errors.Is(err, unix.EXDEV) { // overlayfs cannot rename a directory of a lower layer.
		if err = e.clearTree(e.staging); err == nil {
			err = e.updateTree(ctx, e.staging, generation)
		}
	}
	if err == nil {
		err = e.checkOwnership() // An empty directory may have been filled meanwhile.
	}
	if err != nil {
		return err
	}
	e.rootEntries.Store(nil)
	err = exchangeDirectories(e.stagingDirectory, e.directory)
	if errors.Is(err, unix.EXDEV) && e.probeExchange() == nil {
		if err = e.clearTree(e.exported); err == nil {
			err = exchangeDirectories(e.stagingDirectory, e.directory)
		}
	}
	if err != nil {
		e.exported = nil
		return err
	}
	e.exported, e.staging, e.isStagingRenewed = e.staging, e.exported, false
	e.breaksStagingTree.Store(false)
	e.exported.directory, e.staging.directory = e.directory, e.stagingDirectory
	return nil
}

// cleanStagingTree removes the foreign files of the staging tree, and those that would keep the space of evicted or
// withdrawn content. It fills an empty tree, so that the next switch costs only its change.
func (e *Exporter) cleanStagingTree(ctx context.Context, generation Generation) error {
	if len(e.staging.files) == 0 {
		generation.AllowsMissingFiles = true
		return e.updateTree(ctx, e.staging, generation)
	}
	if err := e.endStagingReads(); err != nil && !isDiskFull(err) {
		return err
	}
	update := e.newUpdate(e.staging)
	update.renewsDirectories = false
	return update.removeFiles(func(file treeFile) bool { return file.isStale() })
}

func isDiskFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func exchangeDirectories(first, second string) error {
	if err := unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE); err != nil {
		return &os.LinkError{Op: "exchange", Old: first, New: second, Err: err}
	}
	return nil
}
