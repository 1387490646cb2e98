package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// batchLength is the number of records that are in memory at once.
const batchLength = 2048

type comparedRecord struct {
	catalog.Record
	// isCurrent is set if the tree needs no change for the record.
	isCurrent bool
}

// treeUpdate changes only the paths that differ. It never writes into an existing
// file, which may be a link into the store or open in the HTTP server.
type treeUpdate struct {
	directory          string
	blobs              *store.Store
	allowsMissingFiles bool
	// expectedPaths holds the hashes of the relative paths to keep. The seed is
	// new for each update.
	expectedPaths map[uint64]struct{}
	seed          maphash.Seed
	// changes holds the relative paths that need a sync.
	changes map[string]bool
}

// updateTree makes directory show generation, and returns the relative paths that then need a sync.
func updateTree(
	ctx context.Context, directory string, blobs *store.Store, generation Generation,
) (map[string]bool, error) {
	update := &treeUpdate{
		directory: directory, blobs: blobs, allowsMissingFiles: generation.AllowsMissingFiles,
		expectedPaths: map[uint64]struct{}{}, seed: maphash.MakeSeed(), changes: map[string]bool{},
	}
	err := errors.Join(
		update.writeFile(index.StatePath, generation.State.Encode()),
		update.writeFile(markerPath, fmt.Appendf(nil, markerFormat, generation.Catalog.Generation())))
	for _, object := range generation.Objects {
		err = errors.Join(err, update.linkObject(object.Blob))
	}
	if err != nil {
		return nil, err
	}
	// Live entries come first, because a path belongs to the first entry that claims it.
	for _, isRetired := range []bool{false, true} {
		if err := update.linkRecords(ctx, generation.Catalog, isRetired); err != nil {
			return nil, err
		}
	}
	if err := update.removeUnexpected(ctx); err != nil {
		return nil, err
	}
	return update.changes, nil
}

// linkRecords adds either the live or the retired records of generation.
func (u *treeUpdate) linkRecords(ctx context.Context, generation catalog.Reader, isRetired bool) error {
	var batch []*comparedRecord
	for record, err := range generation.Records("") {
		if err == nil && record.Retired == isRetired {
			if batch = append(batch, &comparedRecord{Record: record}); len(batch) == batchLength {
				batch, err = nil, u.linkBatch(ctx, batch)
			}
		}
		if err != nil {
			return err
		}
	}
	return u.linkBatch(ctx, batch)
}

// linkBatch compares the records with the tree in parallel, and adds those that differ in order.
func (u *treeUpdate) linkBatch(ctx context.Context, batch []*comparedRecord) error {
	if err := parallel.ForEach(ctx, batch, func(_ context.Context, record *comparedRecord) error {
		isExported := !record.Retired || debian.IsImmutablePath(record.Path)
		record.isCurrent = isExported && len(record.Patches) == 0 && u.hasBlob(record.Path, record.Blob)
		return nil
	}); err != nil {
		return context.Cause(ctx)
	}
	for _, record := range batch {
		if record.isCurrent {
			u.markExpected(record.Path)
			if record.NeedsPieceHashes() {
				u.markExpected(index.FormatObjectPath(record.PieceRoot))
			}
		} else if err := u.linkRecord(record.Record); err != nil {
			return err
		}
	}
	return nil
}

// hasBlob reports whether linkBlob would change nothing.
func (u *treeUpdate) hasBlob(relativePath string, blob index.Blob) bool {
	info, err := os.Lstat(filepath.Join(u.directory, relativePath))
	if err != nil || info.Mode() != fileMode {
		return false
	}
	if storedInfo, err := os.Stat(u.blobs.FormatPath(blob.SHA256)); err != nil || !os.SameFile(info, storedInfo) {
		return false
	}
	if !blob.NeedsPieceHashes() {
		return true
	}
	info, err = os.Lstat(filepath.Join(u.directory, index.FormatObjectPath(blob.PieceRoot)))
	return err == nil && info.Mode() == fileMode && info.Size() == computePieceHashesSize(blob)
}

func computePieceHashesSize(blob index.Blob) int64 {
	return int64(blob.PieceCount() * len(index.Hash{}))
}

func (u *treeUpdate) linkRecord(record catalog.Record) error {
	if record.Retired {
		if debian.IsImmutablePath(record.Path) {
			// A retired file is optional: a live file may have replaced one of its directories.
			_ = u.linkBlob(record.Path, record.Blob)
		}
		return nil
	}
	err := u.linkBlob(record.Path, record.Blob)
	isOptional := u.allowsMissingFiles || u.blobs.IsWithdrawn(record.SHA256) || deltapath.IsDelta(record.Path)
	if err == nil && !isOptional && !u.isExpected(record.Path) {
		return fmt.Errorf("%s: %w", record.Path, store.ErrMissing)
	}
	for _, patch := range record.Patches {
		err = errors.Join(err, u.linkObject(patch.Blob))
	}
	return err
}

func (u *treeUpdate) linkObject(object index.Blob) error {
	return u.linkBlob(index.FormatObjectPath(object.SHA256), object)
}

