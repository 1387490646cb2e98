package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/origin/changeset"
	"pkgswarm/internal/origin/deltaplan"
	"pkgswarm/internal/origin/importer"
	"pkgswarm/internal/origin/mirrormetadata"
	"pkgswarm/internal/origin/publishlog"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/replication"
	"pkgswarm/internal/storage/store"
)

// PublishMethod is the control method that takes a [PublishRequest] and returns a [PublishResult].
const PublishMethod = "publish"

// maxCommitAttempts limits how often a publish starts again after a conflict with another origin or a withdrawal.
const maxCommitAttempts = 30

// PublishRequest asks for a directory to become the next generation. Its paths are absolute.
type PublishRequest struct {
	ArchiveDirectory string `json:"archive_directory"`
	// DryRun checks the archive and counts the changes without storing or publishing anything.
	DryRun bool `json:"dry_run,omitempty"`
	// Verify reads every stored file first, and replaces the corrupt ones.
	Verify bool `json:"verify,omitempty"`
	// ExplainsDeltas requests [PublishResult.PackagesWithoutDelta].
	ExplainsDeltas bool `json:"explains_deltas,omitempty"`
	// Keyring, if not empty, names the OpenPGP keyring against which every suite's signature is verified.
	Keyring string `json:"keyring,omitempty"`
	// KeyringContent is sent because the daemon's user may be unable to read the file.
	KeyringContent []byte `json:"keyring_content,omitempty"`
	// AllowOlderDate names the suites whose Date may be older than the published one.
	AllowOlderDate []string `json:"allow_older_date,omitempty"`
	// AllowExpired names the suites whose Valid-Until may have passed.
	AllowExpired []string `json:"allow_expired,omitempty"`
	// IsPartial accepts a listed index of which the archive has no form. apt takes it from its mirror.
	IsPartial bool `json:"-"`
}

// ChangeSummary counts the changes of a generation.
type ChangeSummary = changeset.Summary

// Generation describes one publish.
type Generation = publishlog.Generation

// PublishResult is the acknowledgement of a publish.
type PublishResult struct {
	// Generation and NextPieceNumber are the current ones if the archive is unchanged or the request is a dry run.
	Generation      uint64 `json:"generation"`
	NextPieceNumber uint64 `json:"next_piece_number"`
	ChangeSummary
	// Status counts the copies of the generation. It is zero in a dry run.
	replication.Status
	// PendingDeltaCount is the number of packages whose delta is pending, and follows without a head.
	PendingDeltaCount int `json:"pending_delta_count"`
	// PackagesWithoutDelta maps paths to reasons.
	PackagesWithoutDelta map[string]string `json:"packages_without_delta,omitempty"`
	Unchanged            bool              `json:"unchanged"`
	DryRun               bool              `json:"dry_run"`
	Warnings             []string          `json:"warnings,omitempty"`
}

// publication is the state of one publish.
type publication struct {
	*origin
	request        PublishRequest
	reportProgress control.ProgressFunc
	importer       *importer.Importer
	// replicaCopy is nil in a dry run.
	replicaCopy *replication.Copy
	// importMutex is held while an access to the archive uses importer. An abandoned access outlasts the publish.
	importMutex sync.Mutex
	source      *archive.Archive
	// rosterSequence is that of the roster at the start of the last attempt.
	rosterSequence uint64
	// sourceParent is the generation that was current before source was read.
	sourceParent uint64
	patches      map[string][]index.Patch
	// committedChange describes the last generation that this publish has committed.
	committedChange mirrormetadata.Change
	deltaOutcome    deltaplan.Outcome
	result          PublishResult
	// archiveState is the state that the archive had before the publish. It may be nil.
	archiveState *index.SignedState
	// omittedPaths holds a path for each withdrawn hash that the archive has.
	omittedPaths map[index.Hash]string
	// lostParent, unless nil, is the newest head, whose index the catalog could not load.
	lostParent *index.Head
	// lostPaths holds the retained files that no reachable server has.
	lostPaths []string
}

