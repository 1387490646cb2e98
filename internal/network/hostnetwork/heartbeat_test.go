package hostnetwork

import (
	"testing"
	"time"
)

func TestWatcherReportsAnOverdueHeartbeat(t *testing.T) {
	var watcher Watcher
	if watcher.HasUnreportedSuspension() {
		t.Error("HasUnreportedSuspension before Watch: expected false, actual true")
	}
	for age, expected := range map[time.Duration]bool{heartbeatInterval: false, minSuspension: true} {
		watcher.heartbeatTime.Store(int64(readBootClock() - age))
		if actual := watcher.HasUnreportedSuspension(); actual != expected {
			t.Errorf("HasUnreportedSuspension %v after a heartbeat: expected %t, actual %t", age, expected, actual)
		}
	}
}
