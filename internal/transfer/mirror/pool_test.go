package mirror

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/mirror/mirrortest"
)

// fetchConcurrently fetches blobCount new blobs at once.
func (f *fixture) fetchConcurrently(blobCount, size int, expectedErr error) {
	var fetches sync.WaitGroup
	for range blobCount {
		fetches.Go(func() { checkError(f.t, f.publishBlob(size).fetchAll(Mirrors), expectedErr) })
	}
	fetches.Wait()
}

func TestStaleMirrorsCostOneRequestEach(t *testing.T) {
	const mirrorCount = 12
	runInVirtualTime(t, Options{StallTimeout: time.Minute}, func(t *testing.T, f *fixture) {
		// No probe is answered before all have arrived, so they share one round trip.
		var probes sync.WaitGroup
		probes.Add(mirrorCount - 1)
		var stale http.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodHead {
				probes.Done()
				probes.Wait()
			}
			http.NotFound(writer, request)
		})
		mirrors := f.startMirrors(f.startServer(f).url, slices.Repeat([]http.Handler{stale}, mirrorCount)...)
		f.fetchConcurrently(100, 1000, ErrNotFound)
		for _, mirror := range mirrors {
			checkCount(t, "requests to a stale mirror", mirror.requestCount.Load(), 1)
		}
	})
}

func TestMissingFileHidesNoOtherFileOnceTheOriginFails(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		f.startMirrors(f.startServer(mirrortest.CloseConnection(f)).url, f)
		retired, live, older := f.publishBlob(100), f.publishBlob(100), f.publishBlob(100)
		older.location.Generation--
		f.files.Delete(retired.location.Paths[0])
		checkError(t, retired.fetchAll(Mirrors), ErrNotFound)
		checkError(t, older.fetchAll(Mirrors), nil)
		if err := live.fetchAll(ContentServers); !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNotFound) {
			t.Errorf("failing origin: expected a transient error, actual %v", err)
		}
		checkError(t, retired.fetchAll(Mirrors), ErrNotFound)
		checkError(t, live.fetchAll(Mirrors), nil)
	})
}

func TestOneCorrectMirrorIsFoundAmongEveryFault(t *testing.T) {
	runInVirtualTime(t, Options{StallTimeout: testStallTimeout}, func(t *testing.T, f *fixture) {
		handlers := []http.Handler{f}
		for _, fault := range mirrortest.ListFaults() {
			if !fault.DeliversContent {
				handlers = append(handlers, fault.Apply(f))
			}
		}
		f.rankFirst(f.startMirrors("", handlers...)[1])
		f.fetchConcurrently(5, largeSize, nil)
	})
}

func TestSlowMirrorIsFoundWithoutAnOrigin(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		slow := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(defaultStallTimeout/probeTimeoutDivisor + 100*time.Millisecond)
			f.ServeHTTP(writer, request)
		})
		f.rankFirst(f.startMirrors("", http.NotFoundHandler(), http.NotFoundHandler(), slow)[0])
		checkError(t, f.publishBlob(100).fetchAll(Mirrors), nil)
	})
}

func TestPoolsSpreadOverMirrors(t *testing.T) {
	f := newFixture(t, Options{})
	mirrors := f.startMirrors("", f, f, f)
	for range 60 {
		f.pool.SetServers(nil, nil)
		f.pool.SetServers([]string{mirrors[0].url, mirrors[1].url + "/", mirrors[2].url}, nil)
		checkError(t, f.publishBlob(100).fetchAll(Mirrors), nil)
	}
	for mirrorIndex, mirror := range mirrors {
		if mirror.requestCount.Load() == 0 {
			t.Errorf("mirror %d: expected requests, actual none", mirrorIndex)
		}
	}
}

func TestInvalidServerURLsAreSkipped(t *testing.T) {
	f := newFixture(t, Options{})
	f.pool.SetServers([]string{"file:///archive", ":", ""}, []string{"http://"})
	checkError(t, f.publishBlob(100).fetchAll(Mirrors), ErrNotFound)
	checkError(t, f.publishBlob(100).fetchAll(ContentServers), ErrNotFound)
}

func TestConcurrentRangesReceiveEachByteOnce(t *testing.T) {
	for _, fault := range mirrortest.ListFaults() {
		if !fault.DeliversContent {
			continue
		}
		f := newFixture(t, Options{})
		f.startMirrors("", fault.Apply(f))
		blob := f.publishBlob(40 * index.MinPieceSize)
		var fetches sync.WaitGroup
		for rangeIndex := range 10 {
			fetches.Go(func() { checkError(t, blob.fetchRange(t.Context(), Mirrors, 4*rangeIndex, 4), nil) })
		}
		fetches.Wait()
		checkError(t, blob.file.Commit(), nil)
		checkCount(t, fault.Name+": bytes received", f.pool.BytesReceived(Mirrors), blob.blob.Size)
	}
}

