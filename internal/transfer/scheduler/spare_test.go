package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

func TestSpareRequestsStayWithinALimitedGrant(t *testing.T) {
	const grantedBytes = 4 * index.MinPieceSize
	for name, test := range map[string]struct {
		earlierBytes int64
		result       ServerResult
	}{
		"after an unlimited grant": {discovery.UnlimitedBytes, ServerDelivered},
		"with a failing mirror":    {0, ServerFailed},
	} {
		r := newRecorder()
		blob := index.Blob{Key: 500, Size: 200 * index.MinPieceSize}
		r.start(Download{Blob: blob, HasPieceHashes: true, Demand: Demand{Client: 1}},
			discovery.FileReply{HolderCount: 2})
		for _, byteCount := range []int64{test.earlierBytes, grantedBytes} {
			r.applySpareGrant(discovery.SpareGrant{Bytes: byteCount})
		}
		requestedBytes := 0
		for end := r.now + 2*waitReportInterval; r.now < end; r.advanceBy(activeMaintenanceInterval) {
			for ; len(r.requests) > 0; r.requests = r.requests[1:] {
				if r.requests[0].UsesSpareCapacity {
					requestedBytes += r.requests[0].PieceCount * index.MinPieceSize
				}
				r.HandleServerResult(r.requests[0], test.result)
			}
		}
		if requestedBytes == 0 || requestedBytes > grantedBytes+index.MinPieceSize {
			t.Errorf("%s: expected requests for %d bytes, actual %d", name, grantedBytes, requestedBytes)
		}
	}
}

func TestMissOfARetiredBlobDoesNotPauseSpareCapacity(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: missingBlob, HasPieceHashes: true, IsRetired: true, Demand: Demand{Client: 1}},
		discovery.FileReply{HolderCount: 1})
	r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}})
	if len(r.requests) != 1 || !r.requests[0].UsesSpareCapacity {
		t.Fatalf("expected one request for spare capacity, actual %+v", r.requests)
	}
	r.HandleServerResult(r.requests[0], ServerNotFound)
	if len(r.requests) != 1 || r.spare.pausedUntil > r.now {
		t.Errorf("expected 1 request and no pause, actual %d and pausedUntil %v", len(r.requests), r.spare.pausedUntil)
	}
}

func TestPausedWaitAsksForASupplementOnlyAfterItsGrantIsRefused(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		r := newRecorder()
		r.start(Download{Blob: missingBlob, Demand: Demand{Client: 1}}, discovery.FileReply{HolderCount: 9})
		r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}})
		r.spare.pausedUntil = r.now + maxFallbackDelay
		if isRefused {
			r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{IsRefused: true}})
		}
		r.advanceBy(2 * stallThreshold)
		actual := slices.ContainsFunc(r.announces, func(announce discovery.Announce) bool {
			return len(announce.Requests) > 0 && announce.Requests[0].Slow
		})
		if actual != isRefused {
			t.Errorf("refused grant %v: actual request for a supplement %v", isRefused, actual)
		}
	}
}

func TestOnlyARareFileOfAStormUsesASupplementBesideAnUnlimitedGrant(t *testing.T) {
	for _, test := range []struct {
		holderCount int
		loadTime    time.Duration
		expected    bool
	}{{1, time.Minute, true}, {1, time.Second, false}, {9, time.Minute, false}} {
		r := newRecorder()
		r.start(Download{Blob: missingBlob, Demand: Demand{Client: 1}},
			discovery.FileReply{HolderCount: test.holderCount})
		r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}})
		r.scale.loadTime = test.loadTime
		if actual := r.canUseSupplement(r.downloads.get(missingBlob.Key)); actual != test.expected {
			t.Errorf("%+v: actual use of a supplement %v", test, actual)
		}
	}
}

func TestMirrorTakesOverTheLastPiecesOfARareBlobWithinTheStrictFloor(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: missingBlob, HasPieceHashes: true, Demand: Demand{Client: 1}},
		discovery.FileReply{HolderCount: 1})
	r.receive(newCompleteOffer(missingBlob, 16))
	r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}})
	for end := r.now + time.Second; r.now < end; r.advanceBy(10 * time.Millisecond) {
		for len(r.requests) > 0 {
			r.deliverRequest()
		}
	}
	if actual := r.RemainingBytes(); actual != 0 {
		t.Errorf("remaining bytes after 1 s beside a silent holder: expected 0, actual %d", actual)
	}
}

func TestVoteOnMirrorsDependsOnTheStormAndTheDownlink(t *testing.T) {
	for name, test := range map[string]struct {
		// mirrorShare is the mirrors' rate in median uplinks.
		mirrorShare       float64
		idleNeighborCount int
		isDownlinkFull    bool
		expected          discovery.MirrorVote
	}{
		"storm":                  {1, 0, false, discovery.MirrorsCongested},
		"storm and fast mirrors": {minStormMirrorShare, 0, false, discovery.MirrorsFast},
		"busy day":               {1, 30, false, discovery.MirrorsFast},
		"slow mirrors":           {0.1, 30, false, discovery.MirrorsCongested},
		"full downlink":          {0.1, 30, true, discovery.MirrorsUnmeasured},
	} {
		r := newRecorder()
		for neighborIndex := range minRelayFanOut + test.idleNeighborCount {
			id := discovery.PeerID(10 + neighborIndex)
			r.AddNeighbor(id, RemoteNeighbor)
			if neighborIndex < minRelayFanOut {
				r.HandleMessage(id, &sessionpb.Message{SubscribedKeys: []uint64{uint64(missingBlob.Key)}})
			}
		}
		r.spare.reportPeriod = reportPeriod{
			reportedAt: r.now - time.Second, isNeeded: true, mirrorBytes: int64(test.mirrorShare * defaultUploadRate),
		}
		if test.isDownlinkFull {
			r.spare.fullUntil = r.now + time.Second
		}
		if actual := r.endReportPeriod(); actual != test.expected {
			t.Errorf("%s: expected vote %v, actual %v", name, test.expected, actual)
		}
	}
}
