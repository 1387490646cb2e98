// Package export maintains a plain archive tree that a static HTTP server can
// serve as a mirror. Its files are hard links into the store.
//
// There are two trees: the exported one and a spare. A switch changes the spare
// and exchanges the two directories in one rename, so that a reader sees one
// generation or the next, and never a mixture. A directory that has been exported
// never shows another generation: it stays for its readers until the next switch,
// and is then deleted.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

const (
	// markerPath identifies an exported tree or a copy of one, and names its generation.
	markerPath    = index.MetadataDirectory + "/export"
	markerFormat  = "pkgswarm export 1 generation %d\n"
	directoryMode = 0o755
	fileMode      = 0o644
)

// swarmIDPath holds the ID of the tree's swarm. A tree of version 0.2 or earlier lacks it.
const swarmIDPath = index.MetadataDirectory + "/export-swarm"

// retiredCopyPath holds the retired entries of the exported catalog. A tree of version 0.2 or earlier lacks it.
const retiredCopyPath = index.MetadataDirectory + "/export-retired"

// ErrCleanup reports that a generation was exported, but that another tree could not be updated.
var ErrCleanup = errors.New("cannot update the spare tree")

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
	// AllowsMissingFiles leaves out the live files that are not stored. Withdrawn ones are always left out.
	AllowsMissingFiles bool
	// IsExported is set if the state in the export directory has the head of Catalog.
	IsExported bool
}

// Exporter owns one export directory. It is safe for concurrent use.
type Exporter struct {
	directory      string
	spareDirectory string
	blobs          *store.Store
	onRestore      func(index.Blob)

	// mutex serializes updates and guards the fields below.
	mutex sync.Mutex
	// spareChanges holds the relative paths in the spare tree that are not durable. It is nil if
	// any of them may not be, because an earlier process or a failed update has changed the tree.
	spareChanges map[string]bool
	// unexportedPaths holds the changed paths of the last update of the spare tree that the exported tree lacked.
	unexportedPaths map[string]bool
	// exportedIdentity is that of the tree that this Exporter last verified and exported, or nil.
	exportedIdentity []byte
	// lock is the result of lockDirectory.
	lock *os.File

	// rootEntries lists the root of the tree that this Exporter last exported, or is nil.
	rootEntries atomic.Pointer[[]fs.DirEntry]
}

// Open prepares directory, which must be missing, empty or an earlier export.
// spareDirectory must be on the store's file system, and so must directory.
// onRestore receives each blob that [Exporter.RestoreStore] adds to blobs.
func Open(directory, spareDirectory string, blobs *store.Store, onRestore func(index.Blob)) (*Exporter, error) {
	exporter := &Exporter{directory: directory, spareDirectory: spareDirectory, blobs: blobs, onRestore: onRestore}
	if err := exporter.prepareDirectories(); err != nil {
		return nil, fmt.Errorf("export directory %s: %w", directory, err)
	}
	return exporter, nil
}

func (e *Exporter) prepareDirectories() (err error) {
	if err := durable.MkdirAllPublic(e.directory); err != nil {
		return err
	}
	// Each export also creates the spare directory.
	if err := durable.MkdirAll(e.spareDirectory, directoryMode); err != nil && !isDiskFull(err) {
		return err
	}
	e.directory, err = filepath.Abs(e.directory)
	if err != nil {
		return err
	}
	e.directory, err = filepath.EvalSymlinks(e.directory)
	if err != nil {
		return err
	}
	if err := e.checkOwnership(); err != nil {
		return err
	}
	if err := e.probeExchange(); err != nil {
		return err
	}
	return e.lockDirectory()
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

// probeExchange exchanges two empty directories, so that an unsuitable location fails before any download.
func (e *Exporter) probeExchange() error {
	probePath := e.formatSiblingPath("probe")
	sourcePath := filepath.Join(e.spareDirectory, filepath.Base(probePath))
	defer os.Remove(probePath)
	defer os.Remove(sourcePath)
	err := errors.Join(os.MkdirAll(sourcePath, directoryMode), os.MkdirAll(probePath, directoryMode))
	if err == nil {
		err = exchangeDirectories(sourcePath, probePath)
	}
	if isDiskFull(err) {
		return nil // The peer must run to free space. The first export reports an unsuitable location.
	}
	if errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("its file system must support RENAME_EXCHANGE, as ext4, XFS and Btrfs do: %w", err)
	}
	if err != nil {
		return fmt.Errorf("its parent must be writable and on the same mount as %s: %w", e.spareDirectory, err)
	}
	return nil
}

