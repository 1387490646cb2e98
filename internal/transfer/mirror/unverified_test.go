package mirror

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/transfer/mirror/mirrortest"
)

func TestSlowMirrorWithoutPieceHashesYieldsToAFastOne(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		fast := mirrortest.HideMetadata(f)
		f.rankFirst(f.startMirrors("", mirrortest.TrickleBody(1024, time.Second/4)(fast), fast)[0])
		startTime := time.Now()
		checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
		if actual := time.Since(startTime); actual >= 2*defaultStallTimeout {
			t.Errorf("duration: expected less than %v, actual %v", 2*defaultStallTimeout, actual)
		}
	})
}

func TestEquallySlowMirrorsWithoutPieceHashesCostTwoTimeouts(t *testing.T) {
	const bytesPerSecond = 4096
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		slow := mirrortest.HideMetadata(mirrortest.TrickleBody(bytesPerSecond/4, time.Second/4)(f))
		f.startMirrors(f.startServer(http.NotFoundHandler()).url, slices.Repeat([]http.Handler{slow}, 12)...)
		checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
		limit := int64(largeSize + slowMirrorCount*bytesPerSecond*(defaultStallTimeout.Seconds()+1))
		if actual := f.pool.BytesReceived(Mirrors); actual > limit {
			t.Errorf("received bytes: expected at most %d, actual %d", limit, actual)
		}
	})
}

func TestLateSlowdownKeepsUnverifiedBytesUntilAnotherMirrorDelivers(t *testing.T) {
	const slowdownOffset, bytesPerSecond = 512 << 10, 4096
	const slowMirrorDuration = (largeSize/bytesPerSecond + 1) * time.Second
	for name, test := range map[string]struct {
		fault       mirrortest.Fault
		maxDuration time.Duration
	}{
		"fast":            {func(handler http.Handler) http.Handler { return handler }, 12 * time.Second},
		"5 times as fast": {mirrortest.TrickleBody(bytesPerSecond, time.Second/5), 75 * time.Second},
		"equally slow":    {mirrortest.TrickleBody(bytesPerSecond, time.Second), slowMirrorDuration},
		"hangs in body":   {mirrortest.HangInBody(slowdownOffset), slowMirrorDuration},
		"corrupt": {func(http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = writer.Write(make([]byte, slowdownOffset+largeSize))
			})
		}, slowMirrorDuration},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
				blob := f.publishBlob(slowdownOffset + largeSize)
				var requestCount atomic.Int64
				slowing := mirrortest.HideMetadata(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					requestCount.Add(1)
					_, _ = writer.Write(blob.blob.Content[:slowdownOffset])
					for chunk := range slices.Chunk(blob.blob.Content[slowdownOffset:], bytesPerSecond) {
						if _, err := writer.Write(chunk); err != nil {
							return
						}
						time.Sleep(time.Second)
					}
				}))
				f.rankFirst(f.startMirrors("", slowing, mirrortest.HideMetadata(test.fault(f)))[0])
				startTime := time.Now()
				checkError(t, blob.fetchAll(Mirrors), nil)
				if actual := time.Since(startTime); actual > test.maxDuration {
					t.Errorf("duration: expected at most %v, actual %v", test.maxDuration, actual)
				}
				checkCount(t, "requests to the slow mirror", requestCount.Load(), 1)
				if name == "equally slow" {
					// Each hedged transfer lasts one timeout, and hedgeRetryDelay follows it.
					const hedgeCount = int64(slowMirrorDuration/(hedgeRetryDelay+defaultStallTimeout)) + 1
					const hedgeBytes = bytesPerSecond * int64(defaultStallTimeout/time.Second+1)
					f.checkReceivedBytes(blob.blob.Size + hedgeCount*hedgeBytes)
				}
			})
		})
	}
}

func TestSlowTransfersInEverySlotYieldToARecoveredMirror(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		startTime := time.Now()
		fast := mirrortest.HideMetadata(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if time.Since(startTime) < defaultStallTimeout/2 {
				w.WriteHeader(http.StatusBadGateway)
				return
			}
			f.ServeHTTP(w, r)
		}))
		slow := mirrortest.HideMetadata(mirrortest.TrickleBody(4096, time.Second)(f))
		f.startMirrors("", slow, slow, slow, fast)
		var fetches sync.WaitGroup
		for range maxTransferCount {
			blob := f.publishBlob(largeSize)
			fetches.Go(func() { checkError(t, blob.fetchAll(Mirrors), nil) })
		}
		fetches.Wait()
		const slowMirrorDuration = largeSize / 4096 * time.Second
		if actual := time.Since(startTime); actual >= slowMirrorDuration/2 {
			t.Errorf("duration: expected less than %v, actual %v", slowMirrorDuration/2, actual)
		}
	})
}

func TestDownloadLimitStartsNoHedgedTransfer(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		f.startMirrors("", mirrortest.HideMetadata(f), mirrortest.HideMetadata(f))
		f.pool.DownloadLimit().SetRate(4096)
		checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
		checkCount(t, "received bytes", f.pool.BytesReceived(Mirrors), largeSize)
	})
}

func TestSlowMirrorWithoutAlternativeSendsEachFileOnce(t *testing.T) {
	for name, other := range map[string]http.HandlerFunc{
		"missing file": http.NotFound,
		"server error": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
		"no response":  func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
				slow := mirrortest.HideMetadata(mirrortest.TrickleBody(1024, time.Second/4)(f))
				f.rankFirst(f.startMirrors("", slow, other)[0])
				checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
				checkCount(t, "received bytes", f.pool.BytesReceived(Mirrors), largeSize)
			})
		})
	}
}

func TestSilentMirrorsWithoutPieceHashesCostOneTimeoutEach(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		silent := mirrortest.HideMetadata(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				_ = http.NewResponseController(w).Flush()
				<-r.Context().Done()
			}
		}))
		f.startMirrors("", silent, silent)
		startTime := time.Now()
		checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), ErrUnavailable)
		if actual := time.Since(startTime); actual >= 3*defaultStallTimeout {
			t.Errorf("duration: expected less than %v, actual %v", 3*defaultStallTimeout, actual)
		}
	})
}

func TestSlowMirrorIsReplacedAfterAFailedProbe(t *testing.T) {
	for name, fault := range map[string]struct{ latency, outageDuration time.Duration }{
		"latency": {latency: 3 * time.Second},
		"outage":  {outageDuration: 17 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
				startTime := time.Now()
				fast := mirrortest.HideMetadata(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					time.Sleep(fault.latency)
					if time.Since(startTime) < fault.outageDuration {
						w.WriteHeader(http.StatusBadGateway)
						return
					}
					f.ServeHTTP(w, r)
				}))
				slow := mirrortest.HideMetadata(mirrortest.TrickleBody(1024, time.Second/4)(f))
				f.rankFirst(f.startMirrors("", slow, fast)[0])
				checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
				if actual := time.Since(startTime); actual >= 4*defaultStallTimeout {
					t.Errorf("duration: expected less than %v, actual %v", 4*defaultStallTimeout, actual)
				}
			})
		})
	}
}