func TestTransferThatProgressesIsNeverAbandoned(t *testing.T) {
	faults := map[string]mirrortest.Fault{
		"closes after two pieces":  mirrortest.TruncateBody(2*index.MinPieceSize + 7),
		"below the preferred rate": mirrortest.TrickleBody(4096, 50*time.Millisecond),
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, Options{StallTimeout: testStallTimeout}, func(t *testing.T, f *fixture) {
				f.rankFirst(f.startMirrors("", fault(f), http.NotFoundHandler())[0])
				checkError(t, f.publishBlob(24*index.MinPieceSize).fetchAll(Mirrors), nil)
			})
		})
	}
}

func TestEveryPathIsTriedAndTheOriginIsAskedByHash(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		f.startMirrors(f.startServer(mirrortest.HideArchiveFiles(f)).url, mirrortest.HideMetadata(f))
		blob, other := f.publishBlob(largeSize), f.publishBlob(100)
		blob.location.Paths = []string{"missing", other.location.Paths[0], blob.location.Paths[0]}
		checkError(t, blob.fetchRange(t.Context(), Mirrors, 0, 2), nil)
		checkError(t, blob.fetchAll(ContentServers), nil)
		checkCount(t, "bytes from mirrors", f.pool.BytesReceived(Mirrors), 2*index.MinPieceSize)
		checkCount(t, "bytes from the origin", f.pool.BytesReceived(ContentServers), largeSize-2*index.MinPieceSize)
	})
}

func TestRetryAfterIsHonoredAndIsNoBan(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		var hasRefused atomic.Bool
		f.startMirrors("", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if hasRefused.Swap(true) {
				f.ServeHTTP(writer, request)
			} else {
				mirrortest.RespondWithStatus(http.StatusTooManyRequests)(f).ServeHTTP(writer, request)
			}
		}))
		startTime, blob := time.Now(), f.publishBlob(100)
		for blob.fetchAll(Mirrors) != nil && time.Since(startTime) < time.Minute {
			time.Sleep(10 * time.Millisecond)
		}
		if elapsed := time.Since(startTime); elapsed < time.Second {
			t.Errorf("expected no request within the Retry-After of 1s, actual one after %v", elapsed)
		}
		checkError(t, blob.file.Commit(), nil)
	})
}

func TestLocalErrorsDoNotCountAgainstTheMirror(t *testing.T) {
	f := newFixture(t, Options{})
	f.startMirrors("", f)
	for _, size := range []int{100, maxUnlistedSize, largeSize} {
		blob := f.publishBlob(size)
		checkError(t, f.store.Withdraw([]index.Hash{blob.blob.SHA256}), nil)
		checkError(t, blob.fetchAll(Mirrors), store.ErrWithdrawn)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	blob := f.publishBlob(largeSize)
	checkError(t, blob.fetchRange(ctx, Mirrors, 0, 1), context.Canceled)
	if blob.fetchRange(t.Context(), Mirrors, 40, 2) == nil {
		t.Error("range past the last piece: expected an error, actual nil")
	}
	checkError(t, blob.fetchAll(Mirrors), nil)
}

func TestFetchStatesDeliversEveryStateWithinTheSizeLimit(t *testing.T) {
	runInVirtualTime(t, Options{StallTimeout: testStallTimeout}, func(t *testing.T, f *fixture) {
		oversized := &fixture{}
		f.files.Store(index.StatePath, []byte("state"))
		oversized.files.Store(index.StatePath, make([]byte, index.MaxStateSize+1))
		f.startMirrors(f.startServer(f).url, f, oversized, mirrortest.HangBeforeHeaders(f), http.NotFoundHandler())
		var states []string
		f.pool.FetchStates(t.Context(), func(encoded []byte) { states = append(states, string(encoded)) })
		if expected := []string{"state", "state"}; !slices.Equal(states, expected) {
			t.Errorf("expected states %q, actual %.20q", expected, states)
		}
	})
}

func TestFetchPrefixTruncatesWithAndWithoutRangeSupport(t *testing.T) {
	f := newFixture(t, Options{})
	f.files.Store("InRelease", []byte("Date: today"))
	f.startMirrors("", f, mirrortest.IgnoreRange(f))
	var prefixes string
	f.pool.FetchPrefix(t.Context(), "InRelease", 4, false, func(prefix []byte) { prefixes += string(prefix) })
	if prefixes != "DateDate" {
		t.Errorf("expected prefixes %q, actual %q", "DateDate", prefixes)
	}
}

func FuzzParseHeaders(f *testing.F) {
	for _, value := range []string{
		"bytes 0-9/10", "bytes 5-4/10", "bytes -1-4/*", "99999999999", "Fri, 31 Dec 1999 23:59:59 GMT",
	} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if offset, size, err := parseContentRange(value); err == nil && (offset < 0 || size != -1 && offset >= size) {
			t.Errorf("Content-Range %q: offset %d is outside size %d", value, offset, size)
		}
		if delay := transport.ParseRetryAfter(value); delay < 0 {
			t.Errorf("Retry-After %q: negative delay %v", value, delay)
		}
	})
}
