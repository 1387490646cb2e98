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
	// expected tells for each request to the fast mirror whether a second copy is reserved.
	for maxSize, expected := range map[int64][]bool{2 * largeSize: {false, false}, 3 * largeSize: {true}} {
		runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
			var err error
			if f.store, err = store.Open(t.TempDir(), store.Options{MaxSize: maxSize}); err != nil {
				t.Fatal(err)
			}
			defer f.store.Close()
			blob := f.publishBlob(largeSize)
			usedBytes, startTime := f.store.UsedBytes(), time.Now()
			reservations := make(chan bool, 10)
			fast := mirrortest.HideMetadata(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = writer.Write(blob.blob.Content[:largeSize/2])
				time.Sleep(time.Millisecond)
				reservations <- f.store.UsedBytes() > usedBytes
				_, _ = writer.Write(blob.blob.Content[largeSize/2:])
			}))
			slow := mirrortest.HideMetadata(mirrortest.TrickleBody(4096, time.Second)(f))
			f.rankFirst(f.startMirrors("", slow, fast)[0])
			checkError(t, blob.fetchAll(Mirrors), nil)
			var actual []bool
			for len(reservations) > 0 {
				actual = append(actual, <-reservations)
			}
			if duration := time.Since(startTime); duration >= 2*defaultStallTimeout || !slices.Equal(actual, expected) {
				t.Errorf("MaxSize %d: expected reservations %v, actual %v in %v", maxSize, expected, actual, duration)
			}
			checkCount(t, "used bytes", f.store.UsedBytes(), usedBytes)
		})
	}
}

func TestMirrorWithARateSendsNoHedgedCopyForAGrant(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		slow := mirrortest.HideMetadata(mirrortest.TrickleBody(4096, time.Second)(f))
		mirrors := f.startMirrors("", slow, slow)
		f.pool.SetMirrorRates(map[string]int64{mirrors[0].url: 1000, mirrors[1].url: 1000})
		blob := f.publishBlob(largeSize)
		checkError(t, blob.fetchRange(UseSpareCapacity(t.Context()), Mirrors, 0, blob.blob.PieceCount()), nil)
		f.checkReceivedBytes(largeSize)
	})
}

func TestDryRunKeepsTheSlowTransferUnlessARestartIsFaster(t *testing.T) {
	const slowRate = 4096
	for name, fault := range map[string]mirrortest.Fault{
		"corrupt": mirrortest.CorruptBody, "truncated": mirrortest.TruncateBody(largeSize - 1),
		"twice as fast": mirrortest.TrickleBody(slowRate, 490*time.Millisecond),
	} {
		runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
			var err error
			if f.store, err = store.Open(t.TempDir(), store.Options{MaxSize: 2 * largeSize}); err != nil {
				t.Fatal(err)
			}
			defer f.store.Close()
			slow := mirrortest.HideMetadata(mirrortest.TrickleBody(slowRate, time.Second)(f))
			f.rankFirst(f.startMirrors("", slow, mirrortest.HideMetadata(fault(f)))[0])
			startTime := time.Now()
			checkError(t, f.publishBlob(largeSize).fetchAll(Mirrors), nil)
			if actual, limit := time.Since(startTime), (largeSize/slowRate+2)*time.Second; actual > limit {
				t.Errorf("%s: expected a duration of at most %v, actual %v", name, limit, actual)
			}
		})
	}
}
