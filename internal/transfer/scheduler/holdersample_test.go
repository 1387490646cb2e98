package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
)

const sampledSwarmSize = 1000

// newSampleRecorder returns a node with 8 neighbors and an idle mirror, in a swarm of sampledSwarmSize.
func newSampleRecorder() *recorder {
	r := newRecorder()
	r.SetMirrorPolicy(MirrorPolicy{Rates: []int64{0}})
	r.HandleReply(discovery.Reply{SwarmSize: sampledSwarmSize})
	for offset := range discovery.PeerID(7) {
		r.AddNeighbor(neighborID+1+offset, RemoteNeighbor)
	}
	return r
}

func TestOfferOfANeighborMakesAFileCommonOnlyWithoutCompleteCounts(t *testing.T) {
	replyWithOneHolder := func(r *recorder, swarmSize int) {
		r.HandleReply(discovery.Reply{
			SwarmSize: swarmSize, Files: []discovery.FileReply{{Key: missingBlob.Key, HolderCount: 1}},
			Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes, IsStanding: true},
		})
	}
	for name, test := range map[string]struct {
		playTracker         func(*recorder)
		expectsSpareRequest bool
	}{
		"working":    {func(r *recorder) { replyWithOneHolder(r, sampledSwarmSize) }, true},
		"recovering": {func(r *recorder) { replyWithOneHolder(r, sampledSwarmSize/10) }, false},
		"silent":     {func(*recorder) {}, false},
		"down":       {func(r *recorder) { r.SetTrackerConnected(false) }, false},
		"down after its reply": {func(r *recorder) {
			replyWithOneHolder(r, sampledSwarmSize)
			r.SetTrackerConnected(false)
		}, true},
	} {
		for _, isOffered := range []bool{true, false} {
			r := newSampleRecorder()
			r.StartDownload(Download{Blob: missingBlob, Demand: Demand{Client: 1}})
			r.advanceBy(10 * time.Millisecond)
			test.playTracker(r)
			if isOffered {
				r.receive(newCompleteOffer(missingBlob, 16))
			}
			r.advanceBy(baseSlack + 2*activeMaintenanceInterval)
			if expected := test.expectsSpareRequest || !isOffered; (len(r.requests) > 0) != expected {
				t.Errorf("%s tracker, offer %t: expected a request %t, actual %d",
					name, isOffered, expected, len(r.requests))
			}
		}
	}
}

func TestSilentTrackerLeadsOnlyAClientToAnUnratedMirror(t *testing.T) {
	for _, test := range []struct {
		client         uint64
		mirrorRate     int64
		expectsRequest bool
	}{{1, 0, true}, {1, 1e6, false}, {0, 0, false}} {
		r := newRecorder()
		r.SetMirrorPolicy(MirrorPolicy{Rates: []int64{test.mirrorRate}})
		r.StartDownload(Download{Blob: missingBlob, Demand: Demand{Client: test.client}})
		r.advanceBy(10 * time.Millisecond)
		r.SetTime(r.now + time.Second) // The process pauses.
		r.advanceBy(trackerSilenceTime - activeMaintenanceInterval)
		earlyCount := len(r.requests)
		r.advanceBy(2 * activeMaintenanceInterval)
		if earlyCount > 0 || (len(r.requests) > 0) != test.expectsRequest {
			t.Errorf("%+v: actual %d requests before trackerSilenceTime, and %d after",
				test, earlyCount, len(r.requests))
		}
	}
}

func TestSwarmThatHasShrunkCountsAsCompleteAfterTheRecoveryTime(t *testing.T) {
	r := newSampleRecorder()
	for range maxRecoveryTime/time.Second + 1 {
		r.HandleReply(discovery.Reply{SwarmSize: sampledSwarmSize / 2})
		r.advanceBy(time.Second)
	}
	if !r.hasCompleteCounts() || r.estimateSwarmSize() != sampledSwarmSize/2 {
		t.Errorf("expected complete counts and size %d, actual %t and %d",
			sampledSwarmSize/2, r.hasCompleteCounts(), r.estimateSwarmSize())
	}
}

func TestSmallerSwarmMakesCountsIncompleteOnlyOnANewConnection(t *testing.T) {
	reportSize := func(r *recorder) { r.HandleReply(discovery.Reply{SwarmSize: sampledSwarmSize / 2}) }
	connectTracker := func(r *recorder) { r.SetTrackerConnected(true) }
	pauseMinute := func(r *recorder) { r.advanceBy(time.Minute) }
	for name, test := range map[string]struct {
		events          []func(*recorder)
		expectsComplete bool
	}{
		"old connection":           {[]func(*recorder){reportSize}, true},
		"unrelated new connection": {[]func(*recorder){reportSize, pauseMinute, connectTracker}, true},
		"report, then connection":  {[]func(*recorder){reportSize, connectTracker}, false},
		"connection, then report":  {[]func(*recorder){connectTracker, reportSize}, false},
	} {
		r := newSampleRecorder()
		pauseMinute(r)
		for _, playEvent := range test.events {
			playEvent(r)
			r.advanceBy(time.Second)
		}
		if actual := r.hasCompleteCounts(); actual != test.expectsComplete {
			t.Errorf("%s: complete counts: expected %t, actual %t", name, test.expectsComplete, actual)
		}
	}
}
