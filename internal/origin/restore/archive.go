package restore

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/storage/store"
)

// ignoreArchiveStall returns nil for a stall, after which a restore continues with the next source.
func ignoreArchiveStall(err error) error {
	if errors.Is(err, archiveaccess.ErrStalled) {
		return nil
	}
	return err
}

// runArchiveRestoreLoop copies the files of a recovered index from the archive while runRestoreLoop is busy, possibly
// with a slow source.
func (r *Restorer) runArchiveRestoreLoop(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.archiveRequests:
		}
		missing, err := r.findMissingBlobs(ctx)
		if err == nil {
			err = r.restoreFromArchiveExclusively(ctx, missing)
		}
		if err != nil {
			r.config.Logger.Debug("files not restored from the archive", "error", err)
		}
	}
}

// restoreFromArchiveExclusively is restoreFromArchive for the two loops, which would otherwise copy each file twice.
func (r *Restorer) restoreFromArchiveExclusively(ctx context.Context, missing []index.Location) error {
	r.archiveRestoreMutex.Lock()
	defer r.archiveRestoreMutex.Unlock()
	err := r.restoreFromArchive(ctx, missing)
	if errors.Is(err, archiveaccess.ErrStalled) {
		r.config.Logger.Warn("files not restored from the archive; trying the other sources", "error", err)
	}
	return err
}

// RestoreAfterUndo copies the files with the given hashes from the archive, without a wait for the restore loop,
// which may be busy with a slow source. It leaves the other sources to that loop.
func (r *Restorer) RestoreAfterUndo(ctx context.Context, hashes []index.Hash) {
	defer notify.SendSignal(r.config.Requests)
	missing, err := r.findMissingBlobs(ctx)
	if err == nil {
		isUnrelated := func(location index.Location) bool { return !slices.Contains(hashes, location.SHA256) }
		missing = slices.DeleteFunc(missing, isUnrelated)
		err = r.restoreFromArchive(ctx, missing)
	}
	if err != nil {
		r.config.Logger.Debug("files not restored from the archive", "error", err)
	}
}

// restoreFromArchive reads the directory of the running publish, or else the archive directory.
func (r *Restorer) restoreFromArchive(ctx context.Context, missing []index.Location) error {
	directory := r.config.SelectArchivePath()
	return r.config.ArchiveMonitor.Try(ctx, directory, func(ctx context.Context) error {
		root, err := os.OpenRoot(directory)
		if err != nil {
			r.config.Logger.Debug("archive directory is unavailable", "error", err)
			return nil
		}
		defer root.Close()
		return restoreEach(ctx, r.config.Logger, missing, func(location index.Location) error {
			defer archiveaccess.RecordProgress(ctx)
			return r.restoreBlob(location.Blob, func(file *store.File) (err error) {
				for _, filePath := range location.Paths {
					if err = copyArchiveFile(ctx, root, filePath, file); err == nil {
						break
					}
				}
				return err
			})
		})
	})
}

func copyArchiveFile(ctx context.Context, root *os.Root, filePath string, destination *store.File) error {
	content, err := root.OpenFile(filePath, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer content.Close()
	return destination.WriteAll(archiveaccess.NewReader(ctx, content))
}
