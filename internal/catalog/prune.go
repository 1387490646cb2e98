package catalog

import (
	"context"

	"pkgswarm/internal/index"
)

// PruneRetired deletes the entries whose RetiredGeneration is at least
// retainedGenerations below the current generation. It calls onUnreferenced, which
// may be nil, for each file and patch to which the catalog no longer refers. It
// waits for a staged generation to be committed or aborted, and no generation is
// staged while onUnreferenced runs.
func (c *Catalog) PruneRetired(ctx context.Context, retainedGenerations uint64, onUnreferenced func(index.Blob)) error {
	if err := c.lockWrites(ctx); err != nil {
		return err
	}
	defer c.unlockWrites()
	defer c.releasePages()
	current := c.current.Load()
	expiredRows := rowRange{bucketName: retiredBucket, isIncluded: func(stored row) bool {
		return current.resolveRow(stored).Retired && current.head.Generation-stored.retiredGeneration >= retainedGenerations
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

// drainRows applies update, which must take a row out of selection, in batches until
// selection is empty. It calls onBatch, which may be nil, after each batch is durable.
func (r *revision) drainRows(ctx context.Context, selection rowRange, update func(transaction, row) error, onBatch func([]row)) error {
	for ctx.Err() == nil {
		var rows []row
		err := r.database.read(func(tx transaction) (err error) {
			rows, err = tx.listRows(selection)
			return err
		})
		if err != nil || len(rows) == 0 {
			return err
		}
		err = r.write(func(tx transaction) error {
			for _, stored := range rows {
				if err := update(tx, stored); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		if onBatch != nil {
			onBatch(rows)
		}
	}
	return context.Cause(ctx)
}
