package scheduler

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

var (
	storedBlob  = index.Blob{Key: 1, Size: 100 * index.MinPieceSize}
	missingBlob = index.Blob{Key: 101, Size: 20*index.MinPieceSize + 1}
)

const neighborID = discovery.PeerID(2)

// recorder is a scheduler with one neighbor whose effects are recorded.
type recorder struct {
	*Scheduler
	messages  []*sessionpb.Message
	announces []discovery.Announce
	// receiverIDs is parallel to messages.
	receiverIDs      []discovery.PeerID
	dialedServers    []ContentServerID
	sentBytes        int
	disconnectReason error
	requests         []*ServerRequest
	endErrors        []error
	cachedKeys       []index.BlobKey
}

func newRecorder() *recorder {
	r := &recorder{}
	r.Scheduler = New(Config{ID: 1, Effects: r, Random: rand.New(rand.NewPCG(1, 2))})
	r.SetTime(time.Hour)
	r.SetTrackerConnected(true)
	r.AddNeighbor(neighborID, RemoteNeighbor)
	return r
}

func (r *recorder) Send(id discovery.PeerID, message *sessionpb.Message) {
	r.receiverIDs = append(r.receiverIDs, id)
	r.messages = append(r.messages, message)
}
func (r *recorder) SendPiece(_ discovery.PeerID, _ index.BlobKey, _, size int) { r.sentBytes += size }
func (r *recorder) Disconnect(_ discovery.PeerID, reason error)                { r.disconnectReason = reason }
func (r *recorder) Connect(discovery.Contact)                                  {}
func (r *recorder) ConnectContentServer(id ContentServerID) {
	r.dialedServers = append(r.dialedServers, id)
}
func (r *recorder) Announce(announce discovery.Announce) {
	r.announces = append(r.announces, announce)
}
func (r *recorder) FetchFromServer(request *ServerRequest) {
	r.requests = append(r.requests, request)
}
func (r *recorder) StartRelay(key index.BlobKey, isCached bool) {
	if isCached {
		r.cachedKeys = append(r.cachedKeys, key)
	}
}
func (r *recorder) EndDownload(_ index.BlobKey, err error) {
	r.endErrors = append(r.endErrors, err)
}
func (r *recorder) LookupComplete(key index.BlobKey) (index.Blob, bool) {
	return storedBlob, key == storedBlob.Key
}

func (r *recorder) advanceBy(duration time.Duration) {
	end := r.now + duration
	for wakeTime := r.Advance(); wakeTime <= end; wakeTime = r.Advance() {
		r.SetTime(wakeTime)
	}
	r.SetTime(end)
}

func (r *recorder) receive(message *sessionpb.Message) {
	r.HandleMessage(neighborID, message)
	r.Advance()
}

func newCompleteOffer(blob index.Blob, creditKiB uint32) *sessionpb.Message {
	return &sessionpb.Message{
		Offers: []*sessionpb.Offer{{Credit: creditKiB, Blobs: []*sessionpb.OfferedBlob{{Key: uint64(blob.Key)}}}},
	}
}

func TestNeighborThatWithholdsPiecesCannotBlockABackgroundFallback(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: missingBlob}, discovery.FileReply{HolderCount: 9, DownloaderCount: 9})
	for range (backgroundFallbackDelay + maxFallbackDelay + time.Second) / time.Second {
		r.advanceBy(time.Second)
		r.receive(newCompleteOffer(missingBlob, 1024))
	}
	if len(r.requests) == 0 || !errors.Is(r.disconnectReason, ErrWithheld) {
		t.Errorf("expected a server request and disconnect reason %v, actual %d and %v",
			ErrWithheld, len(r.requests), r.disconnectReason)
	}
}

func TestNeighborThatWithholdsPiecesCannotBlockFallback(t *testing.T) {
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob, Demand: Demand{Client: 1}})
	r.HandleReply(discovery.Reply{
		Files: []discovery.FileReply{{Key: missingBlob.Key, HolderCount: 9, DownloaderCount: 9}},
	})
	for elapsed := time.Second; elapsed <= stallTimeout+2*time.Second; elapsed += time.Second {
		r.advanceBy(time.Second)
		r.receive(newCompleteOffer(missingBlob, 1024))
		if elapsed == maxFallbackDelay+time.Second && len(r.requests) == 0 {
			t.Errorf("expected a server request within %v, actual none", elapsed)
		}
	}
	if !errors.Is(r.disconnectReason, ErrWithheld) {
		t.Errorf("expected disconnect reason %v, actual %v", ErrWithheld, r.disconnectReason)
	}
}

