package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

// addLocalDownloader adds a neighbor on the LAN that downloads missingBlob in role.
func (r *recorder) addLocalDownloader(id discovery.PeerID, role sessionpb.LocalRole) {
	key := uint64(missingBlob.Key)
	r.AddNeighbor(id, LocalNeighbor)
	r.HandleMessage(id, &sessionpb.Message{
		SubscribedKeys: []uint64{key}, Progress: []*sessionpb.Progress{{Key: key, LocalRole: role}},
	})
}

// startWithLAN returns the download of each of memberIDs after elapsed, when the others have reported role.
func startWithLAN(
	memberIDs []discovery.PeerID, role sessionpb.LocalRole, elapsed time.Duration,
) map[*recorder]*download {
	downloads := map[*recorder]*download{}
	for _, id := range memberIDs {
		r := newRecorder()
		r.ID = id
		for _, otherID := range memberIDs {
			if otherID != id {
				r.addLocalDownloader(otherID, role)
			}
		}
		r.StartDownload(Download{Blob: missingBlob})
		r.advanceBy(elapsed)
		downloads[r] = r.downloads.get(missingBlob.Key)
	}
	return downloads
}

func TestOneLANMemberFetchesABlobAndEachStallAddsAnother(t *testing.T) {
	memberIDs := []discovery.PeerID{10, 11, 12, 13}
	for _, test := range []struct {
		role                 sessionpb.LocalRole
		stallCount, expected int
	}{
		{followerRole, 0, 1}, {followerRole, 1, 2}, {followerRole, 3, 4}, {fetcherRole, 0, 0}, {fetcherRole, 3, 4},
		{passiveRole, 0, 4},
	} {
		actual := 0
		for r, d := range startWithLAN(memberIDs, test.role,
			3*localOfferTime+time.Duration(test.stallCount)*localStallTimeout) {
			if d.isSubscribedAt(r.neighbors.get(neighborID)) {
				actual++
			}
		}
		if actual != test.expected {
			t.Errorf("%+v: actual fetcher count %d", test, actual)
		}
	}
}

func TestSimultaneousFetchersDivideThePieces(t *testing.T) {
	downloads := startWithLAN([]discovery.PeerID{10, 11, 12}, fetcherRole, 3*localOfferTime)
	for pieceIndex := range missingBlob.PieceCount() {
		actual := 0
		for r, d := range downloads {
			actual += len(r.removeLocalPieces(d, []int{pieceIndex}))
		}
		if actual != 1 {
			t.Errorf("piece %d: expected 1 fetcher, actual %d", pieceIndex, actual)
		}
	}
}

func TestRestrictedMemberIsPassive(t *testing.T) {
	for policy, expected := range map[UploadPolicy]sessionpb.LocalRole{
		{}: passiveRole, {Enabled: true, LANOnly: true}: passiveRole, {Enabled: true, MaxRate: 1000}: fetcherRole,
	} {
		r := newRecorder()
		r.SetUploadPolicy(policy)
		r.AddNeighbor(neighborID, LocalNeighbor)
		r.StartDownload(Download{Blob: missingBlob})
		r.advanceBy(3 * localOfferTime)
		if actual := r.messages[len(r.messages)-1].Progress[0].LocalRole; actual != expected {
			t.Errorf("%+v: expected %v, actual %v", policy, expected, actual)
		}
	}
}

func TestOnlyAFastLANHolderExcludesRemoteSources(t *testing.T) {
	for rate, expected := range map[int]int{minLocalRate / 4: 1, 4 * minLocalRate: 0} {
		r := newRecorder()
		r.StartDownload(Download{Blob: missingBlob})
		r.SetTime(r.now + localStallTimeout)
		d := r.downloads.get(missingBlob.Key)
		d.locality.holderAt, r.downlink.progressAt = r.now, r.now
		r.downlink.rate.Add(r.now, rate)
		if actual := len(r.removeLocalPieces(d, []int{0})); actual != expected {
			t.Errorf("rate %d: expected %d remote candidates, actual %d", rate, expected, actual)
		}
	}
}

func TestPiecesLeftToTheLANAreExcludedUntilItStalls(t *testing.T) {
	const localID = 10
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob, Demand: Demand{Client: 1}})
	r.advanceBy(startBatchDelay)
	r.AddNeighbor(localID, LocalNeighbor)
	r.HandleMessage(localID, &sessionpb.Message{
		SubscribedKeys: []uint64{uint64(missingBlob.Key)},
		Progress: []*sessionpb.Progress{
			{Key: uint64(missingBlob.Key), Excluded: &sessionpb.PieceSet{ByteOffset: 3}},
		},
	})
	r.advanceBy(localOfferTime)
	r.receive(newCompleteOffer(missingBlob, 32))
	answer := r.messages[len(r.messages)-1]
	if len(answer.Answers[0].Accepted) > 0 || answer.Progress[0].Excluded.GetByteOffset() != 2 {
		t.Errorf("expected an answer that excludes every piece, actual %v", answer)
	}
	r.messages = nil
	r.advanceBy(localStallTimeout)
	if !slices.ContainsFunc(r.messages, func(message *sessionpb.Message) bool {
		return len(message.SubscribedKeys) == 1 && len(message.Progress) == 0
	}) {
		t.Errorf("expected a new subscription without exclusions, actual %v", r.messages)
	}
}

