package scheduler

import (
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