func (o *origin) publishArchive(
	ctx context.Context, request PublishRequest, reportProgress control.ProgressFunc,
) (PublishResult, error) {
	p := &publication{
		origin: o, request: request, reportProgress: reportProgress, result: PublishResult{DryRun: request.DryRun},
	}
	startTime := time.Now()
	err := o.waitForRelease(ctx)
	if err == nil {
		err = o.checkArchiveDirectory(ctx, request.ArchiveDirectory)
	}
	if err == nil && request.Verify {
		err = o.verifyWithProgress(ctx, reportProgress)
	}
	if err == nil {
		p.startStage("synchronizing with the trackers")
		err = p.withReplicaCopy(ctx, func(ctx context.Context) error {
			return o.withPublishLock(ctx, func() error { return p.runStages(ctx) })
		})
	}
	if request.DryRun {
		return p.result, err
	}
	if err != nil {
		// The imports of this publish could otherwise leave no space for the next one.
		notify.SendSignal(o.collectionRequests)
		o.statistics.failedPublishCount.Add(1)
		o.Logger.Error("publish failed", "archive_directory", request.ArchiveDirectory, "error", err)
		return PublishResult{}, err
	}
	o.statistics.publishCount.Add(1)
	o.Logger.Info("publish acknowledged",
		"generation", p.result.Generation, "changed_file_count", p.result.ChangedFileCount,
		"removed_file_count", p.result.RemovedFileCount, "added_bytes", p.result.AddedBytes,
		"duration", time.Since(startTime))
	return p.result, nil
}

// runStages publishes the archive. The caller holds generationLock.
func (p *publication) runStages(ctx context.Context) error {
	defer p.archive.MarkPublishRunning(p.request.ArchiveDirectory)()
	if err := p.catchUp(ctx); err != nil {
		return err
	}
	var onEarlyCommit func(...index.Hash)
	if p.replicaCopy != nil && len(p.states.Roster().Replicas) > 0 {
		onEarlyCommit = p.replicaCopy.AddContents
	}
	p.importer = p.newImporter(p.request.DryRun, onEarlyCommit)
	defer p.releaseImports()
	err := p.attemptPublish(ctx)
	for attempt, hasRetriedLoss := 1, false; attempt < maxCommitAttempts; attempt++ {
		if err == nil && p.hasOmittedRestoredFile() {
			p.source = nil
		} else if p.isWithdrawalFailure(err) {
			// The batch cannot commit a file that was withdrawn while it was acquired, even after an undo.
			p.importer.Release()
			p.source = nil
		} else if errors.Is(err, store.ErrMissing) && p.source != nil && !hasRetriedLoss {
			// The archive replaces what the store has lost.
			p.importer.Release()
			p.source, hasRetriedLoss = nil, true
		} else if !errors.Is(err, quorum.ErrConflict) {
			break
		}
		err = p.attemptPublish(ctx)
	}
	if err != nil {
		if p.replicaCopy != nil {
			p.replicaCopy.ReleaseContents(func(contentHash index.Hash) bool {
				return !p.collector.IsUnpublished(contentHash)
			})
		}
		return err
	}
	head, _ := p.catalog.Head()
	p.result.Generation, p.result.NextPieceNumber = head.Generation, head.NextPieceNumber
	if p.request.DryRun {
		return nil
	}
	if p.lostParent != nil {
		p.addWarning("no reachable node has the index of generation %d, so the servers no longer have the files that "+
			"only it lists", p.lostParent.Generation)
	}
	p.explainDeltas(&changeset.Set{})
	defer notify.SendSignal(p.collectionRequests)
	generation := Generation{Generation: head.Generation, Time: head.Time, Summary: p.result.ChangeSummary}
	p.log.AddGap(p.findParentGeneration())
	if err := p.log.RecordPublish(p.request.ArchiveDirectory, generation, p.omittedPaths); err != nil {
		p.Logger.Warn("publish log not saved", "error", err)
	}
	p.saveReplicaRecords(ctx)
	p.startStage("writing " + index.MetadataDirectory)
	if err := p.writeMetadata(ctx); err != nil {
		return fmt.Errorf("generation %d is published, but mirrors cannot serve it until a repeated publish "+
			"succeeds: %w", head.Generation, err)
	}
	return p.checkCommittedFiles(ctx)
}

// findParentGeneration returns the highest generation that may precede the acknowledged one.
func (p *publication) findParentGeneration() uint64 {
	switch {
	case p.lostParent != nil:
		return p.lostParent.Generation
	case p.committedChange.Generation == p.result.Generation:
		return p.committedChange.Parent
	}
	return p.result.Generation - 1
}

// isWithdrawalFailure reports whether a withdrawal may have deleted content that the last attempt needed.
// After an undo, that content is missing instead of withdrawn.
func (p *publication) isWithdrawalFailure(err error) bool {
	return errors.Is(err, store.ErrWithdrawn) ||
		errors.Is(err, store.ErrMissing) && p.states.Roster().Sequence != p.rosterSequence
}

