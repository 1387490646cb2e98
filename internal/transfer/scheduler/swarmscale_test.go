package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/testing/testcheck"
)

func TestUpgradeSizeIsSentOnceToEachNeighbor(t *testing.T) {
	r := newRecorder()
	r.AddNeighbor(neighborID+1, RemoteNeighbor)
	r.StartDownload(Download{Blob: missingBlob})
	r.advanceBy(startBatchDelay)
	r.receive(newCompleteOffer(missingBlob, 16))
	reportCount := 0
	for _, message := range r.messages {
		if message.UpgradeSize != 0 {
			reportCount++
		}
	}
	if reportCount != 2 || len(r.messages) < 3 {
		t.Errorf("expected 2 size reports in at least 3 messages, actual %d in %d", reportCount, len(r.messages))
	}
}

func TestOnlyAnUpgradeThatIsShortAmongRecentOnesGetsTheBonus(t *testing.T) {
	ownSize := uint64(missingBlob.Size >> 10)
	for _, test := range []struct {
		neighborSize uint64
		age          time.Duration
		expectsBonus bool
	}{{2 * ownSize, 0, true}, {ownSize / 2, 0, false}, {ownSize / 2, upgradeSizeLifetime, true}} {
		r := newRecorder()
		for id := neighborID; id < neighborID+4; id++ {
			r.AddNeighbor(id, RemoteNeighbor)
			r.HandleMessage(id, &sessionpb.Message{UpgradeSize: test.neighborSize})
		}
		r.SetTime(r.now + test.age)
		r.StartDownload(Download{Blob: missingBlob})
		r.advanceBy(startBatchDelay)
		if actual := r.scale.sizeRank; (actual < longSizeRank) != test.expectsBonus {
			t.Errorf("%d KiB among upgrades of %d KiB, %v old: expected a bonus: %v, actual size rank %v",
				ownSize, test.neighborSize, test.age, test.expectsBonus, actual)
		}
	}
}

// This is an expected failure. No neighbor's claim should make a peer ask for server bytes earlier.
func TestInflatedUploadRateStillAdvancesTheRequestForServerBytes(t *testing.T) {
	measureDelay := func(uploadRate uint32) time.Duration {
		r := newRecorder()
		r.receive(&sessionpb.Message{UploadRate: uploadRate})
		startTime := r.now
		r.start(Download{Blob: missingBlob}, discovery.FileReply{HolderCount: 9, DownloaderCount: 9})
		for r.downloads.get(missingBlob.Key).level < supplementLevel {
			r.advanceBy(activeMaintenanceInterval)
		}
		return r.now - startTime
	}
	honest, inflated := measureDelay(defaultUploadRate>>10), measureDelay(maxUploadRate>>10)
	testcheck.ExpectKnownIssue(t, inflated >= honest,
		"delay with an inflated rate: expected at least %v, actual %v", honest, inflated)
}
