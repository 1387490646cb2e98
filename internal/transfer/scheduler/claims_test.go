package scheduler

import (
	"math"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

// start starts a download, and answers its request with file.
func (r *recorder) start(description Download, file discovery.FileReply) {
	r.StartDownload(description)
	r.advanceBy(10 * time.Millisecond)
	file.Key = description.Blob.Key
	r.HandleReply(discovery.Reply{Files: []discovery.FileReply{file}})
	r.Advance()
}

// deliverAccepted delivers the pieces that the recorded answers have accepted, and forgets the messages.
func (r *recorder) deliverAccepted() {
	messages := r.messages
	r.messages, r.receiverIDs = nil, nil
	for _, message := range messages {
		for _, answer := range message.Answers {
			for _, list := range answer.Accepted {
				for _, pieceIndex := range list.Indexes {
					r.HandlePiece(neighborID, index.BlobKey(list.Key), int(pieceIndex), true)
				}
			}
		}
	}
}

// countOffers returns the number of offers of pieces to id.
func (r *recorder) countOffers(id discovery.PeerID) (offerCount int) {
	for messageIndex, message := range r.messages {
		if r.receiverIDs[messageIndex] == id && len(message.Offers) > 0 && message.Offers[0].Credit > 0 {
			offerCount++
		}
	}
	return offerCount
}

// newCompleteClaim subscribes to blob, and claims to have all of it.
func newCompleteClaim(blob index.Blob) *sessionpb.Message {
	progress := &sessionpb.Progress{Key: uint64(blob.Key), Excluded: &sessionpb.PieceSet{ByteOffset: 1 << 20}}
	return &sessionpb.Message{SubscribedKeys: []uint64{progress.Key}, Progress: []*sessionpb.Progress{progress}}
}

func TestLargeOffersDoNotPostponeTheFallbackOfAnotherBlob(t *testing.T) {
	other := index.Blob{Key: 500, Size: 2000 * index.MinPieceSize}
	r := newRecorder()
	sources := discovery.FileReply{HolderCount: 9, DownloaderCount: 9}
	r.start(Download{Blob: other, HasPieceHashes: true, Demand: Demand{Client: 1}}, sources)
	r.start(Download{Blob: missingBlob, Demand: Demand{Client: 1}}, sources)
	for second := range uint32(56) {
		offer := newCompleteOffer(other, 2048)
		offer.Offers[0].Blobs[0].Pieces = &sessionpb.PieceSet{ByteOffset: second, Bitmap: []byte{0xff}}
		r.receive(offer)
		r.deliverAccepted()
		r.advanceBy(time.Second)
	}
	if len(r.requests) == 0 || r.requests[0].Key != missingBlob.Key {
		t.Errorf("expected a server request for the blob without sources, actual %+v", r.requests)
	}
}

func TestClaimOfAWholeBlobDoesNotKeepTheOriginFromOfferingIt(t *testing.T) {
	r := newRecorder()
	r.IsOrigin = true
	r.receive(newCompleteClaim(storedBlob))
	r.advanceBy(500 * time.Millisecond)
	r.AddNeighbor(3, RemoteNeighbor)
	r.HandleMessage(3, &sessionpb.Message{SubscribedKeys: []uint64{uint64(storedBlob.Key)}})
	r.Advance()
	if r.countOffers(3) == 0 {
		t.Error("expected an offer to the second subscriber, actual none")
	}
}

func TestClaimOfAWholeBlobDoesNotEraseALease(t *testing.T) {
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob})
	r.receive(newCompleteClaim(missingBlob))
	r.start(Download{Blob: missingBlob}, discovery.FileReply{LeaseBytes: missingBlob.Size})
	if len(r.requests) == 0 {
		t.Error("expected a server request, actual none")
	}
}

func TestDelegationIsIgnoredForABlobWithHolders(t *testing.T) {
	key := uint64(missingBlob.Key)
	message := &sessionpb.Message{
		SubscribedKeys: []uint64{key}, Delegations: []*sessionpb.Delegation{{Key: key, EndIndex: 8}},
	}
	for holderCount, expected := range map[int]bool{0: true, 60: false} {
		r := newRecorder()
		r.StartDownload(Download{Blob: missingBlob})
		r.advanceBy(10 * time.Millisecond)
		r.receive(message)
		r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: missingBlob.Key, HolderCount: holderCount}}})
		r.receive(message)
		if actual := len(r.requests) > 0; actual != expected {
			t.Errorf("%d holders: expected a server request: %v, actual %v", holderCount, expected, actual)
		}
	}
}

func TestClaimedPrioritiesAndRatesStayWithinTheirLimits(t *testing.T) {
	r := newRecorder()
	r.receive(&sessionpb.Message{Urgency: math.MaxUint32, UploadRate: math.MaxUint32})
	n := r.neighbors.get(neighborID)
	if actual := n.upgradePriority.read(r.now + time.Hour); actual > 20*time.Minute || n.uploadRate > 125e6 {
		t.Errorf("expected at most 20m and 125 MB/s, actual %v and %v", actual, n.uploadRate)
	}
}

func TestRepeatedSubscriptionsOfOneNeighborCountOnce(t *testing.T) {
	const originID = 3
	keys := []uint64{uint64(missingBlob.Key)}
	r := newRecorder()
	r.start(Download{Blob: missingBlob}, discovery.FileReply{OriginAccess: true})
	for range 30 {
		r.receive(&sessionpb.Message{UnsubscribedKeys: keys, SubscribedKeys: keys})
	}
	r.AddContentServerSession(originID, 0)
	r.Advance()
	if actual := r.messages[len(r.messages)-1].Progress[0].SubscriberCount; actual != 1 {
		t.Errorf("subscriber count reported to the origin: expected 1, actual %d", actual)
	}
}
