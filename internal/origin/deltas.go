package origin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/changeset"
	"pkgswarm/internal/origin/deltabuild"
	"pkgswarm/internal/origin/deltaplan"
	"pkgswarm/internal/replication"
)

// PrepareDeltasMethod is the control method that takes a [PrepareDeltasRequest] and returns a [DeltaSummary].
const PrepareDeltasMethod = "prepare-deltas"

// DefaultDeltaTimeout is the default of [Config.DeltaTimeout].
const DefaultDeltaTimeout = time.Minute

// DeltaDirectoryName is the directory, in the state directory, of the deltas that are built and not yet published.
const DeltaDirectoryName = "deltas"

const (
	withdrawnDeltasFileName = "withdrawn-deltas.json"
	// lateDeltaInterval separates the generations of late deltas while more are being built. Every generation
	// counts toward the retention of retired files.
	lateDeltaInterval = 30 * time.Minute
	// lateDeltaRetryDelay separates the attempts to publish late deltas.
	lateDeltaRetryDelay = 5 * time.Second
)

// DeltaSummary counts new deltas.
type DeltaSummary = changeset.DeltaSummary

// PrepareDeltasRequest lists the absolute paths of packages that a later publish will contain.
type PrepareDeltasRequest struct {
	Paths []string `json:"paths"`
}

// openDeltaBuilder sets o.deltas and o.deltaPlanner. Without threads, no build is ever queued.
func (o *origin) openDeltaBuilder() (err error) {
	o.lateDeltaRequests = make(chan struct{}, 1)
	o.deltas, err = deltabuild.NewBuilder(deltabuild.Config{
		Directory: o.joinPath(DeltaDirectoryName), ThreadCount: max(o.DeltaThreadCount, 1),
		FormatPath: o.store.FormatPath,
		OnIdle:     func() { notify.SendSignal(o.lateDeltaRequests) }, Logger: o.Logger,
	})
	o.deltaPlanner = &deltaplan.Planner{
		Builder: o.deltas, Catalog: o.catalog, Store: o.store, ThreadCount: o.DeltaThreadCount,
		RetainedGenerations: o.RetainedGenerations, WithdrawnDeltasPath: o.joinPath(withdrawnDeltasFileName),
		ReadRoster: o.states.Roster, FetchHolderCounts: o.fetchHolderCounts, Logger: o.Logger,
	}
	return err
}

// addDeltas waits up to timeout for the missing deltas, adds the finished ones to changes, and removes the obsolete
// ones. A delta that fails is omitted.
func (p *publication) addDeltas(ctx context.Context, changes *changeset.Set, timeout time.Duration) error {
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	plan, err := p.deltaPlanner.StartBuilds(ctx, changes)
	if err != nil {
		return err
	}
	totalCount := int64(p.deltas.CountPending())
	p.deltas.WaitUntilIdle(waitContext, func(pendingCount int) {
		completedCount := totalCount - int64(pendingCount)
		p.reportProgress(control.Progress{
			Stage: "building deltas", Completed: completedCount, Total: totalCount, Unit: control.UnitFiles,
		})
	})
	outcome, err := plan.AddFinished(p.importer.Import)
	p.importedPairs, p.result.PendingDeltaCount = outcome.Added, len(outcome.Pending)
	for _, packagePath := range slices.Sorted(maps.Keys(outcome.WithdrawnHashes)) {
		p.addWarning("the delta of %s is withdrawn and was omitted; 'pkgswarm withdraw --undo %s' ends that",
			packagePath, outcome.WithdrawnHashes[packagePath])
	}
	return cmp.Or(err, ctx.Err())
}

