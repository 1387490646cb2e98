package testcheck

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// RunInBubble is [synctest.Test] on one processor. The timers of a bubble share one context of the race detector,
// which aborts the process if two of them fire at once (Go issue 78156). t must not be parallel.
func RunInBubble(t *testing.T, body func(*testing.T)) {
	t.Helper()
	t.Setenv("GOMAXPROCS", "1") // This panics in a parallel test, which would slow the others.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, body)
}
