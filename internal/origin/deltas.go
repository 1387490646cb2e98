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
	"pkgswarm/internal/origin/importer"
	"pkgswarm/internal/origin/latedelta"
)

// PrepareDeltasMethod is the control method that takes a [PrepareDeltasRequest] and returns a [DeltaSummary].
const PrepareDeltasMethod = "prepare-deltas"

// DefaultPrefetchDeltaWait is the default of [Config.PrefetchDeltaWait].
const DefaultPrefetchDeltaWait = 2 * time.Minute

// DeltaDirectoryName is the directory, in the state directory, of the deltas that are built and not yet published.
const DeltaDirectoryName = "deltas"

const (
	withdrawnDeltasFileName = "withdrawn-deltas.json"
	// deltaPlanInterval separates the checks for a generation whose pending deltas this process has not planned.
	deltaPlanInterval = time.Second
)

// DeltaSummary counts new deltas.
type DeltaSummary = changeset.DeltaSummary

// PrepareDeltasRequest lists the absolute paths of packages that a later publish will contain.
type PrepareDeltasRequest struct {
	Paths []string `json:"paths"`
}

// openDeltaBuilder sets o.deltas, o.deltaPlanner and o.lateDeltas. Without threads, no build is ever queued.
func (o *origin) openDeltaBuilder() (err error) {
	o.deltas, err = deltabuild.NewBuilder(deltabuild.Config{
		Directory: o.joinPath(DeltaDirectoryName), ThreadCount: max(o.DeltaThreadCount, 1),
		FormatPath: o.store.FormatPath,
		OnBuildEnd: func() { o.lateDeltas.NotifyChange() }, Logger: o.Logger,
	})
	o.deltaPlanner = &deltaplan.Planner{
		Builder: o.deltas, Catalog: o.catalog, Store: o.store, ThreadCount: o.DeltaThreadCount,
		RetainedGenerations: o.RetainedGenerations, WithdrawnDeltasPath: o.joinPath(withdrawnDeltasFileName),
		ReadRoster: o.states.Roster, FetchHolderCounts: o.fetchHolderCounts, Logger: o.Logger,
		PrefetchWait:   o.PrefetchDeltaWait,
		ListLateHashes: func(paths []string) map[string][]index.Hash { return o.lateDeltas.ListPublishedHashes(paths) },
	}
	o.lateDeltas = latedelta.New(latedelta.Config{
		Swarm: o.swarm, Key: o.key, Builder: o.deltas, Store: o.store, Logger: o.Logger,
		NewImporter: func() *importer.Importer { return o.newImporter(false, nil) },
		CopyContents: func(ctx context.Context, hashes []index.Hash) error {
			return o.replicas.CopyContents(ctx, hashes)
		},
		ReadRoster: o.states.Roster, ReadSettledRoster: o.readSettledRoster, OnPublish: o.countDelta,
	})
	o.collector.IsLateDelta = o.lateDeltas.HasContent
	return err
}

// readSettledRoster returns the roster after the change that is running, if any.
func (o *origin) readSettledRoster() index.Roster {
	o.rosterMutex.Lock()
	defer o.rosterMutex.Unlock()
	return o.states.Roster()
}

func (o *origin) countDelta(deltaSize, targetSize int64) {
	o.statistics.deltaCount.Add(1)
	o.statistics.deltaSavedBytes.Add(targetSize - deltaSize)
}