func TestBlobThatNoServerHasEndsAsUnavailable(t *testing.T) {
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob})
	r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: missingBlob.Key, LeaseBytes: missingBlob.Size}}})
	const originID = 3
	r.AddContentServerSession(originID, 0)
	for answeredCount, end := 0, r.now+maxFallbackDelay; r.now < end; r.advanceBy(10 * time.Millisecond) {
		r.HandleMessage(originID, &sessionpb.Message{MissingKeys: []uint64{uint64(missingBlob.Key)}})
		for ; answeredCount < len(r.requests); answeredCount++ {
			r.HandleServerResult(r.requests[answeredCount], ServerNotFound)
		}
	}
	if len(r.requests) < 2 || r.requests[0].FromOrigin || !r.requests[1].FromOrigin {
		t.Errorf("expected a mirror request and then an origin request, actual %+v", r.requests)
	}
	if !slices.Equal(r.endErrors, []error{ErrUnavailable}) {
		t.Errorf("expected one end with %v, actual %v", ErrUnavailable, r.endErrors)
	}
}

func TestMessagesBeyondLimitsEndTheSession(t *testing.T) {
	excessiveAnswer := &sessionpb.Answer{
		Accepted: []*sessionpb.PieceList{{Key: uint64(storedBlob.Key), Indexes: make([]int32, 50)}},
	}
	for name, message := range map[string]*sessionpb.Message{
		"subscriptions": {SubscribedKeys: slices.Repeat([]uint64{1}, maxSubscriptions+1)},
		"offers":        {Offers: slices.Repeat([]*sessionpb.Offer{{}}, maxOffersPerNeighbor+1)},
		"answers":       {Answers: slices.Repeat([]*sessionpb.Answer{{}}, maxOffersPerNeighbor+1)},
		"credit":        {Answers: []*sessionpb.Answer{excessiveAnswer}},
		"receipts":      {ReceiptCount: 1},
	} {
		r := newRecorder()
		r.receive(&sessionpb.Message{SubscribedKeys: []uint64{uint64(storedBlob.Key)}})
		r.receive(message)
		if !errors.Is(r.disconnectReason, ErrProtocol) || r.sentBytes != 0 {
			t.Errorf("%s: expected %v and no upload, actual %v and %d bytes",
				name, ErrProtocol, r.disconnectReason, r.sentBytes)
		}
	}
}

func TestDisabledUploadsSendNoOffer(t *testing.T) {
	r := newRecorder()
	r.SetUploadPolicy(UploadPolicy{})
	r.receive(&sessionpb.Message{SubscribedKeys: []uint64{uint64(storedBlob.Key)}})
	r.advanceBy(time.Second)
	if len(r.messages) != 0 {
		t.Errorf("expected no message, actual %v", r.messages)
	}
}

func TestPieceSetsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var pieces bitset.BitSet
		var expected []int
		start := 8 * rapid.IntRange(0, 500).Draw(t, "byteOffset")
		for _, pieceIndex := range rapid.SliceOfDistinct(rapid.IntRange(0, 4999), rapid.ID).Draw(t, "pieces") {
			pieces.Set(uint(pieceIndex))
			if pieceIndex >= start && pieceIndex < start+windowPieceCount {
				expected = append(expected, pieceIndex)
			}
		}
		slices.Sort(expected)
		actual := slices.Collect(decodePieceSet(encodePieceSet(&pieces, uint(start)), 5000))
		if !slices.Equal(actual, expected) {
			t.Fatalf("expected pieces %v, actual %v", expected, actual)
		}
	})
}

