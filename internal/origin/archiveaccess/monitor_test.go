package archiveaccess

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

// hungMount blocks accesses, whatever their context, until it is closed.
type hungMount struct {
	answers     chan struct{}
	accessCount atomic.Int32
}

func (h *hungMount) accessFile(context.Context) error {
	h.accessCount.Add(1)
	<-h.answers
	return nil
}

func runWithHungMount(t *testing.T, test func(*testing.T, *Monitor, *hungMount)) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		monitor := &Monitor{mountTablePath: filepath.Join(t.TempDir(), "mountinfo")}
		mount := &hungMount{answers: make(chan struct{})}
		defer monitor.Close()
		defer close(mount.answers)
		test(t, monitor, mount)
	})
}

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("expected error %v, actual %v", expected, actual)
	}
}

func succeed(context.Context) error { return nil }

func alwaysYield() bool { return true }

func TestStalledDirectoryStartsNoOptionalAccessUntilARunReplacesIt(t *testing.T) {
	runWithHungMount(t, func(t *testing.T, monitor *Monitor, mount *hungMount) {
		for range 3 {
			requireError(t, monitor.Try(t.Context(), "hung", mount.accessFile), ErrStalled)
		}
		if count := mount.accessCount.Load(); count != 1 {
			t.Errorf("expected 1 started access, actual %d", count)
		}
		requireError(t, monitor.Try(t.Context(), "other", succeed), nil)
		requireError(t, monitor.Run(t.Context(), "hung", alwaysYield, succeed), nil)
		requireError(t, monitor.Try(t.Context(), "hung", succeed), nil)
	})
}

func TestHungAccessesAreBounded(t *testing.T) {
	runWithHungMount(t, func(t *testing.T, monitor *Monitor, mount *hungMount) {
		for range 2 * maxStalledPerDirectory {
			requireError(t, monitor.Run(t.Context(), "hung", alwaysYield, mount.accessFile), ErrStalled)
		}
		if count := mount.accessCount.Load(); count != maxStalledPerDirectory {
			t.Errorf("one directory: expected %d started accesses, actual %d", maxStalledPerDirectory, count)
		}
		for directory := range rune(maxStalledTotal) {
			requireError(t, monitor.Try(t.Context(), string(directory), mount.accessFile), ErrStalled)
		}
		if count := mount.accessCount.Load(); count != maxStalledTotal {
			t.Errorf("many directories: expected %d started accesses, actual %d", maxStalledTotal, count)
		}
	})
}

func TestDirectoryAtItsLimitIsAccessedAgainAfterTheMountsChange(t *testing.T) {
	runWithHungMount(t, func(t *testing.T, monitor *Monitor, mount *hungMount) {
		for range maxStalledPerDirectory {
			requireError(t, monitor.Run(t.Context(), "hung", alwaysYield, mount.accessFile), ErrStalled)
		}
		requireError(t, monitor.Run(t.Context(), "hung", alwaysYield, succeed), ErrStalled)
		requireError(t, os.WriteFile(monitor.mountTablePath, []byte("another mount"), 0o600), nil)
		requireError(t, monitor.Run(t.Context(), "hung", alwaysYield, succeed), nil)
	})
}

func TestRunWaitsThroughAStallUntilItMustYieldAndThenCancelsTheAccess(t *testing.T) {
	runWithHungMount(t, func(t *testing.T, monitor *Monitor, _ *hungMount) {
		yieldTime, canceled := time.Now().Add(time.Hour), make(chan struct{})
		err := monitor.Run(t.Context(), "hung", func() bool { return time.Now().After(yieldTime) },
			func(ctx context.Context) error {
				<-ctx.Done()
				close(canceled)
				return nil
			})
		requireError(t, err, ErrStalled)
		if time.Now().Before(yieldTime) {
			t.Errorf("expected a wait until %s, actual %s", yieldTime, time.Now())
		}
		<-canceled
	})
}

func TestSlowAccessDoesNotStallWhileItProgressesOrIsSuspended(t *testing.T) {
	runWithHungMount(t, func(t *testing.T, monitor *Monitor, _ *hungMount) {
		requireError(t, monitor.Try(t.Context(), "slow", func(ctx context.Context) error {
			for range 10 {
				time.Sleep(StallTimeout / 2)
				RecordProgress(ctx)
			}
			defer Suspend(ctx)()
			time.Sleep(time.Hour)
			return nil
		}), nil)
	})
}

func TestCallerLeavesAHungAccessWhenItsContextEnds(t *testing.T) {
	runWithHungMount(t, func(t *testing.T, monitor *Monitor, mount *hungMount) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		requireError(t, monitor.Run(ctx, "hung", alwaysYield, mount.accessFile), context.DeadlineExceeded)
	})
}
