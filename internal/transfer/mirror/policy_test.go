package mirror

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/mirror/mirrortest"
)

func TestMirrorThatRefusesEveryRequestIsBusyAlsoDuringItsBackoff(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		mirror := f.startMirrors(f.startServer(f).url,
			mirrortest.RespondWithStatus(http.StatusServiceUnavailable)(f))[0]
		f.fetchConcurrently(20, 100, ErrBusy)
		checkCount(t, "requests", mirror.requestCount.Load(), 1)
	})
}

func TestDownloadLimitCoversAllTransfersAndCausesNoStall(t *testing.T) {
	const blobCount, bytesPerSecond = 20, 10_000
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		f.startMirrors("", f, f)
		f.pool.DownloadLimit().SetRate(bytesPerSecond)
		startTime := time.Now()
		f.fetchConcurrently(blobCount, 200_000, nil)
		if elapsed := time.Since(startTime); elapsed < 399*time.Second || elapsed > 401*time.Second {
			t.Errorf("4 MB at %d bytes per second: expected 400s, actual %v", bytesPerSecond, elapsed)
		}
	})
}

func TestSpareCapacityFollowsTheMirrorRates(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		mirrors := f.startMirrors("", f, f, f)
		request := Request{PieceCount: 1, UsesSpareCapacity: true}
		f.pool.SetMirrorRates(map[string]int64{mirrors[0].url: 0, mirrors[1].url: 1000})
		for range 10 {
			checkError(t, f.publishBlob(100).fetchRequest(t.Context(), request), nil)
		}
		checkCount(t, "requests to the mirror without a rate", mirrors[2].requestCount.Load(), 10)

		rates := map[string]int64{mirrors[0].url: 0, mirrors[1].url: 2000, mirrors[2].url: 8000}
		f.pool.SetMirrorRates(rates)
		selectionCounts := map[string]int64{}
		for range 10_000 {
			for _, selected := range f.pool.selectSpareMirrors(f.pool.listServers(Mirrors)) {
				selectionCounts[selected.configuredURL]++
			}
		}
		for mirrorURL, expected := range rates {
			// The smallest tolerance is 10 standard deviations.
			if actual := selectionCounts[mirrorURL]; actual < expected*4/5 || actual > expected*6/5 {
				t.Errorf("expected about %d selections, actual %d", expected, actual)
			}
		}
	})
}

func TestFetchThatRequiresTLSSendsNoPlainRequest(t *testing.T) {
	f := newFixture(t, Options{})
	plain := f.startServer(f)
	mux := http.NewServeMux()
	mux.Handle("/direct/", http.StripPrefix("/direct", f))
	mux.Handle("/redirect/", http.StripPrefix("/redirect", mirrortest.RedirectTo(plain.url)(f)))
	secure := httptest.NewTLSServer(mux)
	defer secure.Close()
	for _, scoped := range f.pool.client.transports {
		scoped.TLSClientConfig = secure.Client().Transport.(*http.Transport).TLSClientConfig
	}
	blob := f.publishBlob(largeSize)
	fetchFrom := func(source Source) error {
		return blob.fetchRequest(t.Context(), Request{Source: source, PieceCount: 1, RequiresTLS: true})
	}
	f.pool.SetServers([]string{plain.url, secure.URL + "/redirect"}, []string{plain.url})
	checkError(t, fetchFrom(Mirrors), ErrNotFound)
	checkError(t, fetchFrom(ContentServers), ErrNotFound)
	f.pool.SetServers([]string{plain.url, secure.URL + "/direct"}, []string{plain.url})
	checkError(t, fetchFrom(Mirrors), nil)
	checkCount(t, "plain requests", plain.requestCount.Load(), 0)
}

func TestMirrorWithARateSendsNoWholeFileForAGrantedRange(t *testing.T) {
	for name, fault := range map[string]mirrortest.Fault{
		"without Range": mirrortest.IgnoreRange, "without piece hash lists": mirrortest.HideMetadata,
	} {
		runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
			mirror := f.startMirrors("", fault(f))[0]
			f.pool.SetMirrorRates(map[string]int64{mirror.url: 1000})
			blob := f.publishBlob(largeSize)
			request := Request{FirstPiece: 1, PieceCount: 1, UsesSpareCapacity: true}
			checkError(t, blob.fetchRequest(t.Context(), request), ErrUnavailable)
			if actual := f.pool.receivedBytes[Mirrors].Load(); actual > index.MinPieceSize {
				t.Errorf("%s: expected at most %d bytes, actual %d", name, index.MinPieceSize, actual)
			}
			// The rate does not limit the fallback.
			checkError(t, blob.fetchRange(t.Context(), Mirrors, 1, 1), nil)
		})
	}
}

func TestRequestThatEndsAtFirstMissProbesOtherMirrorsOnlyAfterAFailure(t *testing.T) {
	for status, expected := range map[int]struct {
		err               error
		otherRequestCount int64
	}{
		http.StatusNotFound:   {ErrNotFound, 0},
		http.StatusBadGateway: {nil, 1},
	} {
		runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
			mirrors := f.startMirrors(f.startServer(f).url, mirrortest.RespondWithStatus(status)(f), f)
			f.rankFirst(mirrors[0])
			request := Request{PieceCount: 1, UsesSpareCapacity: true, EndsAtFirstMiss: true}
			checkError(t, f.publishBlob(100).fetchRequest(t.Context(), request), expected.err)
			checkCount(t, "requests to the second mirror", mirrors[1].requestCount.Load(), expected.otherRequestCount)
			// The next request omits the first mirror.
			checkError(t, f.publishBlob(100).fetchRequest(t.Context(), request), nil)
		})
	}
}
