package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/replication"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// replicationSource is the origin as a [replication.Source].
type replicationSource struct {
	origin *origin
	*replicaRecords
}

func (o *origin) openReplicaSet() (err error) {
	o.records = &replicaRecords{directory: o.stateDirectory, key: o.key, log: o.log}
	o.replicas, err = replication.NewSet(replication.Config{
		Key: o.key, Source: replicationSource{o, o.records}, Store: o.store, States: o.states,
		RetainedGenerations: o.RetainedGenerations, Logger: o.Logger,
		// A replica that returns may have the files that the origin has lost.
		OnAvailable: func() {
			if o.restorer.IsRestoring() || o.restorer.LostFiles().Count > 0 {
				notify.SendSignal(o.restoreRequests)
			}
		},
	})
	return err
}

// runInitialSync spares the first publish most of its wait for the state directory's sync.
func (o *origin) runInitialSync(ctx context.Context) {
	if err := o.initialSync.Sync(ctx); err != nil && ctx.Err() == nil {
		o.Logger.Warn("cannot sync the state directory; a publish tries again", "error", err)
	}
}

func readCatalogVersion(view catalog.Reader) replication.CatalogVersion {
	return replication.CatalogVersion{Generation: view.Generation(), LacksRetired: view.LacksRetired()}
}

func (s replicationSource) ReadCatalogVersion() replication.CatalogVersion {
	return readCatalogVersion(s.origin.catalog.Reader)
}

func (s replicationSource) ReadLastDecided() uint64 { return s.origin.statistics.lastDecided.Load() }

func (s replicationSource) ReceiveState(encodedState []byte) error {
	return s.origin.receiveState(encodedState)
}

func (s replicationSource) FindMissing(ctx context.Context) ([]index.Location, error) {
	if err := s.origin.initialSync.Sync(ctx); err != nil {
		return nil, fmt.Errorf("sync the state directory: %w", err)
	}
	return s.origin.restorer.FindMissing(ctx)
}

func (s replicationSource) ListKnownMissing() map[index.Hash]bool {
	return s.origin.restorer.ListKnownMissing()
}

func (s replicationSource) RestoreMissing(ctx context.Context, missing []index.Location) error {
	return s.origin.restorer.RestoreFromReplicas(ctx, missing)
}

// MergeRecord starts a collection after a log, which updates the list of lost files.
func (s replicationSource) MergeRecord(name replication.RecordName, content []byte) error {
	if name == replication.PublishLog {
		defer notify.SendSignal(s.origin.collectionRequests)
	}
	return s.replicaRecords.MergeRecord(name, content)
}

// ReadManifest lists what a restore would fetch, and the objects of the superseded heads.
func (s replicationSource) ReadManifest(ctx context.Context) (manifest replication.Manifest, err error) {
	o := s.origin
	isCurrent := o.statistics.isSynchronized.Load()
	err = o.catalog.View(func(view catalog.Reader) error {
		manifest.CatalogVersion = readCatalogVersion(view)
		manifest.IsExhaustive = isCurrent && o.collector.HasFullHistory(view)
		head, _ := view.Head()
		// Without a lost history the list omits that history's deltas, which no peer can find either.
		objects, listErr := catalog.ListObjects(ctx, head, o.openObject)
		manifest.Blobs, manifest.IsExhaustive = listBlobs(objects), manifest.IsExhaustive && listErr == nil
		for record, err := range view.Records("") {
			if err != nil {
				return err
			}
			if !record.Retired {
				manifest.Blobs = appendEntryBlobs(manifest.Blobs, record.Entry)
			} else if !deltapath.IsDelta(record.Path) {
				manifest.Blobs = append(manifest.Blobs, record.Blob)
			}
		}
		return nil
	})
	_, kept := o.collector.ListIndexObjects(ctx)
	manifest.Blobs = slices.Concat(manifest.Blobs, kept, o.lateDeltas.ListBlobs())
	return manifest, err
}

func appendEntryBlobs(blobs []index.Blob, entry index.Entry) []index.Blob {
	blobs = append(blobs, entry.Blob)
	for _, patch := range entry.Patches {
		blobs = append(blobs, patch.Blob)
	}
	return blobs
}

// listReplicaURLs returns the URLs at which the origin reaches the replicas of roster, which bypass their proxies.
func listReplicaURLs(roster index.Roster) (urls []string) {
	for _, replica := range roster.Replicas {
		urls = append(urls, replica.DirectURL())
	}
	return urls
}

// withReplicaCopy calls run, which may commit a generation. If too many replicas fail, it cancels run and returns
// their errors.
func (p *publication) withReplicaCopy(ctx context.Context, run func(context.Context) error) error {
	if p.request.DryRun {
		return run(ctx)
	}
	ctx, p.replicaCopy = p.replicas.StartCopy(ctx)
	defer p.replicaCopy.End()
	err := run(ctx)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, replication.ErrNoMajority) {
		err = cause
	}
	if errors.Is(err, replication.ErrNoMajority) {
		return p.wrapRefusal(err)
	}
	return err
}

