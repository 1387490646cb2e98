package mirror

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"pkgswarm/internal/transfer/mirror/mirrortest"
)

// limitRequests passes to refusal each request beyond requestLimit concurrent ones. The others take 100 ms.
func limitRequests(correct, refusal http.Handler, requestLimit int) http.Handler {
	slots := make(chan struct{}, requestLimit)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case slots <- struct{}{}:
			time.Sleep(100 * time.Millisecond)
			<-slots
			correct.ServeHTTP(writer, request)
		default:
			refusal.ServeHTTP(writer, request)
		}
	})
}

func TestMirrorWithAConnectionLimitDeliversEverything(t *testing.T) {
	const blobCount = 60
	respondWith := func(statusCode int) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(statusCode) })
	}
	refusals := map[string]http.Handler{
		"503": respondWith(503), "429": respondWith(429), "close": mirrortest.CloseConnection(nil),
	}
	for name, refusal := range refusals {
		for _, requestLimit := range []int{1, 4} {
			t.Run(fmt.Sprint(name, "/", requestLimit), func(t *testing.T) {
				runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
					origin := f.startServer(f)
					mirror := f.startMirrors(origin.url, limitRequests(f, refusal, requestLimit))[0]
					startTime := time.Now()
					f.fetchConcurrently(blobCount, maxUnlistedSize+1, nil)
					checkCount(t, "bytes from the origin", f.pool.BytesReceived(ContentServers), 0)
					// Each blob takes two requests.
					sequentialTime := 2 * blobCount * 100 * time.Millisecond
					if elapsed := time.Since(startTime); elapsed > 3*sequentialTime/time.Duration(requestLimit) {
						t.Errorf("expected about %v / %d, actual %v", sequentialTime, requestLimit, elapsed)
					}
					if requestCount := mirror.requestCount.Load(); requestCount > 4*blobCount {
						t.Errorf("expected at most %d requests, actual %d", 4*blobCount, requestCount)
					}
				})
			})
		}
	}
}

// sharedLinkWriter sends a body in packets through a link that all responses share.
type sharedLinkWriter struct {
	http.ResponseWriter
	link      *rate.Limiter
	sentBytes *atomic.Int64
}

func (w sharedLinkWriter) Write(data []byte) (int, error) {
	for packet := range slices.Chunk(data, w.link.Burst()) {
		time.Sleep(w.link.ReserveN(time.Now(), len(packet)).Delay())
		w.sentBytes.Add(int64(len(packet)))
		_, _ = w.ResponseWriter.Write(packet)
		if err := http.NewResponseController(w.ResponseWriter).Flush(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestConcurrentTransfersOnASlowLinkCompleteWithFewExtraBytes(t *testing.T) {
	const blobCount, blobSize = 24, 100_000
	for _, bitRate := range []rate.Limit{128_000, 256_000} {
		for _, mirrorCount := range []int{1, 3} {
			t.Run(fmt.Sprint(bitRate, "/", mirrorCount), func(t *testing.T) {
				runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
					link := rate.NewLimiter(bitRate/8, 1500)
					var sentBytes atomic.Int64
					var slow http.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
						f.ServeHTTP(sharedLinkWriter{writer, link, &sentBytes}, request)
					})
					f.startMirrors(f.startServer(slow).url, slices.Repeat([]http.Handler{slow}, mirrorCount)...)
					var fetches sync.WaitGroup
					fetches.Go(func() { f.fetchConcurrently(blobCount/2, blobSize, nil) })
					fetches.Go(func() { f.fetchConcurrently(blobCount/2, 3*blobSize, nil) })
					fetches.Wait()
					if ratio := float64(sentBytes.Load()) / (2 * blobCount * blobSize); ratio > 1.1 {
						t.Errorf("sent / needed bytes: expected at most 1.1, actual %.3f", ratio)
					}
				})
			})
		}
	}
}

func TestRedirectWithALiteralSpaceIsFollowed(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		blob := f.publishBlob(100)
		f.files.Store("a b", blob.blob.Content)
		f.startMirrors("", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Get("name") == "c d" {
				f.ServeHTTP(writer, request)
				return
			}
			writer.Header().Set("Location", "/a b?name=c d")
			writer.WriteHeader(http.StatusFound)
		}))
		checkError(t, blob.fetchAll(Mirrors), nil)
	})
}

type unknownSizeWriter struct{ http.ResponseWriter }

func (w unknownSizeWriter) WriteHeader(statusCode int) {
	contentRange := regexp.MustCompile(`/\d+$`).ReplaceAllString(w.Header().Get("Content-Range"), "/*")
	w.Header().Set("Content-Range", contentRange)
	w.ResponseWriter.WriteHeader(statusCode)
}

func TestRangeOfAnUnknownTotalSizeIsAccepted(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		f.startMirrors("", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			f.ServeHTTP(unknownSizeWriter{writer}, request)
		}))
		checkError(t, f.publishBlob(largeSize).fetchRange(t.Context(), Mirrors, 3, 4), nil)
	})
}

func TestProvenConnectionLimitLeavesHalfToOtherPrograms(t *testing.T) {
	const requestLimit = 4
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		var activeCount, excessCount atomic.Int64
		refusal := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		})
		limited, startTime := limitRequests(f, refusal, requestLimit), time.Now()
		f.startMirrors("", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			defer activeCount.Add(-1)
			// An ended request may count until its handler has returned.
			time.Sleep(time.Millisecond)
			if activeCount.Add(1) > requestLimit/2 && time.Since(startTime) > time.Second {
				excessCount.Add(1)
			}
			limited.ServeHTTP(writer, request)
		}))
		f.fetchConcurrently(200, 100, nil)
		checkCount(t, "requests beyond half of the limit", excessCount.Load(), 0)
	})
}

func TestFailedContentServerCostsAtMostOneProbeInterval(t *testing.T) {
	for name, fault := range map[string]mirrortest.Fault{
		"silent": mirrortest.HangBeforeHeaders, "closing": mirrortest.CloseConnection,
		"empty": mirrortest.ServeSnapshot(http.NotFoundHandler()),
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
				replicas := []*testServer{f.startServer(f), f.startServer(f)}
				f.pool.SetServers(nil, []string{f.startServer(fault(f)).url, replicas[0].url, replicas[1].url})
				for range 40 {
					startTime := time.Now()
					checkError(t, f.publishBlob(largeSize).fetchAll(ContentServers), nil)
					if actual := time.Since(startTime); actual > contentProbeInterval {
						t.Errorf("duration: expected at most %v, actual %v", contentProbeInterval, actual)
					}
					time.Sleep(recentDeliveryDuration)
				}
				for replicaIndex, replica := range replicas {
					if replica.requestCount.Load() == 0 {
						t.Errorf("replica %d: expected requests, actual none", replicaIndex)
					}
				}
			})
		})
	}
}
