package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/origin/deltabuild"
	"pkgswarm/internal/replication"
	"pkgswarm/internal/storage/catalog"
)

// PrepareDeltasMethod is the control method that takes a [PrepareDeltasRequest] and returns a [DeltaSummary].
const PrepareDeltasMethod = "prepare-deltas"

// DefaultDeltaTimeout is the default of [Config.DeltaTimeout].
const DefaultDeltaTimeout = time.Minute

// DeltaDirectoryName is the directory, in the state directory, of the deltas that are built and not yet published.
const DeltaDirectoryName = "deltas"

const (
	// lateDeltaInterval separates the generations of late deltas while more are being built. Every generation
	// counts toward the retention of retired files.
	lateDeltaInterval = 30 * time.Minute
	// lateDeltaRetryDelay separates the attempts to publish late deltas.
	lateDeltaRetryDelay = 5 * time.Second
)

// DeltaSummary counts new deltas.
type DeltaSummary struct {
	DeltaCount int   `json:"delta_count"`
	DeltaBytes int64 `json:"delta_bytes"`
	// DeltaSavedBytes is the size of their targets minus DeltaBytes.
	DeltaSavedBytes int64 `json:"delta_saved_bytes"`
}

func (s *DeltaSummary) addDelta(deltaSize, targetSize int64) {
	s.DeltaCount++
	s.DeltaBytes += deltaSize
	s.DeltaSavedBytes += targetSize - deltaSize
}

// PrepareDeltasRequest lists the absolute paths of packages that a later publish will contain.
type PrepareDeltasRequest struct {
	Paths []string `json:"paths"`
}

// openDeltaBuilder sets o.deltas. Without threads, no build is ever queued.
func (o *origin) openDeltaBuilder() (err error) {
	o.lateDeltaRequests = make(chan struct{}, 1)
	o.deltas, err = deltabuild.NewBuilder(deltabuild.Config{
		Directory: o.joinPath(DeltaDirectoryName), ThreadCount: max(o.DeltaThreadCount, 1),
		FormatPath: o.store.FormatPath,
		OnIdle:     func() { notify.SendSignal(o.lateDeltaRequests) }, Logger: o.Logger,
	})
	return err
}

// readInventory describes the generation that changes would create. It also returns the paths of the live deltas
// that cannot stay, because they are withdrawn or lost, or because deltas are disabled.
func (o *origin) readInventory(changes *changeSet) (inventory *deltabuild.Inventory, unusablePaths []string, _ error) {
	roster := o.states.Roster()
	inventory = &deltabuild.Inventory{MinGeneration: o.catalog.FindLastExpiredGeneration(o.RetainedGenerations-1) + 1}
	inventory.ReadEpoch = o.deltas.ReadEpoch
	isDisplaced := map[string]bool{}
	for _, removedPath := range changes.removedPaths {
		isDisplaced[removedPath] = true
	}
	for _, entry := range changes.entries {
		isDisplaced[entry.Path] = true
		inventory.AddPackage(deltabuild.Package{Entry: entry, IsLive: true})
	}
	for record, err := range o.catalog.Records("") {
		switch {
		case err != nil:
			return nil, nil, err
		case !deltapath.IsDelta(record.Path):
			if o.DeltaThreadCount > 0 && !roster.IsWithdrawn(record.SHA256) {
				isLive := !record.Retired && !isDisplaced[record.Path]
				inventory.AddPackage(deltabuild.Package{Entry: record.Entry, IsLive: isLive})
			}
		case record.Retired:
		case o.DeltaThreadCount > 0 && o.store.IsComplete(record.SHA256):
			inventory.Deltas = append(inventory.Deltas, record.Entry)
		default:
			unusablePaths = append(unusablePaths, record.Path)
		}
	}
	return inventory, unusablePaths, nil
}

