package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

// waitCase is the download of one blob from a neighbor and a mirror. Rates are in bytes per second.
type waitCase struct {
	holderCount                int
	signedRate                 int64
	isStrict, lacksTracker     bool
	neighborRate, downlinkRate float64
	// The neighbor's pieces cross the downlink evenly, but are held back during the first stallTime.
	stallTime time.Duration
}

var waitBlob = index.Blob{Key: 5000, Size: 1000 * index.MinPieceSize}

// playWait returns the length of the wait, and the share of the blob that the mirror has sent.
func (c waitCase) playWait() (wait time.Duration, mirrorShare float64) {
	const step = 10 * time.Millisecond
	r := newRecorder()
	r.SetMirrorPolicy(MirrorPolicy{HasStrictFloor: c.isStrict, Rates: []int64{c.signedRate}})
	r.SetTrackerConnected(!c.lacksTracker)
	startedAt := r.now
	r.StartDownload(Download{Blob: waitBlob, HasPieceHashes: true, Demand: Demand{Client: 1}})
	r.advanceBy(startBatchDelay)
	var neighborPieces, downlinkPieces float64
	var deliveredCount, mirrorCount, heldCount int
	for ; len(r.endErrors) == 0 && r.now-startedAt < time.Minute; r.advanceBy(step) {
		for ; len(r.announces) > 0; r.announces = r.announces[1:] {
			r.HandleReply(discovery.Reply{
				Files: []discovery.FileReply{{Key: waitBlob.Key, HolderCount: c.holderCount}},
				Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes},
			})
		}
		neighborPieces += c.neighborRate * step.Seconds() / index.MinPieceSize
		downlinkPieces = min(downlinkPieces, 1) + c.downlinkRate*step.Seconds()/index.MinPieceSize
		for ; neighborPieces >= 1; neighborPieces-- {
			heldCount++
			downlinkPieces--
		}
		for ; heldCount > 0 && r.now-startedAt >= c.stallTime; heldCount-- {
			r.receive(newCompleteOffer(waitBlob, index.MinPieceSize>>10))
			r.deliverAccepted()
		}
		for ; downlinkPieces >= 1 && len(r.requests) > 0; downlinkPieces-- {
			request := r.requests[0]
			r.HandleServerPiece(request, request.FirstPiece+deliveredCount)
			mirrorCount++
			if deliveredCount++; deliveredCount == request.PieceCount {
				r.requests, deliveredCount = r.requests[1:], 0
				r.HandleServerResult(request, ServerDelivered)
			}
		}
	}
	return r.now - startedAt, float64(mirrorCount) / float64(waitBlob.PieceCount())
}

func TestMirrorsSendOnlyWhatKeepsTheSpeedFloor(t *testing.T) {
	for _, downlinkRate := range []float64{1e6, 4e6, 7.5e6, 20e6, 100e6} {
		mirrorTime := float64(waitBlob.Size) / downlinkRate
		strictFloor, commonFloor := 1.25*mirrorTime+1, max(6, 1.35*mirrorTime+3)
		sufficientRate := min(0.9*downlinkRate, float64(waitBlob.Size)/4.5)
		for name, test := range map[string]struct {
			waitCase
			maxSeconds, maxMirrorShare float64
		}{
			"rare file":               {waitCase{holderCount: 3, neighborRate: 1e5}, strictFloor, 1},
			"no tracker":              {waitCase{lacksTracker: true, neighborRate: 1e5}, strictFloor, 1},
			"slow holders":            {waitCase{holderCount: 4, neighborRate: 1e5}, commonFloor, 1},
			"half-sufficient holders": {waitCase{holderCount: 4, neighborRate: sufficientRate / 2}, commonFloor, 0.55},
			"sufficient holders":      {waitCase{holderCount: 4, neighborRate: sufficientRate}, commonFloor, 0.03},
			"signed strict floor": {
				waitCase{holderCount: 4, neighborRate: 1e5, isStrict: true}, strictFloor, 1,
			},
		} {
			test.downlinkRate = downlinkRate
			if wait, share := test.playWait(); wait.Seconds() > test.maxSeconds || share > test.maxMirrorShare {
				t.Errorf("%s, downlink %g: expected at most %.1f s and a mirror share of %g, actual %v and %g",
					name, downlinkRate, test.maxSeconds, test.maxMirrorShare, wait, share)
			}
		}
	}
}

func TestMeasuredSlowDownlinkStretchesTheSchedule(t *testing.T) {
	// Without the stretch, the mirror fills the downlink and sends 38% of the blob.
	const maxMirrorShare = 0.2
	test := waitCase{holderCount: 4, neighborRate: 0.6e6, downlinkRate: 1e6}
	if _, share := test.playWait(); share > maxMirrorShare {
		t.Errorf("expected a mirror share of at most %g, actual %g", maxMirrorShare, share)
	}
}

