package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

// startLeased starts blobCount leased downloads of one piece each, with keys from firstKey.
func (r *recorder) startLeased(firstKey index.BlobKey, blobCount int, client uint64) {
	for offset := range index.BlobKey(blobCount) {
		blob := index.Blob{Key: firstKey + offset, Size: 1000}
		r.start(Download{Blob: blob, Demand: Demand{Client: client, Position: uint64(offset)}},
			discovery.FileReply{LeaseBytes: 1000})
	}
}

// deliverRequest completes the oldest recorded server request and returns it.
func (r *recorder) deliverRequest() *ServerRequest {
	request := r.requests[0]
	r.requests = r.requests[1:]
	for offset := range request.PieceCount {
		r.HandleServerPiece(request, request.FirstPiece+offset)
	}
	r.HandleServerResult(request, ServerDelivered)
	return request
}

func TestStoppedDownloadsLeaveNoResources(t *testing.T) {
	r := newRecorder()
	r.startLeased(500, 60, 1)
	for offset := range index.BlobKey(60) {
		r.ReservePieces(500+offset, 0, int(offset%2))
		r.StopDownload(500+offset, false)
	}
	if actual := r.CountResources(); actual != (Resources{}) || r.RemainingBytes() != 0 {
		t.Errorf("expected no resources, actual %+v and %d remaining bytes", actual, r.RemainingBytes())
	}
}

func TestServerRequestsFollowEachClientsOrderAndAlternateBetweenClients(t *testing.T) {
	r := newRecorder()
	r.startLeased(1000, 60, 0)
	r.startLeased(2000, 30, 1)
	r.startLeased(3000, 1, 2)
	var actual []index.BlobKey
	for range 4 {
		r.deliverRequest()
		actual = append(actual, r.requests[len(r.requests)-1].Key)
	}
	if expected := []index.BlobKey{2000, 3000, 2001, 2002}; !slices.Equal(actual, expected) {
		t.Errorf("expected requests for %v, actual %v", expected, actual)
	}
}

func TestOriginSessionCompetesOnlyWithASilentServer(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		r := newRecorder()
		r.start(Download{Blob: missingBlob}, discovery.FileReply{LeaseBytes: missingBlob.Size})
		for pieceIndex := range 2 {
			r.advanceBy(2 * time.Second)
			if !isSilent {
				r.HandleServerPiece(r.requests[0], pieceIndex)
			}
		}
		if actual := len(r.dialedServers) > 0; actual != isSilent {
			t.Errorf("isSilent %v: actual origin connection %v", isSilent, actual)
		}
	}
}

func TestOnlyASmallIndexSkipsTheMirrors(t *testing.T) {
	r := newRecorder()
	r.StartDownload(Download{Blob: index.Blob{Key: 500, Size: 1}, IsIndex: true})
	r.StartDownload(Download{Blob: index.Blob{Key: 501, Size: 1}})
	r.StartDownload(Download{Blob: index.Blob{Key: 502, Size: 8e6}, IsIndex: true})
	r.advanceBy(10 * time.Millisecond)
	for _, request := range r.announces[0].Requests {
		if expected := request.Key == 500; request.MirrorMiss != expected {
			t.Errorf("key %d: expected mirror miss %v, actual %v", request.Key, expected, request.MirrorMiss)
		}
	}
}

func TestSpareCapacityNeedsAClientAndAGrant(t *testing.T) {
	for _, test := range []struct {
		client        uint64
		grant         discovery.SpareGrant
		expectedCount int
	}{
		{1, discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}, missingBlob.PieceCount()},
		{1, discovery.SpareGrant{Bytes: 10*index.MinPieceSize - 1}, 10},
		{1, discovery.SpareGrant{IsRefused: true}, 0},
		{0, discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}, 0},
	} {
		r := newRecorder()
		r.start(Download{Blob: missingBlob, Demand: Demand{Client: test.client}}, discovery.FileReply{HolderCount: 1})
		r.HandleReply(discovery.Reply{Spare: &test.grant})
		actual := 0
		for len(r.requests) > 0 {
			actual += r.deliverRequest().PieceCount
		}
		if actual != test.expectedCount {
			t.Errorf("%+v: actual piece count %d", test, actual)
		}
	}
}

