package mirror

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
)

func TestUnverifiedProgressGrowsAcrossARestart(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		d := f.publishBlob(largeSize)
		var transferCount atomic.Int64
		handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path[1:] != d.location.Paths[0] {
				http.NotFound(writer, request)
				return
			}
			_, _ = writer.Write(d.blob.Content[:20*index.MinPieceSize])
			writer.(http.Flusher).Flush()
			time.Sleep(time.Second)
			actual := int64(f.pool.CountUnverifiedPieces(d.location.SHA256))
			checkCount(t, "unverified pieces", actual, 20*transferCount.Add(1))
			panic(http.ErrAbortHandler)
		})
		f.startMirrors("", handler, handler)
		checkError(t, d.fetchAll(Mirrors), ErrUnavailable)
		checkCount(t, "transfers", transferCount.Load(), 2)
	})
}
