package export

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// tree is what the exporter knows about the exported or the staging tree, from one scan and its own changes.
type tree struct {
	directory string
	// identity is the result of readIdentity.
	identity []byte
	// files holds the files that the peer owns, by relative path.
	files map[string]treeFile
	// foreignPaths lists the other files.
	foreignPaths []string
	// unsyncedPaths is the set of the relative paths that may not be durable.
	unsyncedPaths map[string]bool
	// updateCount is the number of updates that have started.
	updateCount uint64
}

// treeFile is a file that the peer owns.
type treeFile struct {
	// contentHash is zero for a stale file, which must be replaced or deleted and may no longer exist.
	contentHash index.Hash
	inode       uint64
	size        int64
	// lastUpdate is the tree's updateCount during the last update that expected the path.
	lastUpdate uint64
}

func (f treeFile) isStale() bool { return f.contentHash == index.Hash{} }

func (t *tree) formatPath(relativePath string) string { return t.directory + "/" + relativePath }

// recordFile records that the file with info at relativePath has contentHash.
func (t *tree) recordFile(relativePath string, contentHash index.Hash, info fs.FileInfo) {
	t.files[relativePath] = treeFile{contentHash, readFileID(info).inode, info.Size(), t.updateCount}
}

// ownsFile reports whether info, which is that of relativePath, describes the recorded file and not a replacement.
func (t *tree) ownsFile(relativePath string, info fs.FileInfo) bool {
	file, isRecorded := t.files[relativePath]
	return isRecorded && !info.IsDir() && file.inode == readFileID(info).inode
}

// hasExternalChange reports whether another program has deleted, replaced or truncated a file of t.
func (t *tree) hasExternalChange(ctx context.Context) bool {
	root, err := os.Open(t.directory)
	if err != nil {
		return true
	}
	defer root.Close()
	descriptor := int(root.Fd())
	var status unix.Stat_t
	for relativePath, file := range t.files {
		if !file.isStale() && (unix.Fstatat(descriptor, relativePath, &status, unix.AT_SYMLINK_NOFOLLOW) != nil ||
			status.Ino != file.inode || status.Size != file.size || ctx.Err() != nil) {
			return true
		}
	}
	return false
}

// scanUnknownTrees scans both trees before either changes, because isInBothTrees compares them. The caller holds mutex.
func (e *Exporter) scanUnknownTrees(ctx context.Context, generation catalog.Reader) (err error) {
	if e.exported != nil && e.staging != nil {
		return nil
	}
	if err := e.blobs.WaitForRebuild(ctx); err != nil {
		return err
	}
	scan := treeScan{Exporter: e, generation: generation, storedFiles: e.indexStoredFiles()}
	if e.exported == nil {
		e.exported, err = scan.scanTree(ctx, e.directory)
	}
	if e.staging == nil && err == nil {
		if err = e.prepareStagingDirectory(); err == nil || isDiskFull(err) {
			e.staging, err = scan.scanTree(ctx, e.stagingDirectory)
		}
	}
	return err
}

// treeScan decides which files of a tree the peer owns.
type treeScan struct {
	*Exporter
	generation  catalog.Reader
	storedFiles map[fileID]index.Blob
}

// scanTree also corrects the modes. An earlier process may have ended before a sync, so it
// marks everything as unsynced but the links to files that the store has synced.
func (s treeScan) scanTree(ctx context.Context, directory string) (*tree, error) {
	scanned := &tree{directory: directory, files: map[string]treeFile{}, unsyncedPaths: map[string]bool{}}
	scanned.identity, _ = readIdentity(directory)
	_, hasValidIdentity := checkIdentity(directory)
	err := visitEntries(directory, func(relativePath string, info fs.FileInfo) error {
		if info.IsDir() {
			if isWritableDirectory(scanned.formatPath(relativePath)) {
				scanned.unsyncedPaths[relativePath] = true
				return ensureMode(scanned.formatPath(relativePath), info, directoryMode)
			}
			return nil
		}
		blob, isStored := s.storedFiles[readFileID(info)]
		isOwned := isStored
		if !isStored {
			blob.SHA256, isOwned = s.identifyUnstoredFile(directory, relativePath, hasValidIdentity)
		}
		if !isOwned {
			scanned.foreignPaths = append(scanned.foreignPaths, relativePath)
			return context.Cause(ctx)
		}
		if scanned.recordFile(relativePath, blob.SHA256, info); scanned.files[relativePath].isStale() {
			return context.Cause(ctx)
		}
		if !isStored {
			scanned.unsyncedPaths[relativePath] = true
		}
		return cmp.Or(context.Cause(ctx), ensureMode(scanned.formatPath(relativePath), info, fileMode))
	})
	if err != nil {
		return nil, err
	}
	return scanned, nil
}

