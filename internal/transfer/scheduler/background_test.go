package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/wire/sessionpb"
)

func TestBackgroundDownloadUsesServersOnlyAfterALongStall(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: missingBlob}, discovery.FileReply{HolderCount: 2})
	r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}})
	r.advanceBy(backgroundFallbackDelay)
	for _, announce := range r.announces {
		if slices.ContainsFunc(announce.Requests, func(request discovery.FileRequest) bool { return request.Slow }) {
			t.Errorf("expected no request for a supplement, actual %+v", announce)
		}
	}
	earlyCount := len(r.requests)
	r.advanceBy(maxFallbackDelay)
	if earlyCount > 0 || len(r.requests) == 0 {
		t.Errorf("expected the first server request after %v, actual %d before and %d until %v later",
			backgroundFallbackDelay, earlyCount, len(r.requests), maxFallbackDelay)
	}
}

func TestBackgroundFallbackWithoutATrackerFollowsTheSwarmSize(t *testing.T) {
	for _, test := range []struct {
		swarmSize          int
		demand             Demand
		minDelay, maxDelay time.Duration
	}{
		{100, Demand{}, 0, maxFallbackDelay},
		{200_000, Demand{}, maxRetryWait / 2, maxRetryWait + maxFallbackDelay},
		{2_000_000, Demand{}, maxRetryWait / 2, maxRetryWait + maxFallbackDelay},
		{200_000, Demand{Client: 1}, 0, maxFallbackDelay},
	} {
		r := newRecorder()
		r.HandleReply(discovery.Reply{SwarmSize: test.swarmSize})
		r.SetTrackerConnected(false)
		r.StartDownload(Download{Blob: missingBlob, Stored: &bitset.BitSet{}, Demand: test.demand})
		var delay time.Duration
		for ; len(r.requests) == 0 && delay <= test.maxDelay; delay += time.Second {
			r.advanceBy(time.Second)
		}
		if delay < test.minDelay || delay > test.maxDelay {
			t.Errorf("%+v: delay of the first server request: actual %v", test, delay)
		}
	}
}

func TestClientEndsTheBackgroundClassOfADownload(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: missingBlob}, discovery.FileReply{HolderCount: 2})
	r.advanceBy(maxFallbackDelay)
	r.SetDemand(missingBlob.Key, Demand{Client: 1})
	r.advanceBy(2 * activeMaintenanceInterval)
	var classes []bool
	for _, message := range r.messages {
		for _, progress := range message.Progress {
			classes = append(classes, progress.Background)
		}
	}
	if !slices.Equal(classes, []bool{true, false}) || len(r.requests) == 0 {
		t.Errorf("expected the classes [true false] and a server request, actual %v and %d", classes, len(r.requests))
	}
}

func TestDownloaderDoesNotInheritTheClassOfItsSubscriber(t *testing.T) {
	const clientID = 3
	r := newRecorder()
	r.start(Download{Blob: missingBlob}, discovery.FileReply{HolderCount: 2})
	r.AddNeighbor(clientID, RemoteNeighbor)
	r.HandleMessage(clientID, &sessionpb.Message{SubscribedKeys: []uint64{uint64(missingBlob.Key)}})
	r.advanceBy(2 * activeMaintenanceInterval)
	d := r.downloads.values[0]
	if d.countAwaitingSubscribers() != 1 || !r.reportsBackground(r.neighbors.values[0], d) {
		t.Errorf("expected the background class beside 1 awaiting subscriber, actual %t beside %d",
			r.reportsBackground(r.neighbors.values[0], d), d.countAwaitingSubscribers())
	}
}

func TestWaitingClientPrecedesTheMostUrgentBackgroundDownload(t *testing.T) {
	const clientID = 3
	r := newRecorder()
	r.AddNeighbor(clientID, RemoteNeighbor)
	keys := []uint64{uint64(storedBlob.Key)}
	r.HandleMessage(neighborID, &sessionpb.Message{
		SubscribedKeys: keys, Urgency: encodePriority(maxPriority),
		Progress: []*sessionpb.Progress{{Key: keys[0], Scarcity: encodePriority(maxPackagePriority), Background: true}},
	})
	r.HandleMessage(clientID, &sessionpb.Message{SubscribedKeys: keys, Urgency: encodePriority(time.Second)})
	r.Advance()
	if !slices.Equal(r.receiverIDs, []discovery.PeerID{clientID}) {
		t.Errorf("expected offers only to node %d, actual to %v", clientID, r.receiverIDs)
	}
}
