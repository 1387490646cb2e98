package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

// answerFromDistantMirror refuses the requests to the origin, and ends those to a mirror that answers after
// latency, but not before outageEnd. It returns the number of delivered requests.
func (r *recorder) answerFromDistantMirror(latency, outageEnd time.Duration) (deliveredCount int) {
	const requestTimeout = 10 * time.Second
	for _, request := range slices.Clone(r.requests) {
		age := r.now - request.sentAt
		hasFailed := request.FromOrigin || age >= requestTimeout
		if !hasFailed && (age < latency || r.now < outageEnd) {
			continue
		}
		r.requests = slices.DeleteFunc(r.requests, func(other *ServerRequest) bool { return other == request })
		if hasFailed {
			r.HandleServerResult(request, ServerFailed)
			continue
		}
		r.HandleServerLatency(request, age, 0)
		r.HandleServerPiece(request, request.FirstPiece)
		r.HandleServerResult(request, ServerDelivered)
		deliveredCount++
	}
	return deliveredCount
}

func TestRequestsToADistantMirrorStayParallelAfterAnOutageOfAnyLength(t *testing.T) {
	const fileCount, latency, timeout = 100, 1200 * time.Millisecond, 30 * time.Second
	for outage := time.Duration(0); outage < unreachableTimeout; outage += 2 * time.Second {
		r := newRecorder()
		r.SetContentServers([]ContentServerID{1})
		for position := range uint64(fileCount) {
			blob := index.Blob{Key: index.BlobKey(1000 + position), Size: 8000}
			r.start(Download{Blob: blob, Demand: Demand{Client: 1, Position: position}}, discovery.FileReply{})
		}
		deliveredCount := 0
		for outageEnd := r.now + outage; r.now < outageEnd+timeout; r.advanceBy(50 * time.Millisecond) {
			r.refuseSessions()
			deliveredCount += r.answerFromDistantMirror(latency, outageEnd)
		}
		if deliveredCount != fileCount {
			t.Errorf("outage of %v: files after %v: expected %d, actual %d", outage, timeout, fileCount, deliveredCount)
		}
	}
}

func TestLateMirrorYieldsToTheOriginUnlessThePathIsLong(t *testing.T) {
	for _, test := range []struct {
		latency, maxRoundTrip time.Duration
		expectsOrigin         bool
	}{
		{3 * time.Second, time.Millisecond, true},
		{5 * time.Second, time.Millisecond, true},
		{3 * time.Second, 3 * time.Second, false},
	} {
		r := startFallback(1, Demand{Client: 1}, 0)
		r.advanceBy(test.latency)
		r.HandleServerLatency(r.requests[0], test.latency, test.maxRoundTrip)
		for endTime := r.requests[0].sentAt + maxFallbackDelay + time.Second; r.now < endTime; r.refuseSessions() {
			r.advanceBy(activeMaintenanceInterval)
		}
		actual := slices.ContainsFunc(r.requests, func(request *ServerRequest) bool { return request.FromOrigin })
		if actual != test.expectsOrigin {
			t.Errorf("%+v: request to the origin 1 s after maxFallbackDelay: actual %t", test, actual)
		}
	}
}
