package testcheck

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// bubbleMutex serializes the subtests that a test starts from several goroutines.
var bubbleMutex sync.Mutex

// RunInBubble is [synctest.Test] on one processor. The timers of a bubble share one context of the race detector,
// which aborts the process if two of them fire at once (Go issue 78156). t must not be parallel.
func RunInBubble(t *testing.T, body func(*testing.T)) {
	t.Helper()
	bubbleMutex.Lock()
	defer bubbleMutex.Unlock()
	t.Setenv("PKGSWARM_TEST_IN_BUBBLE", "1") // This panics in a parallel test, which would slow the others.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, body)
}
