package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

var fallbackBlob = index.Blob{Key: 1000, Size: 600 * index.MinPieceSize}

// startFallback returns a node whose download of fallbackBlob has sent its first request to the mirrors.
func startFallback(id discovery.PeerID, demand Demand, swarmSize int) *recorder {
	r := newRecorder()
	r.ID = id
	r.SetContentServers([]ContentServerID{1, 2, 3})
	r.HandleReply(discovery.Reply{SwarmSize: swarmSize})
	r.start(Download{Blob: fallbackBlob, Demand: demand}, discovery.FileReply{HolderCount: 9, DownloaderCount: 9})
	for len(r.requests) == 0 {
		r.advanceBy(activeMaintenanceInterval)
	}
	return r
}

// failRequests ends the open requests with result, and returns them.
func (r *recorder) failRequests(result ServerResult) []*ServerRequest {
	requests := r.requests
	r.requests = nil
	for _, request := range requests {
		r.HandleServerResult(request, result)
	}
	return requests
}

// refuseSessions fails the open dials of content servers, and returns their number.
func (r *recorder) refuseSessions() int {
	ids := r.dialedServers
	r.dialedServers = nil
	for _, id := range ids {
		r.HandleContentServerFailure(id)
	}
	return len(ids)
}

func TestSlowOriginCausesNoBypassOfTheMirrors(t *testing.T) {
	r := startFallback(1, Demand{Client: 1}, 0)
	r.failRequests(ServerNotFound)
	for range 3 * mirrorRetryInterval / time.Second {
		r.refuseSessions()
		r.advanceBy(time.Second)
		for requestIndex, request := range slices.Backward(r.requests) {
			if !request.FromOrigin {
				r.requests = slices.Delete(r.requests, requestIndex, requestIndex+1)
				r.HandleServerResult(request, ServerNotFound)
			}
		}
	}
	if len(r.requests) == 0 || r.now < r.servers.bypass.endsAt || r.now < r.servers.bypass.retryAt {
		t.Errorf("expected a request to the origin and no bypass, actual %d and %+v", len(r.requests), r.servers.bypass)
	}
}

func TestFallbackLeavesTheContentServerOnceAMirrorKeepsUp(t *testing.T) {
	for _, test := range []struct {
		latency, duration time.Duration
		keepsAccess       bool
	}{
		{0, 100 * time.Millisecond, false},
		{0, 6 * time.Second, true},
		{2 * time.Second, 6 * time.Second, false},
		{time.Minute, 15 * time.Second, true},
	} {
		r := startFallback(1, Demand{Client: 1}, 0)
		r.failRequests(ServerFailed)
		d := r.downloads.get(fallbackBlob.Key)
		for len(r.requests) == 0 {
			r.advanceBy(activeMaintenanceInterval)
		}
		hadAccess := d.hasOriginAccess()
		r.HandleServerLatency(r.requests[0], test.latency, test.latency)
		r.advanceBy(test.duration)
		if request := r.deliverRequest(); request.FromOrigin || !hadAccess || d.hasOriginAccess() != test.keepsAccess {
			t.Errorf("%+v: expected a mirror's request and earlier access, actual origin %t, access %t and then %t",
				test, request.FromOrigin, hadAccess, d.hasOriginAccess())
		}
	}
}

func TestStalledMirrorsAreAskedAgainOnlyBesideASlowOrigin(t *testing.T) {
	for originDelay, expected := range map[time.Duration]bool{4 * time.Second: true, 200 * time.Millisecond: false} {
		r := startFallback(1, Demand{Client: 1}, 0)
		ignoresStalls := false
		for endTime := r.now + 2*mirrorRetryInterval; r.now < endTime; r.advanceBy(activeMaintenanceInterval) {
			r.refuseSessions()
			if len(r.requests) > 0 && !r.requests[0].FromOrigin {
				request := r.requests[0]
				r.requests, ignoresStalls = r.requests[1:], ignoresStalls || request.IgnoresStalls
				r.HandleServerResult(request, ServerFailed)
			} else if len(r.requests) > 0 {
				r.advanceBy(originDelay)
				r.deliverRequest()
			}
		}
		if ignoresStalls != expected {
			t.Errorf("originDelay %v: IgnoresStalls: expected %t, actual %t", originDelay, expected, ignoresStalls)
		}
	}
}

func TestFallbacksOfOneFileSpreadOverTheContentServers(t *testing.T) {
	const peerCount = 60
	counts := map[ContentServerID]int{}
	for offset := range discovery.PeerID(peerCount) {
		r := startFallback(100+offset, Demand{Client: 1}, 0)
		r.failRequests(ServerNotFound)
		counts[r.dialedServers[0]]++
	}
	if min(counts[1], counts[2], counts[3]) < peerCount/6 {
		t.Errorf("peers by content server: expected at least %d each, actual %v", peerCount/6, counts)
	}
}

func TestLargeSwarmRetriesFailingServersRarelyUnlessAClientWaits(t *testing.T) {
	const duration = 10 * time.Minute
	for _, test := range []struct {
		client             uint64
		swarmSize          int
		minCount, maxCount int
	}{{0, 20_000, 10, 60}, {0, 100, 600, 10_000}, {1, 20_000, 600, 10_000}} {
		r, attemptCount := startFallback(1, Demand{Client: test.client}, test.swarmSize), 0
		for endTime := r.now + duration; r.now < endTime; r.advanceBy(activeMaintenanceInterval) {
			attemptCount += len(r.failRequests(ServerFailed)) + r.refuseSessions()
			if len(r.endErrors) > 0 {
				r.endErrors = nil
				r.StopDownload(fallbackBlob.Key, false)
				r.start(Download{Blob: fallbackBlob, Demand: Demand{Client: test.client}}, discovery.FileReply{})
			}
		}
		if attemptCount < test.minCount || attemptCount > test.maxCount {
			t.Errorf("%+v: requests and dials in %v: actual %d", test, duration, attemptCount)
		}
	}
}