// waitForReplicas returns nil once a majority of the origin and the replicas has the generation of view. entries are
// those that it adds to the catalog's generation.
func (p *publication) waitForReplicas(ctx context.Context, view catalog.Reader, entries []index.Entry) error {
	head, _ := view.Head()
	change := replication.Change{
		Parent: p.catalog.Generation(), Generation: head.Generation, Blobs: listBlobs(head.Objects()),
	}
	for _, entry := range entries {
		for _, patch := range entry.Patches {
			change.Blobs = append(change.Blobs, patch.Blob)
		}
	}
	// A patch or an object of an earlier generation may be lost. The loss of a file must fail the publish.
	change.Blobs = slices.DeleteFunc(change.Blobs, func(blob index.Blob) bool {
		return !p.store.IsComplete(blob.SHA256)
	})
	for _, entry := range entries {
		change.Blobs = append(change.Blobs, entry.Blob)
	}
	if err := p.replicaCopy.WaitForMajority(ctx, change, newCopyProgress(p.reportProgress)); err != nil {
		if change.Generation != change.Parent && len(p.states.Roster().Replicas) > 0 {
			// A replica may have pinned the change. Only a fence lets the origin end those pins.
			p.statistics.isSynchronized.Store(false)
			notify.SendSignal(p.synchronizationRequests)
		}
		return err
	}
	return p.checkUnavailable(view)
}

// checkUnavailable fails if no reachable server has a live file of view, and sets p.lostPaths to the retained ones.
func (p *publication) checkUnavailable(view catalog.Reader) error {
	p.lostPaths = nil
	lastExpired := max(view.FindLastExpiredGeneration(p.RetainedGenerations), p.findLastExpiredGeneration())
	for _, location := range p.replicaCopy.Unavailable {
		record, isFile, err := view.LookupHash(location.SHA256)
		switch {
		case err != nil:
			return err
		case !isFile || deltapath.IsDelta(record.Path) || record.Revoked || p.store.IsComplete(record.SHA256):
		case !record.Retired:
			return fmt.Errorf("no server has %s: %w", record.Path, store.ErrMissing)
		case record.RetiredGeneration > lastExpired:
			p.lostPaths = append(p.lostPaths, record.Path)
		}
	}
	return nil
}

// checkCommittedFiles finds a loss of the new files during the commit, and reports p.lostPaths.
func (p *publication) checkCommittedFiles(ctx context.Context) error {
	if len(p.lostPaths) > 0 {
		p.addWarning("no reachable server has %d retained files yet, including %s; see 'pkgswarm status'",
			len(p.lostPaths), p.lostPaths[0])
	}
	return parallel.ForEach(ctx, p.committedChange.Entries, func(_ context.Context, entry index.Entry) error {
		if p.store.IsComplete(entry.SHA256) || p.store.IsWithdrawn(entry.SHA256) || deltapath.IsDelta(entry.Path) {
			return nil
		}
		notify.SendSignal(p.restoreRequests)
		return fmt.Errorf("generation %d is published, but the origin has lost %s; publish again",
			p.committedChange.Generation, entry.Path)
	})
}

// newCopyProgress reports the replica with which the copies would reach a majority.
func newCopyProgress(reportProgress control.ProgressFunc) func(replication.Status) {
	var totalBytes int64
	return func(status replication.Status) {
		if status.IsOriginIncomplete {
			reportProgress(control.Progress{Stage: "fetching the files that only replicas have"})
			return
		}
		var remaining []int64
		for _, replica := range status.Replicas {
			if !replica.IsComplete && replica.Error == "" {
				remaining = append(remaining, replica.RemainingBytes)
			}
		}
		slices.Sort(remaining)
		neededCount := status.RequiredCopyCount - status.CopyCount
		if len(remaining) < neededCount {
			reportProgress(control.Progress{Stage: "waiting for replicas that do not answer"})
			return
		}
		totalBytes = max(totalBytes, remaining[neededCount-1])
		reportProgress(control.Progress{
			Stage: "copying to the replicas", Completed: totalBytes - remaining[neededCount-1], Total: totalBytes,
			Unit: control.UnitBytes,
		})
	}
}

// saveReplicaRecords gives the replicas the records of the publish that the log has just recorded, and counts the
// copies of its generation.
func (p *publication) saveReplicaRecords(ctx context.Context) {
	if len(p.states.Roster().Replicas) > 0 {
		if err := p.records.updatePublishedEntries(p.catalog, p.committedChange); err != nil {
			p.addWarning("published entries not recorded for the replicas: %v", err)
		}
	}
	var err error
	if p.result.Status, err = p.replicaCopy.SaveRecords(ctx); err != nil {
		p.addWarning("%v", err)
	}
}
