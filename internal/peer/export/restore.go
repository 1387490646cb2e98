package export

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// RestoreStore links the valid exported copies of generation's live and retired files, patches and index objects
// into the store, if that lacks them. It removes the corrupt copies from an export of that generation.
func (e *Exporter) RestoreStore(ctx context.Context, generation catalog.Reader) error {
	stalePaths, isTreeKnown := e.listStalePaths()
	if isTreeKnown && len(stalePaths) == 0 {
		return nil
	}
	var sources []store.LinkSource
	addIfMissing := func(file expectedFile) {
		if (!isTreeKnown || stalePaths[file.path]) && !e.blobs.IsComplete(file.blob.SHA256) {
			sources = append(sources, store.LinkSource{Blob: file.blob, Path: filepath.Join(e.directory, file.path)})
		}
	}
	head, _ := generation.Head()
	for _, object := range head.Objects() {
		addIfMissing(newObjectFile(object.Blob))
	}
	for record, err := range generation.NewestRecords() {
		if err != nil {
			return err
		}
		if !record.Retired || debian.IsImmutablePath(record.Path) {
			addIfMissing(expectedFile{path: record.Path, blob: record.Blob})
		}
		for _, patch := range record.Patches {
			addIfMissing(newObjectFile(patch.Blob))
		}
	}
	if err := e.blobs.LinkFiles(ctx, sources, e.onRestore); err != nil {
		return err
	}
	if e.readMarker() == generation.Generation() {
		e.removeCorruptSources(sources)
	}
	// The histories, which are now stored, list the earlier deltas.
	sources = nil
	for _, object := range content.ListKnownObjects(ctx, e.blobs, head) {
		addIfMissing(newObjectFile(object.Blob))
	}
	return e.blobs.LinkFiles(ctx, sources, e.onRestore)
}

// listStalePaths returns the only exported paths whose content the store may lack, if isTreeKnown.
func (e *Exporter) listStalePaths() (stalePaths map[string]bool, isTreeKnown bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.hasKnownTree() {
		return nil, false
	}
	e.markRemovedContents()
	stalePaths = map[string]bool{}
	for relativePath, file := range e.exported.files {
		if file.isStale() {
			stalePaths[relativePath] = true
		}
	}
	return stalePaths, true
}

// removeCorruptSources ignores errors, because the next export replaces those files too.
func (e *Exporter) removeCorruptSources(sources []store.LinkSource) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, source := range sources {
		if !e.blobs.IsComplete(source.Blob.SHA256) {
			_, _ = e.removeIfCorrupt(source.Path[len(e.directory)+1:], source.Blob.SHA256)
		}
	}
}

// isOwnLink reports whether the peer has created the exported file at relativePath. The caller holds mutex.
func (e *Exporter) isOwnLink(relativePath string) bool {
	info, err := os.Lstat(filepath.Join(e.directory, relativePath))
	return err == nil && e.exported != nil && e.exported.ownsFile(relativePath, info) || e.isInBothTrees(relativePath)
}

// RestoreObject is [Exporter.RestoreStore] for one index object.
func (e *Exporter) RestoreObject(ctx context.Context, object index.Blob) error {
	return e.RestoreFiles(ctx, []index.Entry{{Path: index.FormatObjectPath(object.SHA256), Blob: object}})
}

// RestoreFiles is [Exporter.RestoreStore] for entries, even if the store has not yet reported their loss.
func (e *Exporter) RestoreFiles(ctx context.Context, entries []index.Entry) error {
	var sources []store.LinkSource
	for _, entry := range entries {
		if !e.blobs.IsComplete(entry.SHA256) {
			sources = append(sources, store.LinkSource{Blob: entry.Blob, Path: filepath.Join(e.directory, entry.Path)})
		}
	}
	return e.blobs.LinkFiles(ctx, sources, e.onRestore)
}

// isNamedByHash reports whether relativePath is a by-hash path of contentHash, or may be one of another algorithm.
func isNamedByHash(relativePath string, contentHash index.Hash) bool {
	digest, err := hex.DecodeString(filepath.Base(relativePath))
	isOtherAlgorithm := err == nil && filepath.Base(filepath.Dir(relativePath)) != "SHA256"
	return debian.IsByHashPath(relativePath) && (isOtherAlgorithm || bytes.Equal(digest, contentHash[:]))
}

// RestoreUnlistedFiles links the exported packages and by-hash files that generation does not list into the store,
// without a key. After the loss of a catalog they are retired files for which the origin's retention has ended. The
// peer cannot prove that it owns them, so it also preserves each one that its hash does not name.
func (e *Exporter) RestoreUnlistedFiles(ctx context.Context, generation catalog.Reader) error {
	if !e.hasEpochOf(generation) {
		return nil
	}
	storedFiles := e.indexStoredFiles()
	var sources []store.LinkSource
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.exported = nil
	err := visitFiles(e.directory, func(relativePath string, info fs.FileInfo) error {
		if _, isStored := storedFiles[readFileID(info)]; isStored || !debian.IsImmutablePath(relativePath) {
			return context.Cause(ctx)
		}
		if _, isListed, err := generation.Lookup(relativePath); isListed || err != nil {
			return err
		}
		fullPath := filepath.Join(e.directory, relativePath)
		blob := index.Blob{SHA256: hashFileOnDisk(fullPath), Size: info.Size()}
		if blob.SHA256 == (index.Hash{}) || e.blobs.IsWithdrawn(blob.SHA256) {
			return nil
		}
		if !isNamedByHash(relativePath, blob.SHA256) && !e.blobs.IsComplete(blob.SHA256) {
			if err := e.preserveFile(e.directory, relativePath, os.Link); errors.Is(err, fs.ErrPermission) {
				return nil // The file belongs to another user.
			} else if err != nil {
				return err
			}
		}
		sources = append(sources, store.LinkSource{Blob: blob, Path: fullPath})
		return nil
	})
	if err != nil {
		return err
	}
	return e.blobs.LinkFiles(ctx, sources, e.onRestore)
}
