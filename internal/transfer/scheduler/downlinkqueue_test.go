package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/pacer"
)

func TestLateWaitSkipsTheMirrorsOnlyIfNeighborsFillTheDownlink(t *testing.T) {
	const fastUplinkKiB, slowUplinkKiB = 10_000, 100
	blob := index.Blob{Key: 500, Size: 2000 * index.MinPieceSize}
	for name, test := range map[string]struct {
		neighborCount, delayedCount int
		uplinkKiB                   uint32
		// interval separates the pieces of one neighbor.
		interval       time.Duration
		expectsRequest bool
	}{
		"full downlink":    {8, 4, fastUplinkKiB, 50 * time.Millisecond, false},
		"few neighbors":    {3, 3, fastUplinkKiB, 20 * time.Millisecond, true},
		"delayed minority": {9, 4, fastUplinkKiB, 50 * time.Millisecond, true},
		"full uplinks":     {8, 8, slowUplinkKiB, 50 * time.Millisecond, true},
		"low rate":         {8, 8, fastUplinkKiB, 200 * time.Millisecond, true},
	} {
		r := newRecorder()
		r.start(Download{Blob: blob, HasPieceHashes: true, Demand: Demand{Client: 1}},
			discovery.FileReply{HolderCount: 9})
		for neighborIndex := range test.neighborCount {
			r.AddNeighbor(discovery.PeerID(10+neighborIndex), RemoteNeighbor)
		}
		for startTime := r.now; r.now-startTime < minScheduleEnd; r.advanceBy(test.interval) {
			r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}})
			for neighborIndex := range test.neighborCount {
				n, sentAt := r.neighbors.get(discovery.PeerID(10+neighborIndex)), r.now
				if neighborIndex < test.delayedCount && r.now > startTime {
					sentAt -= 2 * minOfferDelay
				}
				offer := newCompleteOffer(blob, index.MinPieceSize>>10)
				offer.UploadRate, offer.Offers[0].Timestamp = test.uplinkKiB, pacer.EncodeTimestamp(sentAt)
				r.HandleMessage(n.id, offer)
				if len(n.inbound) > 1 {
					r.HandlePiece(n.id, blob.Key, n.inbound[0].pieceIndex, true)
				}
			}
		}
		if actual := len(r.requests) > 0; actual != test.expectsRequest {
			t.Errorf("%s: expected a mirror request %v, actual %v", name, test.expectsRequest, actual)
		}
	}
}
