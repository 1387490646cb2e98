package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

var indexUpdate = Download{Blob: index.Blob{Key: index.DeriveUnnumberedKey(index.Hash{1}), Size: 1000}}

// newIdlePeer returns a peer with id and with neighborCount neighbors, in a swarm of swarmSize.
func newIdlePeer(id discovery.PeerID, neighborCount, swarmSize int) *recorder {
	r := newRecorder()
	r.ID = id
	for neighborIndex := range discovery.PeerID(neighborCount - 1) {
		r.AddNeighbor(100_000+neighborIndex, RemoteNeighbor)
	}
	r.HandleReply(discovery.Reply{SwarmSize: swarmSize})
	return r
}

func TestOnlySeedsAnnounceAnIndexUpdateThatNeighborsDeliver(t *testing.T) {
	const peerCount = 640
	for _, test := range []struct{ neighborCount, swarmSize, expectedMin, expectedMax int }{
		{minIndexNeighborCount, 200_000, 10, 35},
		{minIndexNeighborCount, 4 * minIndexSeedCount, 120, 200},
		{minIndexNeighborCount, minIndexSeedCount, peerCount, peerCount},
		{minIndexNeighborCount, 0, peerCount, peerCount},
		{minIndexNeighborCount - 1, 200_000, peerCount, peerCount},
	} {
		announcerCount := 0
		for id := range discovery.PeerID(peerCount) {
			r := newIdlePeer(10+id, test.neighborCount, test.swarmSize)
			r.StartDownload(indexUpdate)
			r.advanceBy(time.Second)
			r.StopDownload(indexUpdate.Blob.Key, true)
			r.AddComplete(index.Blob{Key: index.DeriveUnnumberedKey(index.Hash{2}), Size: 1})
			r.advanceBy(time.Hour)
			announcerCount += min(len(r.announces), 1)
		}
		if announcerCount < test.expectedMin || announcerCount > test.expectedMax {
			t.Errorf("%+v: actual %d of %d peers announced", test, announcerCount, peerCount)
		}
	}
}

func TestDeferredIndexUpdateIsAnnouncedAfterAStallOrForAClient(t *testing.T) {
	for _, hasClient := range []bool{false, true} {
		r := newIdlePeer(11, minIndexNeighborCount, 200_000)
		r.StartDownload(indexUpdate)
		r.advanceBy(time.Second)
		earlyCount, timeout := len(r.announces), 2*indexStallTime-time.Second
		if hasClient {
			r.SetDemand(indexUpdate.Blob.Key, Demand{Client: 1})
			timeout = 0
		}
		r.advanceBy(timeout + activeMaintenanceInterval)
		if requests := r.listRequests(); earlyCount > 0 || len(requests) == 0 || requests[0].SourceCount == 0 {
			t.Errorf("client %t: expected a late request for contacts, actual %d early announces and %+v",
				hasClient, earlyCount, requests)
		}
	}
}

func (r *recorder) listRequests() (requests []discovery.FileRequest) {
	for _, announce := range r.announces {
		requests = append(requests, announce.Requests...)
	}
	return requests
}

func (r *recorder) hasAnnouncedCompletion(key index.BlobKey) bool {
	return slices.ContainsFunc(r.announces, func(a discovery.Announce) bool {
		return slices.Contains(a.Completed, key)
	})
}

func TestCompletionWaitsForTheEndOfTheUpgradeUnlessItEndsALease(t *testing.T) {
	for _, reply := range []discovery.FileReply{{HolderCount: 9}, {LeaseBytes: missingBlob.Size}} {
		r := newRecorder()
		// Another download keeps the upgrade open.
		other := index.Blob{Key: 500, Size: 1}
		r.StartDownload(Download{Blob: other})
		r.start(Download{Blob: missingBlob}, reply)
		r.StopDownload(missingBlob.Key, true)
		r.Advance()
		delay := r.tracker.dueAt - r.now
		if (delay == holdingDelay) != (reply.LeaseBytes > 0) || delay > maxHoldingDelay {
			t.Errorf("%+v: the completion is due after %v", reply, delay)
		}
		r.StopDownload(other.Key, true)
		r.Advance()
		if !r.hasAnnouncedCompletion(missingBlob.Key) || !r.hasAnnouncedCompletion(other.Key) {
			t.Errorf("%+v: expected both completions at the end, actual %+v", reply, r.announces)
		}
	}
}

func TestShedRequestIsRepeatedAtItsRetryTimeAndUsesNoServer(t *testing.T) {
	const retryDelay = 3 * maxFallbackDelay
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob})
	r.advanceBy(activeMaintenanceInterval)
	r.HandleReply(discovery.Reply{RetryAfter: retryDelay})
	r.advanceBy(retryDelay - time.Second)
	if len(r.announces) != 1 || !r.announces[0].IsBackground {
		t.Fatalf("before the retry time: expected one background announce, actual %+v", r.announces)
	}
	r.advanceBy(time.Second + activeMaintenanceInterval)
	if requests := r.listRequests(); len(requests) != 2 || requests[1].SourceCount == 0 || len(r.requests) > 0 {
		t.Errorf("expected a second request for contacts and none to a server, actual %+v and %d",
			requests, len(r.requests))
	}
}

