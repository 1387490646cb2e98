package scheduler

import (
	"math"
	"slices"
	"testing"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/wire/sessionpb"
)

const subscriberID = discovery.PeerID(3)

// newScarcityRecorder returns a downloader of missingBlob whose piece i was offered with doublingCounts[i].
func newScarcityRecorder(doublingCounts ...uint32) *recorder {
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob, HasPieceHashes: true})
	r.advanceBy(startBatchDelay)
	for pieceIndex, doublingCount := range doublingCounts {
		offer := newCompleteOffer(missingBlob, 16)
		offered := offer.Offers[0].Blobs[0]
		offered.Pieces, offered.DoublingCount = encodePieceSet(bitset.New(0).Set(uint(pieceIndex)), 0), doublingCount
		r.receive(offer)
		r.HandlePiece(neighborID, missingBlob.Key, pieceIndex, true)
	}
	return r
}

// requestOffer subscribes a new neighbor to missingBlob, and returns the first offer that it gets.
func (r *recorder) requestOffer(id discovery.PeerID) (pieceIndexes []int, doublingCount uint32) {
	r.AddNeighbor(id, RemoteNeighbor)
	r.HandleMessage(id, &sessionpb.Message{SubscribedKeys: []uint64{uint64(missingBlob.Key)}})
	r.Advance()
	offered := r.messages[slices.Index(r.receiverIDs, id)].Offers[0].Blobs[0]
	return slices.Collect(decodePieceSet(offered.Pieces, missingBlob.PieceCount())), offered.DoublingCount
}

func TestPiecesWithTheFewestDoublingsAreOfferedFirst(t *testing.T) {
	for _, test := range []struct {
		doublingCounts        []uint32
		expectedPieces        []int
		expectedDoublingCount uint32
	}{
		{[]uint32{0, 2, 1, 1}, []int{2, 3}, 2},
		{[]uint32{0, 2}, []int{1}, 3},
		{[]uint32{0, minScarceDoublings}, []int{0, 1}, 0},
		{[]uint32{0, math.MaxUint32}, []int{0, 1}, 0},
	} {
		pieces, doublingCount := newScarcityRecorder(test.doublingCounts...).requestOffer(subscriberID)
		if !slices.Equal(pieces, test.expectedPieces) || doublingCount != test.expectedDoublingCount {
			t.Errorf("doubling counts %v: expected pieces %v with doubling count %d, actual %v with %d",
				test.doublingCounts, test.expectedPieces, test.expectedDoublingCount, pieces, doublingCount)
		}
	}
}

func TestEachAcceptedCopyRaisesTheDoublingCountUntilTheLimit(t *testing.T) {
	r := newScarcityRecorder(1)
	for position, expected := range []uint32{2, 3, 0} {
		id := subscriberID + discovery.PeerID(position)
		if _, actual := r.requestOffer(id); actual != expected {
			t.Fatalf("copy %d: expected doubling count %d, actual %d", position+1, expected, actual)
		}
		r.HandleMessage(id, &sessionpb.Message{Answers: []*sessionpb.Answer{
			{Accepted: []*sessionpb.PieceList{{Key: uint64(missingBlob.Key), Indexes: []int32{0}}}},
		}})
	}
}

func TestUpgradeAmongEqualOnesGetsNoShortBonus(t *testing.T) {
	ownKibibytes := uint64(missingBlob.Size >> 10)
	for otherKibibytes, expectsBonus := range map[uint64]bool{ownKibibytes + 2: false, 3 * ownKibibytes: true} {
		r := newScarcityRecorder()
		r.measureSwarm()
		priorityWithoutBonus := r.computeUpgradePriority()
		for id := subscriberID; id < subscriberID+10; id++ {
			r.AddNeighbor(id, RemoteNeighbor)
			r.HandleMessage(id, &sessionpb.Message{UpgradeSize: otherKibibytes})
		}
		r.measureSwarm()
		bonus := r.computeUpgradePriority() - priorityWithoutBonus
		if hasBonus := bonus > r.scale.upgradeTime/10; hasBonus != expectsBonus {
			t.Errorf("%d KiB among upgrades of %d KiB: expected a bonus: %t, actual %v of at most %v",
				ownKibibytes, otherKibibytes, expectsBonus, bonus, r.scale.upgradeTime)
		}
	}
}