// finishDeltas runs after the commit of the deltas of addDeltas.
func (p *publication) finishDeltas(ctx context.Context) {
	if len(p.importedPairs) == 0 {
		return
	}
	p.statistics.deltaCount.Add(int64(p.result.DeltaCount))
	p.statistics.deltaSavedBytes.Add(p.result.DeltaSavedBytes)
	// A withdrawal that began before the commit did not find these deltas, so it is repeated.
	p.rosterMutex.Lock()
	roster := p.states.Roster()
	p.rosterMutex.Unlock()
	var change RosterChange
	for _, pair := range p.importedPairs {
		p.deltas.RemoveResult(pair)
		if roster.IsWithdrawn(pair.Target.SHA256) {
			change.Withdraw = append(change.Withdraw, pair.Target.SHA256.String())
		}
	}
	if _, err := p.changeRoster(ctx, change, nil); err != nil {
		p.Logger.Error("deltas of withdrawn files are published; withdraw them again",
			"hashes", change.Withdraw, "error", err)
	}
}

// runLateDeltaLoop resumes the builds after a start, and publishes the deltas that end after their publish.
func (o *origin) runLateDeltaLoop(ctx context.Context) {
	for {
		var retry <-chan time.Time
		if err := o.withGenerationLock(ctx, func() error { return o.publishLateDeltas(ctx) }); err != nil {
			o.Logger.Debug("late deltas are not published", "error", err)
			retry = time.After(lateDeltaRetryDelay)
		}
		select {
		case <-ctx.Done():
			return
		case <-o.lateDeltaRequests:
		case <-retry:
		case <-time.After(lateDeltaInterval):
		}
	}
}

// publishLateDeltas commits a generation that differs from the current one only in deltas. It acts only if this
// origin published the current generation under its present epoch, so it never endorses another origin's or a stolen
// key's content. The caller holds generationLock.
func (o *origin) publishLateDeltas(ctx context.Context) error {
	published, generation := o.log.Content(), o.catalog.Generation()
	if len(published.Generations) == 0 || published.Generations[0].Generation != generation ||
		index.ComputeEpoch(generation) != o.states.State().Certificate.Epoch {
		return nil
	}
	if o.DeltaThreadCount == 0 {
		return nil
	}
	changes := &changeset.Set{}
	if !o.hasPublished {
		// The disk may be a backup. Only an operator's publish makes the first signature after a start.
		_, err := o.deltaPlanner.StartBuilds(ctx, changes)
		return err
	}
	p := &publication{origin: o, reportProgress: func(control.Progress) {}, importer: o.newImporter(false)}
	defer p.importer.Release()
	if copies := o.replicas.ReadStatus(); copies.CopyCount < copies.RequiredCopyCount {
		return replication.ErrNoMajority
	}
	ctx, p.replicaCopy = o.replicas.StartCopy(ctx)
	defer p.replicaCopy.End()
	if err := p.addDeltas(ctx, changes, 0); err != nil || len(changes.Entries) == 0 {
		return err
	}
	if err := o.synchronizeInBackground(ctx); err != nil || o.catalog.Generation() != generation {
		return err
	}
	p.archiveState = o.archive.MergeState(ctx)
	defer o.archive.MarkPublishRunning(published.ArchiveDirectory)()
	if err := p.commitGeneration(ctx, changes); err != nil {
		return err
	}
	o.Logger.Info("late deltas published", "generation", o.catalog.Generation(), "delta_count", len(changes.Entries))
	defer notify.SendSignal(o.collectionRequests)
	head, _ := o.catalog.Head()
	changes.Summary.FileCount = published.Generations[0].FileCount
	record := Generation{Generation: head.Generation, Time: head.Time, Summary: changes.Summary}
	if err := o.log.RecordPublish(published.ArchiveDirectory, record, published.OmittedPaths); err != nil {
		o.Logger.Warn("publish log not saved", "error", err)
	}
	p.saveReplicaRecords(ctx)
	return o.archive.Refresh(ctx)
}

func (o *origin) prepareDeltas(
	ctx context.Context, request PrepareDeltasRequest, _ control.ProgressFunc,
) (DeltaSummary, error) {
	return o.deltaPlanner.PrepareDeltas(ctx, &o.archive.Monitor, request.Paths)
}
