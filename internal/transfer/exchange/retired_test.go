package exchange

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/mirror"
	"pkgswarm/internal/transfer/scheduler"
)

func TestMissOfARetiredFileMarksNoMirrorStale(t *testing.T) {
	for _, usesSpareCapacity := range []bool{true, false} {
		var isLiveFileRequested atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			isLiveFileRequested.CompareAndSwap(false, request.URL.Path == "/live")
			http.NotFound(writer, request)
		}))
		t.Cleanup(server.Close)
		node, blobs := startNode(t, false, ""), generateBlobs(2, 1000)
		// Without an origin, no mirror counts as stale.
		node.config.Servers.SetServers([]string{server.URL}, []string{startServer(t, blobs, nil)})
		for blobIndex, path := range []string{"retired", "live"} {
			file, err := node.config.Store.Acquire(blobs[blobIndex].Blob)
			testcheck.RequireNoError(t, err)
			d := &download{file: file, location: index.Location{
				Blob: blobs[blobIndex].Blob, Paths: []string{path}, Generation: 7, IsRetired: path == "retired",
			}}
			request := &scheduler.ServerRequest{UsesSpareCapacity: usesSpareCapacity, PieceCount: 1}
			err = node.config.Servers.FetchPieces(t.Context(), node.buildPoolRequest(d, request))
			if !errors.Is(err, mirror.ErrNotFound) {
				t.Errorf("%s: expected %v, actual %v", path, mirror.ErrNotFound, err)
			}
			file.Release()
		}
		if !isLiveFileRequested.Load() {
			t.Errorf("usesSpareCapacity %t: expected a request for the live file, actual none", usesSpareCapacity)
		}
	}
}
