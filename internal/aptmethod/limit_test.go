package aptmethod

import (
	"slices"
	"testing"
	"testing/synctest"

	"pkgswarm/internal/testing/testcheck"
)

func TestTransferSchedulerRunsOneSourceAtATime(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		const peerSource transferSource = "127.0.0.1:9977"
		scheduler := transferScheduler{isEnabled: true}
		var started []int
		for transferIndex, source := range []transferSource{
			peerSource, childSource, peerSource, childSource, childSource,
		} {
			scheduler.scheduleTransfer(source, func() { started = append(started, transferIndex) })
		}
		expected := []int{0, 2, 1, 3, 4}
		for finishedCount, startedCount := range []int{2, 2, 5, 5, 5} {
			synctest.Wait()
			if !slices.Equal(started, expected[:startedCount]) {
				t.Fatalf("after %d transfers: expected %v, actual %v", finishedCount, expected[:startedCount], started)
			}
			scheduler.finishTransfer()
		}
	})
}
