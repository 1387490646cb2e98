package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

func TestRangeOfADelegateThatLeavesIsFetchedBeforeTheFallbackDeadline(t *testing.T) {
	blob := index.Blob{Key: 500, Size: 200 * index.MinPieceSize}
	keys := []uint64{uint64(blob.Key)}
	for name, leave := range map[string]func(*recorder){
		"disconnect": func(r *recorder) { r.RemoveNeighbor(neighborID) },
		"cancel":     func(r *recorder) { r.receive(&sessionpb.Message{UnsubscribedKeys: keys}) },
		"disconnect with the range in flight": func(r *recorder) {
			r.receive(&sessionpb.Message{
				Progress: []*sessionpb.Progress{
					{Key: keys[0], Excluded: &sessionpb.PieceSet{ByteOffset: 24, Bitmap: []byte{0xff}}},
				},
			})
			r.RemoveNeighbor(neighborID)
		},
	} {
		r := newRecorder()
		r.StartDownload(Download{Blob: blob})
		r.receive(&sessionpb.Message{SubscribedKeys: keys})
		r.HandleReply(discovery.Reply{
			Files: []discovery.FileReply{{Key: blob.Key, LeaseBytes: blob.Size, DownloaderCount: 1}},
		})
		r.advanceBy(10 * time.Millisecond)
		r.deliverRequest()
		r.advanceBy(time.Second)
		if l := &r.downloads.get(blob.Key).lease; len(l.delegations) == 0 || l.pieces.Test(199) {
			t.Fatalf("%s: expected a delegation of the last piece, actual %+v", name, l.delegations)
		}
		leave(r)
		r.advanceBy(2 * activeMaintenanceInterval)
		for len(r.requests) > 0 {
			request := r.requests[0]
			r.requests = r.requests[1:]
			r.HandleServerResult(request, ServerDelivered)
		}
		if remainingBytes := r.RemainingBytes(); remainingBytes != 0 {
			t.Errorf("%s: remaining bytes: expected 0, actual %d", name, remainingBytes)
		}
	}
}

func TestRenewalOfALeaseIsNoSupplementOnceTheBlobHasAHolder(t *testing.T) {
	blob := index.Blob{Key: 500, Size: 200 * index.MinPieceSize}
	r := newRecorder()
	r.start(Download{Blob: blob}, discovery.FileReply{LeaseBytes: blob.Size})
	r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: blob.Key, LeaseBytes: blob.Size, HolderCount: 1}}})
	if actual := r.downloads.get(blob.Key).lease.supplementBytes; actual != 0 {
		t.Errorf("supplement bytes: expected 0, actual %d", actual)
	}
}

func TestSupplementOfALargeRareFileAlsoUsesTheOriginsSession(t *testing.T) {
	blob := index.Blob{Key: 500, Size: 8 * largeBlobSize}
	for holderCount, expected := range map[int]bool{1: true, minCommonHolderCount: false} {
		r := newRecorder()
		r.start(Download{Blob: blob}, discovery.FileReply{LeaseBytes: largeBlobSize, HolderCount: holderCount})
		if actual := len(r.dialedServers) > 0; actual != expected {
			t.Errorf("%d holders: expected a session with the origin %v, actual %v", holderCount, expected, actual)
		}
	}
}

func TestSupplementTakesResendsButNoFirstCopiesThatItCannotForward(t *testing.T) {
	blob := index.Blob{Key: 500, Size: 8 * largeBlobSize}
	for _, isFirstCopy := range []bool{false, true} {
		r := newRecorder()
		r.start(Download{Blob: blob}, discovery.FileReply{})
		r.receive(&sessionpb.Message{SubscribedKeys: []uint64{uint64(blob.Key)}})
		d := r.downloads.get(blob.Key)
		d.lease.supplementBytes = largeBlobSize
		expectedCount, actualCount := largeBlobSize/blob.PieceSize(), 0
		if isFirstCopy {
			expectedCount = minFirstCopyBacklog / blob.PieceSize()
		}
		for actualCount < largeBlobSize/blob.PieceSize() &&
			r.admitOriginPiece(d, actualCount, acceptBudget{hasPieceSet: isFirstCopy}) {
			actualCount++
		}
		if actualCount != expectedCount {
			t.Errorf("isFirstCopy %v: expected %d admitted pieces, actual %d", isFirstCopy, expectedCount, actualCount)
		}
	}
}
