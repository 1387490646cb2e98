package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/wire/sessionpb"
)

func TestNeighborThatDeclinesToBridgeIsReplaced(t *testing.T) {
	for accepts, expected := range map[bool]int{true: 1, false: 2} {
		r := newRecorder()
		r.AddNeighbor(neighborID+1, RemoteNeighbor)
		for _, n := range r.neighbors.values {
			r.HandleMessage(n.id, &sessionpb.Message{ListenPort: 9977})
		}
		r.StartDownload(Download{Blob: missingBlob})
		r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: missingBlob.Key, HolderCount: 1, BlockedCount: 1}}})
		r.advanceBy(recruitInterval)
		d, key := r.downloads.get(missingBlob.Key), uint64(missingBlob.Key)
		if accepts {
			r.HandleMessage(d.recruitment.relays[0].id, &sessionpb.Message{
				SubscribedKeys: []uint64{key}, Progress: []*sessionpb.Progress{{Key: key, Relay: true, Isolated: true}},
			})
		}
		r.advanceBy(bridgeAnswerTimeout + time.Second)
		if actual := len(d.recruitment.relays); actual != expected {
			t.Errorf("accepts %v: expected %d asked neighbors, actual %d", accepts, expected, actual)
		}
	}
}

func TestBridgeTakesAPieceThatOnlyItsIsolatedSubscriberLacks(t *testing.T) {
	for _, isIsolated := range []bool{false, true} {
		d := newRecorder().startRelay(3, 2)
		d.subscriptions[2].isIsolated = isIsolated
		if actual := d.isWorthRelaying(0); actual != isIsolated {
			t.Errorf("isIsolated %v: expected %v, actual %v", isIsolated, isIsolated, actual)
		}
	}
}

func TestUnreachableNeighborIsAFastRelayOnlyWithAMeasuredUplink(t *testing.T) {
	for uploadRate, expected := range map[uint32]int{0: 0, 2 * minRelayRate >> 10: 1} {
		r := newRecorder()
		r.receive(&sessionpb.Message{UploadRate: uploadRate})
		blob := missingBlob
		blob.Size = 2 * minCommonRelaySize
		r.StartDownload(Download{Blob: blob})
		r.AddNeighbor(neighborID+1, RemoteNeighbor)
		r.HandleMessage(neighborID+1, &sessionpb.Message{SubscribedKeys: []uint64{uint64(blob.Key)}})
		r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: blob.Key, OriginAccess: true}}})
		r.advanceBy(time.Second)
		if actual := len(r.downloads.get(blob.Key).recruitment.relays); actual != expected {
			t.Errorf("upload rate %d KiB/s: expected %d relays, actual %d", uploadRate, expected, actual)
		}
	}
}