// addDeltas adds the finished deltas to changes, lists the others as pending, and removes the obsolete ones.
// It first waits for up to DeltaTimeout. A delta that fails is omitted.
func (p *publication) addDeltas(ctx context.Context, changes *changeset.Set) error {
	waitContext, cancel := context.WithTimeout(ctx, p.DeltaTimeout)
	defer cancel()
	plan, err := p.deltaPlanner.StartBuilds(ctx, changes)
	if err != nil {
		return err
	}
	if p.DeltaTimeout > 0 {
		plan.RequeueCorrupt()
	}
	totalCount := int64(p.deltas.CountPending())
	p.deltas.WaitUntilIdle(waitContext, func(pendingCount int) {
		completedCount := totalCount - int64(pendingCount)
		p.reportProgress(control.Progress{
			Stage: "building deltas", Completed: completedCount, Total: totalCount, Unit: control.UnitFiles,
		})
	})
	p.deltaOutcome, err = plan.AddFinished(ctx, p.importer.Import)
	p.result.PendingDeltaCount = len(slices.DeleteFunc(slices.Clone(p.deltaOutcome.Pending),
		func(pending deltaplan.PendingDelta) bool { return pending.IsAlternative }))
	for _, packagePath := range slices.Sorted(maps.Keys(p.deltaOutcome.WithdrawnHashes)) {
		for _, contentHash := range p.deltaOutcome.WithdrawnHashes[packagePath] {
			p.addWarning("the delta of %s is withdrawn and was omitted; 'pkgswarm withdraw --undo %s' ends that",
				packagePath, contentHash)
		}
	}
	return cmp.Or(err, ctx.Err())
}

// finishDeltas runs after the commit of the deltas of addDeltas.
func (p *publication) finishDeltas(ctx context.Context) {
	p.needsDeltaPlan.Store(false)
	wasPublishedLate := p.lateDeltas.SetPending(p.catalog.Generation(), p.deltaOutcome.Pending)
	if len(p.deltaOutcome.Added) == 0 {
		return
	}
	// A withdrawal that began before the commit did not find these deltas, so it is repeated.
	roster := p.readSettledRoster()
	var change RosterChange
	for _, added := range p.deltaOutcome.Added {
		p.deltas.RemoveResult(added.Pair)
		if !wasPublishedLate[added.ID()] && !added.IsAlternative {
			p.countDelta(added.Size, added.Target.Size)
		}
		if roster.IsWithdrawn(added.Target.SHA256) {
			change.Withdraw = append(change.Withdraw, added.Target.SHA256.String())
		}
	}
	if _, err := p.changeRoster(ctx, change, nil); err != nil {
		p.Logger.Error("deltas of withdrawn files are published; withdraw them again",
			"hashes", change.Withdraw, "error", err)
	}
}

// explainDeltas describes the catalog's generation with changes, if the request asks for that.
func (p *publication) explainDeltas(changes *changeset.Set) {
	if !p.request.ExplainsDeltas {
		return
	}
	var err error
	if p.result.PackagesWithoutDelta, err = p.deltaPlanner.ExplainMissingDeltas(changes); err != nil {
		p.addWarning("%v", err)
	}
}

// runDeltaPlanLoop resumes the builds of a generation that this process did not publish, and after a publish
// that committed none.
func (o *origin) runDeltaPlanLoop(ctx context.Context) {
	needsPlan := func() bool { return o.needsDeltaPlan.Load() || o.lateDeltas.Generation() != o.catalog.Generation() }
	for hasTime := true; hasTime; hasTime = notify.WaitForDelay(ctx, deltaPlanInterval) {
		if !needsPlan() || o.isRecovering() {
			continue
		}
		err := o.withGenerationLock(ctx, func() error {
			if !needsPlan() {
				return nil
			}
			plan, err := o.deltaPlanner.StartBuilds(ctx, &changeset.Set{})
			if err == nil {
				o.needsDeltaPlan.Store(false)
				o.lateDeltas.SetPending(o.catalog.Generation(), plan.ListPending())
			}
			return err
		})
		if err != nil {
			o.Logger.Debug("pending deltas are not planned", "error", err)
		}
	}
}

func (o *origin) prepareDeltas(
	ctx context.Context, request PrepareDeltasRequest, _ control.ProgressFunc,
) (DeltaSummary, error) {
	return o.deltaPlanner.PrepareDeltas(ctx, &o.archive.Monitor, request.Paths)
}
