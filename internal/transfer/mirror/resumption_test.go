package mirror

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/mirror/mirrortest"
)

func TestOneCorrectMirrorCompletesAFileAmongFaultyOnes(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				drawSize := func() int { return 70_000 + random.IntN(largeSize/2) }
				drawDelay := func() mirrortest.Fault {
					return mirrortest.TrickleBody(4096, time.Second/time.Duration(1+random.IntN(20)))
				}
				// The first mirror is correct, but slow or interrupted.
				handlers := []http.Handler{[]mirrortest.Fault{
					drawDelay(), mirrortest.TruncateBody(drawSize()), mirrortest.HangInBody(drawSize()),
				}[random.IntN(3)](f)}
				for range 1 + random.IntN(3) {
					var handler http.Handler = f
					for _, fault := range []mirrortest.Fault{
						mirrortest.IgnoreRange, mirrortest.CorruptBody,
						mirrortest.TruncateBody(drawSize()), drawDelay(),
					} {
						if random.IntN(2) == 0 {
							handler = fault(handler)
						}
					}
					handlers = append(handlers, handler)
				}
				for handlerIndex, handler := range handlers {
					handlers[handlerIndex] = mirrortest.HideMetadata(handler)
				}
				f.rankFirst(f.startMirrors("", handlers...)[random.IntN(len(handlers))])
				checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
			})
		})
	}
}

func TestChangeOfMirrorOnASharedLinkWastesAtMostOneTimeout(t *testing.T) {
	const size, chunkSize, congestedRate, recoveredRate = 2_000_000, 1000, 4000, 45_000
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		blob, link, startTime := f.publishBlob(size), make(chan struct{}, 1), time.Now()
		mirror := mirrortest.HideMetadata(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			for chunk := range slices.Chunk(blob.blob.Content, chunkSize) {
				link <- struct{}{}
				if time.Since(startTime) < defaultStallTimeout+time.Second {
					time.Sleep(chunkSize * time.Second / congestedRate)
				} else {
					time.Sleep(chunkSize * time.Second / recoveredRate)
				}
				<-link
				if _, err := writer.Write(chunk); err != nil {
					return
				}
			}
		}))
		f.startMirrors("", mirror, mirror)
		checkError(t, blob.fetchAll(Mirrors), nil)
		f.checkReceivedBytes(size + recoveredRate/2*int64(defaultStallTimeout/time.Second+1))
	})
}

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
		// The first mirror has made progress, and is asked again.
		checkCount(t, "transfers", transferCount.Load(), 3)
	})
}

func TestSecondMirrorDelaysASlowFileInAFullStoreOnlyIfItIsCorrupt(t *testing.T) {
	const slowRate = 4096
	for name, test := range map[string]struct {
		fault    mirrortest.Fault
		maxDelay time.Duration
	}{
		// The bytes that the slow mirror has sent in the first timeout are lost with the mixed file.
		"corrupt":       {mirrortest.CorruptBody, defaultStallTimeout},
		"truncated":     {mirrortest.TruncateBody(largeSize - 1), 0},
		"twice as fast": {mirrortest.TrickleBody(slowRate, 490*time.Millisecond), 0},
	} {
		runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
			var err error
			if f.store, err = store.Open(t.TempDir(), store.Options{MaxSize: 2 * largeSize}); err != nil {
				t.Fatal(err)
			}
			defer f.store.Close()
			slow := mirrortest.HideMetadata(mirrortest.TrickleBody(slowRate, time.Second)(f))
			f.rankFirst(f.startMirrors("", slow, mirrortest.HideMetadata(test.fault(f)))[0])
			startTime, limit := time.Now(), (largeSize/slowRate+2)*time.Second+test.maxDelay
			checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
			if actual := time.Since(startTime); actual > limit {
				t.Errorf("%s: expected a duration of at most %v, actual %v", name, limit, actual)
			}
		})
	}
}

func TestInterruptedMirrorsDoNotRestartEachOtherAfterAMixedFile(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		const partSize, maxRequestCount = 2 * index.MinPieceSize, 100
		var requestCount atomic.Int64
		// Each response is slower than the previous one, so the other mirror always has the higher rate.
		serveParts := func(content http.Handler) http.Handler {
			return mirrortest.HideMetadata(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if count := requestCount.Add(1); count > maxRequestCount {
					t.Errorf("requests: expected at most %d, actual %d", maxRequestCount, count)
					http.NotFound(writer, request)
				} else {
					time.Sleep(time.Duration(count) * 10 * time.Millisecond)
					mirrortest.TruncateBody(partSize)(content).ServeHTTP(writer, request)
				}
			}))
		}
		f.startMirrors("", serveParts(f), serveParts(mirrortest.CorruptBody(f)))
		checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
	})
}
