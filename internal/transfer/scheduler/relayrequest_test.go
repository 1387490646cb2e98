package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

func TestNeighborThatDeclinesToBridgeIsReplaced(t *testing.T) {
	for size, neededCount := range map[int64]int{1000: 1, missingBlob.Size: 2} {
		for declineCount := range 2 {
			r := newRecorder()
			for id := range discovery.PeerID(neededCount + 2) {
				r.AddNeighbor(neighborID+id, RemoteNeighbor)
				r.HandleMessage(neighborID+id, &sessionpb.Message{ListenPort: 9977})
			}
			r.StartDownload(Download{Blob: index.Blob{Key: missingBlob.Key, Size: size}})
			r.HandleReply(discovery.Reply{
				Files: []discovery.FileReply{{Key: missingBlob.Key, HolderCount: 1, BlockedCount: 1}},
			})
			d, key := r.downloads.get(missingBlob.Key), uint64(missingBlob.Key)
			end := r.now + time.Duration(neededCount)*relayRequestInterval + relayAnswerTimeout + time.Second
			for answeredCount := declineCount; r.now < end; r.advanceBy(activeMaintenanceInterval) {
				for ; answeredCount < len(d.relayRequests.neighbors); answeredCount++ {
					r.HandleMessage(d.relayRequests.neighbors[answeredCount].id, &sessionpb.Message{
						SubscribedKeys: []uint64{key},
						Progress:       []*sessionpb.Progress{{Key: key, Relay: true, Isolated: true}},
					})
				}
			}
			if actual := len(d.relayRequests.neighbors); actual != neededCount+declineCount {
				t.Errorf("size %d, %d declines: expected %d asked neighbors, actual %d",
					size, declineCount, neededCount+declineCount, actual)
			}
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

func TestLargeFileWithManyHoldersGetsRelaysOnlyIfItIsPopular(t *testing.T) {
	blob := index.Blob{Key: 500, Size: 100_000_000}
	for subscriberCount, expected := range map[int]bool{1: false, 8: true} {
		r := newRecorder()
		r.start(Download{Blob: blob}, discovery.FileReply{HolderCount: 64, DownloaderCount: subscriberCount})
		for id := range discovery.PeerID(subscriberCount) {
			r.AddNeighbor(10+id, RemoteNeighbor)
			r.HandleMessage(10+id, &sessionpb.Message{SubscribedKeys: []uint64{uint64(blob.Key)}})
		}
		r.receive(&sessionpb.Message{UploadRate: 1600})
		r.advanceBy(stallThreshold + time.Second)
		if actual := len(r.downloads.get(blob.Key).relayRequests.neighbors) > 0; actual != expected {
			t.Errorf("%d downloaders: expected relays %v, actual %v", subscriberCount, expected, actual)
		}
	}
}
