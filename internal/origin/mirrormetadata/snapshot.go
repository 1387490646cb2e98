package mirrormetadata

import (
	"context"
	"os"
	"path/filepath"
	"syscall"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/storage/catalog"
)

// hasCurrentFiles reports whether directory, whose head has the earlier archivedGeneration, has the files of the
// catalog's generation. It has them after an interrupted WriteGeneration, and lacks them if it is an earlier snapshot.
func (e *Writer) hasCurrentFiles(ctx context.Context, directory string, archivedGeneration uint64) bool {
	var entries []index.Entry
	err := e.viewCatalog(ctx, func(view catalog.Reader) error {
		for entry, err := range view.Entries("") {
			if err != nil {
				return err
			}
			entries = append(entries, entry)
		}
		return nil
	})
	roster := e.Signer.State().Roster
	for _, entry := range entries {
		if ctx.Err() != nil ||
			!hasFile(ctx, directory, entry, archivedGeneration) && !roster.IsWithdrawn(entry.SHA256) {
			return false
		}
		archiveaccess.RecordProgress(ctx)
	}
	return err == nil
}

// hasFile reports whether directory has the file of entry, or need not have it. It hashes only Release files,
// and the mutable files whose content is newer than archivedGeneration.
func hasFile(ctx context.Context, directory string, entry index.Entry, archivedGeneration uint64) bool {
	// An apt index need not be on disk, and its suite's Release file has its hash.
	isIndex := debian.IsIndexPath(entry.Path)
	if isIndex && !debian.IsSuiteReleasePath(entry.Path) || deltapath.IsDelta(entry.Path) {
		return true
	}
	file, err := os.OpenFile(filepath.Join(directory, entry.Path), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || info.Size() != entry.Size {
		return false
	}
	if !isIndex && (entry.Generation <= archivedGeneration || debian.HasPackageExtension(entry.Path)) {
		return true
	}
	blob, _, err := index.HashBlob(archiveaccess.NewReader(ctx, file), entry.Size)
	return err == nil && blob.SHA256 == entry.SHA256
}