func TestFailureOfASpareRequestDoesNotLeadToTheOrigin(t *testing.T) {
	for _, result := range []ServerResult{ServerBusy, ServerFailed, ServerNotFound} {
		r := newRecorder()
		r.start(Download{Blob: missingBlob, Demand: Demand{Client: 1}}, discovery.FileReply{HolderCount: 1})
		r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}})
		r.HandleServerResult(r.requests[0], result)
		r.advanceBy(1500 * time.Millisecond)
		if len(r.dialedServers) > 0 || r.requests[len(r.requests)-1].FromOrigin {
			t.Errorf("result %d: expected no use of the origin", result)
		}
	}
}

func TestReservedPiecesAreRequestedOnlyAfterTheirRelease(t *testing.T) {
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob})
	r.ReservePieces(missingBlob.Key, 0, missingBlob.PieceCount())
	r.advanceBy(2 * time.Minute)
	if len(r.requests)+len(r.announces)+len(r.messages) > 0 {
		t.Fatalf("expected no effect of a reserved download, actual %v, %v and %v", r.requests, r.announces, r.messages)
	}
	for _, endIndex := range []int{10, 20} {
		r.ReleasePieces(missingBlob.Key, 0, endIndex)
		r.advanceBy(10 * time.Millisecond)
		r.HandleReply(discovery.Reply{
			Files: []discovery.FileReply{{Key: missingBlob.Key, LeaseBytes: missingBlob.Size}},
		})
		actual := 0
		for len(r.requests) > 0 {
			actual += r.deliverRequest().PieceCount
		}
		if actual != 10 {
			t.Errorf("release up to piece %d: expected 10 requested pieces, actual %d", endIndex, actual)
		}
	}
	r.HandleLocalPiece(missingBlob.Key, 20)
	if !slices.Equal(r.endErrors, []error{nil}) {
		t.Errorf("expected one successful end, actual %v", r.endErrors)
	}
}

func TestFailedHolePunchesAreReportedToTheTracker(t *testing.T) {
	for hasSuccess, expected := range map[bool]discovery.PunchOutcome{
		true: discovery.PunchesSucceed, false: discovery.PunchesFail,
	} {
		r := newRecorder()
		r.start(Download{Blob: missingBlob}, discovery.FileReply{HolderCount: 5})
		r.AddContacts([]discovery.Contact{{ID: 10}, {ID: 11}, {ID: 12}, {ID: 13}, {ID: 14}})
		if hasSuccess {
			r.AddNeighbor(12, RemoteNeighbor)
		}
		r.advanceBy(4 * time.Second)
		if actual := r.announces[len(r.announces)-1].Punches; actual != expected {
			t.Errorf("hasSuccess %v: expected outcome %d, actual %d", hasSuccess, expected, actual)
		}
	}
}

func TestStarvedReaderUsesHTTPAlthoughTheOriginSessionDeliversOtherBlobs(t *testing.T) {
	other := index.Blob{Key: 500, Size: 2000 * index.MinPieceSize}
	r := newRecorder()
	r.AddContentServerSession(neighborID, 0)
	for _, blob := range []index.Blob{missingBlob, other} {
		r.start(Download{Blob: blob, HasPieceHashes: true}, discovery.FileReply{DownloaderCount: 3, OriginAccess: true})
	}
	r.Prioritize(missingBlob.Key, 0)
	for range 47 {
		r.receive(newCompleteOffer(other, 128))
		r.deliverAccepted()
		r.advanceBy(time.Second)
	}
	r.HandleServerResult(r.requests[0], ServerNotFound)
	if last := r.requests[len(r.requests)-1]; !last.FromOrigin || last.Key != missingBlob.Key || last.FirstPiece != 0 {
		t.Errorf("expected a request to the origin for the reader's piece, actual %+v", last)
	}
}

