package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

func (r *recorder) countOriginRequests() (requestCount int) {
	for _, request := range r.requests {
		if request.FromOrigin {
			requestCount++
		}
	}
	return requestCount
}

func TestMirrorsDeliverIndexesOfASilentOrigin(t *testing.T) {
	r := newRecorder()
	startIndex := func(key index.BlobKey) {
		blob := index.Blob{Key: key, Size: maxIndexUpdateSize}
		r.start(Download{Blob: blob, IsIndex: true, Demand: Demand{Client: 1}},
			discovery.FileReply{LeaseBytes: maxIndexUpdateSize})
	}
	// Two requests fill the window.
	startIndex(500)
	startIndex(600)
	if actual := r.countOriginRequests(); actual != 2 || len(r.requests) != 2 {
		t.Fatalf("expected only 2 requests to the origin, actual %d of %d", actual, len(r.requests))
	}
	r.requests = nil
	r.advanceBy(minStallTime + activeMaintenanceInterval)
	startIndex(700)
	for len(r.requests) > 0 && r.countOriginRequests() == 0 {
		r.deliverRequest()
	}
	if !slices.Equal(r.endErrors, make([]error, 3)) {
		t.Errorf("expected 3 downloads from the mirrors, actual results %v", r.endErrors)
	}
}

func TestSlowOriginDeliversAnIndexThatMirrorsLack(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: index.Blob{Key: 500, Size: 55}, IsIndex: true}, discovery.FileReply{LeaseBytes: 55})
	r.advanceBy(indexMirrorDelay + activeMaintenanceInterval)
	if len(r.requests) != 2 || r.requests[1].FromOrigin {
		t.Fatalf("expected a request to the origin and one to the mirrors, actual %d requests", len(r.requests))
	}
	r.HandleServerResult(r.requests[1], ServerNotFound)
	r.advanceBy(5 * time.Second)
	r.deliverRequest()
	if len(r.requests) != 1 || !slices.Equal(r.endErrors, []error{nil}) {
		t.Errorf("expected success without another request, actual %v and %d", r.endErrors, len(r.requests)-1)
	}
}
