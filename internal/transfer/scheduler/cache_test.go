package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

func newSwarmRecorder(swarmSize int) *recorder {
	r := newRecorder()
	r.HandleReply(discovery.Reply{SwarmSize: swarmSize})
	return r
}

// listCacheRequestReceivers returns the receivers of the recorded requests to relay or cache a blob.
func (r *recorder) listCacheRequestReceivers() (ids []discovery.PeerID) {
	for position, message := range r.messages {
		if len(message.RelayKeys) > 0 {
			ids = append(ids, r.receiverIDs[position])
		}
	}
	return ids
}

func TestOnlyACompletedRarePackageOfALargeSwarmIsOfferedForCaching(t *testing.T) {
	type input struct {
		download  Download
		file      discovery.FileReply
		swarmSize int
		policy    UploadPolicy
	}
	for name, test := range map[string]struct {
		change   func(*input)
		expected bool
	}{
		"rare":          {func(*input) {}, true},
		"holder":        {func(i *input) { i.file.HolderCount++ }, false},
		"downloader":    {func(i *input) { i.file.DownloaderCount++ }, false},
		"small swarm":   {func(i *input) { i.swarmSize-- }, false},
		"small file":    {func(i *input) { i.download.Blob.Size = minCachedSize - 1 }, false},
		"large file":    {func(i *input) { i.download.Blob.Size = maxCachedSize + 1 }, false},
		"retired":       {func(i *input) { i.download.IsRetired = true }, false},
		"index":         {func(i *input) { i.download.IsIndex = true }, false},
		"limited rate":  {func(i *input) { i.policy.MaxRate = 1000 }, false},
		"paused upload": {func(i *input) { i.policy.Enabled = false }, false},
	} {
		in := input{
			Download{Blob: missingBlob}, discovery.FileReply{HolderCount: targetSourceCount - 2},
			minCachingSwarmSize, UploadPolicy{Enabled: true},
		}
		test.change(&in)
		r := newSwarmRecorder(in.swarmSize)
		r.SetUploadPolicy(in.policy)
		r.start(in.download, in.file)
		r.StopDownload(missingBlob.Key, true)
		r.advanceBy(time.Minute)
		if actual := len(r.listCacheRequestReceivers()) > 0; actual != test.expected {
			t.Errorf("%s: expected a cache request %v, actual %v", name, test.expected, actual)
		}
	}
}

func TestCacheRequestMovesToSlowerNeighborsUntilOneSubscribes(t *testing.T) {
	r := newSwarmRecorder(minCachingSwarmSize)
	for id, uploadRate := range []uint32{100, 1000, 10_000, 100_000} {
		r.AddNeighbor(discovery.PeerID(10+id), RemoteNeighbor)
		r.HandleMessage(discovery.PeerID(10+id), &sessionpb.Message{UploadRate: uploadRate, ListenPort: 1})
	}
	r.start(Download{Blob: missingBlob}, discovery.FileReply{})
	r.StopDownload(missingBlob.Key, true)
	r.advanceBy(relayAnswerTimeout * 3 / 2)
	r.HandleMessage(12, &sessionpb.Message{SubscribedKeys: []uint64{uint64(missingBlob.Key)}})
	r.advanceBy(time.Minute)
	if expected, actual := []discovery.PeerID{13, 12}, r.listCacheRequestReceivers(); !slices.Equal(actual, expected) {
		t.Errorf("receivers: expected %v, actual %v", expected, actual)
	}
}

func TestCacheRequestIsDeclinedInASmallSwarmAndWhileAClientWaits(t *testing.T) {
	for _, test := range []struct {
		swarmSize           int
		hasClient, expected bool
	}{{minCachingSwarmSize, false, true}, {minCachingSwarmSize - 1, false, false}, {minCachingSwarmSize, true, false}} {
		r := newSwarmRecorder(test.swarmSize)
		if test.hasClient {
			r.StartDownload(Download{Blob: index.Blob{Key: 500, Size: 1}, Demand: Demand{Client: 1}})
		}
		r.receive(&sessionpb.Message{RelayKeys: []uint64{uint64(missingBlob.Key)}})
		if actual := len(r.cachedKeys) > 0; actual != test.expected {
			t.Errorf("%+v: actual acceptance %v", test, actual)
		}
	}
}

