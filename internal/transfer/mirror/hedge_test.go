package mirror

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/mirror/mirrortest"
)

func (f *fixture) checkReceivedBytes(limit int64) {
	f.t.Helper()
	if actual := f.pool.BytesReceived(Mirrors); actual > limit {
		f.t.Errorf("received bytes: expected at most %d, actual %d", limit, actual)
	}
}

func TestHedgedTransferOnASharedLinkEndsAfterOneTimeout(t *testing.T) {
	t.Parallel()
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

func TestHedgedTransferSurvivesTheFailureOfThePrimaryOne(t *testing.T) {
	t.Parallel()
	const slowRate, failureOffset = 4096, 20 * 4096
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		blob := f.publishBlob(largeSize)
		failing := mirrortest.HideMetadata(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			for chunk := range slices.Chunk(blob.blob.Content[:failureOffset], slowRate) {
				_, _ = writer.Write(chunk)
				time.Sleep(time.Second)
			}
			panic(http.ErrAbortHandler)
		}))
		healthy := mirrortest.HideMetadata(mirrortest.TrickleBody(slowRate, time.Second/5)(f))
		f.rankFirst(f.startMirrors("", failing, healthy)[0])
		result := make(chan error)
		go func() { result <- blob.fetchAll(Mirrors) }()
		time.Sleep(25 * time.Second)
		initialCount := f.pool.CountUnverifiedPieces(blob.blob.SHA256)
		time.Sleep(defaultStallTimeout)
		if actual := f.pool.CountUnverifiedPieces(blob.blob.SHA256); actual <= initialCount {
			t.Errorf("unverified pieces: expected more than %d, actual %d", initialCount, actual)
		}
		checkError(t, <-result, nil)
		f.checkReceivedBytes(largeSize + failureOffset)
	})
}

func TestHedgedTransferReservesItsCopy(t *testing.T) {
	t.Parallel()
	for maxSize, expectsHedge := range map[int64]bool{2 * largeSize: false, 3 * largeSize: true} {
		runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
			var err error
			if f.store, err = store.Open(t.TempDir(), store.Options{MaxSize: maxSize}); err != nil {
				t.Fatal(err)
			}
			defer f.store.Close()
			fast := mirrortest.HideMetadata(f)
			f.rankFirst(f.startMirrors("", mirrortest.TrickleBody(4096, time.Second)(fast), fast)[0])
			blob := f.publishBlob(largeSize)
			usedBytes, startTime := f.store.UsedBytes(), time.Now()
			checkError(t, blob.fetchAll(Mirrors), nil)
			if actual := time.Since(startTime) < 2*defaultStallTimeout; actual != expectsHedge {
				t.Errorf("hedged transfer with MaxSize %d: expected %t, actual %t", maxSize, expectsHedge, actual)
			}
			checkCount(t, "used bytes", f.store.UsedBytes(), usedBytes)
		})
	}
}

func TestMirrorWithARateSendsNoHedgedCopyForAGrant(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		slow := mirrortest.HideMetadata(mirrortest.TrickleBody(4096, time.Second)(f))
		mirrors := f.startMirrors("", slow, slow)
		f.pool.SetMirrorRates(map[string]int64{mirrors[0].url: 1000, mirrors[1].url: 1000})
		blob := f.publishBlob(largeSize)
		checkError(t, blob.fetchRange(UseSpareCapacity(t.Context()), Mirrors, 0, blob.blob.PieceCount()), nil)
		f.checkReceivedBytes(largeSize)
	})
}