func TestNewPeerRequestsEachAwaitedIndexAtOnceAndWhole(t *testing.T) {
	r := newRecorder()
	snapshot := index.Blob{Key: 100, Size: 400e3}
	packages := index.Blob{Key: 500, Size: 1e6}
	release := index.Blob{Key: 900, Size: 600}
	for _, blob := range []index.Blob{snapshot, packages, release} {
		r.start(Download{Blob: blob, IsIndex: true, Demand: Demand{Client: 1}}, discovery.FileReply{HolderCount: 1})
		r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}})
		var pieceCounts []int
		for _, request := range r.requests {
			if request.Key == blob.Key && request.UsesSpareCapacity {
				pieceCounts = append(pieceCounts, request.PieceCount)
			}
		}
		if len(pieceCounts) != 1 || pieceCounts[0] != blob.PieceCount() {
			t.Fatalf("key %d: expected one request of %d pieces, actual %v", blob.Key, blob.PieceCount(), pieceCounts)
		}
		if blob == snapshot {
			r.deliverRequest()
		}
	}
}

func TestOtherDeliveriesDoNotPostponeTheFallbackFromBusyMirrors(t *testing.T) {
	other := index.Blob{Key: 500, Size: 2000 * index.MinPieceSize}
	r := newRecorder()
	r.start(Download{Blob: other, HasPieceHashes: true}, discovery.FileReply{HolderCount: 1})
	r.start(Download{Blob: missingBlob}, discovery.FileReply{LeaseBytes: missingBlob.Size})
	for range 12 {
		r.receive(newCompleteOffer(other, 128))
		r.deliverAccepted()
		r.advanceBy(time.Second)
		if request := r.requests[len(r.requests)-1]; !request.FromOrigin {
			r.HandleServerResult(request, ServerBusy)
		}
		r.advanceBy(activeMaintenanceInterval)
	}
	if !slices.ContainsFunc(r.requests, func(request *ServerRequest) bool { return request.FromOrigin }) {
		t.Error("expected a request to the origin within 14 s, actual none")
	}
}

func TestOtherDownloadsDoNotDelayTheEndOfABlobThatNobodyHas(t *testing.T) {
	const originID = 3
	other := index.Blob{Key: 500, Size: 2000 * index.MinPieceSize}
	r := newRecorder()
	r.AddContentServerSession(originID, 0)
	r.start(Download{Blob: other, HasPieceHashes: true}, discovery.FileReply{HolderCount: 1})
	r.start(Download{Blob: missingBlob}, discovery.FileReply{DownloaderCount: 1, OriginAccess: true})
	for end := r.now + maxFallbackDelay + serverRetryInterval; r.now < end; r.advanceBy(activeMaintenanceInterval) {
		r.HandleMessage(originID, &sessionpb.Message{MissingKeys: []uint64{uint64(missingBlob.Key)}})
		r.receive(newCompleteOffer(other, 16))
		for _, inbound := range slices.Clone(r.neighbors.get(neighborID).inbound) {
			r.HandlePiece(neighborID, inbound.key, inbound.pieceIndex, true)
		}
		for ; len(r.requests) > 0; r.requests = r.requests[1:] {
			if r.requests[0].Key == missingBlob.Key {
				r.HandleServerResult(r.requests[0], ServerNotFound)
			}
		}
	}
	if !slices.Equal(r.endErrors, []error{ErrUnavailable}) {
		t.Errorf("expected one end with %v, actual %v", ErrUnavailable, r.endErrors)
	}
}

func TestBlobThatNoServerHasEndsAsUnreachableWithoutATrackerReply(t *testing.T) {
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob})
	r.HandleContentServerFailure(0)
	for end := r.now + 2*maxFallbackDelay; r.now < end; r.advanceBy(activeMaintenanceInterval) {
		for ; len(r.requests) > 0; r.requests = r.requests[1:] {
			r.HandleServerResult(r.requests[0], ServerNotFound)
		}
	}
	if !slices.Equal(r.endErrors, []error{ErrUnreachable}) {
		t.Errorf("expected one end with %v, actual %v", ErrUnreachable, r.endErrors)
	}
}

