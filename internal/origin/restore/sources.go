package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/patch"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/mirror"
)

// RestoreHeadObjects is RestoreIndexObject for each object of the recovered head. It ignores the unavailable ones.
func (r *Restorer) RestoreHeadObjects(ctx context.Context, recovery quorum.Recovery) error {
	return restoreEach(ctx, r.config.Logger, recovery.State.Head.Objects(), func(object index.Location) error {
		return r.RestoreIndexObject(ctx, recovery, object)
	})
}

// RestoreIndexObject stores an object of the recovered head. It comes from the trackers or, if they have lost it,
// from any other source.
func (r *Restorer) RestoreIndexObject(ctx context.Context, recovery quorum.Recovery, object index.Location) error {
	trackerErr := r.restoreBlob(object.Blob, func(file *store.File) error {
		if !slices.Contains(recovery.Objects, object.Blob) {
			return fmt.Errorf("index object %s: %w", object.SHA256, store.ErrMissing)
		}
		return r.fetchFromTrackers(ctx, file)
	})
	if trackerErr == nil || errors.Is(trackerErr, quorum.ErrConflict) {
		return trackerErr
	}
	return r.restoreObject(ctx, object, trackerErr, r.config.FetchFromPeers)
}

// RestoreObjectFromServers stores an index object that the archive, a replica or a mirror has.
func (r *Restorer) RestoreObjectFromServers(ctx context.Context, object index.Location) error {
	return r.restoreObject(ctx, object, fmt.Errorf("index object %s: %w", object.SHA256, store.ErrMissing))
}

// restoreObject asks the archive, the replicas, the mirrors and lastSources. It returns missingErr if none has object.
func (r *Restorer) restoreObject(
	ctx context.Context, object index.Location, missingErr error, lastSources ...Source,
) error {
	sources := []Source{r.restoreFromArchive, r.restoreFromReplicas, r.restoreFromMirrors}
	for _, restore := range append(sources, lastSources...) {
		if err := ignoreArchiveStall(restore(ctx, []index.Location{object})); err != nil ||
			r.config.Store.IsComplete(object.SHA256) {
			return err
		}
	}
	return missingErr
}

// RestoreFromReplicas fetches those of missing that a replica has.
func (r *Restorer) RestoreFromReplicas(ctx context.Context, missing []index.Location) error {
	return r.restoreFromReplicas(ctx, missing)
}

func (r *Restorer) fetchFromTrackers(ctx context.Context, file *store.File) error {
	return durable.BufferOnDisk(r.config.TemporaryDirectory,
		func(buffer io.Writer) error { return r.config.FetchFromTrackers(ctx, file.Blob(), buffer) },
		func(content *io.SectionReader) error { return file.WriteAll(content) })
}

// restoreEach calls restore concurrently for each location. A failure leaves the blob to the next source.
func restoreEach(
	ctx context.Context, logger *slog.Logger, locations []index.Location, restore func(index.Location) error,
) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRestores)
	for _, location := range locations {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := restore(location); err != nil {
				logger.Debug("blob not restored", "path", location.Paths[0], "error", err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *Restorer) restoreFromTrackers(ctx context.Context, _ []index.Location) error {
	head, _ := r.config.Catalog.Head()
	return restoreEach(ctx, r.config.Logger, head.Objects(), func(object index.Location) error {
		return r.restoreBlob(object.Blob, func(file *store.File) error { return r.fetchFromTrackers(ctx, file) })
	})
}

func (r *Restorer) restoreFromReplicas(ctx context.Context, missing []index.Location) error {
	if len(r.config.States.Roster().Replicas) == 0 {
		return nil
	}
	return r.restoreFromServers(ctx, mirror.ContentServers, missing)
}

func (r *Restorer) restoreFromMirrors(ctx context.Context, missing []index.Location) error {
	return r.restoreFromServers(ctx, mirror.Mirrors, missing)
}

func (r *Restorer) restoreFromServers(ctx context.Context, source mirror.Source, missing []index.Location) error {
	return restoreEach(ctx, r.config.Logger, missing, func(location index.Location) error {
		return r.restoreBlob(location.Blob, func(file *store.File) error {
			return r.config.Servers.FetchPieces(ctx, mirror.Request{
				Source: source, Location: location, File: file, PieceCount: location.PieceCount(),
			})
		})
	})
}

// restoreFromFullCopies rebuilds the uncompressed indexes that no server has in that form.
func (r *Restorer) restoreFromFullCopies(ctx context.Context, missing []index.Location) error {
	return restoreEach(ctx, r.config.Logger, missing, func(location index.Location) error {
		for _, filePath := range location.Paths {
			record, _, err := r.config.Catalog.Lookup(filePath)
			if err != nil {
				return err
			}
			copyIndex := slices.IndexFunc(record.Patches, index.Patch.IsFullCopy)
			if copyIndex >= 0 && record.SHA256 == location.SHA256 {
				return r.restoreBlob(location.Blob, func(file *store.File) error {
					return r.expandFullCopy(record.Patches[copyIndex], file)
				})
			}
		}
		return nil
	})
}

func (r *Restorer) expandFullCopy(fullCopy index.Patch, destination *store.File) error {
	compressed, err := r.config.Store.OpenContent(fullCopy.SHA256)
	if err != nil {
		return err
	}
	defer compressed.Close()
	return durable.BufferOnDisk(r.config.TemporaryDirectory,
		func(buffer io.Writer) error {
			return patch.Apply(buffer, patch.NewEmptyBase(), compressed, fullCopy.TargetSize)
		},
		func(content *io.SectionReader) error { return destination.WriteAll(content) })
}

// restoreBlob makes blob complete under its key. It calls fill unless the content is already stored.
func (r *Restorer) restoreBlob(blob index.Blob, fill func(*store.File) error) error {
	file, err := r.config.Store.Acquire(blob)
	if err != nil {
		return err
	}
	defer file.Release()
	if !file.IsComplete() {
		if err := fill(file); err != nil {
			return err
		}
	}
	return file.Commit()
}