func TestSlowLANHolderDoesNotKeepAClientFromIdleMirrors(t *testing.T) {
	blob := index.Blob{Key: 500, Size: 2000 * index.MinPieceSize}
	r := newRecorder()
	r.AddNeighbor(neighborID, LocalNeighbor)
	r.start(Download{Blob: blob, HasPieceHashes: true, Demand: Demand{Client: 1}}, discovery.FileReply{HolderCount: 1})
	r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}})
	for range 10 {
		r.receive(newCompleteOffer(blob, 200))
		r.deliverAccepted()
		r.advanceBy(100 * time.Millisecond)
	}
	if len(r.requests) == 0 {
		t.Error("expected a mirror request within 1 s at 2 MB/s, actual none")
	}
}

func TestLANOnlyMemberFollowsTheLeaseHolderUntilAStall(t *testing.T) {
	for stallCount, expected := range []int{0, 1, 2} {
		actual := 0
		for _, id := range []discovery.PeerID{10, 11, 12} {
			r := newRecorder()
			r.ID = id
			r.SetUploadPolicy(UploadPolicy{Enabled: true, LANOnly: true})
			for _, otherID := range []discovery.PeerID{10, 11, 12} {
				if otherID != id {
					r.addLocalDownloader(otherID, passiveRole)
				}
			}
			r.StartDownload(Download{Blob: missingBlob})
			r.advanceBy(activeMaintenanceInterval)
			r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: missingBlob.Key, DownloaderCount: 2}}})
			r.advanceBy(3*localOfferTime + time.Duration(stallCount)*localStallTimeout)
			if r.downloads.get(missingBlob.Key).locality.isFetcher {
				actual++
			}
		}
		if actual != expected {
			t.Errorf("%d stalls: expected %d fetchers, actual %d", stallCount, expected, actual)
		}
	}
}

func TestLANOnlyPeerWithoutNeighborsSoonUsesServers(t *testing.T) {
	r := newRecorder()
	r.RemoveNeighbor(neighborID)
	r.SetUploadPolicy(UploadPolicy{Enabled: true, LANOnly: true})
	r.StartDownload(Download{Blob: missingBlob})
	r.advanceBy(activeMaintenanceInterval)
	r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: missingBlob.Key, DownloaderCount: 1}}})
	if r.advanceBy(time.Second + activeMaintenanceInterval); len(r.requests) == 0 {
		t.Error("after 1 s without the LAN source that the tracker counts: expected a server request, actual none")
	}
}

func TestLeaseWaitsBrieflyForTheSite(t *testing.T) {
	member := []discovery.Contact{{ID: 10, Reachable: true, Local: true}}
	for name, test := range map[string]struct {
		hasSite, hasCache bool
		contacts          []discovery.Contact
		expectsWait       bool
	}{
		"no site":         {false, false, member, false},
		"no member":       {true, false, nil, false},
		"a dialed member": {true, false, member, true},
		"a cache":         {true, true, nil, true},
	} {
		r := newRecorder()
		r.HasSite, r.HasSiteCache = test.hasSite, test.hasCache
		r.StartDownload(Download{Blob: missingBlob})
		r.advanceBy(time.Millisecond)
		r.HandleReply(discovery.Reply{
			Contacts: test.contacts, Files: []discovery.FileReply{{Key: missingBlob.Key, LeaseBytes: missingBlob.Size}},
		})
		r.advanceBy(activeMaintenanceInterval)
		if isWaiting := len(r.requests) == 0; isWaiting != test.expectsWait {
			t.Errorf("%s: expected waiting %t, actual %t", name, test.expectsWait, isWaiting)
		}
		if r.advanceBy(memberDialTime + 2*activeMaintenanceInterval); len(r.requests) == 0 {
			t.Errorf("%s: expected a server request after %v, actual none", name, memberDialTime)
		}
	}
}

