package notify

import (
	"context"
	"time"
)

// WaitForDelay reports whether delay elapsed before ctx ended.
func WaitForDelay(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}
