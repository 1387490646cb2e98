package uploadpolicy

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

func TestQuotaIsSavedAtEachStepAndRestartsEachMonth(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) { // The clock starts on 2000-01-01.
		const limit = 100 + maxUnsavedBytes + 10
		quota := NewQuota(limit, Usage{"2000-01", 100, "", 0})
		var saved atomic.Value
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go quota.Run(ctx, func() {}, func(usage Usage) { saved.Store(usage) })
		for _, step := range []struct {
			name        string
			action      func()
			expected    Usage
			isExhausted bool
		}{
			{"large upload", func() { quota.addBytes(maxUnsavedBytes) }, Usage{"2000-01", limit - 10, "", 0}, false},
			{"small upload", func() { quota.addBytes(9) }, Usage{"2000-01", limit - 10, "", 0}, false},
			{"last byte", func() { quota.addBytes(1) }, Usage{"2000-01", limit, "", 0}, true},
			{"last day", func() { time.Sleep(30 * 24 * time.Hour) }, Usage{"2000-01", limit, "", 0}, true},
			{
				"next month", func() { time.Sleep(24*time.Hour + saveInterval) },
				Usage{"2000-02", 0, "2000-01", limit}, false,
			},
			{"stop", func() { quota.addBytes(5); cancel() }, Usage{"2000-02", 5, "2000-01", limit}, false},
		} {
			step.action()
			synctest.Wait()
			if actual := saved.Load(); actual != step.expected || quota.IsExhausted() != step.isExhausted {
				t.Fatalf("%s: expected saved usage %v and exhaustion %t, actual %v and %t",
					step.name, step.expected, step.isExhausted, actual, quota.IsExhausted())
			}
		}
	})
}

func TestQuotaWithoutLimitIsNeverExhausted(t *testing.T) {
	quota := NewQuota(0, Usage{})
	if usage := quota.addBytes(1 << 50); quota.IsExhausted() {
		t.Errorf("exhausted at usage %v", usage)
	}
}

func TestLimitTakesEffectWhileASaveIsBlocked(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		quota := NewQuota(2*maxUnsavedBytes, Usage{})
		var isPaused atomic.Bool
		go quota.Run(t.Context(), func() { isPaused.Store(quota.IsExhausted()) }, func(Usage) { <-t.Context().Done() })
		for _, expected := range []bool{false, true} {
			quota.addBytes(maxUnsavedBytes)
			synctest.Wait()
			if actual := isPaused.Load(); actual != expected {
				t.Errorf("pause after %d bytes: expected %t, actual %t", quota.Usage().Bytes, expected, actual)
			}
		}
	})
}
