package origin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/origin/dirscan"
	"pkgswarm/internal/origin/mirrormetadata"
)

// accessArchive runs access for the holder of generationLock. It waits for a stalled archive only while nothing else
// needs that lock. After an error, access may still run, so the caller must not read what access writes.
func (p *publication) accessArchive(ctx context.Context, access func(context.Context) error) error {
	mustYield := func() bool {
		return p.waitingPublishCount.Load() > 0 || p.states.StateVersion().Generation > p.catalog.Generation()
	}
	err := p.archive.Monitor.Run(ctx, p.request.ArchiveDirectory, mustYield, access)
	if errors.Is(err, archiveaccess.ErrStalled) && mustYield() {
		return fmt.Errorf("%w, and another publish is waiting", err)
	}
	return err
}

// checkArchiveDirectory keeps the origin's keys out of a publish.
func (o *origin) checkArchiveDirectory(ctx context.Context, archiveDirectory string) error {
	if !filepath.IsAbs(archiveDirectory) {
		return fmt.Errorf("archive directory %q is not an absolute path", archiveDirectory)
	}
	return o.archive.Monitor.Run(ctx, archiveDirectory, archiveaccess.NeverYield, func(context.Context) error {
		archiveRoot, archiveErr := dirscan.ResolveDirectory(archiveDirectory)
		stateRoot, stateErr := dirscan.ResolveDirectory(o.StateDirectory)
		if err := errors.Join(archiveErr, stateErr); err != nil {
			return err
		}
		relativePath, err := filepath.Rel(archiveRoot, FormatTrackerKeyPath(stateRoot, 0))
		if err == nil && filepath.IsLocal(relativePath) {
			return fmt.Errorf("archive directory %s contains private keys of the state directory %s",
				archiveDirectory, o.StateDirectory)
		}
		return nil
	})
}

// loadArchiveState sets p.archiveState, and merges it.
func (p *publication) loadArchiveState(ctx context.Context) error {
	var state *index.SignedState
	err := p.accessArchive(ctx, func(context.Context) error {
		state = mirrormetadata.ReadState(p.swarm, p.request.ArchiveDirectory)
		return nil
	})
	if err != nil {
		return p.wrapRefusal(err)
	}
	p.archiveState = state
	p.mergeArchivedState(state)
	return nil
}

// readPublishedEntries returns the records of the archive and the state directory if generation is the first of an
// epoch, else the empty set.
func (p *publication) readPublishedEntries(
	ctx context.Context, generation uint64,
) (mirrormetadata.PublishedEntries, error) {
	if index.ComputeEpoch(generation) == index.ComputeEpoch(p.catalog.Generation()) {
		return mirrormetadata.PublishedEntries{}, nil
	}
	var published mirrormetadata.PublishedEntries
	err := p.accessArchive(ctx, func(context.Context) (err error) {
		if published, err = mirrormetadata.ReadPublishedEntries(p.request.ArchiveDirectory); err != nil {
			return fmt.Errorf("%w; make that file readable, or delete it", err)
		}
		return nil
	})
	if err != nil {
		return nil, p.wrapRefusal(err)
	}
	replicated, err := p.records.readPublishedEntries()
	maps.Copy(published, replicated)
	return published, err
}

// writeMetadata writes the metadata of the catalog's generation to the archive.
func (p *publication) writeMetadata(ctx context.Context) error {
	err := p.accessArchive(ctx, func(ctx context.Context) error {
		return p.archive.Writer.WriteGeneration(ctx, p.request.ArchiveDirectory, p.committedChange, func(err error) {
			p.Logger.Warn("published entries not recorded in the archive", "error", err)
		})
	})
	if err != nil {
		p.archive.RequestRefresh()
	}
	return err
}

// hasMovedArchive reports whether mirrors exist and the last publish was from another directory. The publish then
// needs a new head even without changes, so that only its directory has the committed one.
func (p *publication) hasMovedArchive() bool {
	previous := p.log.Content().ArchiveDirectory
	return previous != "" && previous != p.request.ArchiveDirectory && len(p.states.Roster().Mirrors) > 0
}
