package scheduler

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/wire/sessionpb"
)

// startWithSiteNeighbor starts a download whose neighborID is at a site, and whose outsideCount other neighbors
// download it too.
func startWithSiteNeighbor(holderCount, outsideCount int) (*recorder, *download) {
	r := newRecorder()
	r.receive(&sessionpb.Message{SiteMember: new(true)})
	r.AddNeighbor(9, RemoteNeighbor)
	for id := range discovery.PeerID(outsideCount) {
		r.AddNeighbor(10+id, RemoteNeighbor)
		r.HandleMessage(10+id, &sessionpb.Message{SubscribedKeys: []uint64{uint64(missingBlob.Key)}})
	}
	r.StartDownload(Download{Blob: missingBlob})
	r.advanceBy(startBatchDelay)
	r.HandleReply(discovery.Reply{
		Files: []discovery.FileReply{{Key: missingBlob.Key, HolderCount: holderCount, DownloaderCount: outsideCount}},
	})
	return r, r.downloads.get(missingBlob.Key)
}

func TestSiteIsAskedOnlyForRareOrStalledBlobs(t *testing.T) {
	for _, test := range []struct {
		holderCount, outsideCount int
		elapsed                   time.Duration
		expected                  bool
	}{
		{1, 0, 0, true},
		{0, 0, 0, false},
		{0, 0, 2 * siteWaitTime, true},
		{0, 5, 2 * siteWaitTime, false},
		{20, 0, time.Second, false},
		{5, 0, siteStallTimeout + time.Second, true},
		{20, 0, siteStallTimeout + time.Second, false},
		{5, 5, siteStallTimeout + time.Second, false},
		{20, 5, 2*siteStallTimeout + time.Second, true},
	} {
		r, d := startWithSiteNeighbor(test.holderCount, test.outsideCount)
		r.advanceBy(test.elapsed)
		if actual := d.isSubscribedAt(r.neighbors.get(neighborID)); actual != test.expected {
			t.Errorf("%+v: actual subscription %v", test, actual)
		}
	}
}

func TestSiteIsAskedWithoutATrackerOrWithoutOtherNeighbors(t *testing.T) {
	for name, change := range map[string]func(*recorder){
		"no tracker":         func(r *recorder) { r.SetTrackerConnected(false) },
		"only sites":         func(r *recorder) { r.RemoveNeighbor(9) },
		"no longer a member": func(r *recorder) { r.receive(&sessionpb.Message{SiteMember: new(false)}) },
	} {
		r, _ := startWithSiteNeighbor(20, 0)
		r.advanceBy(time.Second)
		r.messages = nil
		change(r)
		r.advanceBy(2 * activeMaintenanceInterval)
		if !slices.ContainsFunc(r.messages, func(message *sessionpb.Message) bool {
			return len(message.SubscribedKeys) == 1
		}) {
			t.Errorf("%s: expected a subscription, actual %v", name, r.messages)
		}
	}
}

func TestRemoteNeighborsLearnOfEachChangeOfMembership(t *testing.T) {
	r := newRecorder()
	for id := range discovery.PeerID(minSiteSize - 1) {
		r.AddNeighbor(10+id, LocalNeighbor)
	}
	r.advanceBy(idleMaintenanceInterval)
	for id := range discovery.PeerID(minSiteSize - 1) {
		r.RemoveNeighbor(10 + id)
	}
	r.advanceBy(2 * idleMaintenanceInterval)
	var actual []bool
	for _, message := range r.messages {
		if message.SiteMember != nil {
			actual = append(actual, *message.SiteMember)
		}
	}
	if expected := []bool{true, false}; !slices.Equal(actual, expected) {
		t.Errorf("expected the reports %v, actual %v", expected, actual)
	}
}

func TestIdleMemberKeepsFewRemoteSessions(t *testing.T) {
	r := newRecorder()
	for id := range discovery.PeerID(minSiteSize) {
		r.AddNeighbor(10+id, LocalNeighbor)
		r.AddNeighbor(100+id, RemoteNeighbor)
	}
	r.receive(&sessionpb.Message{SubscribedKeys: []uint64{uint64(missingBlob.Key)}})
	r.advanceBy(2 * idleMaintenanceInterval)
	actual, expected := r.NeighborCount(), minSiteSize+memberIdleSessionCount
	if actual != expected || r.neighbors.get(neighborID) == nil {
		t.Errorf("expected %d neighbors with the subscriber among them, actual %v", expected, r.neighbors.keys)
	}
}

func TestFurtherMembersOfASiteAreDialedOnlyForADownloadThatUsesSites(t *testing.T) {
	member, other := netip.MustParseAddrPort("198.18.0.1:1"), netip.MustParseAddrPort("198.18.0.2:1")
	for holderCount, expected := range map[int]bool{1: true, 20: false} {
		r, _ := startWithSiteNeighbor(holderCount, 0)
		r.admitContact(discovery.Contact{ID: neighborID, Address: member})
		r.advanceBy(2 * activeMaintenanceInterval)
		actual := r.admitContact(discovery.Contact{ID: 50, Address: member})
		if actual != expected || !r.admitContact(discovery.Contact{ID: 51, Address: other}) {
			t.Errorf("%d holders: expected %v for the member and true for another peer, actual %v for the member",
				holderCount, expected, actual)
		}
	}
}