func TestStalledLANOnlyMemberTakesNoSecondLease(t *testing.T) {
	for _, hasOtherDownloader := range []bool{false, true} {
		r := newRecorder()
		r.SetUploadPolicy(UploadPolicy{Enabled: true, LANOnly: true})
		if hasOtherDownloader {
			r.addLocalDownloader(10, passiveRole)
		}
		r.StartDownload(Download{Blob: missingBlob})
		r.advanceBy(activeMaintenanceInterval)
		r.HandleReply(discovery.Reply{
			Files: []discovery.FileReply{{Key: missingBlob.Key, DownloaderCount: 1, LeaseBytes: missingBlob.Size}},
		})
		if isHolder := r.downloads.get(missingBlob.Key).lease.isHolder; isHolder == hasOtherDownloader {
			t.Errorf("another downloader on the LAN: %t; actual lease: %t", hasOtherDownloader, isHolder)
		}
	}
}

func TestLeaseOfALANOnlyPeerWaitsOnceForItsNeighbors(t *testing.T) {
	for _, hasHolder := range []bool{false, true} {
		r := newRecorder()
		r.SetUploadPolicy(UploadPolicy{Enabled: true, LANOnly: true})
		r.AddNeighbor(neighborID, LocalNeighbor)
		r.start(Download{Blob: missingBlob}, discovery.FileReply{LeaseBytes: missingBlob.Size})
		if r.advanceBy(maxLocalAnswerTime / 2); len(r.requests) > 0 {
			t.Errorf("before the neighbor's answer: expected no server request, actual %d", len(r.requests))
		}
		answer := &sessionpb.Message{Answers: []*sessionpb.Answer{{}}}
		if hasHolder {
			answer.Offers = newCompleteOffer(missingBlob, 32).Offers
		}
		r.receive(answer)
		if r.advanceBy(localOfferTime + 2*activeMaintenanceInterval); (len(r.requests) == 0) != hasHolder {
			t.Errorf("holder %t: expected server requests only without one, actual %d", hasHolder, len(r.requests))
		}
		if hasHolder {
			continue
		}
		next := index.Blob{Key: 500, Size: index.MinPieceSize}
		r.start(Download{Blob: next}, discovery.FileReply{LeaseBytes: next.Size})
		if r.expectsLocalHolder(r.downloads.get(next.Key)) {
			t.Error("second file of the upgrade: expected no wait for the LAN, actual one")
		}
	}
}

func TestSequentialClientWaitsOneRoundTripAfterAFileFromTheLAN(t *testing.T) {
	first, next := index.Blob{Key: 500, Size: index.MinPieceSize}, index.Blob{Key: 501, Size: index.MinPieceSize}
	for _, test := range []struct{ hasHolder, isPipelined, expectsRequest bool }{
		{false, false, true}, {true, false, false}, {false, true, false},
	} {
		r := newRecorder()
		r.SetUploadPolicy(UploadPolicy{Enabled: true, LANOnly: true})
		r.AddNeighbor(neighborID, LocalNeighbor)
		startFile := func(blob index.Blob) {
			r.StartDownload(Download{Blob: blob, HasPieceHashes: true, Demand: Demand{Client: 1}})
			r.advanceBy(startBatchDelay)
			r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: blob.Key, LeaseBytes: blob.Size}}})
		}
		answerProbes := func(blob index.Blob, isOffered bool) {
			message := &sessionpb.Message{
				Answers: slices.Repeat([]*sessionpb.Answer{{}}, len(r.neighbors.get(neighborID).offers)),
			}
			if isOffered {
				message.Offers = newCompleteOffer(blob, 32).Offers
			}
			r.receive(message)
		}
		startFile(first)
		answerProbes(first, true)
		r.HandlePiece(neighborID, first.Key, 0, true)
		r.StopDownload(first.Key, true)
		if startFile(next); test.isPipelined {
			startFile(missingBlob)
		}
		earlyCount := len(r.requests)
		if answerProbes(next, test.hasHolder); earlyCount > 0 || (len(r.requests) > 0) != test.expectsRequest {
			t.Errorf("%+v: actual %d requests before the answer, and %d after", test, earlyCount, len(r.requests))
		}
	}
}

func TestPackageThatFollowsAnIndexWaitsForTheLAN(t *testing.T) {
	indexBlob := index.Blob{Key: 500, Size: index.MinPieceSize}
	r := newRecorder()
	r.SetUploadPolicy(UploadPolicy{Enabled: true, LANOnly: true})
	r.AddNeighbor(neighborID, LocalNeighbor)
	r.start(Download{Blob: indexBlob, IsIndex: true}, discovery.FileReply{LeaseBytes: indexBlob.Size})
	r.receive(&sessionpb.Message{Answers: []*sessionpb.Answer{{}}})
	for len(r.requests) == 0 {
		r.advanceBy(activeMaintenanceInterval)
	}
	r.deliverRequest()
	r.StopDownload(indexBlob.Key, true)
	r.advanceBy(upgradeGap / 2)
	r.start(Download{Blob: missingBlob}, discovery.FileReply{LeaseBytes: missingBlob.Size})
	if len(r.requests) > 0 {
		t.Errorf("before the neighbor's answer: expected no server request, actual %d", len(r.requests))
	}
}
