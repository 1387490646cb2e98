package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"pkgswarm/internal/catalog"
	"pkgswarm/internal/control"
	"pkgswarm/internal/index"
	"pkgswarm/internal/quorum"
)

// commitChanges makes the archive the current generation. An unchanged archive needs
// no new generation if isReplicated, which states that a tracker majority holds the current one.
func (p *publication) commitChanges(ctx context.Context, isReplicated bool) error {
	var changes *changeSet
	err := p.catalog.View(func(view catalog.Reader) (err error) {
		changes, err = computeChanges(view, p.source, p.patches)
		return err
	})
	if err := errors.Join(p.checkDateOrder(), err); err != nil {
		return fmt.Errorf("archive %s is refused: %w", p.request.ArchiveDirectory, err)
	}
	p.result.ChangeSummary, p.result.Unchanged = changes.summary, changes.isEmpty() && isReplicated
	if p.request.DryRun {
		return nil
	}
	// The slow sync precedes the reservation, which another origin can invalidate.
	p.reportProgress(control.Progress{Stage: "syncing new files"})
	if err := p.commitImports(); err != nil || p.result.Unchanged {
		return err
	}
	p.reportProgress(control.Progress{Stage: "committing on the trackers"})
	reservation, err := p.proposer.Reserve(ctx, p.catalog.Generation(), changes.summary.AddedPieceCount)
	if err != nil {
		return err
	}
	incoming, err := p.buildGeneration(ctx, reservation, changes)
	if err != nil {
		return err
	}
	defer incoming.Abort()
	return p.releaseGeneration(ctx, incoming)
}

// commitImports makes the imported content durable. Content that was lost gets its piece numbers back.
func (p *publication) commitImports() error {
	var restored []index.Blob
	for contentHash := range p.importer.importedHashes.Range {
		record, found, err := p.catalog.LookupHash(contentHash.(index.Hash))
		if err != nil {
			return err
		}
		if found {
			restored = append(restored, record.Blob)
		}
	}
	return p.importer.batch.Commit(restored...)
}

// buildGeneration stages the reserved generation, and stores its keys and index objects durably.
func (p *publication) buildGeneration(ctx context.Context, reservation quorum.Reservation, changes *changeSet) (*catalog.Incoming, error) {
	changes.assignNumbers(reservation.Generation, reservation.FirstPieceNumber)
	var keyedBlobs []index.Blob
	for _, entry := range changes.entries {
		keyedBlobs = append(keyedBlobs, entry.Blob)
		for _, patch := range entry.Patches {
			if _, isImported := p.importer.importedHashes.Load(patch.SHA256); isImported {
				keyedBlobs = append(keyedBlobs, patch.Blob)
			}
		}
	}
	incoming, err := p.catalog.Build(ctx, catalog.BuildRequest{
		Generation: reservation.Generation, NextPieceNumber: reservation.NextPieceNumber, Time: time.Now(),
		Entries: changes.entries, RemovedPaths: changes.removedPaths, Fetch: p.openObject,
		Put: func(object index.Blob, _ []byte, content *io.SectionReader) error {
			keyedBlobs = append(keyedBlobs, object)
			_, err := p.importer.batch.Import(content, object.Size)
			return err
		},
	})
	if err != nil {
		return nil, err
	}
	if err := p.importer.batch.Commit(keyedBlobs...); err != nil {
		incoming.Abort()
		return nil, fmt.Errorf("store generation %d: %w", reservation.Generation, err)
	}
	return incoming, nil
}

// releaseGeneration commits incoming on a tracker majority, then locally, and only then
// releases its head. After a crash between these steps, synchronizeCatalog completes them.
func (o *origin) releaseGeneration(ctx context.Context, incoming *catalog.Incoming) error {
	head, _ := incoming.Head()
	current := o.states.State()
	signed, err := o.swarm.SignState(o.key, current.Certificate, current.Roster.Roster, &head)
	if err != nil {
		return err
	}
	committed, err := o.proposer.Commit(ctx, signed.Head, listBlobs(head.Objects()), o.openBlob)
	if err != nil {
		return err
	}
	if err := incoming.Commit(); err != nil {
		return err
	}
	return errors.Join(o.adoptState(committed), o.proposer.PushState(ctx, committed))
}

func listBlobs(locations []index.Location) []index.Blob {
	blobs := make([]index.Blob, len(locations))
	for locationIndex, location := range locations {
		blobs[locationIndex] = location.Blob
	}
	return blobs
}
