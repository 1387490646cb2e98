package origin

import (
	"context"
	"os"
	"path/filepath"
	"syscall"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
)

// isEarlierSnapshot reports whether directory, whose head has archivedGeneration, may lack files of the catalog's
// generation, so that it must keep that head.
func (o *origin) isEarlierSnapshot(ctx context.Context, directory string, archivedGeneration uint64) bool {
	if archivedGeneration == 0 || archivedGeneration >= o.catalog.Generation() {
		return false
	}
	if exportedGeneration := o.exportedGeneration.Load(); exportedGeneration != 0 {
		return archivedGeneration < exportedGeneration
	}
	// Only the files tell a snapshot from an export that was interrupted, or lost in a power failure.
	for entry, err := range o.catalog.Entries("") {
		if err != nil || ctx.Err() != nil || !o.hasArchiveFile(directory, entry, archivedGeneration) {
			return true
		}
		o.archiveMonitor.recordProgress()
	}
	return false
}

// hasArchiveFile reports whether directory has the file of entry, or need not have it. It hashes only Release files,
// and the mutable files whose content is newer than archivedGeneration.
func (o *origin) hasArchiveFile(directory string, entry index.Entry, archivedGeneration uint64) bool {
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
	blob, _, err := index.HashBlob(monitoredReader{file, &o.archiveMonitor}, entry.Size)
	return err == nil && blob.SHA256 == entry.SHA256
}
