package mirror

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/mirror/mirrortest"
)

func TestHangingMirrorsCostAnUpgradeLessThanTwoTimeouts(t *testing.T) {
	t.Parallel()
	const stallTimeout, stageCount = 2 * testStallTimeout, 3
	var cases sync.WaitGroup
	defer cases.Wait()
	for name, fault := range map[string]mirrortest.Fault{
		"before the headers": mirrortest.HangBeforeHeaders,
		"in the first piece": mirrortest.HangInBody(100),
		"after some pieces":  mirrortest.HangInBody(8*index.MinPieceSize + 7),
	} {
		for _, mirrorCount := range []int{1, 3, 12} {
			cases.Go(func() {
				t.Run(fmt.Sprint(name, mirrorCount), func(t *testing.T) {
					runInVirtualTime(t, Options{StallTimeout: stallTimeout}, func(t *testing.T, f *fixture) {
						f.startMirrors(f.startServer(f).url, slices.Repeat([]http.Handler{fault(f)}, mirrorCount)...)
						var mirrorTime time.Duration
						for range stageCount {
							blob, startTime := f.publishBlob(largeSize), time.Now()
							checkError(t, blob.fetchAll(Mirrors), ErrUnavailable)
							mirrorTime += time.Since(startTime)
							checkError(t, blob.fetchAll(Origin), nil)
							time.Sleep(minBackoff * 2)
						}
						t.Logf("time spent on mirrors: %v", mirrorTime)
						if mirrorTime >= 2*stallTimeout {
							t.Errorf("time spent on mirrors: expected less than %v, actual %v",
								2*stallTimeout, mirrorTime)
						}
					})
				})
			})
		}
	}
}

func TestStalledMirrorsHideNoMirrorThatDelivers(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		working := f.startMirrors(f.startServer(f).url, f, f, f)[0]
		f.rankFirst(working)
		checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
		for _, mirror := range f.pool.listServers(Mirrors) {
			if mirror.configuredURL != working.url {
				f.pool.recordStall(mirror)
			}
		}
		checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
	})
}

func TestStalledMirrorIsAskedAgainOnceTheOriginFails(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		f.startMirrors(f.startServer(http.NotFoundHandler()).url, f)
		f.pool.recordStall(f.pool.listServers(Mirrors)[0])
		blob := f.publishBlob(largeSize)
		checkError(t, blob.fetchAll(Mirrors), ErrUnavailable)
		checkError(t, blob.fetchAll(Origin), ErrNotFound)
		checkError(t, blob.fetchAll(Mirrors), nil)
	})
}