// FuzzHandleMessage checks that no message sequence panics or leaves state behind a closed session.
func FuzzHandleMessage(f *testing.F) {
	var seeds [][]byte
	for _, message := range []*sessionpb.Message{
		{
			SubscribedKeys: []uint64{1, 100},
			Progress: []*sessionpb.Progress{
				{Key: 101, Excluded: &sessionpb.PieceSet{ByteOffset: 1, Bitmap: []byte{5}}},
			},
		},
		{Answers: []*sessionpb.Answer{{Accepted: []*sessionpb.PieceList{{Key: 1, Indexes: []int32{-1, 3}}}}}},
		newCompleteOffer(missingBlob, 32),
	} {
		encoded, err := proto.Marshal(message)
		if err != nil {
			f.Fatal(err)
		}
		seeds = append(seeds, encoded)
	}
	f.Add(seeds[0], seeds[1], seeds[2])
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		r := newRecorder()
		r.StartDownload(Download{Blob: missingBlob})
		for _, encoded := range [][]byte{first, second, third} {
			r.advanceBy(200 * time.Millisecond)
			if message := (&sessionpb.Message{}); proto.Unmarshal(encoded, message) == nil {
				r.receive(message)
			}
		}
		r.RemoveNeighbor(neighborID)
		r.StopDownload(missingBlob.Key, false)
		r.Advance()
		u := r.uplinks[wideAreaLink]
		actual := [...]int{u.InFlightBytes(), u.queuedBytes, u.offeredBytes, r.downlink.inboundBytes, len(r.blobs)}
		if actual != [5]int{} {
			t.Errorf("expected no in-flight, queued, offered or inbound bytes and no blobs, actual %v", actual)
		}
	})
}

func TestBlockedReaderGetsItsPiecesFirstWhileOthersProgress(t *testing.T) {
	blob := index.Blob{Key: 500, Size: 2000 * index.MinPieceSize}
	r := newRecorder()
	r.StartDownload(Download{Blob: blob, HasPieceHashes: true})
	r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: blob.Key, HolderCount: 60, DownloaderCount: 60}}})
	r.Prioritize(blob.Key, 0)
	// The neighbor keeps delivering, but never the start of the blob.
	for byteOffset := uint32(100); time.Duration(byteOffset-100)*time.Second <= starvationTimeout; byteOffset++ {
		r.advanceBy(time.Second)
		offer := newCompleteOffer(blob, 128)
		offer.Offers[0].Blobs[0].Pieces = &sessionpb.PieceSet{ByteOffset: byteOffset, Bitmap: []byte{0xff}}
		r.receive(offer)
		for bit := range 8 {
			r.HandlePiece(neighborID, blob.Key, 8*int(byteOffset)+bit, true)
		}
	}
	if r.disconnectReason != nil || len(r.requests) != 1 || r.requests[0].FirstPiece != 0 {
		t.Errorf("expected one server request from piece 0, actual %d requests and disconnect reason %v",
			len(r.requests), r.disconnectReason)
	}
}

func TestOfferStartsWithTheScarcestBlob(t *testing.T) {
	keys := []uint64{uint64(storedBlob.Key), uint64(missingBlob.Key)}
	for _, scarceKey := range keys {
		r := newRecorder()
		r.StartDownload(Download{Blob: missingBlob})
		r.recordPiece(r.downloads.get(missingBlob.Key), 0)
		r.receive(&sessionpb.Message{
			SubscribedKeys: []uint64{keys[0], keys[1] - keys[0]},
			Progress:       []*sessionpb.Progress{{Key: scarceKey, Scarcity: encodePriority(time.Minute)}},
		})
		if actual := r.messages[0].Offers[0].Blobs[0].Key; actual != scarceKey {
			t.Errorf("first offered blob: expected %d, actual %d", scarceKey, actual)
		}
	}
}

func TestReceiptOfAPieceDoesNotWaitForAMissingSecondPiece(t *testing.T) {
	r := newRecorder()
	r.StartDownload(Download{Blob: missingBlob, HasPieceHashes: true})
	r.advanceBy(startBatchDelay)
	r.receive(newCompleteOffer(missingBlob, 32))
	r.HandlePiece(neighborID, missingBlob.Key, 0, true)
	r.advanceBy(2 * activeMaintenanceInterval)
	if actual := r.messages[len(r.messages)-1].ReceiptCount; actual != 1 {
		t.Errorf("receipt count: expected 1, actual %d", actual)
	}
}