func TestStallNamesASilentRetryAfterAServerFailure(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: missingBlob}, discovery.FileReply{LeaseBytes: missingBlob.Size})
	r.HandleContentServerFailure(0)
	for requestIndex := range 2 {
		r.HandleServerResult(r.requests[requestIndex], ServerFailed)
	}
	for _, expected := range []StallCause{StallServersFail, StallServersSilent} {
		if actual := r.ListStalls(0); len(actual) != 1 || actual[0].Cause != expected {
			t.Errorf("expected one stall with cause %s, actual %+v", expected, actual)
		}
		for end := r.now + 2*stallThreshold; r.now < end; {
			r.advanceBy(activeMaintenanceInterval)
		}
	}
}

func TestDownloadsOfOneClientFailConcurrently(t *testing.T) {
	const blobCount = 12
	r := newRecorder()
	r.HandleContentServerFailure(0)
	for offset := range index.BlobKey(blobCount) {
		blob := index.Blob{Key: 500 + offset, Size: 60_000}
		r.start(Download{Blob: blob, Demand: Demand{Client: 1, Position: uint64(offset)}},
			discovery.FileReply{LeaseBytes: blob.Size})
	}
	// The latest request hangs until its timeout. The servers' backoff fails the others at once.
	r.advanceBy(maxFallbackDelay)
	for end := r.now + 2*unreachableTimeout; r.now < end; r.advanceBy(100 * time.Millisecond) {
		for len(r.requests) > 1 || len(r.requests) == 1 && r.now-r.requests[0].sentAt >= maxFallbackDelay {
			request := r.requests[0]
			r.requests = r.requests[1:]
			r.HandleServerResult(request, ServerFailed)
		}
	}
	if actual := len(r.endErrors); actual < blobCount-1 {
		t.Errorf("failed downloads: expected at least %d, actual %d", blobCount-1, actual)
	}
}

func TestQueuedDownloadsFailOnlyIfNoServerAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		mirrorResult  ServerResult
		receivesBytes bool
		holderCount   int
		expectedCount int
	}{
		"no answer":        {mirrorResult: ServerFailed, expectedCount: 2},
		"mirror answers":   {mirrorResult: ServerNotFound, expectedCount: 1},
		"bytes arrive":     {mirrorResult: ServerFailed, receivesBytes: true, expectedCount: 1},
		"blob has holders": {mirrorResult: ServerFailed, holderCount: 1, expectedCount: 1},
	} {
		r := newRecorder()
		r.HandleContentServerFailure(0)
		r.startLeased(500, 1, 1)
		r.start(Download{Blob: missingBlob}, discovery.FileReply{HolderCount: test.holderCount})
		for end := r.now + 2*unreachableTimeout; r.now < end; r.advanceBy(100 * time.Millisecond) {
			if test.receivesBytes {
				r.HandleServerBytes()
			}
			for ; len(r.requests) > 0; r.requests = r.requests[1:] {
				if request := r.requests[0]; request.Key == 500 && request.FromOrigin {
					r.HandleServerResult(request, ServerFailed)
				} else if request.Key == 500 {
					r.HandleServerResult(request, test.mirrorResult)
				}
			}
		}
		if actual := len(r.endErrors); actual != test.expectedCount {
			t.Errorf("%s: expected %d failed downloads, actual %d", name, test.expectedCount, actual)
		}
	}
}

