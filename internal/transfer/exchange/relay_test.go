package exchange

import (
	"sync"
	"testing"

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
