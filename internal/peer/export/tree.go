package export

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// batchLength is the number of records that are in memory at once.
const batchLength = 2048

// undeletablePrefix starts the name of a directory that the peer may not empty, and has renamed instead.
const undeletablePrefix = ".pkgswarm-undeletable-"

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
	// fileHashes holds the hash of the content of each call of writeFile.
	fileHashes map[string]index.Hash
	// copyPaths holds the newest copy of each content whose stored file has reached the limit on hard links.
	copyPaths map[index.Hash]string
	// changedPaths lists the paths of the live records that were not current in the tree.
	changedPaths []string
}

// updateSpareTree makes the spare tree show generation, without a sync.
func (e *Exporter) updateSpareTree(ctx context.Context, generation Generation) (*treeUpdate, error) {
	marker := fmt.Appendf(nil, markerFormat, generation.Catalog.Generation())
	if err := durable.MkdirAll(e.spareDirectory, directoryMode); err != nil {
		return nil, err
	}
	update := &treeUpdate{
		directory: e.spareDirectory, blobs: e.blobs, allowsMissingFiles: generation.AllowsMissingFiles,
		expectedPaths: map[uint64]struct{}{}, seed: maphash.MakeSeed(), changes: map[string]bool{},
		fileHashes: map[string]index.Hash{}, copyPaths: map[index.Hash]string{},
	}
	if err := update.writeStates(generation); err != nil {
		return nil, err
	}
	identity, err := readIdentity(update.directory)
	err = errors.Join(err, update.writeFile(identityPath, identity), update.writeFile(markerPath, marker),
		update.writeFile(swarmIDPath, []byte(generation.SwarmID.String())))
	for _, object := range generation.Objects {
		err = errors.Join(err, update.linkObject(object.Blob))
	}
	if err != nil {
		return nil, err
	}
	// This precedes linkRecords, because the catalog may apply a retired list at any time.
	unlistedBlobs := map[string]index.Blob{}
	if err := e.visitUnlistedFiles(ctx, generation.Catalog, func(relativePath string, blob index.Blob) {
		unlistedBlobs[relativePath] = blob
	}); err != nil {
		return nil, err
	}
	// Live entries come first, because a path belongs to the first entry that claims it.
	for _, isRetired := range []bool{false, true} {
		if err := update.linkRecords(ctx, generation.Catalog, isRetired); err != nil {
			return nil, err
		}
	}
	for relativePath, blob := range unlistedBlobs {
		_ = update.linkBlob(relativePath, blob) // A retired file is optional.
	}
	retiredCopy, err := generation.Catalog.EncodeRetiredCopy()
	if err == nil {
		err = update.writeFile(retiredCopyPath, retiredCopy)
	}
	if err != nil && !isDiskFull(err) { // The copy is as optional as the retired files.
		return nil, err
	}
	if err := update.removeUnexpected(ctx); err != nil {
		return nil, err
	}
	return update, nil
}

// linkRecords adds either the live or the retired records of generation.
func (u *treeUpdate) linkRecords(ctx context.Context, generation catalog.Reader, isRetired bool) error {
	var batch []*comparedRecord
	for record, err := range generation.NewestRecords() {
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
	u.changedPaths = append(u.changedPaths, record.Path)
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
		func(fullPath string) error { return u.linkOrCopy(file, fullPath) }, fileMode)
	if err != nil || !blob.NeedsPieceHashes() {
		return err
	}
	return u.ensurePath(index.FormatObjectPath(blob.PieceRoot),
		func(_ string, info fs.FileInfo) bool { return info.Size() == computePieceHashesSize(blob) },
		func(fullPath string) error { return os.WriteFile(fullPath, file.PieceHashes(), fileMode) }, fileMode)
}

// linkOrCopy creates a hard link to file at fullPath. At the file system's limit on links
// it creates a durable copy instead, to which the next paths of that content are linked.
func (u *treeUpdate) linkOrCopy(file *store.File, fullPath string) error {
	contentHash := file.Blob().SHA256
	if err := os.Link(cmp.Or(u.copyPaths[contentHash], file.Path()), fullPath); !errors.Is(err, unix.EMLINK) {
		return err
	}
	u.copyPaths[contentHash] = fullPath
	return durable.WriteStream(fullPath, fileMode, func(output io.Writer) error {
		_, err := io.Copy(output, file.NewReader())
		return err
	})
}

// removePath deletes fullPath recursively. A directory of another user can only be renamed within its parent.
func removePath(fullPath string) error {
	err := os.RemoveAll(fullPath)
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	if strings.HasPrefix(filepath.Base(fullPath), undeletablePrefix) {
		return nil
	}
	return os.Rename(fullPath, filepath.Join(filepath.Dir(fullPath), undeletablePrefix+rand.Text()))
}

// isUsableDirectory excludes a subdirectory that the peer may not change.
func (u *treeUpdate) isUsableDirectory(fullPath string, info fs.FileInfo) bool {
	return info.IsDir() && fullPath == filepath.Clean(u.directory) || isWritableDirectory(fullPath, info)
}

func isWritableDirectory(fullPath string, info fs.FileInfo) bool {
	return info.IsDir() && !errors.Is(unix.Access(fullPath, unix.R_OK|unix.W_OK|unix.X_OK), fs.ErrPermission)
}

func (u *treeUpdate) writeFile(relativePath string, content []byte) error {
	u.fileHashes[relativePath] = sha256.Sum256(content)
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
		u.isUsableDirectory,
		func(fullPath string) error { return os.Mkdir(fullPath, directoryMode) }, directoryMode)
	if err != nil {
		return err
	}
	fullPath := filepath.Join(u.directory, relativePath)
	info, err := os.Lstat(fullPath)
	if err != nil || !isCurrent(fullPath, info) {
		if err := removePath(fullPath); err != nil {
			return err
		}
		if err := create(fullPath); err != nil {
			_ = os.Remove(fullPath) // It may be incomplete.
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
	if info.Mode().Perm() != mode {
		u.changes[relativePath] = true
	}
	return ensureMode(fullPath, info, mode)
}

// ensureMode overrides the daemon's umask, because the HTTP server runs as another user.
func ensureMode(fullPath string, info fs.FileInfo, mode fs.FileMode) error {
	if info.Mode().Perm() == mode {
		return nil
	}
	err := os.Chmod(fullPath, mode)
	if errors.Is(err, fs.ErrPermission) && info.Mode()&mode == mode {
		return nil // Another user owns the path, and its mode suffices.
	}
	return err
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
			err = cmp.Or(err, removePath(filepath.Join(u.directory, relativePath)))
			isChanged = true
		} else if entry.IsDir() {
			subdirectories = append(subdirectories, relativePath)
		}
	}
	return subdirectories, isChanged, err
}
