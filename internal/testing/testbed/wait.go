package testbed

import (
	"context"
	"fmt"
	"time"
)

const (
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 250 * time.Millisecond
)

// WaitUntil polls check until it returns nil. After timeout, or when ctx is
// canceled, it returns an error that wraps the last result of check.
func WaitUntil(ctx context.Context, timeout time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %s", timeout))
	defer cancel()
	var lastError error
	for interval := minPollInterval; ; interval = min(interval*3/2, maxPollInterval) {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		if err := SleepUntil(ctx, time.Now().Add(interval)); err != nil {
			return fmt.Errorf("%w: %w", err, lastError)
		}
	}
}

// SleepUntil returns nil at deadline, or the cause of ctx's earlier cancellation.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return context.Cause(ctx)
}
