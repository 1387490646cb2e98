// Package parallel visits the elements of a slice concurrently.
package parallel

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Unlimited is the concurrency limit that starts all calls at once.
const Unlimited = -1

// ForEach is [ForEachLimited] with one goroutine for each core, and without the index.
func ForEach[Item any](ctx context.Context, items []Item, visit func(context.Context, Item) error) error {
	return ForEachLimited(ctx, runtime.GOMAXPROCS(0), items, func(ctx context.Context, _ int, item Item) error {
		return visit(ctx, item)
	})
}

// ForEachLimited calls visit for each item, starting them in order, on at most concurrencyLimit
// goroutines. The first error cancels the other calls' context and is returned.
func ForEachLimited[Item any](
	ctx context.Context, concurrencyLimit int, items []Item,
	visit func(ctx context.Context, itemIndex int, item Item) error,
) error {
	if concurrencyLimit <= 0 {
		concurrencyLimit = len(items)
	}
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range min(len(items), concurrencyLimit) {
		group.Go(func() error {
			for {
				itemIndex := int(startedCount.Add(1)) - 1
				if itemIndex >= len(items) {
					return nil
				}
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				if err := visit(ctx, itemIndex, items[itemIndex]); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}
