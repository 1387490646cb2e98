package mirror

import (
	"net/http"
	"testing"

	"pkgswarm/internal/format/index"
)

func TestPendingFileDoesNotDelayOtherFiles(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		pending, stored := f.publishBlob(largeSize), f.publishBlob(largeSize)
		f.startMirrors(f.startServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path[1:] != index.FormatObjectPath(pending.location.SHA256) {
				f.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Pkgswarm-File-Pending", "1")
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		})).url)
		checkError(t, pending.fetchAll(ContentServers), ErrBusy)
		checkCount(t, "transfer limit",
			int64(f.pool.listServers(ContentServers)[0].window.limit), maxServerTransferCount)
		checkError(t, stored.fetchAll(ContentServers), nil)
	})
}