func TestCacheTakesARareBlobFromPeersAloneAndNothingOfACommonOne(t *testing.T) {
	endErrors := map[int]error{0: nil, targetSourceCount - 1: nil, targetSourceCount: ErrRelayIdle}
	for holderCount, expected := range endErrors {
		r := newSwarmRecorder(minCachingSwarmSize)
		r.start(Download{Blob: missingBlob, HasPieceHashes: true, Relay: true},
			discovery.FileReply{HolderCount: holderCount, OriginAccess: true})
		for range 10 {
			r.advanceBy(activeMaintenanceInterval)
			r.receive(newCompleteOffer(missingBlob, 1024))
			r.deliverAccepted()
		}
		if !slices.Equal(r.endErrors, []error{expected}) || len(r.requests)+len(r.dialedServers) > 0 {
			t.Errorf("%d holders: expected the end %v and no server, actual %v, %d requests and %d dials",
				holderCount, expected, r.endErrors, len(r.requests), len(r.dialedServers))
		}
	}
}

func TestRelayAsksTheTrackerAgainBeforeItCaches(t *testing.T) {
	r := newSwarmRecorder(minCachingSwarmSize)
	r.startRelay(1, 0)
	r.advanceBy(startBatchDelay)
	r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: missingBlob.Key, DownloaderCount: 1}}})
	r.advanceBy(time.Second)
	r.announces = nil
	r.receive(&sessionpb.Message{UnsubscribedKeys: []uint64{uint64(missingBlob.Key)}})
	r.advanceBy(time.Second)
	r.receive(newCompleteOffer(missingBlob, 1024))
	if len(r.announces) == 0 || r.downlink.inboundBytes >= index.MinPieceSize {
		t.Errorf("expected an announce and no accepted piece before its reply, actual %d announces and %d bytes",
			len(r.announces), r.downlink.inboundBytes)
	}
}

func TestWaitForAPackageThatMayOnlyBeCachedKeepsTheStrictFloor(t *testing.T) {
	for _, test := range []struct {
		swarmSize, holderCount int
		expectsRequest         bool
	}{
		{minCachingSwarmSize, maxCachedHolderCount, true},
		{minCachingSwarmSize, maxCachedHolderCount + 1, false},
		{minCachingSwarmSize - 1, minCommonHolderCount, false},
	} {
		r := newSwarmRecorder(test.swarmSize)
		r.start(Download{Blob: missingBlob, Demand: Demand{Client: 1}},
			discovery.FileReply{HolderCount: test.holderCount})
		r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}})
		if actual := len(r.requests) > 0; actual != test.expectsRequest {
			t.Errorf("%+v: actual mirror request %v", test, actual)
		}
	}
}

// addDownloadingNeighbors adds neighborCount neighbors that subscribe to the blob with key.
func (r *recorder) addDownloadingNeighbors(neighborCount int, key index.BlobKey) {
	for id := range discovery.PeerID(neighborCount) {
		r.AddNeighbor(100+id, RemoteNeighbor)
		r.HandleMessage(100+id, &sessionpb.Message{SubscribedKeys: []uint64{uint64(key)}})
	}
}

func TestBusySwarmCachesNothing(t *testing.T) {
	for downloaderCount, expected := range map[int]bool{minRelayFanOut - 1: true, minRelayFanOut: false} {
		r := newSwarmRecorder(minCachingSwarmSize)
		r.addDownloadingNeighbors(downloaderCount, 500)
		r.start(Download{Blob: missingBlob}, discovery.FileReply{})
		r.StopDownload(missingBlob.Key, true)
		r.start(Download{Blob: seededBlob, Relay: true}, discovery.FileReply{HolderCount: 1})
		r.advanceBy(time.Second)
		hasRequest, continuesRelay := len(r.listCacheRequestReceivers()) > 0, len(r.endErrors) == 0
		if hasRequest != expected || continuesRelay != expected {
			t.Errorf("%d downloaders: expected caching %v, actual request %v and relay %v",
				downloaderCount, expected, hasRequest, continuesRelay)
		}
	}
}
