package exchange

import (
	"sync"
	"testing"

	"pkgswarm/internal/index"
	"pkgswarm/internal/scheduler"
	"pkgswarm/internal/store/storetest"
	"pkgswarm/internal/testcheck"
)

// countDownloadsAfter runs apply on the event loop, after the events that are already posted.
func (n *testNode) countDownloadsAfter(apply func()) int {
	result := make(chan int)
	n.postEvent(func() {
		apply()
		result <- len(n.downloads)
	})
	return <-result
}

func TestRestrictedUploadPolicyEndsAndRefusesRelays(t *testing.T) {
	blob := storetest.GenerateBlob(1, 1000)
	for _, policy := range []UploadPolicy{{}, {Enabled: true, MaxRate: 1000}, {Enabled: true, LANOnly: true}} {
		node := startNode(t, false, "")
		startRelay := func() {
			node.config.ResolveKey = func(index.BlobKey) (index.Location, bool) { return index.Location{Blob: blob.Blob}, true }
			node.startRelay(blob.Key)
		}
		startedCount := 0
		// One event, because the scheduler would end a relay without subscribers.
		remainingCount := node.countDownloadsAfter(func() {
			startRelay()
			startedCount = len(node.downloads)
			node.applyUploadPolicy(policy)
		})
		if actual, expected := [3]int{startedCount, remainingCount, node.countDownloadsAfter(startRelay)}, [3]int{1, 0, 0}; actual != expected {
			t.Errorf("relays before %+v, after it and after another request: expected %v, actual %v", policy, expected, actual)
		}
	}
}

func TestFetchThatJoinsAnEndingRelayStartsAgain(t *testing.T) {
	blob := storetest.GenerateBlob(1, 1000)
	node, holder := startNode(t, false, ""), startNode(t, false, "", blob)
	var fetch sync.WaitGroup
	defer fetch.Wait()
	fetch.Go(func() { node.fetchAndCompare(t, blob) })
	testcheck.WaitUntil(t, "the download starts", func() bool { return node.Stats().DownloadCount == 1 })
	node.postEvent(func() { node.finishDownload(node.downloads[blob.Key], scheduler.ErrRelayIdle) })
	node.AddSession(node.dialNode(t, holder))
}
