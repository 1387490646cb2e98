package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/wire/sessionpb"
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

func TestInflatedUploadRateDoesNotAdvanceTheRequestForServerBytes(t *testing.T) {
	measureDelay := func(neighborCount discovery.PeerID, uploadRate uint32) time.Duration {
		r := newRecorder()
		for id := neighborID; id < neighborID+neighborCount; id++ {
			r.AddNeighbor(id, RemoteNeighbor)
			r.HandleMessage(id, &sessionpb.Message{UploadRate: uploadRate})
		}
		startTime := r.now
		r.start(Download{Blob: missingBlob}, discovery.FileReply{HolderCount: 9, DownloaderCount: 9})
		for r.downloads.get(missingBlob.Key).level < supplementLevel {
			r.advanceBy(activeMaintenanceInterval)
		}
		return r.now - startTime
	}
	for _, count := range []discovery.PeerID{1, 9} {
		honest, inflated := measureDelay(count, defaultUploadRate>>10), measureDelay(count, maxUploadRate>>10)
		if inflated < honest {
			t.Errorf("delay with %d inflated rates: expected at least %v, actual %v", count, honest, inflated)
		}
	}
}

func TestReportedUploadRateCountsOnceTheNodeHasSeenSuchRates(t *testing.T) {
	const uploadRate = 10 << 20
	r := newRecorder()
	r.receive(&sessionpb.Message{UploadRate: uploadRate >> 10})
	r.uplinks[wideAreaLink].SetMeasuredRate(uploadRate / 2)
	if r.measureSwarm(); r.scale.medianUplink != uploadRate {
		t.Errorf("median uplink: expected %d, actual %g", uploadRate, r.scale.medianUplink)
	}
}