// queueDeltas returns the pairs that inventory lacks, and queues those without a result: first the ones whose base
// has the most holders, and among equals the smallest.
func (o *origin) queueDeltas(ctx context.Context, inventory *deltabuild.Inventory) []deltabuild.Pair {
	if o.DeltaThreadCount == 0 {
		return nil
	}
	pairs := inventory.ListMissingPairs()
	if err := o.deltas.RemoveExpired(pairs); err != nil {
		o.Logger.Warn("unused deltas are not deleted", "error", err)
	}
	queue := o.deltas.ListUnbuilt(pairs)
	var holderCounts map[index.BlobKey]int
	if len(queue) > 1 {
		var baseKeys []index.BlobKey
		for _, pair := range queue {
			baseKeys = append(baseKeys, pair.Base.Key)
		}
		holderCounts = o.fetchHolderCounts(ctx, baseKeys)
	}
	slices.SortFunc(queue, func(a, b deltabuild.Pair) int {
		return cmp.Or(holderCounts[b.Base.Key]-holderCounts[a.Base.Key], cmp.Compare(a.Target.Size, b.Target.Size))
	})
	o.deltas.SetQueue(queue)
	return pairs
}

// addDeltas waits up to timeout for the missing deltas, adds the finished ones to changes, and removes the obsolete
// ones. A delta that fails is omitted.
func (p *publication) addDeltas(ctx context.Context, changes *changeSet, timeout time.Duration) error {
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	inventory, unusablePaths, err := p.readInventory(changes)
	if err != nil {
		return err
	}
	pairs := p.queueDeltas(ctx, inventory)
	totalCount := int64(p.deltas.CountPending())
	p.deltas.WaitUntilIdle(waitContext, func(pendingCount int) {
		completedCount := totalCount - int64(pendingCount)
		p.reportProgress(control.Progress{
			Stage: "building deltas", Completed: completedCount, Total: totalCount, Unit: control.UnitFiles,
		})
	})
	pendingPairs := p.deltas.ListUnbuilt(pairs)

	added := &changeSet{}
	p.importedPairs = nil
	for _, pair := range pairs {
		entry, err := p.deltas.ImportResult(pair, p.importer.Import)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			p.Logger.Warn("a package has no delta", "path", pair.Target.Path, "error", err)
		}
		if errors.Is(err, deltabuild.ErrCorruptResult) {
			pendingPairs = append(pendingPairs, pair)
		}
		switch roster := p.states.Roster(); {
		case err != nil || roster.IsWithdrawn(pair.Target.SHA256):
		case roster.IsWithdrawn(entry.SHA256):
			p.addWarning("the delta of %s is withdrawn and was omitted; 'pkgswarm withdraw --undo %s' ends that",
				pair.Target.Path, entry.SHA256)
		default:
			added.entries = append(added.entries, entry)
			changes.summary.addDelta(entry.Size, pair.Target.Size)
			p.importedPairs = append(p.importedPairs, pair)
		}
	}
	p.result.PendingDeltaCount = len(pendingPairs)
	inventory.Deltas = append(inventory.Deltas, added.entries...)
	err = p.catalog.View(func(view catalog.Reader) error { return added.applyHistory(view) })
	if err != nil {
		return err
	}
	changes.entries = append(changes.entries, added.entries...)
	comparePaths := func(a, b index.Entry) int { return cmp.Compare(a.Path, b.Path) }
	slices.SortFunc(changes.entries, comparePaths)
	for _, removedPath := range append(unusablePaths, inventory.ListObsoletePaths(pendingPairs)...) {
		_, isAdded := slices.BinarySearchFunc(changes.entries, index.Entry{Path: removedPath}, comparePaths)
		if !isAdded {
			changes.removedPaths = append(changes.removedPaths, removedPath)
		}
	}
	slices.Sort(changes.removedPaths)
	changes.summary.AddedBytes += added.summary.AddedBytes
	changes.summary.AddedPieceCount += added.summary.AddedPieceCount
	return ctx.Err()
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
	changes := &changeSet{}
	if !o.hasPublished {
		// The disk may be a backup. Only an operator's publish makes the first signature after a start.
		inventory, _, err := o.readInventory(changes)
		if err == nil {
			o.queueDeltas(ctx, inventory)
		}
		return err
	}
	p := &publication{origin: o, reportProgress: func(control.Progress) {}, importer: o.newImporter(false)}
	defer p.importer.batch.Release()
	if copies := o.replicas.ReadStatus(); copies.CopyCount < copies.RequiredCopyCount {
		return replication.ErrNoMajority
	}
	ctx, p.replicaCopy = o.replicas.StartCopy(ctx)
	defer p.replicaCopy.End()
	if err := p.addDeltas(ctx, changes, 0); err != nil || len(changes.entries) == 0 {
		return err
	}
	if err := o.synchronizeInBackground(ctx); err != nil || o.catalog.Generation() != generation {
		return err
	}
	p.archiveState = o.mergeArchiveState(ctx)
	defer o.markPublishRunning(published.ArchiveDirectory)()
	if err := p.commitGeneration(ctx, changes); err != nil {
		return err
	}
	o.Logger.Info("late deltas published", "generation", o.catalog.Generation(), "delta_count", len(changes.entries))
	defer notify.SendSignal(o.collectionRequests)
	head, _ := o.catalog.Head()
	changes.summary.FileCount = published.Generations[0].FileCount
	record := Generation{Generation: head.Generation, Time: head.Time, ChangeSummary: changes.summary}
	if err := o.log.recordPublish(published.ArchiveDirectory, record, published.OmittedPaths); err != nil {
		o.Logger.Warn("publish log not saved", "error", err)
	}
	p.saveReplicaRecords(ctx)
	return o.refreshMetadata(ctx)
}

