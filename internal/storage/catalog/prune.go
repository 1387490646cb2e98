package catalog

import (
	"context"

	"pkgswarm/internal/format/index"
)

// PruneRetired deletes the entries whose RetiredGeneration is followed by at least
// retainedGenerations released generations. It calls onUnreferenced, which
// may be nil, for each file and patch to which the catalog no longer refers. It
// waits for a staged generation to be committed or aborted, and no generation is
// staged while onUnreferenced runs.
func (c *Catalog) PruneRetired(ctx context.Context, retainedGenerations uint64, onUnreferenced func(index.Blob)) error {
	return c.PruneRetiredExcept(ctx, retainedGenerations, 0, onUnreferenced)
}

// PruneRetiredExcept is like PruneRetired but keeps the entries of pinnedGeneration, however old.
func (c *Catalog) PruneRetiredExcept(
	ctx context.Context, retainedGenerations, pinnedGeneration uint64, onUnreferenced func(index.Blob),
) error {
	if err := c.lockWrites(ctx); err != nil {
		return err
	}
	defer c.unlockWrites()
	defer c.releasePages()
	lastExpired := c.FindLastExpiredGeneration(retainedGenerations)
	current := c.current.Load().trimGenerations(lastExpired, pinnedGeneration)
	c.current.Store(current)
	lastPinnedRowID := current.findLastRowID(pinnedGeneration)
	// LoadRetired adds rows out of generation order, so the range is the whole bucket.
	expiredRows := rowRange{bucketName: retiredBucket, isSkipped: func(stored row) bool {
		record := current.resolveRow(stored)
		isPinned := stored.id <= lastPinnedRowID && record.isLiveIn(pinnedGeneration)
		return !record.Retired || isPinned || record.RetiredGeneration > lastExpired
	}}
	return current.drainRows(ctx, expiredRows, transaction.deleteRow, func(deleted []row) {
		if onUnreferenced == nil {
			return
		}
		isVisited := make(map[index.Hash]bool)
		for _, stored := range deleted {
			for _, blob := range listBlobs(stored.entry) {
				if !isVisited[blob.SHA256] && !c.IsReferenced(blob.SHA256) {
					onUnreferenced(blob)
				}
				isVisited[blob.SHA256] = true
			}
		}
	})
}
