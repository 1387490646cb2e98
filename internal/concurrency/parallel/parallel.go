// Package parallel distributes the elements of a slice over the available cores.
package parallel

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// ForEach calls visit for each item, starting them in order, on at most GOMAXPROCS
// goroutines. The first error cancels the other calls' context and is returned.
func ForEach[Item any](ctx context.Context, items []Item, visit func(context.Context, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range min(len(items), runtime.GOMAXPROCS(0)) {
		group.Go(func() error {
			for ctx.Err() == nil {
				itemIndex := int(startedCount.Add(1)) - 1
				if itemIndex >= len(items) {
					return nil
				}
				if err := visit(ctx, items[itemIndex]); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
