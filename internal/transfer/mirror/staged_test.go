package mirror

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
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

func TestEquallySlowMirrorsWithoutPieceHashesSendEachByteOnce(t *testing.T) {
	const bytesPerSecond = 4096
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		slow := mirrortest.HideMetadata(mirrortest.TrickleBody(bytesPerSecond/4, time.Second/4)(f))
		f.startMirrors(f.startServer(http.NotFoundHandler()).url, slices.Repeat([]http.Handler{slow}, 12)...)
		checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
		f.checkReceivedBytes(largeSize)
	})
}

// sendSlowlyFrom serves correct, at bytesPerSecond from slowdownOffset of the file on.
func sendSlowlyFrom(correct http.Handler, slowdownOffset, bytesPerSecond int) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		correct.ServeHTTP(recorder, request)
		maps.Copy(writer.Header(), recorder.Header())
		writer.WriteHeader(recorder.Code)
		offset, _, _ := parseContentRange(recorder.Header().Get("Content-Range"))
		_, _ = writer.Write(recorder.Body.Next(max(slowdownOffset-int(offset), 0)))
		for chunk := range slices.Chunk(recorder.Body.Bytes(), bytesPerSecond) {
			if _, err := writer.Write(chunk); err != nil {
				return
			}
			time.Sleep(time.Second)
		}
	})
}

func (f *fixture) checkReceivedBytes(limit int64) {
	f.t.Helper()
	if actual := f.pool.BytesReceived(Mirrors); actual > limit {
		f.t.Errorf("received bytes: expected at most %d, actual %d", limit, actual)
	}
}

func TestLateSlowdownResumesAtAnotherMirror(t *testing.T) {
	const slowdownOffset, bytesPerSecond = 512 << 10, 4096
	const size, slowMirrorDuration = slowdownOffset + largeSize, (largeSize/bytesPerSecond + 1) * time.Second
	for name, test := range map[string]struct {
		fault       mirrortest.Fault
		maxDuration time.Duration
		maxBytes    int64
	}{
		"fast":            {func(handler http.Handler) http.Handler { return handler }, 12 * time.Second, size},
		"5 times as fast": {mirrortest.TrickleBody(bytesPerSecond, time.Second/5), 45 * time.Second, size},
		"equally slow":    {mirrortest.TrickleBody(bytesPerSecond, time.Second), slowMirrorDuration, size},
		"hangs in body":   {mirrortest.HangInBody(100_000), slowMirrorDuration, size},
		"closes in body":  {mirrortest.TruncateBody(100_000), 12 * time.Second, size},
		"ignores Range":   {mirrortest.IgnoreRange, 12 * time.Second, size + slowdownOffset + 12*bytesPerSecond},
		// The mixed file, the corrupt mirror's own copy, and the slow mirror's.
		"corrupt": {mirrortest.CorruptBody, slowMirrorDuration + defaultStallTimeout + 3*time.Second, 3 * size},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
				var requestCount atomic.Int64
				slowing := mirrortest.HideMetadata(http.HandlerFunc(func(writer http.ResponseWriter, r *http.Request) {
					requestCount.Add(1)
					sendSlowlyFrom(f, slowdownOffset, bytesPerSecond).ServeHTTP(writer, r)
				}))
				f.rankFirst(f.startMirrors("", slowing, mirrortest.HideMetadata(test.fault(f)))[0])
				startTime := time.Now()
				checkError(t, f.publishBlob(size).fetchAll(Mirrors), nil)
				if actual := time.Since(startTime); actual > test.maxDuration {
					t.Errorf("duration: expected at most %v, actual %v", test.maxDuration, actual)
				}
				f.checkReceivedBytes(test.maxBytes)
				// Only a corrupt successor returns the file to the slow one.
				expectedCount := int64(1)
				if name == "corrupt" {
					expectedCount++
				}
				checkCount(t, "requests to the slow mirror", requestCount.Load(), expectedCount)
			})
		})
	}
}

func TestCorruptPrefixCountsAgainstNoOtherMirror(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		corrupt := mirrortest.TruncateBody(100_000)(mirrortest.CorruptBody(f))
		f.rankFirst(f.startMirrors("", mirrortest.HideMetadata(corrupt), mirrortest.HideMetadata(f))[0])
		checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
		f.checkReceivedBytes(2 * largeSize)
	})
}

func TestResumedFileNeedsTheSpaceOfOneCopyAndReportsGrowingProgress(t *testing.T) {
	const partSize = 10 * index.MinPieceSize
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		blob := f.publishBlob(largeSize)
		usedBytes := f.store.UsedBytes()
		var transferCount atomic.Int64
		handler := mirrortest.HideMetadata(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				time.Sleep(time.Second)
				checkCount(t, "unverified pieces", int64(f.pool.CountUnverifiedPieces(blob.location.SHA256)),
					10*(transferCount.Add(1)-1))
				checkCount(t, "used bytes", f.store.UsedBytes(), usedBytes)
			}
			mirrortest.TruncateBody(partSize)(f).ServeHTTP(writer, request)
		}))
		f.startMirrors("", handler, handler)
		checkError(t, blob.fetchAll(Mirrors), nil)
		checkCount(t, "transfers", transferCount.Load(), largeSize/partSize+1)
		checkCount(t, "received bytes", f.pool.BytesReceived(Mirrors), largeSize)
		checkCount(t, "unverified pieces at the end", int64(f.pool.CountUnverifiedPieces(blob.location.SHA256)), 0)
	})
}

func TestMirrorWithARateSendsOneCopyForAGrant(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		slow := mirrortest.HideMetadata(mirrortest.TrickleBody(4096, time.Second)(f))
		mirrors := f.startMirrors("", slow, slow)
		f.pool.SetMirrorRates(map[string]int64{mirrors[0].url: 1000, mirrors[1].url: 1000})
		blob := f.publishBlob(largeSize)
		request := Request{PieceCount: blob.blob.PieceCount(), UsesSpareCapacity: true}
		checkError(t, blob.fetchRequest(t.Context(), request), nil)
		f.checkReceivedBytes(largeSize)
	})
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

func TestDownloadLimitChangesNoMirror(t *testing.T) {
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
