package mirror

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/mirror/mirrortest"
)

func TestHangingMirrorsCostAnUpgradeLessThanTwoTimeouts(t *testing.T) {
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
							checkError(t, blob.fetchAll(ContentServers), nil)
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
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		f.startMirrors(f.startServer(http.NotFoundHandler()).url, f)
		f.pool.recordStall(f.pool.listServers(Mirrors)[0])
		blob := f.publishBlob(largeSize)
		checkError(t, blob.fetchAll(Mirrors), ErrUnavailable)
		checkError(t, blob.fetchAll(ContentServers), ErrNotFound)
		checkError(t, blob.fetchAll(Mirrors), nil)
	})
}

func TestSilenceOfCanceledTransfersAddsUpToAStall(t *testing.T) {
	for name, test := range map[string]struct {
		timeout, pause              time.Duration
		roundCount, concurrentCount int
		respondsBetweenRounds       bool
		expected                    error
	}{
		"12 s in series":    {timeout: 3 * time.Second, roundCount: 4, concurrentCount: 1, expected: ErrUnavailable},
		"9 s concurrently":  {timeout: 3 * time.Second, roundCount: 3, concurrentCount: 4},
		"short transfers":   {timeout: time.Second, roundCount: 20, concurrentCount: 1},
		"long pauses":       {timeout: 3 * time.Second, pause: time.Hour, roundCount: 5, concurrentCount: 1},
		"responses between": {timeout: 3 * time.Second, roundCount: 5, concurrentCount: 1, respondsBetweenRounds: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
				var isHanging atomic.Bool
				f.startMirrors(f.startServer(f).url, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if isHanging.Load() {
						<-r.Context().Done()
					} else {
						f.ServeHTTP(w, r)
					}
				}))
				for round := range test.roundCount {
					time.Sleep(test.pause)
					if round == 0 || test.respondsBetweenRounds {
						checkError(t, f.publishBlob(100).fetchAll(Mirrors), nil)
					}
					isHanging.Store(true)
					ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
					var fetches sync.WaitGroup
					for range test.concurrentCount {
						blob := f.publishBlob(100)
						fetches.Go(func() {
							checkError(t, blob.fetchRange(ctx, Mirrors, 0, 1), context.DeadlineExceeded)
						})
					}
					fetches.Wait()
					cancel()
					isHanging.Store(false)
				}
				checkError(t, f.publishBlob(100).fetchAll(Mirrors), test.expected)
			})
		})
	}
}
