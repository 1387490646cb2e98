package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

// In a storm, a node repeats its requests only after half of its upgrade's age.
func TestStalledClientSoonAsksForItsLastFiles(t *testing.T) {
	const upgradeAge, maxDelay = 8 * time.Second, 2 * time.Second
	for size, expected := range map[int64]bool{index.MinPieceSize: true, 4 * largeBlobSize: false} {
		r := newRecorder()
		r.receive(&sessionpb.Message{SubscribedKeys: []uint64{900}, UpgradeSize: 100 << 10})
		r.start(Download{Blob: index.Blob{Key: 500, Size: size}, Demand: Demand{Client: 1}},
			discovery.FileReply{HolderCount: 1})
		r.downlink.upgradeStartedAt, r.announces = r.now-upgradeAge, nil
		r.advanceBy(maxDelay)
		hasAsked := false
		for _, announce := range r.announces {
			hasAsked = hasAsked || len(announce.Requests) > 0 && announce.Requests[0].Slow
		}
		if hasAsked != expected {
			t.Errorf("%d bytes: expected a request within %v: %t, actual %t", size, maxDelay, expected, hasAsked)
		}
	}
}

func TestOnlyALongWaitForARetiredBlobAsksForASupplement(t *testing.T) {
	for _, test := range []struct {
		pieceCount int64
		client     uint64
		expected   bool
	}{{2000, 1, true}, {100, 1, false}, {2000, 0, false}} {
		blob := index.Blob{Key: 500, Size: test.pieceCount * index.MinPieceSize}
		r := newRecorder()
		r.start(Download{Blob: blob, HasPieceHashes: true, IsRetired: true, Demand: Demand{Client: test.client}},
			discovery.FileReply{HolderCount: 1})
		hasAsked := false
		for range 80 {
			r.receive(newCompleteOffer(blob, 16))
			r.deliverAccepted()
			r.advanceBy(activeMaintenanceInterval)
			hasAsked = hasAsked || r.downloads.get(blob.Key).request.isSlow
		}
		if hasAsked != test.expected {
			t.Errorf("%+v: actual request for a supplement: %t", test, hasAsked)
		}
	}
}
