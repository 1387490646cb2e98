package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/discovery"
	"pkgswarm/internal/index"
	"pkgswarm/internal/wire/sessionpb"
)

func TestDownloadWithOnlyBlockedSourcesRecruitsAReachableRelay(t *testing.T) {
	for _, test := range []struct {
		blockedCount int
		listenPort   uint32
		expected     bool
	}{{1, 9977, true}, {0, 9977, false}, {1, 0, false}} {
		r := newRecorder()
		r.receive(&sessionpb.Message{ListenPort: test.listenPort})
		r.StartDownload(Download{Blob: missingBlob})
		r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: missingBlob.Key, HolderCount: 1, BlockedCount: test.blockedCount}}})
		r.advanceBy(time.Second)
		actual := slices.ContainsFunc(r.messages, func(message *sessionpb.Message) bool {
			return len(message.RelayKeys) == 1 && message.Progress[0].Isolated
		})
		if actual != test.expected {
			t.Errorf("%+v: actual relay request %v", test, actual)
		}
	}
}

func TestDownloaderSuppliesOnlyRelaysThatMultiplyOrBridge(t *testing.T) {
	key := uint64(missingBlob.Key)
	for progress, expected := range map[*sessionpb.Progress]bool{
		{Key: key, Relay: true, SubscriberCount: minRelayFanOut - 1}: false,
		{Key: key, Relay: true, SubscriberCount: minRelayFanOut}:     true,
		{Key: key, Relay: true, SubscriberCount: 1, Isolated: true}:  true,
	} {
		r := newRecorder()
		r.StartDownload(Download{Blob: missingBlob})
		r.recordPiece(r.downloads.get(missingBlob.Key), 0)
		r.receive(&sessionpb.Message{SubscribedKeys: []uint64{key}, Progress: []*sessionpb.Progress{progress}})
		if actual := len(r.neighbors.get(neighborID).offers) > 0; actual != expected {
			t.Errorf("progress %v: expected offer %v, actual %v", progress, expected, actual)
		}
	}
}

func TestLeaseIsDelegatedToDownloadersButNotToRelays(t *testing.T) {
	blob := index.Blob{Key: 500, Size: 1000 * index.MinPieceSize}
	for _, isRelay := range []bool{false, true} {
		r := newRecorder()
		r.StartDownload(Download{Blob: blob})
		progress := &sessionpb.Progress{Key: uint64(blob.Key), Relay: isRelay, SubscriberCount: minRelayFanOut}
		r.receive(&sessionpb.Message{SubscribedKeys: []uint64{progress.Key}, Progress: []*sessionpb.Progress{progress}})
		r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: blob.Key, LeaseBytes: blob.Size}}})
		r.advanceBy(time.Second)
		if actual := slices.ContainsFunc(r.messages, func(message *sessionpb.Message) bool { return len(message.Delegations) > 0 }); actual == isRelay {
			t.Errorf("isRelay %v: expected delegation %v, actual %v", isRelay, !isRelay, actual)
		}
	}
}
