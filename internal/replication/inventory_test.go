package replication

import (
	"testing"
	"time"

	"pkgswarm/internal/format/index"
)

func TestOnlyCopiesOfEarlierRequestsKeepAMissingFileExpected(t *testing.T) {
	_, replicas := newTestSwarm(t, 1)
	replicas[0].start()
	now := time.Now()
	tested := newInventory(replicas[0].receiver.Load().config.Pins, replicas[0].store())
	tested.now = func() time.Time { return now }
	lostHash, backlogHash, publishedHash := index.Hash{1}, index.Hash{2}, index.Hash{3}
	requireExpectation := func(step string, expected bool) {
		t.Helper()
		if actual := tested.isCopyExpected(lostHash); actual != expected {
			t.Fatalf("isCopyExpected after %s: expected %t, actual %t", step, expected, actual)
		}
	}

	tested.recordRequest(lostHash, backlogHash)
	requireExpectation("the pin", true)
	now = now.Add(repairTimeout)
	requireExpectation("the timeout", false)
	tested.recordCopy(backlogHash)
	requireExpectation("a copy from the same pin", true)

	now = now.Add(repairTimeout)
	tested.recordRequest(publishedHash)
	tested.recordCopy(publishedHash)
	tested.recordIfMissing(lostHash)
	requireExpectation("a later publish and a client's request", false)
	tested.recordRequest(lostHash)
	requireExpectation("another pin", true)
}
