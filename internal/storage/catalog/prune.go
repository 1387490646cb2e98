package catalog

import (
	"context"
	"maps"
	"slices"

	"pkgswarm/internal/format/index"
)

// PruneRetired deletes the entries whose RetiredGeneration is at least
// retainedGenerations below the current generation. It calls onUnreferenced, which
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
	current := c.current.Load()
	lastExpired, err := current.findLastExpiredGeneration(retainedGenerations)
	if err != nil {
		return err
	}
	// LoadRetired adds rows out of generation order, so the range is the whole bucket.
	expiredRows := rowRange{bucketName: retiredBucket, isSkipped: func(stored row) bool {
		record := current.resolveRow(stored)
		return !record.Retired || record.isLiveIn(pinnedGeneration) || record.RetiredGeneration > lastExpired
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

// findLastExpiredGeneration returns the generation that is retainedGenerations older than
// the current one, or zero. The numbers that a new epoch skips do not count as generations.
func (r *revision) findLastExpiredGeneration(retainedGenerations uint64) (uint64, error) {
	epochStart := index.ComputeEpoch(r.head.Generation).FirstGeneration() - 1
	epochAge := r.head.Generation - epochStart
	if epochAge >= retainedGenerations {
		return r.head.Generation - retainedGenerations, nil
	}
	if epochStart == 0 {
		return 0, nil
	}
	earlierGenerations := map[uint64]bool{}
	for record, err := range r.newReader().Records("") {
		if err != nil {
			return 0, err
		}
		if record.Retired && record.RetiredGeneration <= epochStart {
			earlierGenerations[record.RetiredGeneration] = true
		}
	}
	sorted, retainedCount := slices.Sorted(maps.Keys(earlierGenerations)), retainedGenerations-epochAge
	if uint64(len(sorted)) <= retainedCount {
		return 0, nil
	}
	return sorted[uint64(len(sorted))-retainedCount-1], nil
}