func TestBurstOfPiecesDoesNotHideAFullDownlink(t *testing.T) {
	// At the burst's rate, the mirror fills the downlink to the end and sends 39% of the blob.
	const maxMirrorShare = 0.3
	test := waitCase{holderCount: 4, neighborRate: 0.3e6, downlinkRate: 0.5e6, stallTime: 1500 * time.Millisecond}
	floorSeconds := 1.35*float64(waitBlob.Size)/test.downlinkRate + 3
	if wait, share := test.playWait(); share > maxMirrorShare || wait.Seconds() > floorSeconds {
		t.Errorf("expected at most %.1f s and a mirror share of %g, actual %v and %g",
			floorSeconds, maxMirrorShare, wait, share)
	}
}

func TestSignedRatesApplyWithoutATracker(t *testing.T) {
	test := waitCase{lacksTracker: true, signedRate: 1, neighborRate: 1e6, downlinkRate: 1e8}
	if _, share := test.playWait(); share > 0 {
		t.Errorf("expected no bytes from the mirror, actual a share of %g", share)
	}
}

// findFirstSpareRequest returns the time at which r first requests spare capacity for key, or limit.
func (r *recorder) findFirstSpareRequest(key index.BlobKey, limit time.Duration) (elapsed time.Duration) {
	for ; elapsed < limit; elapsed += activeMaintenanceInterval {
		r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}})
		if slices.ContainsFunc(r.requests, func(request *ServerRequest) bool {
			return request.Key == key && request.UsesSpareCapacity
		}) {
			break
		}
		r.advanceBy(activeMaintenanceInterval)
	}
	return elapsed
}

func TestRareFileWaitsOnlyBehindMuchLargerCommonOnes(t *testing.T) {
	for commonSize, isDeferred := range map[int64]bool{missingBlob.Size: false, 10 * missingBlob.Size: true} {
		r := newRecorder()
		client := Demand{Client: 1}
		r.start(Download{Blob: missingBlob, Demand: client}, discovery.FileReply{HolderCount: 1})
		r.start(Download{Blob: index.Blob{Key: 5000, Size: commonSize}, Demand: client},
			discovery.FileReply{HolderCount: 9})
		if actual := r.findFirstSpareRequest(missingBlob.Key, time.Second); (actual > 0) != isDeferred {
			t.Errorf("%d common bytes: expected a deferred request: %t, actual one after %v",
				commonSize, isDeferred, actual)
		}
	}
}

func TestOnlyOtherWaitingClientsPostponeTheSchedule(t *testing.T) {
	for _, isBackground := range []bool{false, true} {
		r := newRecorder()
		r.SetMirrorPolicy(MirrorPolicy{Rates: []int64{0}})
		r.start(Download{Blob: waitBlob, Demand: Demand{Client: 1}},
			discovery.FileReply{HolderCount: 9, DownloaderCount: 60})
		r.receive(&sessionpb.Message{
			SubscribedKeys: []uint64{uint64(waitBlob.Key)},
			Progress:       []*sessionpb.Progress{{Key: uint64(waitBlob.Key), Background: isBackground}},
		})
		if actual := r.findFirstSpareRequest(waitBlob.Key, scheduleStart); (actual < scheduleStart) != isBackground {
			t.Errorf("background %t: expected a request before %v only beside prefetches, actual after %v",
				isBackground, scheduleStart, actual)
		}
	}
}

func TestLargeCommonIndexesOfOneRefreshShareASchedule(t *testing.T) {
	r := newRecorder()
	var delays []time.Duration
	for gapIndex, gap := range []time.Duration{maxIndexGap / 2, 2 * maxIndexGap, 0} {
		key := index.BlobKey(5000 + 2000*gapIndex)
		r.start(Download{Blob: index.Blob{Key: key, Size: waitBlob.Size}, IsIndex: true, Demand: Demand{Client: 1}},
			discovery.FileReply{HolderCount: 9})
		delays = append(delays, r.findFirstSpareRequest(key, scheduleStart))
		r.StopDownload(key, true)
		r.advanceBy(gap)
	}
	isNewSchedule := func(delay time.Duration) bool {
		return delay >= time.Second && delay <= scheduleStart-indexLeadTime
	}
	if !isNewSchedule(delays[0]) || delays[1] > activeMaintenanceInterval || !isNewSchedule(delays[2]) {
		t.Errorf("expected requests after about 1 s, at once, and after about 1 s, actual after %v", delays)
	}
}
