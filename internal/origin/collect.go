package origin

import (
	"context"
	"errors"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// Peers may still be fetching the objects of a superseded head. The origin keeps those of the last
// one, and of up to maxSupersededHeadCount that were current within supersededHeadRetention.
const (
	maxSupersededHeadCount  = 8
	supersededHeadRetention = 10 * time.Minute
)

// indexObjects lists the snapshots, deltas, histories and retired lists that the origin keeps.
type indexObjects struct {
	mutex      sync.Mutex
	generation uint64
	current    []index.Location
	// superseded has the oldest head first.
	superseded []supersededHead
}

type supersededHead struct {
	objects []index.Location
	endTime time.Time
}

// listIndexObjects returns the objects of the catalog's head, and all objects to keep.
func (o *origin) listIndexObjects(ctx context.Context) (current []index.Location, kept []index.Blob) {
	objects := &o.indexObjects
	objects.mutex.Lock()
	defer objects.mutex.Unlock()
	head, _ := o.catalog.Head()
	if head.Generation != objects.generation {
		objects.generation = head.Generation
		objects.superseded = append(objects.superseded, supersededHead{objects.current, time.Now()})
	}
	for len(objects.superseded) > maxSupersededHeadCount ||
		len(objects.superseded) > 1 && time.Since(objects.superseded[0].endTime) > supersededHeadRetention {
		objects.superseded = objects.superseded[1:]
	}
	// Without a lost history the list omits that history's deltas, which no peer can find either.
	objects.current, _ = catalog.ListObjects(ctx, head, o.openObject)
	kept = listBlobs(objects.current)
	for _, earlier := range objects.superseded {
		kept = append(kept, listBlobs(earlier.objects)...)
	}
	slices.SortFunc(kept, func(a, b index.Blob) int { return slices.Compare(a.SHA256[:], b.SHA256[:]) })
	return objects.current, slices.Compact(kept)
}

// isReferenced reports whether the store must keep the content that has contentHash.
func (o *origin) isReferenced(contentHash index.Hash) bool {
	objects := o.collectionRoots.Load()
	return objects == nil || (*objects)[contentHash] || o.catalog.IsReferenced(contentHash)
}

// handleRemoval restores a blob that the store dropped as corrupt, and releases a collected one at the replicas.
func (o *origin) handleRemoval(blob index.Blob) {
	// A rebuild of the store removes blobs without a key, possibly before o.exchange exists.
	if blob.Key != 0 {
		o.exchange.Forget(blob)
	}
	if o.isReferenced(blob.SHA256) {
		notify.SendSignal(o.restoreRequests)
	} else {
		o.replicas.ReleaseContent(blob.SHA256)
	}
}

// runCollectionLoop collects garbage after each generation, outside the time that a publish waits.
func (o *origin) runCollectionLoop(ctx context.Context) {
	retryPolicy := backoff.Policy{Initial: time.Second, Max: time.Hour}
	var retry <-chan time.Time
	for retryCount := 1; ; retryCount++ {
		select {
		case <-ctx.Done():
			return
		case <-o.collectionRequests:
			retryCount = 1
		case <-retry:
		}
		err := o.withGenerationLock(ctx, func() error { return o.collectGarbage(ctx) })
		if retry = nil; o.hasGarbage.Load() {
			retry = time.After(retryPolicy.ComputeDelay(retryCount))
		}
		if err != nil && ctx.Err() == nil {
			o.Logger.Error("garbage collection failed", "error", err)
		}
		// A publish needs several times the memory of serving.
		debug.FreeOSMemory()
	}
}

// collectGarbage deletes the files past retention, superseded index objects, and
// the imports of failed publishes. The caller holds generationLock.
func (o *origin) collectGarbage(ctx context.Context) error {
	o.hasGarbage.Store(true)
	saveErr := o.hashCache.Save(o.joinPath(hashCacheFileName))
	if !o.statistics.isSynchronized.Load() || o.catalog.Generation() < o.states.StateVersion().Generation {
		return saveErr
	}
	// A full disk must not prevent the collection that frees it.
	if err := o.saveWithdrawnDeltas(); err != nil {
		o.Logger.Warn("deltas of withdrawn files not recorded", "error", err)
	}
	if err := o.catalog.PruneRetired(ctx, o.RetainedGenerations, nil); err != nil {
		return errors.Join(saveErr, err)
	}
	roots, isComplete := o.findUnlistedRetiredBlobs()
	if !isComplete {
		return saveErr
	}
	_, kept := o.listIndexObjects(ctx)
	for _, object := range kept {
		roots[object.SHA256] = true
	}
	o.collectionRoots.Store(&roots)
	defer o.collectionRoots.Store(nil)
	result, err := o.store.Collect(ctx)
	o.hasGarbage.Store(err != nil || result.HasAcquiredGarbage)
	o.statistics.hasCollected.Store(true)
	for key := range o.unpublishedImports.Range {
		if contentHash := key.(index.Hash); !o.store.IsComplete(contentHash) || o.catalog.IsReferenced(contentHash) {
			o.unpublishedImports.Delete(key)
		}
	}
	o.Logger.Debug("garbage collected", "removed_count", result.RemovedCount, "removed_bytes", result.RemovedBytes)
	// The publish may have imported lost files, and pruning forgets others.
	if err == nil && (o.statistics.isRestoring.Load() || o.statistics.LostFiles().Count > 0) {
		_, err = o.findMissingBlobs(ctx)
	}
	return errors.Join(saveErr, err)
}

// hasFullHistory reports whether view has an entry for every retained file.
func (o *origin) hasFullHistory(view catalog.Reader) bool {
	// A first head retires nothing. A catalog of an earlier release identifies it only by generation 1.
	start, lastExpired := view.HistoryStart(), max(1, view.FindLastExpiredGeneration(o.RetainedGenerations))
	return !view.LacksRetired() && (start.IsFirstHead || start.Generation <= lastExpired)
}

// findUnlistedRetiredBlobs returns the stored blobs that may be retained although the catalog does not refer to them:
// a retired list is not applied, or the catalog was rebuilt within the retention, and no list has replaced files.
// isComplete is false if the store cannot enumerate them yet.
func (o *origin) findUnlistedRetiredBlobs() (hashes map[index.Hash]bool, isComplete bool) {
	hashes = map[index.Hash]bool{}
	lacksRetired := o.catalog.LacksRetired()
	if o.hasFullHistory(o.catalog.Reader) {
		return hashes, true
	}
	if o.isStoreRebuilding() {
		return nil, false
	}
	for blob := range o.store.Blobs() {
		_, isUnpublished := o.unpublishedImports.Load(blob.SHA256)
		if !isUnpublished && (lacksRetired || o.catalog.MayPredateHistory(blob)) {
			hashes[blob.SHA256] = true
		}
	}
	return hashes, true
}