// linkBlob adds blob at relativePath, and its piece hash list, if blob is stored.
func (u *treeUpdate) linkBlob(relativePath string, blob index.Blob) error {
	file, isStored := u.blobs.AcquireHash(blob.SHA256)
	if !isStored {
		return nil
	}
	defer file.Release()
	storedInfo, err := os.Stat(file.Path())
	if err != nil {
		return err
	}
	err = u.ensurePath(relativePath,
		func(_ string, info fs.FileInfo) bool { return os.SameFile(info, storedInfo) },
		func(fullPath string) error { return os.Link(file.Path(), fullPath) }, fileMode)
	if err != nil || !blob.NeedsPieceHashes() {
		return err
	}
	return u.ensurePath(index.FormatObjectPath(blob.PieceRoot),
		func(_ string, info fs.FileInfo) bool { return info.Size() == computePieceHashesSize(blob) },
		func(fullPath string) error { return os.WriteFile(fullPath, file.PieceHashes(), fileMode) }, fileMode)
}

func (u *treeUpdate) writeFile(relativePath string, content []byte) error {
	hasContent := func(fullPath string, _ fs.FileInfo) bool {
		existing, err := os.ReadFile(fullPath)
		return err == nil && bytes.Equal(existing, content)
	}
	return u.ensurePath(relativePath, hasContent, func(fullPath string) error {
		return os.WriteFile(fullPath, content, fileMode)
	}, fileMode)
}

// ensurePath marks relativePath as expected, and replaces it through create unless
// isCurrent accepts it. It does nothing for a path that is already expected.
func (u *treeUpdate) ensurePath(
	relativePath string, isCurrent func(fullPath string, info fs.FileInfo) bool, create func(fullPath string) error,
	mode fs.FileMode,
) error {
	if u.isExpected(relativePath) {
		return nil
	}
	u.expectedPaths[maphash.String(u.seed, relativePath)] = struct{}{}
	err := u.ensurePath(path.Dir(relativePath),
		func(_ string, info fs.FileInfo) bool { return info.IsDir() },
		func(fullPath string) error { return os.Mkdir(fullPath, directoryMode) }, directoryMode)
	if err != nil {
		return err
	}
	fullPath := filepath.Join(u.directory, relativePath)
	info, err := os.Lstat(fullPath)
	if err != nil || !isCurrent(fullPath, info) {
		if err := os.RemoveAll(fullPath); err != nil {
			return err
		}
		if err := create(fullPath); err != nil {
			return err
		}
		if info, err = os.Lstat(fullPath); err != nil {
			return err
		}
		u.changes[path.Dir(relativePath)] = true
		if isUnshared(relativePath, info.IsDir()) {
			u.changes[relativePath] = true
		}
	}
	if info.Mode().Perm() == mode {
		return nil
	}
	// The HTTP server runs as another user, so the daemon's umask must not apply.
	u.changes[relativePath] = true
	return os.Chmod(fullPath, mode)
}

// isUnshared reports whether relativePath may be anything but a link to a file that the store has synced.
func isUnshared(relativePath string, isDirectory bool) bool {
	return isDirectory || strings.HasPrefix(relativePath, index.MetadataDirectory)
}

func (u *treeUpdate) isExpected(relativePath string) bool {
	_, isFound := u.expectedPaths[maphash.String(u.seed, relativePath)]
	return isFound
}

// markExpected keeps the existing relativePath and its directories.
func (u *treeUpdate) markExpected(relativePath string) {
	for ; !u.isExpected(relativePath); relativePath = path.Dir(relativePath) {
		u.expectedPaths[maphash.String(u.seed, relativePath)] = struct{}{}
	}
}

// removeUnexpected visits the directories of each depth in parallel.
func (u *treeUpdate) removeUnexpected(ctx context.Context) error {
	for directories := []string{"."}; len(directories) > 0; {
		var mutex sync.Mutex
		var subdirectories []string
		if err := parallel.ForEach(ctx, directories, func(_ context.Context, directory string) error {
			remaining, isChanged, err := u.pruneDirectory(directory)
			mutex.Lock()
			defer mutex.Unlock()
			subdirectories = append(subdirectories, remaining...)
			if isChanged {
				u.changes[directory] = true
			}
			return err
		}); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		directories = subdirectories
	}
	return nil
}

// pruneDirectory removes the unexpected entries of directory, and returns its remaining subdirectories.
func (u *treeUpdate) pruneDirectory(directory string) (subdirectories []string, isChanged bool, err error) {
	entries, err := os.ReadDir(filepath.Join(u.directory, directory))
	for _, entry := range entries {
		if relativePath := path.Join(directory, entry.Name()); !u.isExpected(relativePath) {
			err = cmp.Or(err, os.RemoveAll(filepath.Join(u.directory, relativePath)))
			isChanged = true
		} else if entry.IsDir() {
			subdirectories = append(subdirectories, relativePath)
		}
	}
	return subdirectories, isChanged, err
}
