package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
)

// treeUpdate changes one tree. It never writes into an existing file, which may be a link into
// the store or open in the HTTP server.
type treeUpdate struct {
	*tree
	exporter *Exporter
	// renewsDirectories is set if the tree's readers have entered it in another generation. See renewDirectory.
	renewsDirectories bool
	// isDirectoryRenewed has an element for each directory that is known to be usable.
	isDirectoryRenewed map[string]bool
	// writtenPaths lists the new files that are no links into the store.
	writtenPaths []string
	// copyPaths holds the newest copy of each content whose stored file has reached the limit on hard links.
	copyPaths map[index.Hash]string
}

func (e *Exporter) newUpdate(target *tree) *treeUpdate {
	return &treeUpdate{
		tree: target, exporter: e, renewsDirectories: target == e.staging,
		isDirectoryRenewed: map[string]bool{}, copyPaths: map[index.Hash]string{},
	}
}

// updateTree makes target durably show generation. After an error, target no longer describes its directory.
func (e *Exporter) updateTree(ctx context.Context, target *tree, generation Generation) (err error) {
	update := e.newUpdate(target)
	if err := update.prepareDirectory(".", update.renewsDirectories); err != nil {
		return err
	}
	if target.identity, err = readIdentity(target.directory); err != nil {
		return err
	}
	plan, err := e.planUpdate(target, generation)
	if err != nil {
		return err
	}
	var metadata []expectedFile
	for _, file := range listMetadata(generation, target.identity) {
		metadata = target.appendIfChanged(metadata, file)
	}
	// Deletions come first, because they free space.
	isUnexpected := func(file treeFile) bool { return file.lastUpdate != target.updateCount }
	if err := update.removeFiles(isUnexpected); err != nil {
		return err
	}
	for _, file := range plan.live {
		if err := cmp.Or(context.Cause(ctx), update.addFile(file)); err != nil {
			return err
		}
	}
	for _, file := range plan.retired {
		if ctx.Err() == nil && !update.conflictsWithOtherPath(file.path) {
			_ = update.addFile(file) // A retired file is optional.
		}
	}
	for _, file := range metadata {
		if err := update.addFile(file); err != nil {
			return err
		}
	}
	return update.syncChanges(ctx)
}

// syncChanges makes the tree durable. A successful sync does not prove that an earlier write reached
// the disk, so it reads the written files. If one is wrong, the error wraps [store.ErrCorrupt].
func (u *treeUpdate) syncChanges(ctx context.Context) error {
	if err := cmp.Or(context.Cause(ctx), durable.SyncPaths(ctx, u.directory, maps.Keys(u.unsyncedPaths))); err != nil {
		return err
	}
	u.unsyncedPaths = map[string]bool{}
	return parallel.ForEach(ctx, u.writtenPaths, func(_ context.Context, relativePath string) error {
		if hashFileOnDisk(u.formatPath(relativePath)) != u.files[relativePath].contentHash {
			return fmt.Errorf("%s: %w", relativePath, store.ErrCorrupt)
		}
		return nil
	})
}

// addFile adds file and its piece hash list. If the content is not stored, it removes the path instead.
func (u *treeUpdate) addFile(file expectedFile) error {
	if file.content != nil {
		return u.writeFile(file.path, file.blob.SHA256, file.content)
	}
	stored, isStored := u.exporter.blobs.AcquireHash(file.blob.SHA256)
	if !isStored {
		if file.isRequired && !u.exporter.blobs.IsWithdrawn(file.blob.SHA256) {
			return fmt.Errorf("%s: %w", file.path, store.ErrMissing)
		}
		return u.removeFile(file.path)
	}
	defer stored.ReleaseUnused()
	err := u.replaceFile(file.path, file.blob.SHA256, func(fullPath string) error {
		return u.linkOrCopy(stored, fullPath, file.path)
	})
	if err != nil || !file.blob.NeedsPieceHashes() {
		return err
	}
	return u.writeFile(index.FormatObjectPath(file.blob.PieceRoot), file.blob.PieceRoot, stored.PieceHashes())
}

func (u *treeUpdate) writeFile(relativePath string, contentHash index.Hash, content []byte) error {
	if u.files[relativePath].contentHash == contentHash {
		return nil
	}
	err := u.replaceFile(relativePath, contentHash, func(fullPath string) error {
		if fullPath == u.formatPath(relativePath) && u.renewsDirectories {
			return os.WriteFile(fullPath, content, fileMode) // The tree is synced before it is exported.
		}
		return durable.WriteFile(fullPath, content, fileMode)
	})
	if err == nil {
		u.unsyncedPaths[relativePath], u.writtenPaths = true, append(u.writtenPaths, relativePath)
	}
	return err
}

