package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRawCallsAreExclusiveAndPauseAfterASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate rawCallGate
		if !gate.tryEnter(maxRawSize) {
			t.Skip("this architecture makes no raw calls")
		}
		if gate.tryEnter(1) {
			t.Fatal("a second call entered concurrently")
		}
		time.Sleep(2 * slowCallTime)
		gate.leaveCall()
		if gate.tryEnter(1) {
			t.Fatal("a call entered directly after a slow one")
		}
		time.Sleep(rawPauseFactor * 2 * slowCallTime)
		if gate.tryEnter(maxRawSize+1) || !gate.tryEnter(maxRawSize) {
			t.Errorf("after the pause, expected exactly the calls of at most %d bytes to enter", maxRawSize)
		}
	})
}
