package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

func TestNeighborThatDeclinesToBridgeIsReplaced(t *testing.T) {
	for accepts, expected := range map[bool]int{true: 1, false: 2} {
		r := newRecorder()
		r.AddNeighbor(neighborID+1, RemoteNeighbor)
		for _, n := range r.neighbors.values {
			r.HandleMessage(n.id, &sessionpb.Message{ListenPort: 9977})
		}
		r.StartDownload(Download{Blob: index.Blob{Key: missingBlob.Key, Size: 1000}})
		r.HandleReply(discovery.Reply{
			Files: []discovery.FileReply{{Key: missingBlob.Key, HolderCount: 1, BlockedCount: 1}},
		})
		r.advanceBy(relayRequestInterval)
		d, key := r.downloads.get(missingBlob.Key), uint64(missingBlob.Key)
		if accepts {
			r.HandleMessage(d.relayRequests.neighbors[0].id, &sessionpb.Message{
				SubscribedKeys: []uint64{key}, Progress: []*sessionpb.Progress{{Key: key, Relay: true, Isolated: true}},
			})
		}
		r.advanceBy(relayAnswerTimeout + time.Second)
		if actual := len(d.relayRequests.neighbors); actual != expected {
			t.Errorf("accepts %v: expected %d asked neighbors, actual %d", accepts, expected, actual)
		}
	}
}

func TestBridgeTakesAPieceThatOnlyItsIsolatedSubscriberLacks(t *testing.T) {
	for _, isNATBlocked := range []bool{false, true} {
		d := newRecorder().startRelay(3, 2)
		d.subscriptions[2].isNATBlocked = isNATBlocked
		if actual := d.shouldRelayPiece(0); actual != isNATBlocked {
			t.Errorf("isNATBlocked %v: expected %v, actual %v", isNATBlocked, isNATBlocked, actual)
		}
	}
}

func TestUnreachableNeighborIsAFastRelayOnlyWithAMeasuredUplink(t *testing.T) {
	for uploadRate, expected := range map[uint32]int{0: 0, 1600: 1} {
		r := newRecorder()
		r.receive(&sessionpb.Message{UploadRate: uploadRate})
		blob := missingBlob
		blob.Size = 40e6
		r.StartDownload(Download{Blob: blob})
		r.AddNeighbor(neighborID+1, RemoteNeighbor)
		r.HandleMessage(neighborID+1, &sessionpb.Message{SubscribedKeys: []uint64{uint64(blob.Key)}, UploadRate: 200})
		for id := range discovery.PeerID(3) {
			r.AddNeighbor(10+id, RemoteNeighbor)
			r.HandleMessage(10+id, &sessionpb.Message{SubscribedKeys: []uint64{9999}, UpgradeSize: 4000})
		}
		r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: blob.Key, OriginAccess: true}}})
		r.advanceBy(time.Second)
		if actual := len(r.downloads.get(blob.Key).relayRequests.neighbors); actual != expected {
			t.Errorf("upload rate %d KiB/s: expected %d relays, actual %d", uploadRate, expected, actual)
		}
	}
}
