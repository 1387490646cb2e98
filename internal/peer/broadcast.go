package peer

import (
	"context"
	"sync"
	"time"
)

// broadcast wakes every goroutine that waits for a change. The zero value is ready.
type broadcast struct {
	mutex   sync.Mutex
	changed chan struct{}
}

// getChangeSignal returns a channel that the next notifyAll closes. Call it before reading the state.
func (b *broadcast) getChangeSignal() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	return b.changed
}

func (b *broadcast) notifyAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

// waitUntil evaluates condition after each change, until it holds or ctx is done.
func (b *broadcast) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		changed := b.getChangeSignal()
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

// waitWithTimeout is like waitUntil, and reports whether condition held within timeout.
func (b *broadcast) waitWithTimeout(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return b.waitUntil(ctx, condition) == nil
}
