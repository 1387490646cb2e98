package mirror

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

// BenchmarkStaleMirrors measures the refusal of 100 blobs by 12 stale mirrors that each answer after 50 ms.
func BenchmarkStaleMirrors(b *testing.B) {
	var stale http.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(50 * time.Millisecond)
		http.NotFound(writer, request)
	})
	f, requestCount := newFixture(b, Options{}), int64(0)
	for b.Loop() {
		mirrors := f.startMirrors(f.startServer(f).url, slices.Repeat([]http.Handler{stale}, 12)...)
		f.fetchConcurrently(100, 1000, ErrNotFound)
		for _, mirror := range mirrors {
			requestCount += mirror.requestCount.Load()
		}
	}
	b.ReportMetric(float64(requestCount)/float64(b.N), "requests/op")
}