// attemptPublish commits the archive as a child of the newest head.
func (p *publication) attemptPublish(ctx context.Context) error {
	p.rosterSequence = p.states.Roster().Sequence
	recovery, err := p.synchronizeCatalog(ctx)
	if p.lostParent = nil; errors.Is(err, errIndexLost) {
		err, recovery.IsReplicated = p.acceptLostIndex(ctx, recovery), false
	}
	if err != nil {
		return err
	}
	if err := p.checkNumbersUnused(); err != nil {
		return err
	}
	if !p.request.DryRun && !p.collector.HasRun() {
		// The imports of a publish that a crash interrupted could leave no space for this one.
		if _, err := p.collectGarbage(ctx); err != nil {
			p.Logger.Warn("garbage collection failed", "error", err)
		}
	}
	// Another origin's generation may have come from a later state of the same archive.
	if p.source == nil || p.sourceParent != p.catalog.Generation() {
		p.sourceParent, p.result.Warnings = p.catalog.Generation(), nil
		p.importer.SetWithdrawn(p.states.Roster().Withdrawn)
		if err := p.readArchive(ctx); err != nil {
			return p.wrapRefusal(err)
		}
	}
	return p.commitChanges(ctx, recovery)
}

func (p *publication) wrapRefusal(cause error) error {
	return fmt.Errorf("archive %s is not published: %w", p.request.ArchiveDirectory, cause)
}

// startStage reports a stage that has no measure of progress.
func (p *publication) startStage(stage string) {
	p.Logger.Debug("publish stage started", "stage", stage)
	p.reportProgress(control.Progress{Stage: stage})
}

func (o *origin) newImporter(isDryRun bool, onEarlyCommit func(...index.Hash)) *importer.Importer {
	return importer.New(importer.Config{
		Store: o.store, Catalog: o.catalog, TemporaryDirectory: o.StateDirectory, IsDryRun: isDryRun,
		TrustsStore: o.replicas.HasCompleteReplica(), OnNewContent: o.collector.MarkUnpublished, Logger: o.Logger,
		OnEarlyCommit: onEarlyCommit,
	}, o.states.Roster().Withdrawn)
}

// releaseImports releases the importer's batch, at once or after the end of an abandoned access.
func (p *publication) releaseImports() {
	release := func() {
		defer p.importMutex.Unlock()
		p.importer.Release()
	}
	if p.importMutex.TryLock() {
		release()
		return
	}
	go func() {
		p.importMutex.Lock()
		release()
	}()
}

// readArchive sets p.source and p.patches.
func (p *publication) readArchive(ctx context.Context) error {
	p.startStage("scanning")
	var source *archive.Archive
	var patches map[string][]index.Patch
	err := p.accessArchive(ctx, func(ctx context.Context) (err error) {
		p.importMutex.Lock()
		defer p.importMutex.Unlock()
		if source, patches, err = p.importArchive(ctx); err != nil {
			// The collection after the failure deletes only committed imports.
			defer archiveaccess.Suspend(ctx)()
			return errors.Join(err, p.commitImports())
		}
		return nil
	})
	if err != nil {
		return err
	}
	p.source, p.patches = source, patches
	p.omitWithdrawnFiles()
	for _, missingPath := range slices.Sorted(slices.Values(p.source.MissingForms)) {
		p.addWarning("%s is listed but missing; apt takes another compression", missingPath)
	}
	return p.checkValidityPeriods()
}

// importArchive imports the archive's new content and builds the patches of its indexes.
func (p *publication) importArchive(ctx context.Context) (*archive.Archive, map[string][]index.Patch, error) {
	encoder := p.importer.NewPatchEncoder()
	source, err := archive.Read(ctx, p.request.ArchiveDirectory, archive.Options{
		Contents: p.importer, Cache: p.hashCache, Keyring: p.request.Keyring, KeyringContent: p.request.KeyringContent,
		Listings: &p.listingCache, OnIndex: encoder.StartIndex, IsPartial: p.request.IsPartial,
		IsOmitted: p.follower.IsOmitted,
		ReadClockRange: func() (earliest, latest time.Time, clockNote string) {
			clock := p.readClockRange()
			return clock.Earliest, clock.Latest, clock.Note
		},
		// The slow sync precedes the reservation, which another origin can invalidate.
		OnImported: func() error {
			defer archiveaccess.Suspend(ctx)()
			p.startStage("syncing new files")
			return p.commitImports()
		},
		OnProgress: func(completedBytes, totalBytes int64) {
			p.reportProgress(control.Progress{
				Stage: "hashing new files", Completed: completedBytes, Total: totalBytes, Unit: control.UnitBytes,
			})
		},
	})
	defer archiveaccess.Suspend(ctx)()
	patches, patchErr := encoder.CommitPatches()
	return source, patches, errors.Join(err, patchErr)
}
