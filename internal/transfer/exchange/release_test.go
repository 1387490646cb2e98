package exchange

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store/storetest"
	"pkgswarm/internal/testing/testcheck"
)

func TestCanceledFetchesReleaseTheirServerRequests(t *testing.T) {
	const canceledCount = 60
	t.Parallel()
	laterBlob := storetest.GenerateBlob(9000, 1000)
	var blockedCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/file" {
			_, _ = writer.Write(laterBlob.Content)
			return
		}
		blockedCount.Add(1)
		<-request.Context().Done()
	}))
	t.Cleanup(server.Close)
	node := startNode(t, false, "")
	node.config.Servers.SetServers([]string{server.URL}, nil)
	node.SetTrackerConnected(false)
	for fetchIndex := range canceledCount {
		blob := storetest.GenerateBlob(index.BlobKey(1+fetchIndex), 1000+fetchIndex)
		previousCount := blockedCount.Load()
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- node.Fetch(ctx, index.Location{Blob: blob.Blob, Paths: []string{"blocked"}}) }()
		testcheck.WaitUntil(t, "the mirror has the request", func() bool { return blockedCount.Load() > previousCount })
		cancel()
		testcheck.RequireError(t, <-result, context.Canceled)
	}
	node.fetchAndCompare(t, laterBlob)
}
