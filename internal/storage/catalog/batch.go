package catalog

import "context"

// These limits bound the heap, where bbolt keeps all that a transaction changes.
const (
	maxTransactionStepCount = 8192
	maxTransactionPageCount = 512
)

// writeSteps calls step until it returns true, in as many transactions as the limits
// require. Each transaction leaves r committed. It saves r again, because a commit
// that reported an error may have reached the disk nevertheless.
func (r *revision) writeSteps(ctx context.Context, step func(transaction) (isDone bool, err error)) error {
	for isDone := false; !isDone; {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err := r.database.write(func(tx transaction) error {
			err := tx.saveRevision(r)
			for stepCount := 0; err == nil && !isDone && !tx.isFull(stepCount); stepCount++ {
				isDone, err = step(tx)
			}
			return err
		})
		if err != nil {
			return err
		}
		r.newReader().releasePages()
	}
	return nil
}

func (tx transaction) isFull(stepCount int) bool {
	statistics := tx.Stats()
	return stepCount >= maxTransactionStepCount || statistics.GetNodeCount() >= maxTransactionPageCount
}

// drainRows applies update, which must take a row out of selection, in batches until
// selection is empty. It calls onBatch, which may be nil, after each batch is durable.
func (r *revision) drainRows(
	ctx context.Context, selection rowRange, update func(transaction, row) error, onBatch func([]row),
) error {
	for ctx.Err() == nil {
		var rows []row
		err := r.database.read(func(tx transaction) (err error) {
			rows, err = tx.listRows(selection)
			return err
		})
		if err != nil || len(rows) == 0 {
			return err
		}
		updateCount := 0
		err = r.writeSteps(ctx, func(tx transaction) (bool, error) {
			updateCount++
			return updateCount == len(rows), update(tx, rows[updateCount-1])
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