// linkOrCopy creates fullPath, which becomes relativePath, as a hard link to file. At the file system's
// limit on links it creates a durable copy instead, to which the next paths of that content are linked.
func (u *treeUpdate) linkOrCopy(file *store.File, fullPath, relativePath string) error {
	contentHash := file.Blob().SHA256
	if err := os.Link(cmp.Or(u.copyPaths[contentHash], file.Path()), fullPath); !errors.Is(err, unix.EMLINK) {
		return err
	}
	u.copyPaths[contentHash] = u.formatPath(relativePath)
	return durable.WriteStream(fullPath, fileMode, func(output io.Writer) error {
		_, err := io.Copy(output, file.NewReader())
		return err
	})
}

// replaceFile atomically gives relativePath the content with contentHash. createFile gets an unused path.
func (u *treeUpdate) replaceFile(relativePath string, contentHash index.Hash, createFile func(string) error) error {
	existing := u.files[relativePath]
	if existing.contentHash == contentHash {
		return nil
	}
	if err := u.prepareParent(relativePath, !existing.isStale()); err != nil {
		return err
	}
	fullPath := u.formatPath(relativePath)
	newPath := fullPath
	if info, err := os.Lstat(fullPath); err == nil && u.mayDeleteFile(relativePath, info) {
		newPath = u.exporter.stagingDirectory + replacementSuffix
		_ = os.Remove(newPath) // A remaining file makes createFile fail.
		defer os.Remove(newPath)
	} else if err == nil {
		if err := u.clearPath(relativePath); err != nil {
			return err
		}
	}
	if err := createFile(newPath); err != nil {
		_ = os.Remove(newPath) // It may be incomplete.
		return err
	}
	info, err := os.Lstat(newPath)
	if err == nil {
		err = ensureMode(newPath, info, fileMode)
	}
	if err == nil && newPath != fullPath {
		err = os.Rename(newPath, fullPath)
	}
	if err != nil {
		return err
	}
	u.recordFile(relativePath, contentHash, info)
	u.unsyncedPaths[path.Dir(relativePath)] = true
	if info.Mode().Perm() != fileMode {
		u.unsyncedPaths[relativePath] = true
	}
	return nil
}

// mayDeleteFile is like ownsFile, but also accepts a replacement that has the recorded content, or withdrawn content.
func (u *treeUpdate) mayDeleteFile(relativePath string, info fs.FileInfo) bool {
	if u.ownsFile(relativePath, info) {
		return true
	}
	recorded, actualHash := u.files[relativePath], hashFileOnDisk(u.formatPath(relativePath))
	return (!recorded.isStale() && actualHash == recorded.contentHash || u.exporter.blobs.IsWithdrawn(actualHash)) &&
		!isInMount(u.directory, relativePath)
}

// conflictsWithOtherPath reports whether relativePath is a directory, or is below a file of the peer.
func (u *treeUpdate) conflictsWithOtherPath(relativePath string) bool {
	for parent := path.Dir(relativePath); parent != "."; parent = path.Dir(parent) {
		if _, isFile := u.files[parent]; isFile {
			return true
		}
	}
	info, err := os.Lstat(u.formatPath(relativePath))
	return err == nil && info.IsDir()
}

// removeFiles moves the foreign files out of the tree, and deletes the peer's files that satisfy isRemoved.
func (u *treeUpdate) removeFiles(isRemoved func(treeFile) bool) error {
	u.foreignPaths = slices.DeleteFunc(u.foreignPaths, func(relativePath string) bool {
		return u.moveForeignFile(relativePath) == nil // Such a file fails only an update that needs its path.
	})
	var err error
	for relativePath, file := range u.files {
		if isRemoved(file) {
			err = cmp.Or(err, u.removeFile(relativePath))
		}
	}
	return err
}

// removeFile deletes relativePath if the peer owns it.
func (u *treeUpdate) removeFile(relativePath string) error {
	if _, isOwned := u.files[relativePath]; !isOwned {
		return nil
	}
	if u.renewsDirectories {
		if err := u.prepareParent(relativePath, false); err != nil {
			return err
		}
	}
	info, err := os.Lstat(u.formatPath(relativePath))
	if err == nil && !info.IsDir() && !u.mayDeleteFile(relativePath, info) {
		delete(u.files, relativePath)
		return u.moveForeignFile(relativePath)
	}
	err = ignoreNotExist(unix.Unlink(u.formatPath(relativePath)))
	if errors.Is(err, fs.ErrPermission) { // Another user now owns the directory, which prepareParent replaces.
		if err = u.prepareParent(relativePath, false); err == nil {
			err = ignoreNotExist(unix.Unlink(u.formatPath(relativePath)))
		}
	}
	if err != nil && !errors.Is(err, unix.EISDIR) {
		return &fs.PathError{Op: "unlink", Path: u.formatPath(relativePath), Err: err}
	}
	delete(u.files, relativePath)
	u.removeEmptyParents(relativePath)
	return nil
}

func (u *treeUpdate) moveForeignFile(relativePath string) error {
	err := ignoreNotExist(u.exporter.preserveFile(u.directory, relativePath, os.Rename))
	if err == nil {
		u.removeEmptyParents(relativePath)
	}
	return err
}
