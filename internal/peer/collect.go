package peer

import (
	"context"
	"errors"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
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
)

// isProtected reports whether content belongs to the incoming generation, the
// current one, or the one whose InRelease was last served. Such content is never evicted.
func (p *peer) isProtected(contentHash index.Hash) bool {
	// The incoming generation is read first, so that a concurrent commit cannot hide it.
	return p.getNewestCatalog().IsLive(contentHash) || p.catalog.IsLive(contentHash) ||
		p.catalog.IsLiveIn(contentHash, p.local.getState().ServedGeneration) ||
		// A catalog that is being rebuilt knows none of the stored files.
		p.catalog.Generation() == 0 && p.switcher.incoming.Load() == nil
}

func (p *peer) runCollection(ctx context.Context) {
	saveContacts := func() {
		p.local.updateOrLog(func(state *localState) { state.Contacts = p.headQuery.listContacts() })
	}
	defer saveContacts()
	var collectedGeneration uint64
	for {
		var err error
		if p.changes.waitWithTimeout(ctx, addJitter(trimInterval), func() bool { return p.catalog.Generation() > collectedGeneration }) {
			firstGeneration := p.catalog.Generation()
			p.changes.waitWithTimeout(ctx, addJitter(collectionDelay), func() bool {
				return p.catalog.Generation() >= firstGeneration+maxUncollectedGenerations
			})
			collectedGeneration = p.catalog.Generation()
			err = p.collectExpired(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		if err = errors.Join(err, p.store.Trim()); err != nil {
			p.logger.Warn("collection is incomplete", "error", err)
		}
		saveContacts()
		debug.FreeOSMemory()
	}
}

// collectExpired deletes the catalog entries and blobs whose retention has ended.
func (p *peer) collectExpired(ctx context.Context) error {
	if err := p.catalog.PruneRetiredExcept(ctx, p.config.RetainedGenerations, p.local.getState().ServedGeneration, nil); err != nil {
		return err
	}
	var expiredHashes []index.Hash
	var oldObjects []index.Blob
	for blob := range p.store.Blobs() {
		if p.isProtected(blob.SHA256) {
			continue
		}
		record, isFile, err := p.catalog.LookupHash(blob.SHA256)
		switch {
		case err != nil:
			return err
		case isFile:
			if p.isExpiredIndex(record) {
				expiredHashes = append(expiredHashes, blob.SHA256)
			}
		case blob.Key.IsNumbered():
			expiredHashes = append(expiredHashes, blob.SHA256)
		default:
			oldObjects = append(oldObjects, blob)
		}
	}
	return p.removeUnprotected(append(expiredHashes, p.selectExpiredObjects(ctx, oldObjects)...))
}

// isExpiredIndex reports whether the retention of an unprotected apt index has ended.
func (p *peer) isExpiredIndex(record catalog.Record) bool {
	return debian.IsIndexPath(record.Path) && record.RetiredGeneration+retainedIndexGenerations <= p.catalog.Generation()
}

// collectExpiredVersions deletes the expired earlier versions of apt indexes. It runs before their
// successors are stored, so that publishes in quick succession do not accumulate them.
func (p *peer) collectExpiredVersions(entries []index.Entry) error {
	var expiredHashes []index.Hash
	for _, entry := range entries {
		for _, edge := range entry.Patches {
			if slices.Contains(expiredHashes, edge.Base) || !p.store.IsComplete(edge.Base) {
				continue
			}
			record, isFound, err := p.catalog.LookupHash(edge.Base)
			if err != nil {
				return err
			}
			if isFound && p.isExpiredIndex(record) {
				expiredHashes = append(expiredHashes, edge.Base)
			}
		}
	}
	return p.removeUnprotected(expiredHashes)
}

func (p *peer) removeUnprotected(expiredHashes []index.Hash) error {
	// No commit may make one of the blobs live between the check and the removal.
	p.switcher.commitMutex.Lock()
	defer p.switcher.commitMutex.Unlock()
	if err := p.store.Remove(slices.DeleteFunc(expiredHashes, p.isProtected)...); !errors.Is(err, store.ErrAcquired) {
		return err
	}
	return nil
}

// selectExpiredObjects selects among the index objects that the head does not name.
// Lagging peers need the deltas in the head's histories. A peer that follows every
// generation never fetches those, so it also keeps its most recently stored objects,
// up to the size of the snapshots: beyond that, a lagging peer prefers a snapshot.
func (p *peer) selectExpiredObjects(ctx context.Context, objects []index.Blob) (expiredHashes []index.Hash) {
	head, _ := p.catalog.Head()
	for _, listed := range p.listKnownObjects(ctx, head) {
		objects = slices.DeleteFunc(objects, func(object index.Blob) bool { return object.SHA256 == listed.SHA256 })
	}
	storeTimes := map[index.Hash]time.Time{}
	for _, object := range objects {
		if file, isStored := p.store.AcquireHash(object.SHA256); isStored {
			if info, err := os.Stat(file.Path()); err == nil {
				storeTimes[object.SHA256] = info.ModTime()
			}
			file.Release()
		}
	}
	slices.SortFunc(objects, func(a, b index.Blob) int { return storeTimes[b.SHA256].Compare(storeTimes[a.SHA256]) })

	loadedSections := p.catalog.LoadedSections()
	remainingCount := p.config.RetainedGenerations * uint64(len(loadedSections))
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
