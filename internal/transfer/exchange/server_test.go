package exchange

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store/storetest"
)

func generateBlobs(blobCount, minSize int) (blobs []storetest.Blob) {
	for blobIndex := range blobCount {
		blobs = append(blobs, storetest.GenerateBlob(index.BlobKey(1+1000*blobIndex), minSize+blobIndex))
	}
	return blobs
}

// startServer serves blobs at their object paths and returns its URL. beforeResponse may be nil.
func startServer(t *testing.T, blobs []storetest.Blob, beforeResponse func(*http.Request)) string {
	contents := map[string][]byte{}
	for _, blob := range blobs {
		contents[index.FormatObjectPath(blob.PieceRoot)] = blob.PieceHashes
		contents[index.FormatObjectPath(blob.SHA256)] = blob.Content
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if beforeResponse != nil {
			beforeResponse(request)
		}
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(contents[request.URL.Path[1:]]))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// startLoneNode returns a node whose only source is the mirror at mirrorURL.
func startLoneNode(t *testing.T, mirrorURL string) *testNode {
	node := startNode(t, false, "")
	node.config.Servers.SetServers([]string{mirrorURL}, nil)
	node.SetTrackerConnected(false)
	return node
}