// prepareDeltas builds the deltas of packages that are not yet published, from their published predecessors.
func (o *origin) prepareDeltas(
	ctx context.Context, request PrepareDeltasRequest, _ control.ProgressFunc,
) (summary DeltaSummary, _ error) {
	if o.DeltaThreadCount == 0 {
		return summary, errors.New("the origin builds no deltas, because --delta-threads is 0")
	}
	inventory, _, err := o.readInventory(&changeSet{})
	if err != nil {
		return summary, err
	}
	deltaSizes, targetSizes := make([]int64, len(request.Paths)), make([]int64, len(request.Paths))
	var group errgroup.Group
	group.SetLimit(o.DeltaThreadCount)
	for pathIndex, packagePath := range request.Paths {
		group.Go(func() (err error) {
			var deltaSize, targetSize int64
			err = o.archiveMonitor.Run(ctx, filepath.Dir(packagePath), neverYield, func(ctx context.Context) (err error) {
				deltaSize, targetSize, err = o.prepareDelta(ctx, inventory, packagePath)
				return err
			})
			if err != nil {
				return fmt.Errorf("prepare the delta of %s: %w", packagePath, err)
			}
			deltaSizes[pathIndex], targetSizes[pathIndex] = deltaSize, targetSize
			return nil
		})
	}
	err = group.Wait()
	for pathIndex, deltaSize := range deltaSizes {
		if deltaSize > 0 {
			summary.addDelta(deltaSize, targetSizes[pathIndex])
		}
	}
	return summary, err
}

// prepareDelta returns a deltaSize of zero if the package is to be downloaded whole.
func (o *origin) prepareDelta(
	ctx context.Context, inventory *deltabuild.Inventory, packagePath string,
) (deltaSize, targetSize int64, _ error) {
	info, err := os.Stat(packagePath)
	if err != nil || !info.Mode().IsRegular() {
		return 0, 0, cmp.Or(err, errors.New("not a regular file"))
	}
	file, err := os.Open(packagePath)
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	target := index.Entry{Path: packagePath}
	base, hasBase := inventory.SelectBase(target)
	if !hasBase {
		return 0, 0, nil
	}
	target.Blob, _, err = index.HashBlob(archiveaccess.NewReader(ctx, file), info.Size())
	if err != nil {
		return 0, 0, err
	}
	defer archiveaccess.Suspend(ctx)()
	deltaSize, err = o.deltas.Build(ctx, deltabuild.Pair{Base: base, Target: target}, file)
	return deltaSize, target.Size, err
}

// listDeltasOf returns the hashes of the live and retained deltas that rebuild one of targets. They contain parts
// of those files, so they are withdrawn with them.
func (o *origin) listDeltasOf(targets []index.Hash) (hashes []index.Hash, _ error) {
	for _, target := range targets {
		for record, err := range o.catalog.Records(deltapath.FormatTargetPrefix(target)) {
			if err != nil {
				return nil, err
			}
			hashes = append(hashes, record.SHA256)
		}
	}
	return hashes, nil
}
