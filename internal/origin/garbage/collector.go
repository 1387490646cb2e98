// Package garbage decides which blobs the origin's store keeps, and deletes the others.
package garbage

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// sweepInterval limits the life of garbage that no catalog entry and no publish accounts for.
const sweepInterval = 24 * time.Hour

// Collector deletes the files past retention, superseded index objects, and the imports of failed publishes.
// Its exported fields are set before the first call, except for IsReferenced, which needs none until a collection.
type Collector struct {
	Catalog *catalog.Catalog
	// Store has IsReferenced as its IsProtected option.
	Store *store.Store
	// RetainedGenerations is how many generations a retired file is kept.
	RetainedGenerations uint64
	// IsStoreRebuilding reports whether the store's database may lack a stored file.
	IsStoreRebuilding func() bool
	// IsLateDelta, unless nil, reports whether content is served before a generation has it.
	IsLateDelta func(index.Hash) bool

	indexObjects indexObjects
	// unpublishedImports is the set of hashes that a publish of this process added to the store, until a collection
	// finds them published or deleted.
	unpublishedImports sync.Map
	// roots holds the blobs without a catalog entry to keep during a collection. Otherwise it is nil, which
	// protects every blob.
	roots  atomic.Pointer[map[index.Hash]bool]
	hasRun atomic.Bool
	// knownRoots is roots of the last collection, if that left no garbage. Otherwise it is nil.
	knownRoots map[index.Hash]bool
	// sweepTime is that of the last collection that read every record of the store.
	sweepTime time.Time
}

// IsReferenced reports whether the store must keep the content that has contentHash.
func (c *Collector) IsReferenced(contentHash index.Hash) bool {
	roots := c.roots.Load()
	return roots == nil || (*roots)[contentHash] || c.Catalog.IsReferenced(contentHash) ||
		c.IsLateDelta != nil && c.IsLateDelta(contentHash)
}

// MarkUnpublished records that a publish has added contentHash to the store, so it belongs to no earlier generation.
func (c *Collector) MarkUnpublished(contentHash index.Hash) {
	c.unpublishedImports.Store(contentHash, nil)
}

// IsUnpublished reports whether a publish has added contentHash to the store, and nothing refers to it.
func (c *Collector) IsUnpublished(contentHash index.Hash) bool {
	_, isImported := c.unpublishedImports.Load(contentHash)
	return isImported && !c.Catalog.IsReferenced(contentHash) && (c.IsLateDelta == nil || !c.IsLateDelta(contentHash))
}

// HasRun reports whether a call of Collect has reached the store.
func (c *Collector) HasRun() bool { return c.hasRun.Load() }

// Collect prunes the catalog and the store. The catalog must have the committed head, and no publish may run.
// The result has HasAcquiredGarbage if a later call can delete more.
//
// With needsSweep, it checks every blob, and also drops the records of lost files. Otherwise it may check only the
// blobs that have lost a reference since the last call, and those passed to [Collector.MarkUnpublished].
func (c *Collector) Collect(ctx context.Context, needsSweep bool) (result store.CollectResult, err error) {
	candidates := c.knownRoots
	needsSweep = needsSweep || candidates == nil || time.Since(c.sweepTime) > sweepInterval
	c.knownRoots = nil
	var onUnreferenced func(index.Blob)
	if !needsSweep {
		onUnreferenced = func(blob index.Blob) { candidates[blob.SHA256] = true }
	}
	if err := c.Catalog.PruneRetired(ctx, c.RetainedGenerations, onUnreferenced); err != nil {
		return result, err
	}
	roots, isComplete := c.findUnlistedRetiredBlobs()
	if !isComplete {
		return store.CollectResult{HasAcquiredGarbage: true}, nil
	}
	_, kept := c.ListIndexObjects(ctx)
	for _, object := range kept {
		roots[object.SHA256] = true
	}
	c.roots.Store(&roots)
	defer c.roots.Store(nil)
	if needsSweep {
		c.sweepTime = time.Now()
		result, err = c.Store.Collect(ctx)
	} else {
		for key := range c.unpublishedImports.Range {
			candidates[key.(index.Hash)] = true
		}
		maps.DeleteFunc(candidates, func(contentHash index.Hash, _ bool) bool { return c.IsReferenced(contentHash) })
		result, err = c.Store.CollectAmong(ctx, maps.Keys(candidates))
	}
	if err == nil && !result.HasAcquiredGarbage {
		c.knownRoots = maps.Clone(roots)
	}
	c.hasRun.Store(true)
	for key := range c.unpublishedImports.Range {
		if contentHash := key.(index.Hash); !c.Store.IsComplete(contentHash) || c.Catalog.IsReferenced(contentHash) {
			c.unpublishedImports.Delete(key)
		}
	}
	return result, err
}

// HasFullHistory reports whether view has an entry for every retained file.
func (c *Collector) HasFullHistory(view catalog.Reader) bool {
	// A first head retires nothing. A catalog of an earlier release identifies it only by generation 1.
	start, lastExpired := view.HistoryStart(), max(1, view.FindLastExpiredGeneration(c.RetainedGenerations))
	return !view.LacksRetired() && (start.IsFirstHead || start.Generation <= lastExpired)
}

// findUnlistedRetiredBlobs returns the stored blobs that may be retained although the catalog does not refer to them:
// a retired list is not applied, or the catalog was rebuilt within the retention, and no list has replaced files.
// isComplete is false if the store cannot enumerate them yet.
func (c *Collector) findUnlistedRetiredBlobs() (hashes map[index.Hash]bool, isComplete bool) {
	hashes = map[index.Hash]bool{}
	lacksRetired := c.Catalog.LacksRetired()
	if c.HasFullHistory(c.Catalog.Reader) {
		return hashes, true
	}
	if c.IsStoreRebuilding() {
		return nil, false
	}
	for blob := range c.Store.Blobs() {
		_, isUnpublished := c.unpublishedImports.Load(blob.SHA256)
		if !isUnpublished && (lacksRetired || c.Catalog.MayPredateHistory(blob)) {
			hashes[blob.SHA256] = true
		}
	}
	return hashes, true
}