// IsPresent reports whether the directory holds an exported tree.
func (e *Exporter) IsPresent() bool {
	_, err := os.Stat(filepath.Join(e.directory, markerPath))
	return err == nil
}

// IsDeleted reports whether the exported tree has lost its marker, a directory of its root, or every file of its root.
// The store's deletions remove single files, but no directory.
func (e *Exporter) IsDeleted() bool {
	entries := e.rootEntries.Load()
	if isPresent := e.IsPresent(); !isPresent || entries == nil {
		return !isPresent
	}
	var lacksDirectory, lacksFile, hasFile bool
	for _, entry := range *entries {
		if entry.IsDir() || !hasFile {
			_, err := os.Lstat(filepath.Join(e.directory, entry.Name()))
			isMissing := errors.Is(err, fs.ErrNotExist)
			lacksDirectory, lacksFile = lacksDirectory || entry.IsDir() && isMissing, lacksFile || isMissing
			hasFile = hasFile || !entry.IsDir() && !isMissing
		}
	}
	return (lacksDirectory || lacksFile && !hasFile) && entries == e.rootEntries.Load()
}

// readGeneration returns the generation in the marker of the tree at directory, or zero.
func readGeneration(directory string) (generation uint64) {
	marker, _ := os.ReadFile(filepath.Join(directory, markerPath))
	_, _ = fmt.Sscanf(string(marker), markerFormat, &generation)
	return generation
}

// ReadMarkedGeneration returns the generation in the exported tree's marker, or zero if the tree is known to
// belong to another swarm. knownState is a state of swarm, or nil.
func (e *Exporter) ReadMarkedGeneration(swarm *index.Swarm, knownState *index.SignedState) uint64 {
	recorded, err := os.ReadFile(filepath.Join(e.directory, swarmIDPath))
	isForeign := string(recorded) != swarm.ID().String()
	if err != nil {
		encodedState, _ := e.ReadState()
		isForeign = swarm.IsForeignState(encodedState, knownState)
	}
	if isForeign {
		return 0
	}
	return readGeneration(e.directory)
}

// ReadRetiredCopy returns the result of [catalog.Reader.EncodeRetiredCopy] for the exported generation.
// It returns nil unless a peer has written the tree in place.
func (e *Exporter) ReadRetiredCopy() (encoded []byte) {
	if _, isValid := checkIdentity(e.directory); isValid {
		encoded, _ = os.ReadFile(filepath.Join(e.directory, retiredCopyPath))
	}
	return encoded
}

// ReadState returns the encoded signed state that the export shows to peers.
func (e *Exporter) ReadState() ([]byte, error) {
	return os.ReadFile(filepath.Join(e.directory, index.StatePath))
}

// ExportGeneration atomically and durably makes the directory show generation, and its stored retired
// packages and by-hash indexes. If a live file is not stored, the error wraps [store.ErrMissing].
func (e *Exporter) ExportGeneration(ctx context.Context, generation Generation) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.replaceTrees(ctx, generation); err != nil {
		return fmt.Errorf("export generation %d to %s: %w", generation.Catalog.Generation(), e.directory, err)
	}
	return nil
}

