package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

func TestServerThatSendsLessThanAPieceIsNotSilent(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: missingBlob}, discovery.FileReply{LeaseBytes: missingBlob.Size})
	requestCount := len(r.requests)
	for range 8 {
		r.HandleServerBytes()
		r.advanceBy(500 * time.Millisecond)
	}
	if len(r.requests) != requestCount {
		t.Errorf("requests: expected %d, actual %d", requestCount, len(r.requests))
	}
}

func TestPiecesOfAnOvertakenServerRequestAreReleased(t *testing.T) {
	r, blob := newRecorder(), index.Blob{Key: 500, Size: 1 << 30}
	r.start(Download{Blob: blob}, discovery.FileReply{LeaseBytes: index.MaxPieceSize})
	request := r.requests[0]
	for receivedCount := 1; receivedCount <= 64; receivedCount++ {
		r.HandleLocalPiece(blob.Key, (request.FirstPiece+receivedCount)%blob.PieceCount())
		request.releaseIfOvertaken()
		isReleased := !request.download.excluded.Test(uint(request.FirstPiece))
		if expected := receivedCount == 64; isReleased != expected {
			t.Fatalf("after %d other pieces: expected release %t, actual %t", receivedCount, expected, isReleased)
		}
	}
}
