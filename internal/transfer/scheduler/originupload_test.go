package scheduler

import (
	"testing"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

// newOriginRecorder returns an origin with a subscription to blob, and that subscription.
func newOriginRecorder(blob index.Blob) (*recorder, *subscription) {
	r := newRecorder()
	r.IsOrigin = true
	r.receive(&sessionpb.Message{SubscribedKeys: []uint64{uint64(blob.Key)}})
	return r, r.blobs[blob.Key].subscriptions[0]
}

func TestEndedSessionLeavesNoSentRecordForAnUnknownKey(t *testing.T) {
	r, _ := newOriginRecorder(missingBlob)
	r.RemoveNeighbor(neighborID)
	if len(r.sentRecords) != 0 {
		t.Errorf("sent records: expected none, actual %v", r.sentRecords)
	}
}

func TestRepeatedPiecesDoNotKeepTheOriginFromSendingTheOthers(t *testing.T) {
	r, sub := newOriginRecorder(storedBlob)
	for range 2 * storedBlob.PieceCount() {
		r.recordOriginUpload(sub, 0)
	}
	if lastIndex := uint(storedBlob.PieceCount() - 1); sub.blob.origin.covered.Test(lastIndex) {
		t.Errorf("piece %d after repetitions of piece 0: expected unsent, actual sent", lastIndex)
	}
}

func TestCopyForAReplicaDoesNotUseUpTheFirstCopyOfPeers(t *testing.T) {
	r, sub := newOriginRecorder(storedBlob)
	for pieceIndex := range storedBlob.PieceCount() / 2 {
		r.recordOriginUpload(sub, pieceIndex)
	}
	replica := &subscription{blob: sub.blob, neighbor: &neighbor{isMirror: true}}
	for pieceIndex := range storedBlob.PieceCount() {
		r.recordOriginUpload(replica, pieceIndex)
	}
	sub.neighbor.offers = nil
	r.recomputeCoveredPieces(sub.blob)
	if lastIndex := uint(storedBlob.PieceCount() - 1); sub.blob.origin.covered.Test(lastIndex) {
		t.Errorf("piece %d, which only a replica that has left received: expected uncovered, actual covered", lastIndex)
	}
}

func TestRecomputationKeepsThePiecesOfUnansweredOffersReserved(t *testing.T) {
	r, sub := newOriginRecorder(storedBlob)
	expected := sub.blob.origin.covered.Count()
	r.recomputeCoveredPieces(sub.blob)
	if actual := sub.blob.origin.covered.Count(); expected == 0 || actual != expected {
		t.Errorf("reserved pieces: expected %d and more than 0, actual %d", expected, actual)
	}
}

func TestOriginDividesItsCreditAmongManySessions(t *testing.T) {
	r, _ := newOriginRecorder(storedBlob)
	for _, step := range []struct{ neighborCount, expected int }{
		{fullCreditNeighborCount, maxCredit}, {4 * fullCreditNeighborCount, maxCredit / 4}, {1000, 2 * minCredit},
	} {
		for id := range discovery.PeerID(step.neighborCount) {
			r.AddNeighbor(neighborID+id, RemoteNeighbor)
		}
		if actual := r.shareOriginCredit(maxCredit); actual != step.expected {
			t.Errorf("%d sessions: expected credit %d, actual %d", step.neighborCount, step.expected, actual)
		}
	}
}

func TestOriginRanksATinyBlobFirstWhateverUrgencyIsClaimed(t *testing.T) {
	r, sub := newOriginRecorder(storedBlob)
	initialPriority := r.computeBlobPriority(sub)
	r.receive(&sessionpb.Message{Urgency: encodePriority(maxPriority / 2)})
	urgentPriority := r.computeBlobPriority(sub)
	tinyBlob := &blobState{Blob: index.Blob{Key: missingBlob.Key, Size: 1500}, pieceCount: 1}
	tinyPriority := r.computeBlobPriority(&subscription{neighbor: &neighbor{}, blob: tinyBlob})
	if initialPriority != urgentPriority || urgentPriority >= tinyPriority {
		t.Errorf("expected the highest priority for a tiny blob, actual %v, %v when urgent, and %v for a tiny blob",
			initialPriority, urgentPriority, tinyPriority)
	}
}

func TestOriginPrefersAFastUplinkUnlessAnotherBlobIsMuchMorePopular(t *testing.T) {
	r, _ := newOriginRecorder(storedBlob)
	computePriority := func(uploadRate float64, subscriberCount int) float64 {
		b := &blobState{pieceCount: 100, peakSubscriberCount: subscriberCount}
		return r.computeOriginPriority(&subscription{blob: b, neighbor: &neighbor{uploadRate: uploadRate}})
	}
	slow, fast, popular := computePriority(250e3, 8), computePriority(maxUploadRate, 8), computePriority(250e3, 32)
	if fast <= slow+priorityNoise || popular <= fast+priorityNoise {
		t.Errorf("expected slow < fast < popular by more than %d, actual %.1f, %.1f and %.1f",
			priorityNoise, slow, fast, popular)
	}
}

// A peer subscribes to a small blob and requests it over HTTP, so it declines the offer that is already in transit.
func TestObsoleteOfferDelaysOnlyASubscriberOfASharedBlob(t *testing.T) {
	key := uint64(storedBlob.Key)
	excluded := &sessionpb.PieceSet{ByteOffset: 6}
	for name, test := range map[string]struct {
		message           *sessionpb.Message
		isBusy            bool
		isBackoffExpected bool
	}{
		"pieces in flight": {
			message: &sessionpb.Message{Progress: []*sessionpb.Progress{{Key: key, Excluded: excluded}}},
		},
		"unsubscribed":   {message: &sessionpb.Message{UnsubscribedKeys: []uint64{key}}},
		"pieces missing": {message: &sessionpb.Message{}, isBackoffExpected: true},
		"busy": {
			message: &sessionpb.Message{UnsubscribedKeys: []uint64{key}}, isBusy: true, isBackoffExpected: true,
		},
		"other subscribers": {
			message: &sessionpb.Message{
				Progress: []*sessionpb.Progress{{Key: key, Excluded: excluded, SubscriberCount: 1}},
			},
			isBackoffExpected: true,
		},
	} {
		r, sub := newOriginRecorder(storedBlob)
		test.message.Answers = []*sessionpb.Answer{{Busy: test.isBusy}}
		r.HandleMessage(neighborID, test.message)
		if r.disconnectReason != nil {
			t.Fatalf("%s: expected an open session, actual %v", name, r.disconnectReason)
		}
		if n := sub.neighbor; (n.nextOfferAt > r.now || n.declineCount > 0) != test.isBackoffExpected {
			t.Errorf("%s: expected a backoff %t, actual decline count %d", name, test.isBackoffExpected, n.declineCount)
		}
	}
}
