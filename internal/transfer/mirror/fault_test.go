package mirror

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/transfer/mirror/mirrortest"
)

func TestEveryFaultEndsInRightBytesOrRefusal(t *testing.T) {
	requests := []struct{ size, firstPiece, pieceCount int }{
		{5000, 0, 1},
		{maxUnlistedSize, 0, 8},
		{largeSize, 0, 41},
		{largeSize, 30, 4},
	}
	// The cases mostly wait for timeouts, so all run at once whatever the core count.
	var cases sync.WaitGroup
	defer cases.Wait()
	for _, fault := range mirrortest.ListFaults() {
		for _, request := range requests {
			cases.Go(func() {
				t.Run(fmt.Sprint(fault.Name, request), func(t *testing.T) {
					runInVirtualTime(t, Options{StallTimeout: testStallTimeout}, func(t *testing.T, f *fixture) {
						fetchNewBlob := func() error {
							return f.publishBlob(request.size).fetchRange(t.Context(), Mirrors, request.firstPiece,
								request.pieceCount)
						}
						f.startMirrors("", fault.Apply(f))
						if fault.DeliversContent {
							checkError(t, fetchNewBlob(), nil)
						} else {
							checkError(t, fetchNewBlob(), ErrUnavailable)
						}
						f.rankFirst(f.startMirrors("", fault.Apply(f), f)[0])
						checkError(t, fetchNewBlob(), nil)
					})
				})
			})
		}
	}
}

func TestNoFaultCostsATimeoutOnEachMirrorWhileTheOriginWorks(t *testing.T) {
	const mirrorCount = 12
	var cases sync.WaitGroup
	defer cases.Wait()
	for _, fault := range mirrortest.ListFaults() {
		for _, size := range []int{5000, largeSize} {
			cases.Go(func() {
				t.Run(fmt.Sprint(fault.Name, size), func(t *testing.T) {
					runInVirtualTime(t, Options{StallTimeout: testStallTimeout}, func(t *testing.T, f *fixture) {
						var timeoutCount atomic.Int64
						var faulty http.Handler = http.HandlerFunc(
							func(writer http.ResponseWriter, request *http.Request) {
								if request.Method == http.MethodGet && strings.HasPrefix(request.URL.Path, "/pool/") {
									defer time.AfterFunc(testStallTimeout*3/4, func() { timeoutCount.Add(1) }).Stop()
								}
								fault.Apply(f).ServeHTTP(writer, request)
							})
						f.startMirrors(f.startServer(f).url, slices.Repeat([]http.Handler{faulty}, mirrorCount)...)
						for range bypassStallCount + 1 {
							if blob := f.publishBlob(size); blob.fetchAll(Mirrors) != nil {
								checkError(t, blob.fetchAll(ContentServers), nil)
							}
							for _, mirror := range f.pool.listServers(Mirrors) {
								f.pool.updateServers(func() { mirror.retryTime = time.Time{} })
							}
						}
						if actual := timeoutCount.Load(); actual > bypassStallCount {
							t.Errorf("expected at most %d timeouts, actual %d", bypassStallCount, actual)
						}
					})
				})
			})
		}
	}
}

func TestRequestThatIgnoresStallsEndsTheBypassOfARecoveredMirror(t *testing.T) {
	runInVirtualTime(t, Options{StallTimeout: testStallTimeout}, func(t *testing.T, f *fixture) {
		f.startMirrors(f.startServer(f).url, f)
		f.pool.recordStall(f.pool.listServers(Mirrors)[0])
		blob := f.publishBlob(largeSize)
		checkError(t, blob.fetchAll(Mirrors), ErrUnavailable)
		request := Request{Location: blob.location, File: blob.file, PieceCount: 1, IgnoresStalls: true}
		checkError(t, f.pool.FetchPieces(t.Context(), request), nil)
		checkError(t, blob.fetchAll(Mirrors), nil)
	})
}
