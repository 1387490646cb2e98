package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

func TestEndedSessionLeavesNoSeedTotalForAnUnknownKey(t *testing.T) {
	r := newRecorder()
	r.Seed = true
	r.receive(&sessionpb.Message{SubscribedKeys: []uint64{uint64(missingBlob.Key)}})
	r.RemoveNeighbor(neighborID)
	if len(r.seedTotals) != 0 {
		t.Errorf("seed totals: expected none, actual %v", r.seedTotals)
	}
}

// newSeedRecorder returns an origin with a subscription to storedBlob, and that subscription.
func newSeedRecorder() (*recorder, *subscription) {
	r := newRecorder()
	r.Seed = true
	r.receive(&sessionpb.Message{SubscribedKeys: []uint64{uint64(storedBlob.Key)}})
	return r, r.blobs[storedBlob.Key].subscriptions[0]
}

func TestRepeatedPiecesDoNotKeepTheOriginFromSendingTheOthers(t *testing.T) {
	r, sub := newSeedRecorder()
	for range 2 * storedBlob.PieceCount() {
		r.recordSeededPiece(sub, 0)
	}
	if lastIndex := uint(storedBlob.PieceCount() - 1); sub.blob.seed.pieces.Test(lastIndex) {
		t.Errorf("piece %d after repetitions of piece 0: expected unsent, actual sent", lastIndex)
	}
}

func TestRecomputationKeepsThePiecesOfUnansweredOffersReserved(t *testing.T) {
	r, sub := newSeedRecorder()
	expected := sub.blob.seed.pieces.Count()
	r.recomputeSeededPieces(sub.blob)
	if actual := sub.blob.seed.pieces.Count(); expected == 0 || actual != expected {
		t.Errorf("reserved pieces: expected %d and more than 0, actual %d", expected, actual)
	}
}

func TestOriginRanksAnUrgentSubscriberHigherButATinyBlobFirst(t *testing.T) {
	r, sub := newSeedRecorder()
	initialPriority := r.computeBlobPriority(sub)
	r.receive(&sessionpb.Message{Urgency: encodeUrgency(maxUrgency / 2)})
	r.maintainSeeds()
	urgentPriority := r.computeBlobPriority(sub)
	tinyBlob := &blobState{}
	tinyBlob.describe(index.Blob{Key: missingBlob.Key, Size: 1500})
	tinyPriority := r.computeBlobPriority(&subscription{neighbor: &neighbor{}, blob: tinyBlob})
	if initialPriority >= urgentPriority || urgentPriority >= tinyPriority {
		t.Errorf("expected ascending priorities, actual %v, %v when urgent, and %v for a tiny blob", initialPriority, urgentPriority, tinyPriority)
	}
}

func TestOriginDividesItsCreditAmongManySessions(t *testing.T) {
	r, _ := newSeedRecorder()
	for _, step := range []struct{ neighborCount, expected int }{{fullCreditNeighborCount, maxCredit}, {4 * fullCreditNeighborCount, maxCredit / 4}, {1000, 2 * minCredit}} {
		for id := range discovery.PeerID(step.neighborCount) {
			r.AddNeighbor(neighborID+id, RemoteNeighbor)
		}
		if actual := r.shareSeedCredit(maxCredit); actual != step.expected {
			t.Errorf("%d sessions: expected credit %d, actual %d", step.neighborCount, step.expected, actual)
		}
	}
}

func TestQueuesAtHalfOfTheReceiversNeverLookLikeAQueueAtTheOrigin(t *testing.T) {
	u, random := newUplink(seedUplinkLimits), rand.New(rand.NewPCG(1, 2))
	for sampleIndex := range 10_000 {
		sample := delaySample{&neighbor{}, time.Duration(random.IntN(2)) * time.Second, time.Duration(sampleIndex) * time.Millisecond}
		if delay := u.filterDelay(sample); sampleIndex >= maxSeedDelaySamples && delay > 0 {
			t.Fatalf("sample %d: expected no delay, actual %v", sampleIndex, delay)
		}
	}
}

func TestCrowdedOriginStartsDelayBasesOnlyWithoutAQueue(t *testing.T) {
	for queueDelay, expected := range map[time.Duration]bool{0: true, 2 * targetDelay: false} {
		r, _ := newSeedRecorder()
		for id := range discovery.PeerID(maxSeedNeighbors / 2) {
			r.AddNeighbor(neighborID+id, RemoteNeighbor)
		}
		u, n := &r.uplinks[wideAreaLink], r.neighbors.values[1]
		u.inFlightBytes = minCredit
		u.recordDelay(r.neighbors.values[0], r.now, queueDelay)
		r.sendProbe(n)
		r.HandleMessage(n.id, &sessionpb.Message{Answers: []*sessionpb.Answer{{}}})
		if actual := n.delayBase.isValid(r.now); actual != expected || len(u.neighborDelays) != 1 {
			t.Errorf("queue of %v: expected base %v and 1 sample, actual %v and %d", queueDelay, expected, actual, len(u.neighborDelays))
		}
	}
}
