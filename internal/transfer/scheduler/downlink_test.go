package scheduler

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
)

func TestRejectionsCountOnceForEachAnswer(t *testing.T) {
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob, HasPieceHashes: true})
	r.HandleReply(discovery.Reply{
		Files: []discovery.FileReply{{Key: missingBlob.Key, HolderCount: 9, DownloaderCount: 9}},
	})
	r.advanceBy(time.Second)
	n := r.neighbors.get(neighborID)
	for answerCount := range maxRejections + 1 {
		if r.disconnectReason != nil {
			t.Fatalf("expected a session after %d rejected answers, actual %v", answerCount, r.disconnectReason)
		}
		r.advanceBy(time.Millisecond)
		r.receive(newCompleteOffer(missingBlob, 1024))
		for _, accepted := range slices.Clone(n.inbound) {
			r.HandlePiece(neighborID, accepted.key, accepted.pieceIndex, false)
		}
	}
	if !errors.Is(r.disconnectReason, ErrWithheld) {
		t.Errorf("expected disconnect reason %v, actual %v", ErrWithheld, r.disconnectReason)
	}
}

func TestOneNeighborOwesLittleUntilItHasDelivered(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: storedBlob, HasPieceHashes: true}, discovery.FileReply{HolderCount: 9})
	r.receive(newCompleteOffer(storedBlob, maxCredit>>10))
	firstBytes := r.downlink.inboundBytes
	r.deliverAccepted()
	r.receive(newCompleteOffer(storedBlob, maxCredit>>10))
	if secondBytes := r.downlink.inboundBytes; firstBytes != baseNeighborLimit || secondBytes <= firstBytes {
		t.Errorf("expected %d accepted bytes and then more, actual %d and %d",
			baseNeighborLimit, firstBytes, secondBytes)
	}
}

func TestOnlyTheNearestNeighborExtendsTheInboundTimeout(t *testing.T) {
	const roundTrip = time.Second
	for _, hasNearNeighbor := range []bool{false, true} {
		r := newRecorder()
		r.AddNeighbor(neighborID+1, RemoteNeighbor)
		r.StartDownload(Download{Blob: missingBlob})
		r.advanceBy(activeMaintenanceInterval)
		if hasNearNeighbor {
			r.HandleMessage(neighborID+1, newCompleteOffer(missingBlob, 0))
		}
		r.advanceBy(roundTrip)
		r.receive(newCompleteOffer(missingBlob, 32))
		accepted := &r.neighbors.get(neighborID).inbound[0]
		if r.advanceBy(3 * roundTrip); accepted.expired != hasNearNeighbor {
			t.Errorf("near neighbor %t: expected expiry %[1]t, actual %t", hasNearNeighbor, accepted.expired)
		}
		if r.advanceBy(maxRoundTripTimeout); !accepted.expired {
			t.Errorf("near neighbor %t: expected expiry within %v, actual none", hasNearNeighbor, maxRoundTripTimeout)
		}
	}
}
