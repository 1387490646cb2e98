package origin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/mirrormetadata"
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

// handleRemoval restores a blob that the store dropped as corrupt.
func (o *origin) handleRemoval(blob index.Blob) {
	// A rebuild of the store removes blobs without a key, possibly before o.exchange exists.
	if blob.Key != 0 {
		o.exchange.Forget(blob)
	}
	if o.isReferenced(blob.SHA256) {
		notify.SendSignal(o.restoreRequests)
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

// findUnlistedRetiredBlobs returns the stored blobs that may be retained although the catalog does not refer to them:
// a retired list is not applied, or the catalog was rebuilt within the retention, and no list has replaced files.
// isComplete is false if the store cannot enumerate them yet.
func (o *origin) findUnlistedRetiredBlobs() (hashes map[index.Hash]bool, isComplete bool) {
	hashes = map[index.Hash]bool{}
	lacksRetired := o.catalog.LacksRetired()
	// A first head retires nothing. A catalog of an earlier release identifies it only by generation 1.
	start, lastExpired := o.catalog.HistoryStart(), max(1, o.catalog.FindLastExpiredGeneration(o.RetainedGenerations))
	if !lacksRetired && (start.IsFirstHead || start.Generation <= lastExpired) {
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

// exportMetadata updates the metadata directory of archiveDirectory, if the swarm lists mirrors.
func (o *origin) exportMetadata(ctx context.Context, archiveDirectory string) error {
	defer o.archiveMonitor.beginAccess()()
	o.exportMutex.Lock()
	defer o.exportMutex.Unlock()
	current := o.states.State()
	if len(current.Roster.Mirrors) == 0 {
		return nil
	}
	_, kept := o.listIndexObjects(ctx)
	err := o.catalog.View(func(view catalog.Reader) error {
		// The held state can be ahead of or behind the catalog. Signing is deterministic.
		head, _ := view.Head()
		state, err := o.swarm.SignState(o.key, current.Certificate, current.Roster.Roster, &head)
		if err != nil {
			return err
		}
		err = o.exporter.Export(ctx, archiveDirectory, state, view, append(kept, listBlobs(head.Objects())...))
		if err == nil {
			o.exportedGeneration.Store(head.Generation)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("write %s: %w", filepath.Join(archiveDirectory, index.MetadataDirectory), err)
	}
	return nil
}

// errUnknownArchive reports that neither the publish log nor the roster names an existing directory.
var errUnknownArchive = errors.New("this origin does not know the archive directory; publish the unchanged archive")

// refreshMetadata gives the archive of the last publish the current roster.
func (o *origin) refreshMetadata(ctx context.Context) (err error) {
	defer func() { o.hasFailedRefresh.Store(err != nil || o.checkArchiveNotEmpty() != nil) }()
	directories := o.listArchiveDirectories()
	if len(directories) == 0 {
		if len(o.states.Roster().Mirrors) > 0 && o.states.StateVersion().Generation > 0 {
			return errUnknownArchive
		}
		return nil
	}
	// Mirrors may copy either directory: the publish of an unchanged copy has no generation that would order them.
	for _, directory := range directories[1:] {
		if err := o.refreshDirectory(ctx, directory); err != nil {
			o.Logger.Warn("roster not written to the other archive directory", "directory", directory, "error", err)
		}
	}
	return o.refreshDirectory(ctx, directories[0])
}

// refreshDirectory gives the archive at directory the current roster. It repeats the whole export if this origin
// published the current generation from directory.
func (o *origin) refreshDirectory(ctx context.Context, directory string) error {
	defer o.archiveMonitor.beginAccess()()
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	published, hasMirrors := o.log.Content(), len(o.states.Roster().Mirrors) > 0
	generation, logged := o.catalog.Generation(), published.Generations
	if hasMirrors && directory == published.ArchiveDirectory && len(logged) > 0 && logged[0].Generation == generation {
		archivedGeneration := o.mergeStateBelow(root).Version().Generation
		if archivedGeneration <= generation && !o.isEarlierSnapshot(ctx, directory, archivedGeneration) {
			return o.exportMetadata(ctx, directory)
		}
	}
	// The archive may hold another generation than the catalog, so it keeps its head and objects.
	o.exportMutex.Lock()
	defer o.exportMutex.Unlock()
	archived := o.mergeStateBelow(root)
	current := o.states.State()
	switch {
	case archived != nil && archived.Certificate.KeyCertificate == current.Certificate.KeyCertificate:
		// This also tells the peers of the last mirror of its removal.
		return mirrormetadata.WriteState(directory,
			&index.SignedState{Certificate: current.Certificate, Roster: current.Roster, Head: archived.Head})
	case hasMirrors && o.hasEqualHead(current, archived):
		// A rotation has signed the archive's head again, so its objects are those of current.
		return mirrormetadata.WriteState(directory, current)
	case hasMirrors:
		return fmt.Errorf("%s has no state of the current signing key", directory)
	default:
		return nil
	}
}

// hasEqualHead reports whether archived, which may be nil, has the head of current under an earlier signing key.
func (o *origin) hasEqualHead(current, archived *index.SignedState) bool {
	if archived == nil || archived.Head == nil || archived.Certificate.Serial >= current.Certificate.Serial {
		return false
	}
	// Signing is deterministic.
	signed, err := o.swarm.SignState(o.key, current.Certificate, current.Roster.Roster, &archived.Head.Head)
	return err == nil && slices.Equal(signed.Encode(), current.Encode())
}
