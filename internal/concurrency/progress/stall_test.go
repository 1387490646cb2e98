package progress

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyATrackedTransferExtendsAStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 15 * time.Second
		ctx, cancel := WithStallTimeout(t.Context(), timeout)
		defer cancel(nil)
		var byteCount atomic.Int64
		stop := Track(ctx, byteCount.Load)
		for range 10 {
			time.Sleep(timeout - time.Second)
			byteCount.Add(1)
		}
		if stop(); ctx.Err() != nil {
			t.Fatalf("expected no error while the transfer advances, actual %v", context.Cause(ctx))
		}
		startTime := time.Now()
		for ctx.Err() == nil {
			time.Sleep(time.Second)
			byteCount.Add(1)
		}
		elapsed := time.Since(startTime)
		if !errors.Is(context.Cause(ctx), ErrStalled) || elapsed > timeout+time.Second {
			t.Errorf("expected a stall after %v, actual %v after %v", timeout, context.Cause(ctx), elapsed)
		}
	})
}