func (e *Exporter) replaceTrees(ctx context.Context, generation Generation) error {
	// An earlier process may have ended just after an exchange.
	if number := readGeneration(e.spareDirectory); number > 0 && number < readGeneration(e.directory) {
		if err := e.retainPreviousTree(); err != nil {
			return err
		}
	}
	if err := e.claimDirectory(ctx); err != nil {
		return err
	}
	if err := e.prepareSpareTreeWithRetry(ctx, generation); err != nil {
		return err
	}
	// An empty directory may have been filled meanwhile.
	if err := e.claimDirectory(ctx); err != nil {
		return err
	}
	entries, err := os.ReadDir(e.spareDirectory)
	if err != nil {
		return err
	}
	e.rootEntries.Store(nil)
	_, isValid := checkIdentity(e.directory)
	isRefresh := generation.IsExported && isValid && readGeneration(e.directory) == generation.Catalog.Generation()
	if isRefresh {
		err = e.refreshExportedTree(ctx)
	} else {
		err = e.exchangeTrees()
	}
	if err != nil {
		return err
	}
	e.rootEntries.Store(&entries)
	if !isRefresh {
		err = e.retainPreviousTree()
	}
	// The other trees must not keep evicted or withdrawn content alive.
	if err == nil {
		err = errors.Join(e.prunePreviousTree(ctx), e.prepareSpareTreeWithRetry(ctx, generation))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCleanup, err)
	}
	return nil
}

// exchangeTrees durably exchanges the spare tree with the exported one.
func (e *Exporter) exchangeTrees() error {
	identity, err := readIdentity(e.spareDirectory)
	if err != nil {
		return err
	}
	e.spareChanges = nil
	if err := exchangeDirectories(e.spareDirectory, e.directory); err != nil {
		return err
	}
	e.exportedIdentity = identity
	return durable.SyncDirectory(filepath.Dir(e.directory))
}

// prepareSpareTreeWithRetry repeats prepareSpareTree after a corrupt write. A full disk costs the previous tree.
func (e *Exporter) prepareSpareTreeWithRetry(ctx context.Context, generation Generation) error {
	err := e.prepareSpareTree(ctx, generation)
	if errors.Is(err, store.ErrCorrupt) || isDiskFull(err) && e.removePreviousTree() == nil {
		err = e.prepareSpareTree(ctx, generation)
	}
	if err == nil {
		e.spareChanges = map[string]bool{}
	}
	return err
}

// prepareSpareTree makes the spare tree durably show generation. A successful sync does not prove that an
// earlier write reached the disk, so it reads the synced files. If it deletes one, the error wraps [store.ErrCorrupt].
func (e *Exporter) prepareSpareTree(ctx context.Context, generation Generation) error {
	changes := e.spareChanges
	e.spareChanges = nil
	update, err := e.updateSpareTree(ctx, generation)
	if err == nil && changes == nil {
		changes, err = listUnsharedPaths(ctx, e.spareDirectory)
	}
	if err != nil {
		return err
	}
	e.unexportedPaths = map[string]bool{}
	for _, relativePath := range update.changedPaths {
		if _, err := os.Lstat(filepath.Join(e.directory, relativePath)); err != nil {
			e.unexportedPaths[relativePath] = true
		}
	}
	maps.Copy(changes, update.changes)
	if err := durable.SyncPaths(ctx, e.spareDirectory, maps.Keys(changes)); err != nil {
		return err
	}
	removedCount, err := e.removeCorruptMetadata(ctx, e.spareDirectory, changes, update.fileHashes)
	if err == nil && removedCount > 0 {
		return fmt.Errorf("%d files in %s: %w", removedCount, index.MetadataDirectory, store.ErrCorrupt)
	}
	return err
}

// listUnsharedPaths returns the relative paths below root that satisfy isUnshared.
func listUnsharedPaths(ctx context.Context, root string) (map[string]bool, error) {
	paths := map[string]bool{}
	err := fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if isForeignPathError(err) || strings.Contains(path, undeletablePrefix) {
			delete(paths, path)
			return nil
		}
		if err == nil && isUnshared(path, entry.IsDir()) {
			paths[path] = true
		}
		return cmp.Or(err, context.Cause(ctx))
	})
	return paths, err
}

// isForeignPathError reports an error that a walk gets only for a path that no export has created.
func isForeignPathError(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrInvalid)
}

func isDiskFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func exchangeDirectories(first, second string) error {
	if err := unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE); err != nil {
		return &os.LinkError{Op: "exchange", Old: first, New: second, Err: err}
	}
	return nil
}
