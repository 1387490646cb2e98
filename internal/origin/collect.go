package origin

import (
	"context"
	"errors"
	"os"
	"runtime/debug"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// handleRemoval restores a blob that the store dropped as corrupt, and releases a collected one at the replicas.
func (o *origin) handleRemoval(blob index.Blob) {
	// A rebuild of the store removes blobs without a key, possibly before o.exchange exists.
	if blob.Key != 0 {
		o.exchange.Forget(blob)
		o.lateDeltas.NotifyChange()
	}
	if o.collector.IsReferenced(blob.SHA256) {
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
		var hasGarbage bool
		err := o.withGenerationLock(ctx, func() (err error) {
			hasGarbage, err = o.collectGarbage(ctx)
			return err
		})
		if retry = nil; hasGarbage {
			retry = time.After(retryPolicy.ComputeDelay(retryCount))
		}
		if err != nil && ctx.Err() == nil {
			o.Logger.Error("garbage collection failed", "error", err)
		}
		// A publish needs several times the memory of serving.
		debug.FreeOSMemory()
	}
}

// collectGarbage reports whether garbage may remain. The caller holds generationLock.
func (o *origin) collectGarbage(ctx context.Context) (hasGarbage bool, _ error) {
	saveErr := o.hashCache.Save(o.joinPath(hashCacheFileName))
	if !o.statistics.isSynchronized.Load() || o.catalog.Generation() < o.states.StateVersion().Generation {
		return true, saveErr
	}
	// A full disk must not prevent the collection that frees it.
	if err := o.deltaPlanner.SaveWithdrawnDeltas(); err != nil {
		o.Logger.Warn("deltas of withdrawn files not recorded", "error", err)
	}
	if err := o.countPublishedGenerations(ctx); err != nil {
		return true, errors.Join(saveErr, err)
	}
	// Without a second copy, a lost file must be found while the archive or a peer still has it.
	result, err := o.collector.Collect(ctx, !o.replicas.HasCompleteReplica())
	if err != nil {
		return true, errors.Join(saveErr, err)
	}
	o.Logger.Debug("garbage collected", "removed_count", result.RemovedCount, "removed_bytes", result.RemovedBytes)
	// The publish may have imported lost files, and pruning forgets others.
	err = o.restorer.RefreshLostFiles(ctx)
	return result.HasAcquiredGarbage, errors.Join(saveErr, err)
}

// countPublishedGenerations lets a rebuilt or old catalog end the retention of the entries that have expired in the
// generations that it has skipped. The caller holds generationLock.
func (o *origin) countPublishedGenerations(ctx context.Context) error {
	var generations []uint64
	for _, published := range o.log.Content().Generations {
		generations = append(generations, published.Generation)
	}
	return o.catalog.AddReleasedGenerations(ctx, generations)
}

// findLastExpiredGeneration also counts the publishes that the replicas have told of. A replica can invent those, so
// the result must not cause a deletion.
func (o *origin) findLastExpiredGeneration() uint64 {
	lastExpired := o.catalog.FindLastExpiredGeneration(o.RetainedGenerations)
	if publishes := o.records.listPublishes(); uint64(len(publishes)) > o.RetainedGenerations {
		return max(lastExpired, publishes[o.RetainedGenerations].Generation)
	}
	return lastExpired
}

// openCatalog replaces a catalog that lacks more of this origin's own publishes than the retention. Catching up would
// retire its entries only now, although the store has already deleted their files.
func (o *origin) openCatalog() (*catalog.Catalog, error) {
	path, publishes := o.joinPath(catalogFileName), o.log.Content().Generations
	opened, err := catalog.Open(path)
	if err != nil || opened.Generation() == 0 || uint64(len(publishes)) <= o.RetainedGenerations ||
		publishes[o.RetainedGenerations].Generation <= opened.Generation() {
		return opened, err
	}
	o.Logger.Warn("rebuilding the catalog, which is older than the retention", "generation", opened.Generation())
	if err := errors.Join(opened.Close(), os.Remove(path)); err != nil {
		return nil, err
	}
	return catalog.Open(path)
}
