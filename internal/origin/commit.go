package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/changeset"
	"pkgswarm/internal/origin/mirrormetadata"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/storage/catalog"
)

// commitChanges makes the archive the current generation. An unchanged archive needs
// no new generation if recovery states that a tracker majority holds the current one.
func (p *publication) commitChanges(ctx context.Context, recovery quorum.Recovery) error {
	p.startStage("comparing")
	lookupTrusted, err := p.selectTrustedLookup(ctx)
	if err != nil {
		return err
	}
	lostRecords, err := p.readLostParentRecords(ctx, recovery)
	if err != nil {
		return err
	}
	var changes *changeset.Set
	err = p.catalog.View(func(view catalog.Reader) (err error) {
		if changes, err = changeset.Compute(view, p.source, p.patches); err != nil {
			return err
		}
		lookup := func(filePath string) (catalog.Record, bool, error) {
			if record, isFound := lostRecords[filePath]; isFound {
				return record, true, nil
			}
			return lookupTrusted(view, filePath)
		}
		return p.checkAgainstPublished(view, lookup, changes)
	})
	if err != nil {
		return p.wrapRefusal(err)
	}
	isInEpoch := index.ComputeEpoch(p.catalog.Generation()) == p.states.State().Certificate.Epoch
	p.result.ChangeSummary = changes.Summary
	// With mayBeRestored, a lost head could replace the catalog's. A new generation outranks it.
	p.result.Unchanged = changes.IsEmpty() && recovery.IsReplicated && isInEpoch && !p.hasLostIndexObject() &&
		!p.mayBeRestored && !p.hasMovedArchive()
	if p.request.DryRun {
		p.explainDeltas(changes)
		return p.rehearseGeneration(ctx, changes)
	}
	p.deltas.AllowRetries()
	p.needsDeltaPlan.Store(true)
	if p.result.Unchanged {
		return p.confirmGeneration(ctx)
	}
	if err := p.addDeltas(ctx, changes); err != nil {
		return err
	}
	return p.commitGeneration(ctx, changes)
}

// rehearseGeneration builds the index of a dry run, which checks its limits, and discards it.
func (p *publication) rehearseGeneration(ctx context.Context, changes *changeset.Set) error {
	if changes.IsEmpty() {
		return nil
	}
	head, _ := p.catalog.Head()
	generation, firstPieceNumber := head.Generation+1, max(head.NextPieceNumber, 1)
	changes.AssignNumbers(generation, firstPieceNumber)
	incoming, err := p.catalog.Build(ctx, catalog.BuildRequest{
		Generation: generation, NextPieceNumber: firstPieceNumber + changes.Summary.AddedPieceCount, Time: time.Now(),
		Entries: changes.Entries, RemovedPaths: changes.RemovedPaths, Fetch: p.openObject,
		Put: func(index.Blob, []byte, *io.SectionReader) error { return nil },
	})
	if err == nil {
		incoming.Abort()
	}
	return err
}

// hasLostIndexObject reports whether the store lacks an object of the catalog's head. After a synchronization, no
// source has that object, and only a new generation replaces it.
func (o *origin) hasLostIndexObject() bool {
	head, _ := o.catalog.Head()
	return slices.ContainsFunc(head.Objects(), func(object index.Location) bool {
		return !o.store.IsComplete(object.SHA256)
	})
}

// confirmGeneration ensures that no earlier, failed publish replaces the catalog's generation,
// that a tracker majority has its index intact, and that a majority of the copies has its files.
func (p *publication) confirmGeneration(ctx context.Context) error {
	if err := p.waitForReplicas(ctx, p.catalog.Reader, nil); err != nil {
		return err
	}
	recovery, err := p.proposer.RecoverAndFence(ctx)
	if generation := recovery.State.Version().Generation; err == nil && generation != p.catalog.Generation() {
		return fmt.Errorf("%w: trackers hold generation %d", quorum.ErrConflict, generation)
	} else if err != nil {
		return err
	}
	if recovery.MayBeRestored {
		return errVotersRestarted
	}
	return p.proposer.RepeatCommit(ctx, recovery, p.openBlob)
}