func TestExcludedOriginLacksABlobOnlyIfItsSessionSaysSo(t *testing.T) {
	for name, test := range map[string]struct {
		mirrorResult      ServerResult
		isMissingAtOrigin bool
		expectedErr       error
		expectsTimeout    bool
	}{
		"no session":               {ServerNotFound, false, ErrUnreachable, true},
		"no session, http mirror":  {ServerExcluded, false, ErrUnreachable, false},
		"missing key":              {ServerNotFound, true, ErrUnavailable, false},
		"missing key, http mirror": {ServerExcluded, true, ErrUnavailable, false},
	} {
		r := newRecorder()
		r.start(Download{Blob: missingBlob}, discovery.FileReply{LeaseBytes: missingBlob.Size})
		r.HandleContentServerFailure(0)
		r.downloads.get(missingBlob.Key).servers.isMissingAtOrigin = test.isMissingAtOrigin
		startedAt := r.now
		for ; len(r.endErrors) == 0 && r.now-startedAt < 2*unreachableTimeout; r.advanceBy(activeMaintenanceInterval) {
			for ; len(r.requests) > 0; r.requests = r.requests[1:] {
				if request := r.requests[0]; request.FromOrigin {
					r.RequireOriginSession(request)
					r.HandleServerResult(request, ServerExcluded)
				} else {
					r.HandleServerResult(request, test.mirrorResult)
				}
			}
		}
		hasTimedOut := r.now-startedAt >= unreachableTimeout
		if !slices.Equal(r.endErrors, []error{test.expectedErr}) || hasTimedOut != test.expectsTimeout {
			t.Errorf("%s: expected %v with timeout %t, actual %v after %v",
				name, test.expectedErr, test.expectsTimeout, r.endErrors, r.now-startedAt)
		}
	}
}

func TestOtherDownloadersExtendNoWaitForAFileThatTheOriginLacks(t *testing.T) {
	for result, expectsEnd := range map[ServerResult]bool{ServerPending: true, ServerBusy: false} {
		r := newRecorder()
		r.start(Download{Blob: missingBlob}, discovery.FileReply{LeaseBytes: missingBlob.Size, DownloaderCount: 1})
		r.HandleContentServerFailure(0)
		for end := r.now + 2*unreachableTimeout; r.now < end; r.advanceBy(activeMaintenanceInterval) {
			for ; len(r.requests) > 0; r.requests = r.requests[1:] {
				if request := r.requests[0]; request.FromOrigin {
					r.HandleServerResult(request, result)
				} else {
					r.HandleServerResult(request, ServerNotFound)
				}
			}
		}
		if hasEnded := slices.Equal(r.endErrors, []error{ErrUnreachable}); hasEnded != expectsEnd {
			t.Errorf("result %d: expected an end: %t, actual errors %v", result, expectsEnd, r.endErrors)
		}
	}
}

func TestOtherDownloadsExtendTheTimeoutOnlyIfASourceMayHaveTheBlob(t *testing.T) {
	other := index.Blob{Key: 500, Size: 4000 * index.MinPieceSize}
	for _, test := range []struct {
		originResult, mirrorResult   ServerResult
		holderCount, downloaderCount int
		expectsEnd                   bool
	}{
		{ServerPending, ServerNotFound, 0, 0, true},
		{ServerPending, ServerNotFound, 0, 1, true},
		{ServerPending, ServerNotFound, 1, 0, false},
		{ServerPending, ServerBusy, 0, 0, false},
		{ServerBusy, ServerNotFound, 0, 0, false},
	} {
		r := newRecorder()
		r.start(Download{Blob: other, HasPieceHashes: true}, discovery.FileReply{HolderCount: 1})
		r.start(Download{Blob: missingBlob}, discovery.FileReply{
			LeaseBytes: missingBlob.Size, HolderCount: test.holderCount, DownloaderCount: test.downloaderCount,
		})
		r.HandleContentServerFailure(0)
		for end := r.now + 2*unreachableTimeout; r.now < end; r.advanceBy(activeMaintenanceInterval) {
			r.receive(newCompleteOffer(other, 2))
			for _, inbound := range slices.Clone(r.neighbors.get(neighborID).inbound) {
				r.HandlePiece(neighborID, inbound.key, inbound.pieceIndex, true)
			}
			for ; len(r.requests) > 0; r.requests = r.requests[1:] {
				if request := r.requests[0]; request.FromOrigin {
					r.HandleServerResult(request, test.originResult)
				} else {
					r.HandleServerResult(request, test.mirrorResult)
				}
			}
		}
		if hasEnded := len(r.endErrors) > 0; hasEnded != test.expectsEnd {
			t.Errorf("%+v: actual errors %v", test, r.endErrors)
		}
	}
}