// identifyUnstoredFile classifies a file that is no link into the store. Only metadata can have a nonzero contentHash.
func (s treeScan) identifyUnstoredFile(
	directory, relativePath string, hasValidIdentity bool,
) (contentHash index.Hash, isOwned bool) {
	fullPath := filepath.Join(directory, relativePath)
	if isMetadata(relativePath) {
		if contentHash = hashFileOnDisk(fullPath); s.blobs.IsComplete(contentHash) {
			return index.Hash{}, true // It is a copy of an index object.
		}
		return contentHash, true
	}
	if s.isInBothTrees(relativePath) {
		return index.Hash{}, true
	}
	contentHash = hashFileOnDisk(fullPath)
	records, _ := s.generation.ListRecordsByHash(contentHash)
	isListed := slices.ContainsFunc(records, func(record catalog.Record) bool { return record.Path == relativePath })
	// An adopted tree may be the operator's only copy of a retired file.
	return index.Hash{}, isListed && (hasValidIdentity || s.blobs.IsComplete(contentHash)) ||
		s.blobs.IsWithdrawn(contentHash)
}

// fileID is equal for all hard links to a file.
type fileID struct{ device, inode uint64 }

func readFileID(info fs.FileInfo) fileID {
	status := info.Sys().(*syscall.Stat_t)
	return fileID{uint64(status.Dev), status.Ino} //nolint:unconvert // The type of Dev depends on the architecture.
}

// indexStoredFiles returns the complete blobs.
func (e *Exporter) indexStoredFiles() map[fileID]index.Blob {
	blobs := map[fileID]index.Blob{}
	for blob := range e.blobs.Blobs() {
		if info, err := os.Stat(e.blobs.FormatPath(blob.SHA256)); err == nil {
			blobs[readFileID(info)] = blob
		}
	}
	return blobs
}

// visitEntries calls visit for root and everything below it. It skips what is deleted meanwhile,
// mounted directories, and the content of a directory that it may not read.
func visitEntries(root string, visit func(relativePath string, info fs.FileInfo) error) error {
	return filepath.Walk(root, func(fullPath string, info fs.FileInfo, err error) error {
		if info != nil && info.IsDir() && fullPath != root && durable.IsMountPoint(fullPath) {
			return filepath.SkipDir
		}
		if err == nil {
			err = visit(cmp.Or(strings.TrimPrefix(fullPath[len(root):], "/"), "."), info)
		} else if errors.Is(err, fs.ErrPermission) {
			return nil
		}
		return ignoreNotExist(err)
	})
}

// visitFiles is visitEntries without the directories.
func visitFiles(root string, visit func(relativePath string, info fs.FileInfo) error) error {
	return visitEntries(root, func(relativePath string, info fs.FileInfo) error {
		if info.IsDir() {
			return nil
		}
		return visit(relativePath, info)
	})
}

// isInMount reports whether a mount lies between directory and its file at relativePath.
func isInMount(directory, relativePath string) bool {
	return relativePath != "." && (durable.IsMountPoint(filepath.Join(directory, relativePath)) ||
		isInMount(directory, filepath.Dir(relativePath)))
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	}
	return err
}

func isWritableDirectory(fullPath string) bool {
	return !errors.Is(unix.Access(fullPath, unix.R_OK|unix.W_OK|unix.X_OK), fs.ErrPermission)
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

// hashFileOnDisk returns zero unless fullPath is a readable regular file. It ignores
// the page cache of a synced file, which can hold bytes whose write has failed.
func hashFileOnDisk(fullPath string) index.Hash {
	if info, err := os.Lstat(fullPath); err != nil || !info.Mode().IsRegular() {
		return index.Hash{}
	}
	file, err := os.Open(fullPath)
	if err != nil {
		return index.Hash{}
	}
	defer file.Close()
	if durable.DropCachedPages(file) != nil {
		return index.Hash{}
	}
	contentHash, err := hashContent(file)
	if err != nil {
		return index.Hash{}
	}
	return contentHash
}

func hashContent(content io.Reader) (index.Hash, error) {
	hasher := sha256.New()
	_, err := io.Copy(hasher, content)
	return index.Hash(hasher.Sum(nil)), err
}
