package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"pkgswarm/internal/catalog"
	"pkgswarm/internal/debian"
	"pkgswarm/internal/index"
	"pkgswarm/internal/store"
)

// treeUpdate changes only the paths that differ. It never writes into an existing
// file, which may be a link into the store or open in the HTTP server.
type treeUpdate struct {
	directory string
	blobs     *store.Store
	// expectedPaths holds the hashes of the relative paths to keep. The seed is
	// new for each update.
	expectedPaths map[uint64]struct{}
	seed          maphash.Seed
}

func updateTree(ctx context.Context, directory string, blobs *store.Store, generation Generation) error {
	update := &treeUpdate{directory: directory, blobs: blobs, expectedPaths: map[uint64]struct{}{}, seed: maphash.MakeSeed()}
	err := errors.Join(
		update.writeFile(index.StatePath, generation.State.Encode()),
		update.writeFile(markerPath, fmt.Appendf(nil, markerFormat, generation.Catalog.Generation())))
	for _, object := range generation.Objects {
		err = errors.Join(err, update.linkObject(object.Blob))
	}
	if err != nil {
		return err
	}
	// Live entries come first, because a path belongs to the first entry that claims it.
	for _, isRetired := range []bool{false, true} {
		for record, err := range generation.Catalog.Records("") {
			if err == nil && record.Retired == isRetired {
				err = update.linkRecord(record)
			}
			if err = errors.Join(err, context.Cause(ctx)); err != nil {
				return err
			}
		}
	}
	return update.removeUnexpected()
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
		func(_ string, info fs.FileInfo) bool {
			return info.Size() == int64(blob.PieceCount()*len(index.Hash{}))
		},
		func(fullPath string) error { return os.WriteFile(fullPath, file.PieceHashes(), fileMode) }, fileMode)
}

func (u *treeUpdate) writeFile(relativePath string, content []byte) error {
	hasContent := func(fullPath string, _ fs.FileInfo) bool {
		existing, err := os.ReadFile(fullPath)
		return err == nil && bytes.Equal(existing, content)
	}
	return u.ensurePath(relativePath, hasContent, func(fullPath string) error { return os.WriteFile(fullPath, content, fileMode) }, fileMode)
}

// ensurePath marks relativePath as expected, and replaces it through create unless
// isCurrent accepts it. It does nothing for a path that is already expected.
func (u *treeUpdate) ensurePath(relativePath string, isCurrent func(fullPath string, info fs.FileInfo) bool, create func(fullPath string) error, mode fs.FileMode) error {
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
	} else if info.Mode().Perm() == mode {
		return nil
	}
	// The HTTP server runs as another user, so the daemon's umask must not apply.
	return os.Chmod(fullPath, mode)
}

func (u *treeUpdate) isExpected(relativePath string) bool {
	_, isFound := u.expectedPaths[maphash.String(u.seed, relativePath)]
	return isFound
}

func (u *treeUpdate) removeUnexpected() error {
	return fs.WalkDir(os.DirFS(u.directory), ".", func(relativePath string, entry fs.DirEntry, err error) error {
		if err != nil || u.isExpected(relativePath) {
			return err
		}
		if err := os.RemoveAll(filepath.Join(u.directory, relativePath)); err != nil || !entry.IsDir() {
			return err
		}
		return fs.SkipDir
	})
}