// commitGeneration commits changes as a child of the catalog's generation.
func (p *publication) commitGeneration(ctx context.Context, changes *changeset.Set) error {
	p.result.ChangeSummary = changes.Summary
	reservation, err := p.reserveNumbers(ctx, changes.Summary.AddedPieceCount)
	if err != nil {
		return err
	}
	incoming, err := p.buildGeneration(ctx, reservation, changes)
	if err != nil {
		return err
	}
	defer incoming.Abort()
	head, _ := incoming.Head()
	parent := p.catalog.Generation()
	if err := p.waitForReplicas(ctx, incoming.Reader, changes.Entries); err != nil {
		return err
	}
	p.startStage("committing on the trackers")
	if err := p.announceGeneration(ctx, incoming); err != nil {
		// The trackers may have committed the generation, so its files are not yet garbage.
		p.statistics.isSynchronized.Store(false)
		notify.SendSignal(p.synchronizationRequests)
		return err
	}
	p.committedChange = mirrormetadata.Change{Parent: parent, Generation: head.Generation, Entries: changes.Entries}
	p.finishDeltas(ctx)
	return nil
}

// commitImports makes the imported content durable, with the keys that are already known, and starts its copy
// to the replicas.
func (p *publication) commitImports() error {
	hashes, err := p.importer.CommitImports()
	if err == nil && len(hashes) > 0 {
		p.replicaCopy.AddContents(hashes...)
	}
	return err
}

// buildGeneration stages the reserved generation, and stores its keys and index objects durably.
func (p *publication) buildGeneration(
	ctx context.Context, reservation quorum.Reservation, changes *changeset.Set,
) (*catalog.Incoming, error) {
	changes.AssignNumbers(reservation.Generation, reservation.FirstPieceNumber)
	headTime := time.Now()
	p.deltaPlanner.SetPendingTimes(changes, p.deltaOutcome, headTime)
	var keyedBlobs []index.Blob
	for _, entry := range changes.Entries {
		keyedBlobs = append(keyedBlobs, entry.Blob)
	}
	isTrusted, err := p.isCatalogEpochTrusted(index.ComputeEpoch(reservation.Generation))
	if err != nil {
		return nil, err
	}
	published, err := p.readPublishedEntries(ctx, reservation.Generation)
	if err != nil {
		return nil, err
	}
	incoming, err := p.catalog.Build(ctx, catalog.BuildRequest{
		Generation: reservation.Generation, NextPieceNumber: reservation.NextPieceNumber, Time: headTime,
		Entries: changes.Entries, RemovedPaths: changes.RemovedPaths, Fetch: p.openObject, LostParent: p.lostParent,
		TrustsPreviousEpoch: isTrusted, IsPublished: published.HasEntry, IsStored: p.store.IsComplete,
		Put: func(object index.Blob, _ []byte, content *io.SectionReader) error {
			keyedBlobs = append(keyedBlobs, object)
			return p.importer.ImportIndexObject(content, object.Size)
		},
	})
	if err != nil {
		return nil, err
	}
	if err := p.importer.CommitKeys(keyedBlobs); err != nil {
		incoming.Abort()
		return nil, fmt.Errorf("store generation %d: %w", reservation.Generation, err)
	}
	return incoming, nil
}

// announceGeneration commits incoming on a tracker majority, then locally, and only then
// releases its head. After a crash between these steps, synchronizeCatalog completes them.
func (o *origin) announceGeneration(ctx context.Context, incoming *catalog.Incoming) error {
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
	return errors.Join(o.adoptState(committed), o.proposer.AnnounceState(ctx, committed))
}

func listBlobs(locations []index.Location) []index.Blob {
	blobs := make([]index.Blob, len(locations))
	for locationIndex, location := range locations {
		blobs[locationIndex] = location.Blob
	}
	return blobs
}
