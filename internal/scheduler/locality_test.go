package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/discovery"
	"pkgswarm/internal/wire/sessionpb"
)

func TestEachStallAddsOneLANMemberThatFetchesAPiece(t *testing.T) {
	memberIDs := []discovery.PeerID{10, 11, 12, 13}
	for stallCount := range memberIDs {
		fetcherCounts := make([]int, missingBlob.PieceCount())
		for _, id := range memberIDs {
			r := newRecorder()
			r.ID = id
			r.StartDownload(Download{Blob: missingBlob})
			for _, otherID := range memberIDs {
				if otherID != id {
					r.AddNeighbor(otherID, LocalNeighbor)
					r.HandleMessage(otherID, &sessionpb.Message{SubscribedKeys: []uint64{uint64(missingBlob.Key)}})
				}
			}
			d := r.downloads.get(missingBlob.Key)
			r.SetTime(r.now + localOfferTime + time.Duration(stallCount)*localStallTimeout)
			for pieceIndex := range fetcherCounts {
				fetcherCounts[pieceIndex] += len(r.removeLocalPieces(d, []int{pieceIndex}))
			}
		}
		for pieceIndex, actual := range fetcherCounts {
			if actual != stallCount+1 {
				t.Fatalf("piece %d after %d stall timeouts: expected %d fetchers, actual %d", pieceIndex, stallCount, stallCount+1, actual)
			}
		}
	}
}

func TestOnlyAFastLANHolderExcludesRemoteSources(t *testing.T) {
	for rate, expected := range map[int]int{minLocalRate / 4: 1, 4 * minLocalRate: 0} {
		r := newRecorder()
		r.StartDownload(Download{Blob: missingBlob})
		r.SetTime(r.now + localStallTimeout)
		d := r.downloads.get(missingBlob.Key)
		d.localHolderAt, r.downlink.progressAt = r.now, r.now
		r.downlink.rate = rateMeter{rate: float64(rate), updatedAt: r.now}
		if actual := len(r.removeLocalPieces(d, []int{0})); actual != expected {
			t.Errorf("rate %d: expected %d remote candidates, actual %d", rate, expected, actual)
		}
	}
}

func TestPiecesLeftToTheLANAreExcludedUntilItStalls(t *testing.T) {
	const localID = 10
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob})
	r.AddNeighbor(localID, LocalNeighbor)
	r.HandleMessage(localID, &sessionpb.Message{
		SubscribedKeys: []uint64{uint64(missingBlob.Key)},
		Progress:       []*sessionpb.Progress{{Key: uint64(missingBlob.Key), Excluded: &sessionpb.PieceSet{ByteOffset: 3}}},
	})
	r.advanceBy(localOfferTime)
	r.receive(newCompleteOffer(missingBlob, 32))
	if answer := r.messages[len(r.messages)-1]; len(answer.Answers[0].Accepted) > 0 || answer.Progress[0].Excluded.GetByteOffset() != 2 {
		t.Errorf("expected an answer that excludes every piece, actual %v", answer)
	}
	r.messages = nil
	r.advanceBy(localStallTimeout)
	if !slices.ContainsFunc(r.messages, func(message *sessionpb.Message) bool {
		return len(message.SubscribedKeys) == 1 && len(message.Progress) == 0
	}) {
		t.Errorf("expected a new subscription without exclusions, actual %v", r.messages)
	}
}
