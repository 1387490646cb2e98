package notify

import (
	"context"
	"sync"
	"time"
)

// Broadcast wakes every goroutine that waits for a change. The zero value is ready.
type Broadcast struct {
	mu      sync.Mutex
	changed chan struct{}
}

// Changed returns a channel that the next NotifyAll closes. Call it before reading the state.
func (b *Broadcast) Changed() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	return b.changed
}

// NotifyAll wakes every waiter. Call it after changing the state.
func (b *Broadcast) NotifyAll() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

// WaitUntil evaluates condition after each change, until it holds or ctx is done.
func (b *Broadcast) WaitUntil(ctx context.Context, condition func() bool) error {
	for {
		changed := b.Changed()
		if condition() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// WaitWithTimeout is like WaitUntil, and reports whether condition held within timeout.
func (b *Broadcast) WaitWithTimeout(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return b.WaitUntil(ctx, condition) == nil
}

// RunForEachInput calls run for each nonzero result of readInput, and cancels the call when the result changes.
func RunForEachInput[Input comparable](
	ctx context.Context, changes *Broadcast, readInput func() Input, run func(context.Context, Input),
) {
	for ctx.Err() == nil {
		input := readInput()
		runContext, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		if input != *new(Input) {
			running.Go(func() { run(runContext, input) })
		}
		_ = changes.WaitUntil(ctx, func() bool { return readInput() != input })
		cancel()
		running.Wait()
	}
}
