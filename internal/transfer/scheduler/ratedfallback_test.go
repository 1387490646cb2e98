package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

func TestFallbackKeepsTheSignedRatesWhileAPeerDelivers(t *testing.T) {
	const duration, pieceInterval = 40 * time.Second, 2 * time.Second
	blob := index.Blob{Key: 1000, Size: 60 << 20}
	for name, test := range map[string]struct {
		mirrorRate            int64
		otherCount            int
		isSilent, mirrorFails bool
		// expectedRate is zero if the download is not limited.
		expectedRate float64
	}{
		"slow holder":       {mirrorRate: 1e6, expectedRate: 1e6},
		"other downloaders": {mirrorRate: 1e6, otherCount: 3, expectedRate: 250e3},
		"lowest rate":       {mirrorRate: 1, expectedRate: minRatedFallbackRate},
		"no rate":           {},
		"silent holder":     {mirrorRate: 1e6, isSilent: true},
		"failing mirror":    {mirrorRate: 1e6, mirrorFails: true},
	} {
		r := newRecorder()
		r.SetMirrorPolicy(MirrorPolicy{Rates: []int64{test.mirrorRate}})
		r.start(Download{Blob: blob, Demand: Demand{Client: 1}, HasPieceHashes: true},
			discovery.FileReply{HolderCount: 1, DownloaderCount: test.otherCount})
		for elapsed := time.Duration(0); elapsed < duration; elapsed += activeMaintenanceInterval {
			if !test.isSilent && elapsed%pieceInterval == 0 {
				r.receive(newCompleteOffer(blob, 1))
				r.deliverAccepted()
			}
			r.advanceBy(activeMaintenanceInterval)
			for range len(r.requests) {
				if request := r.requests[0]; test.mirrorFails && request.UsesSpareCapacity {
					r.requests = r.requests[1:]
					r.HandleServerResult(request, ServerFailed)
				} else {
					r.deliverRequest()
				}
			}
		}
		actual, maxBytes := float64(r.ServerBytes()[fallbackReason]), test.expectedRate*duration.Seconds()
		if isComplete := len(r.endErrors) > 0; isComplete != (maxBytes == 0) ||
			!isComplete && (actual > maxBytes || actual < maxBytes/2) {
			t.Errorf("%s: expected %.0f bytes per second, actual %.0f bytes in %v",
				name, test.expectedRate, actual, duration)
		}
	}
}
