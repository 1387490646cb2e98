package mirror

import (
	"errors"
	"net/http"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/mirror/mirrortest"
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

func TestDenialBesideAFailingContentServerIsNotBusy(t *testing.T) {
	type result struct{ isDenied, isBusy bool }
	for _, test := range []struct {
		statusCode int
		isPending  bool
		expected   result
	}{
		{http.StatusServiceUnavailable, true, result{isDenied: true}},
		{http.StatusNotFound, false, result{isDenied: true}},
		{http.StatusServiceUnavailable, false, result{isBusy: true}},
		{http.StatusForbidden, false, result{}},
	} {
		runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
			answering := f.startServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if test.isPending {
					w.Header().Set(index.PendingHeader, "1")
				}
				w.WriteHeader(test.statusCode)
			}))
			f.pool.SetServers(nil, []string{answering.url, f.startServer(mirrortest.HangBeforeHeaders(f)).url})
			err := f.publishBlob(100).fetchAll(ContentServers)
			if actual := (result{errors.Is(err, ErrDenied), errors.Is(err, ErrBusy)}); actual != test.expected {
				t.Errorf("%+v: actual %+v, from error %v", test, actual, err)
			}
		})
	}
}

func TestDenialByFewerThanHalfOfTheContentServersIsLag(t *testing.T) {
	answerPending := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(index.PendingHeader, "1")
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	for denialCount, isDenied := range map[int]bool{1: false, 2: true} {
		runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
			var serverURLs []string
			for range denialCount {
				serverURLs = append(serverURLs, f.startServer(answerPending).url)
			}
			for len(serverURLs) < 3 {
				serverURLs = append(serverURLs, f.startServer(mirrortest.HangBeforeHeaders(f)).url)
			}
			f.pool.SetServers(nil, serverURLs)
			err := f.publishBlob(100).fetchAll(ContentServers)
			if errors.Is(err, ErrDenied) != isDenied || errors.Is(err, ErrBusy) == isDenied {
				t.Errorf("%d of 3 denials: expected denied %t and busy %t, actual %v",
					denialCount, isDenied, !isDenied, err)
			}
		})
	}
}