func TestClientDoesNotWaitForARetryTime(t *testing.T) {
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob})
	r.advanceBy(activeMaintenanceInterval)
	r.HandleReply(discovery.Reply{RetryAfter: time.Minute})
	r.SetDemand(missingBlob.Key, Demand{Client: 1})
	r.advanceBy(activeMaintenanceInterval)
	if last := r.announces[len(r.announces)-1]; len(r.listRequests()) != 2 || last.IsBackground {
		t.Errorf("expected a second request that cannot be shed, actual %+v", r.announces)
	}
}

func TestRetryTimesCannotBlockTheFallbackForever(t *testing.T) {
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob})
	for end := r.now + maxRetryWait + time.Second; r.now < end; r.advanceBy(time.Second) {
		r.HandleReply(discovery.Reply{RetryAfter: time.Minute})
	}
	if len(r.requests) == 0 {
		t.Errorf("expected a server request after %v, actual none", maxRetryWait)
	}
}

func TestLeaseIsRenewedBeforeItExpires(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: missingBlob}, discovery.FileReply{LeaseBytes: missingBlob.Size})
	r.HandleReply(discovery.Reply{RetryAfter: time.Minute})
	for range 3 {
		r.announces = nil
		r.advanceBy(leaseRenewalInterval + activeMaintenanceInterval)
		if len(r.listRequests()) == 0 || r.announces[0].IsBackground {
			t.Fatalf("expected a renewal that cannot be shed, actual %+v", r.announces)
		}
	}
}

func TestStandingGrantNeedsNoRenewalAndEndsWithItsConnection(t *testing.T) {
	for _, isStanding := range []bool{false, true} {
		r := newRecorder()
		r.start(Download{Blob: missingBlob, HasPieceHashes: true, Demand: Demand{Client: 1}},
			discovery.FileReply{HolderCount: 2})
		r.HandleReply(discovery.Reply{
			Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes, IsStanding: isStanding},
		})
		r.announces = nil
		for end := r.now + grantLifetime; r.now <= end; r.advanceBy(activeMaintenanceInterval) {
			r.spare.wereMirrorsIdle = true // The peer has no vote.
		}
		hasRenewed := slices.ContainsFunc(r.announces, func(a discovery.Announce) bool { return a.Wait != nil })
		if hasRenewed == isStanding || r.hasSpareGrant() != isStanding {
			t.Errorf("standing %t: actual renewal %t, and grant %t without an answer",
				isStanding, hasRenewed, r.hasSpareGrant())
		}
		r.SetTrackerConnected(true)
		if r.advanceBy(grantLifetime); r.hasSpareGrant() {
			t.Errorf("standing %t: expected no grant from a silent new tracker, actual one", isStanding)
		}
	}
}

func TestRoutineRequestWaitsForTheLoadTime(t *testing.T) {
	r := newRecorder()
	r.scale.loadTime, r.tracker.sentAt = 8*time.Second, r.now
	for _, elapsed := range []time.Duration{7 * time.Second, 8 * time.Second} {
		r.now = r.tracker.sentAt + elapsed
		r.downlink.progressAt = r.now
		if actual := r.isRoutineDue(); actual != (elapsed == r.scale.loadTime) {
			t.Errorf("due after %v: expected %t, actual %t", elapsed, !actual, actual)
		}
	}
}

func TestRenewalOfAStandingGrantIsSentWithTheEndOfALease(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: missingBlob, HasPieceHashes: true, Demand: Demand{Client: 1}},
		discovery.FileReply{HolderCount: 2})
	r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes, IsStanding: true}})
	leased := index.Blob{Key: 500, Size: 1}
	r.start(Download{Blob: leased}, discovery.FileReply{LeaseBytes: leased.Size})
	r.StopDownload(leased.Key, true)
	r.spare.wereMirrorsIdle = true // The peer has no vote.
	if r.advanceBy(waitReportInterval + activeMaintenanceInterval); !r.hasAnnouncedCompletion(leased.Key) {
		t.Errorf("expected the completion within %v, actual %+v", waitReportInterval, r.announces)
	}
}

func TestStandingGrantIsRenewedAtTheTrackerWithAVoteOrAfterItsRevocation(t *testing.T) {
	for _, test := range []struct{ hasVote, isRevoked bool }{{false, false}, {true, false}, {false, true}} {
		r := newRecorder()
		r.start(Download{Blob: missingBlob, HasPieceHashes: true, Demand: Demand{Client: 1}},
			discovery.FileReply{HolderCount: 2})
		r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes, IsStanding: true}})
		if test.isRevoked {
			r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{}})
		}
		r.announces = nil
		for end := r.now + grantLifetime; r.now <= end; r.advanceBy(activeMaintenanceInterval) {
			r.spare.wereMirrorsIdle = !test.hasVote
		}
		actual := slices.ContainsFunc(r.announces, func(a discovery.Announce) bool { return a.Wait != nil })
		if expected := test.hasVote || test.isRevoked; actual != expected {
			t.Errorf("%+v: expected wait report %t, actual %t", test, expected, actual)
		}
	}
}
