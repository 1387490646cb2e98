package exchange

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/storage/store/storetest"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/scheduler"
)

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

func TestIncompleteCachedCopiesCountTowardTheirLimit(t *testing.T) {
	const expectedCount = 4
	node := startNode(t, false, "")
	var acquiredCount atomic.Int32
	var requests sync.WaitGroup
	for key := range index.BlobKey(maxStartingRelays) {
		blob := storetest.GenerateBlob(1, 1000).Blob
		blob.Key, blob.SHA256[0], blob.Size = 1+key<<20, byte(key), maxCachedBytes/expectedCount
		requests.Go(func() {
			if file, err := node.acquireForCache(blob); err == nil {
				acquiredCount.Add(1)
				t.Cleanup(file.Release)
			} else if !errors.Is(err, store.ErrNoSpace) {
				t.Error(err)
			}
		})
	}
	requests.Wait()
	if actual := acquiredCount.Load(); actual != expectedCount {
		t.Errorf("acquired copies: expected %d, actual %d", expectedCount, actual)
	}
}

func TestRelayIsCheckedAgainstTheLimitOfCachedCopies(t *testing.T) {
	for size, expected := range map[int64]bool{1000: false, maxCachedBytes + 1: true} {
		node, blob := startNode(t, false, ""), storetest.GenerateBlob(1, 1000).Blob
		blob.Size = size
		node.config.ResolveKey = func(index.BlobKey) (index.Location, bool) { return index.Location{Blob: blob}, true }
		// The loop waits until both events are queued, so the relay cannot end between them.
		queued, results := make(chan struct{}), make(chan bool, 1)
		node.postEvent(func() { <-queued })
		node.acquireRelay(blob.Key, false)
		node.postEvent(func() { results <- node.downloads[blob.Key].exceedsCacheLimit })
		close(queued)
		if actual := <-results; actual != expected {
			t.Errorf("relay of %d bytes: expected exceedsCacheLimit %v, actual %v", size, expected, actual)
		}
	}
}
