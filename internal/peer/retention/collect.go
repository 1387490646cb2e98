package retention

import (
	"context"
	"errors"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/storage/catalog"
)

const (
	// A collection runs collectionDelay after a switch, when its storm is over, or
	// after maxUncollectedGenerations. Without a switch, only the limits are enforced, every trimInterval.
	collectionDelay           = time.Minute
	maxUncollectedGenerations = 16
	trimInterval              = 10 * time.Minute
	// retainedIndexGenerations is the retention of a replaced apt index's content. It is
	// short because each version is large and can be rebuilt from patches.
	retainedIndexGenerations = 2
	retiredListTimeout       = time.Minute
)

var errRetirementUnknown = errors.New("the catalog lacks the retirements of skipped generations")

func (p *Policy) runCollections(ctx context.Context) {
	var collectedGeneration uint64
	for {
		var err error
		hasSwitched := func() bool { return p.config.Catalog.Generation() > collectedGeneration }
		if p.changes.WaitWithTimeout(ctx, backoff.AddJitter(trimInterval), hasSwitched) {
			firstGeneration := p.config.Catalog.Generation()
			p.changes.WaitWithTimeout(ctx, backoff.AddJitter(collectionDelay), func() bool {
				// The catalog also counts the generations of earlier processes that ended before their collection.
				maxListedCount := p.config.RetainedGenerations() + maxUncollectedGenerations + 1
				return p.config.Catalog.Generation() >= firstGeneration+maxUncollectedGenerations ||
					p.config.Catalog.FindLastExpiredGeneration(maxListedCount) > 0
			})
			collectedGeneration = p.config.Catalog.Generation()
			err = p.collectExpired(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		if err = errors.Join(err, p.config.Store.Trim()); err != nil {
			p.config.Logger.Warn("collection is incomplete", "error", err)
		}
		debug.FreeOSMemory()
	}
}

// collectExpired deletes the catalog entries and blobs whose retention has ended.
func (p *Policy) collectExpired(ctx context.Context) error {
	err := p.removeExpired(ctx)
	if !errors.Is(err, errRetirementUnknown) {
		return err
	}
	loadContext, cancel := context.WithTimeout(ctx, retiredListTimeout)
	defer cancel()
	return errors.Join(p.config.Catalog.LoadRetired(loadContext, p.config.OpenObject), p.removeExpired(ctx))
}

// removeExpired returns errRetirementUnknown if it has kept a file that a skipped generation may have retired again.
func (p *Policy) removeExpired(ctx context.Context) error {
	p.config.Local.UpdateOrLog(func(state *localstate.State) {
		state.TrimServedHistory(p.config.Catalog.FindLastExpiredGeneration(p.config.RetainedGenerations()))
	})
	servedGeneration := p.config.Local.State().ServedGeneration
	err := p.config.Catalog.PruneRetiredExcept(ctx, p.config.RetainedGenerations(), servedGeneration, nil)
	if err != nil {
		return err
	}
	// A file that a rebuilt catalog does not list was retired in its first generation, at the latest.
	hasFullHistory := p.config.Catalog.HistoryStart().Generation <=
		p.config.Catalog.FindLastExpiredGeneration(p.config.RetainedGenerations())
	expiredHashes := slices.DeleteFunc(p.config.Store.ListPartialFiles(), func(contentHash index.Hash) bool {
		return !hasFullHistory || p.IsProtected(contentHash) || p.config.Catalog.IsReferenced(contentHash)
	})
	var oldObjects []index.Blob
	var retentionErr error
	lacksRetired := p.config.Catalog.LacksRetired()
	for blob := range p.config.Store.BlobsExcept(p.config.Catalog.IsLive) {
		if p.IsProtected(blob.SHA256) || !hasFullHistory && p.config.Catalog.MayPredateHistory(blob) {
			continue
		}
		record, isFile, err := p.config.Catalog.LookupHash(blob.SHA256)
		switch {
		case err != nil:
			return err
		case isFile:
			if p.isExpiredIndex(record) {
				expiredHashes = append(expiredHashes, blob.SHA256)
			}
		case blob.Key == index.DeriveLateKey(blob.SHA256):
			expiredHashes = append(expiredHashes, blob.SHA256) // No generation has given it a number.
		case blob.Key.IsNumbered() && lacksRetired:
			retentionErr = errRetirementUnknown
		case blob.Key.IsNumbered():
			expiredHashes = append(expiredHashes, blob.SHA256)
		default:
			oldObjects = append(oldObjects, blob)
		}
	}
	expiredHashes = append(expiredHashes, p.selectExpiredObjects(ctx, oldObjects)...)
	return errors.Join(retentionErr, p.config.Store.RemoveUnprotected(expiredHashes))
}

// isExpiredIndex reports whether the retention of an unprotected apt index has ended.
func (p *Policy) isExpiredIndex(record catalog.Record) bool {
	lastExpired := p.config.Catalog.FindLastExpiredGeneration(retainedIndexGenerations)
	return debian.IsIndexPath(record.Path) && record.Retired && record.RetiredGeneration <= lastExpired
}

// CollectEarlierVersions deletes the expired earlier versions of apt indexes. Call it before entries,
// their successors, are stored, so that publishes in quick succession do not accumulate them.
func (p *Policy) CollectEarlierVersions(entries []index.Entry) {
	var expiredHashes []index.Hash
	for _, entry := range entries {
		for _, edge := range entry.Patches {
			if slices.Contains(expiredHashes, edge.Base) || !p.config.Store.IsComplete(edge.Base) {
				continue
			}
			if record, isFound, _ := p.config.Catalog.LookupHash(edge.Base); isFound && p.isExpiredIndex(record) {
				expiredHashes = append(expiredHashes, edge.Base)
			}
		}
	}
	if err := p.config.Store.RemoveUnprotected(expiredHashes); err != nil {
		p.config.Logger.Warn("cannot delete expired apt indexes", "error", err)
	}
}

// selectExpiredObjects selects among the index objects that the head does not name.
// Lagging peers need the deltas in the head's histories. A peer that follows every
// generation never fetches those, so it also keeps its most recently stored objects,
// up to the size of the snapshots: beyond that, a lagging peer prefers a snapshot.
func (p *Policy) selectExpiredObjects(ctx context.Context, objects []index.Blob) (expiredHashes []index.Hash) {
	head, _ := p.config.Catalog.Head()
	for _, listed := range content.ListKnownObjects(ctx, p.config.Store, head) {
		objects = slices.DeleteFunc(objects, func(object index.Blob) bool { return object.SHA256 == listed.SHA256 })
	}
	storeTimes := map[index.Hash]time.Time{}
	for _, object := range objects {
		if file, isStored := p.config.Store.AcquireHash(object.SHA256); isStored {
			if info, err := os.Stat(file.Path()); err == nil {
				storeTimes[object.SHA256] = info.ModTime()
			}
			file.Release()
		}
	}
	slices.SortFunc(objects, func(a, b index.Blob) int { return storeTimes[b.SHA256].Compare(storeTimes[a.SHA256]) })

	loadedSections := p.config.Catalog.LoadedSections()
	remainingCount := p.config.RetainedGenerations() * uint64(len(loadedSections))
	var remainingBytes int64
	for _, section := range head.Sections {
		if slices.Contains(loadedSections, section.Name) {
			remainingBytes += section.Snapshot.Size
		}
	}
	for _, object := range objects {
		if remainingCount > 0 && object.Size <= remainingBytes {
			remainingCount--
			remainingBytes -= object.Size
		} else {
			expiredHashes = append(expiredHashes, object.SHA256)
		}
	}
	return expiredHashes
}
