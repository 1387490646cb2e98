package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

func TestDownloadWithOnlyBlockedSourcesRequestsAReachableRelay(t *testing.T) {
	for _, test := range []struct {
		blockedCount int
		listenPort   uint32
		expected     bool
	}{{1, 9977, true}, {0, 9977, false}, {1, 0, false}} {
		r := newRecorder()
		r.receive(&sessionpb.Message{ListenPort: test.listenPort})
		r.StartDownload(Download{Blob: missingBlob})
		r.HandleReply(discovery.Reply{
			Files: []discovery.FileReply{{Key: missingBlob.Key, HolderCount: 1, BlockedCount: test.blockedCount}},
		})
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
		r.advanceBy(10 * time.Millisecond)
		r.deliverRequest()
		r.advanceBy(time.Second)
		actual := slices.ContainsFunc(r.messages, func(message *sessionpb.Message) bool {
			return len(message.Delegations) > 0
		})
		if actual == isRelay {
			t.Errorf("isRelay %v: expected delegation %v, actual %v", isRelay, !isRelay, actual)
		}
	}
}

// startRelay starts a relay of missingBlob for subscriberCount neighbors, of which the first holderCount have piece 0.
func (r *recorder) startRelay(subscriberCount, holderCount int) *download {
	r.StartDownload(Download{Blob: missingBlob, Relay: true})
	for subscriberIndex := range subscriberCount {
		id, key := neighborID+discovery.PeerID(subscriberIndex), uint64(missingBlob.Key)
		progress := &sessionpb.Progress{Key: key, Scarcity: encodePriority(time.Minute)}
		if subscriberIndex < holderCount {
			progress.Excluded = &sessionpb.PieceSet{Bitmap: []byte{1}}
		}
		r.AddNeighbor(id, RemoteNeighbor)
		r.HandleMessage(id, &sessionpb.Message{
			SubscribedKeys: []uint64{key}, Progress: []*sessionpb.Progress{progress},
			Urgency: encodePriority(time.Minute),
		})
	}
	return r.downloads.get(missingBlob.Key)
}

func TestRelayTakesAPieceThatEnoughSubscribersLack(t *testing.T) {
	for lackingCount, expected := range map[int]bool{minRelayFanOut - 1: false, minRelayFanOut: true} {
		if actual := newRecorder().startRelay(30, 30-lackingCount).shouldRelayPiece(0); actual != expected {
			t.Errorf("%d of 30 subscribers lack the piece: expected %v, actual %v", lackingCount, expected, actual)
		}
	}
}

func TestRelayKeepsThePriorityOfItsSubscribersWithoutANewProgressReport(t *testing.T) {
	r := newRecorder()
	d := r.startRelay(minRelayFanOut, 0)
	r.advanceBy(time.Second)
	scarcity := r.computeDownloadPriority(d)
	r.advanceBy(relayIdleTimeout / 2)
	r.receive(&sessionpb.Message{Offers: []*sessionpb.Offer{{}}})
	sub := d.subscriptions[0]
	priority := decodePriority(r.messages[len(r.messages)-1].Urgency) + scarcity
	subscriberPriority := sub.neighbor.upgradePriority.read(r.now) + sub.priority
	if priority < subscriberPriority {
		t.Errorf("priority: expected at least %v, actual %v", subscriberPriority, priority)
	}
}

func TestRestrictedUploadPolicyEndsAndRefusesRelays(t *testing.T) {
	for _, policy := range []UploadPolicy{{}, {Enabled: true, MaxRate: 1000}, {Enabled: true, LANOnly: true}} {
		r := newRecorder()
		r.receive(&sessionpb.Message{SubscribedKeys: []uint64{uint64(missingBlob.Key)}})
		r.StartDownload(Download{Blob: missingBlob, Relay: true})
		r.advanceBy(time.Second)
		if !r.CanRelay() || len(r.endErrors) > 0 {
			t.Fatalf("before %+v: expected CanRelay and no end, actual %v and %v", policy, r.CanRelay(), r.endErrors)
		}
		r.SetUploadPolicy(policy)
		r.advanceBy(activeMaintenanceInterval)
		if r.CanRelay() || !slices.Equal(r.endErrors, []error{ErrRelayIdle}) {
			t.Errorf("after %+v: expected no CanRelay and %v, actual %v and %v",
				policy, ErrRelayIdle, r.CanRelay(), r.endErrors)
		}
	}
}

func TestRelayForgetsThePiecesOfSubscribersThatFinish(t *testing.T) {
	r := newRecorder()
	d := r.startRelay(3*minRelayFanOut, 2*minRelayFanOut)
	for id := range discovery.PeerID(2 * minRelayFanOut) {
		r.HandleMessage(neighborID+id, &sessionpb.Message{UnsubscribedKeys: []uint64{uint64(missingBlob.Key)}})
	}
	if !d.shouldRelayPiece(0) {
		t.Errorf("expected to relay a piece that all %d subscribers lack, actual availability %d",
			len(d.subscriptions), d.availability[0])
	}
}

func TestRelayTakesNoPieceFromAPeerWhileItHasEnoughUnsentCopies(t *testing.T) {
	r := newRecorder()
	d := r.startRelay(60, 0)
	r.recordPiece(d, 0)
	r.advanceBy(2 * firstCopyTimeout)
	if r.admitRelayPiece(d, 1) {
		t.Errorf("%d subscribers lack piece 0: expected to decline piece 1, actual accepted", len(d.subscriptions))
	}
	for _, sub := range d.subscriptions[1:] {
		sub.exclude(0)
	}
	if !r.admitRelayPiece(d, 1) {
		t.Error("1 subscriber lacks piece 0: expected to accept piece 1, actual declined")
	}
}

func TestRelayOutlastsItsIdleTimeoutOnlyWhileItOffersPieces(t *testing.T) {
	r := newRecorder()
	d := r.startRelay(1, 0)
	r.advanceBy(relayIdleTimeout * 2 / 3)
	d.markStored(0)
	r.advanceBy(relayIdleTimeout * 2 / 3)
	if len(r.endErrors) > 0 {
		t.Fatalf("%v after an offer: expected no end, actual %v", relayIdleTimeout*2/3, r.endErrors)
	}
	r.receive(&sessionpb.Message{Answers: []*sessionpb.Answer{{}}, Progress: []*sessionpb.Progress{
		{Key: uint64(d.Key), Excluded: &sessionpb.PieceSet{Bitmap: []byte{1}}},
	}})
	r.advanceBy(relayIdleTimeout * 2 / 3)
	if len(d.subscriptions) != 1 || !slices.Equal(r.endErrors, []error{ErrRelayIdle}) {
		t.Errorf("%v after an offer: expected 1 subscriber and %v, actual %d and %v",
			relayIdleTimeout*4/3, ErrRelayIdle, len(d.subscriptions), r.endErrors)
	}
}
