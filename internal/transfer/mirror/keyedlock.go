package mirror

import (
	"context"
	"sync"
)

// keyedLock is a set of mutexes that exist only while they are held.
type keyedLock[Key comparable] struct {
	holders sync.Map // Key to a channel that is closed on unlock
}

// lockKey waits for the lock of key, and calls beforeWait, if not nil, before it
// blocks. The returned function may be called more than once.
func (l *keyedLock[Key]) lockKey(ctx context.Context, key Key, beforeWait func()) (unlock func(), err error) {
	unlocked := make(chan struct{})
	for {
		holder, isHeld := l.holders.LoadOrStore(key, unlocked)
		if !isHeld {
			return sync.OnceFunc(func() {
				l.holders.Delete(key)
				close(unlocked)
			}), nil
		}
		if beforeWait != nil {
			beforeWait()
		}
		select {
		case <-holder.(chan struct{}):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
