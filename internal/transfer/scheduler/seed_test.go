package scheduler

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

const originSessionID = discovery.PeerID(3)

var seededBlob = index.Blob{Key: 1000, Size: 2 * minSeededSize}

// newFirstDownloadRecorder returns a node with idle neighbors, whose client awaits blob.
func newFirstDownloadRecorder(blob index.Blob, file discovery.FileReply, mirrorResult ServerResult) *recorder {
	r := newSwarmRecorder(minCachingSwarmSize)
	for id := range discovery.PeerID(3 * targetSeedCount) {
		r.AddNeighbor(10+id, RemoteNeighbor)
	}
	r.start(Download{Blob: blob, HasPieceHashes: true, Demand: Demand{Client: 1}}, file)
	r.HandleReply(discovery.Reply{Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}})
	if len(r.requests) > 0 {
		r.HandleServerResult(r.requests[0], mirrorResult)
	}
	return r
}

func (r *recorder) countSeedRequests() (requestCount int) {
	for _, message := range r.messages {
		requestCount += len(message.SeedKeys)
	}
	return requestCount
}

func TestOnlyTheFirstDownloadersOfALargeFileThatMirrorsLackAskForSeeds(t *testing.T) {
	smallBlob := index.Blob{Key: seededBlob.Key, Size: minSeededSize - 1}
	for name, test := range map[string]struct {
		blob          index.Blob
		file          discovery.FileReply
		mirrorResult  ServerResult
		expectedCount int
	}{
		"second downloader": {seededBlob, discovery.FileReply{DownloaderCount: 1}, ServerNotFound, targetSeedCount},
		"one holder":        {seededBlob, discovery.FileReply{HolderCount: 1}, ServerNotFound, targetSeedCount},
		"only downloader":   {seededBlob, discovery.FileReply{}, ServerNotFound, 0},
		"small file":        {smallBlob, discovery.FileReply{HolderCount: 1}, ServerNotFound, 0},
		"at the mirrors":    {seededBlob, discovery.FileReply{HolderCount: 1}, ServerDelivered, 0},
		"common file":       {seededBlob, discovery.FileReply{HolderCount: minCommonHolderCount}, ServerNotFound, 0},
	} {
		r := newFirstDownloadRecorder(test.blob, test.file, test.mirrorResult)
		r.advanceBy(relayAnswerTimeout * 3 / 2)
		if actual := r.countSeedRequests(); actual != test.expectedCount {
			t.Errorf("%s: expected %d requests, actual %d", name, test.expectedCount, actual)
		}
	}
}

func TestNeighborThatClaimsToBeAFastSeedAndSendsNothingSuppliesNoDownload(t *testing.T) {
	r := newFirstDownloadRecorder(seededBlob, discovery.FileReply{HolderCount: 1}, ServerNotFound)
	key := uint64(seededBlob.Key)
	r.HandleMessage(10, &sessionpb.Message{
		SubscribedKeys: []uint64{key}, Progress: []*sessionpb.Progress{{Key: key, Relay: true, Seed: true}},
		UploadRate: maxUploadRate >> 10,
	})
	for range 15 {
		r.receive(newCompleteOffer(seededBlob, 64))
		r.deliverAccepted()
		r.advanceBy(activeMaintenanceInterval)
	}
	if d := r.downloads.get(seededBlob.Key); d.seeds.isSupplied || len(d.seeds.neighbors) < targetSeedCount-1 {
		t.Errorf("expected no supply by seeds and %d other requests, actual %+v", targetSeedCount-1, d.seeds)
	}
}

// newSeedRecorder returns a seed of seededBlob with one subscriber and a session at the origin.
func newSeedRecorder(t *testing.T) *recorder {
	t.Helper()
	r := newSwarmRecorder(minCachingSwarmSize)
	key := uint64(seededBlob.Key)
	r.receive(&sessionpb.Message{SubscribedKeys: []uint64{key}, SeedKeys: []uint64{key}})
	r.start(Download{Blob: seededBlob, HasPieceHashes: true, Relay: true}, discovery.FileReply{HolderCount: 1})
	r.advanceBy(activeMaintenanceInterval)
	if !slices.Equal(r.cachedKeys, []index.BlobKey{seededBlob.Key}) || len(r.dialedServers) != 1 {
		t.Fatalf("expected one relay within the cache limit and one dial, actual %v and %v",
			r.cachedKeys, r.dialedServers)
	}
	r.AddContentServerSession(originSessionID, 0)
	r.Advance()
	return r
}

// acceptFromOrigin has the origin send offer, delivers the accepted pieces and returns their count.
func (r *recorder) acceptFromOrigin(offer *sessionpb.Message) (pieceCount int) {
	r.HandleMessage(originSessionID, offer)
	for _, inbound := range slices.Clone(r.neighbors.get(originSessionID).inbound) {
		r.HandlePiece(originSessionID, inbound.key, inbound.pieceIndex, true)
		pieceCount++
	}
	r.advanceBy(activeMaintenanceInterval)
	return pieceCount
}

func TestSeedThatForwardsNothingTakesOnlyItsLeadWhateverUplinkItRemembers(t *testing.T) {
	r := newSeedRecorder(t)
	r.SetNetwork(netip.MustParsePrefix("192.0.2.0/24"), maxUploadRate)
	pieceCount := 0
	for range 10 {
		pieceCount += r.acceptFromOrigin(newCompleteOffer(seededBlob, 2048))
	}
	if expected := minSeedLead / seededBlob.PieceSize(); pieceCount != expected {
		t.Errorf("accepted pieces: expected %d, actual %d", expected, pieceCount)
	}
}

func TestSeedLeavesTheOriginsSessionToADownloadOfItsOwnNode(t *testing.T) {
	r := newSeedRecorder(t)
	r.messages, r.receiverIDs = nil, nil
	r.start(Download{Blob: missingBlob}, discovery.FileReply{OriginAccess: true})
	r.advanceBy(activeMaintenanceInterval)
	var unsubscribedKeys []index.BlobKey
	for position, message := range r.messages {
		if r.receiverIDs[position] == originSessionID {
			unsubscribedKeys = slices.AppendSeq(unsubscribedKeys, discovery.DecodeKeys(message.UnsubscribedKeys))
		}
	}
	r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: seededBlob.Key, OriginAccess: true}}})
	if !slices.Equal(unsubscribedKeys, []index.BlobKey{seededBlob.Key}) ||
		r.downloads.get(seededBlob.Key).hasOriginAccess() {
		t.Errorf("expected a lasting unsubscription of blob %d, actual keys %v", seededBlob.Key, unsubscribedKeys)
	}
}

// takeAllOffers subscribes id to storedBlob at the origin r, accepts one piece at a time and returns their count.
func (r *recorder) takeAllOffers(id discovery.PeerID, progress *sessionpb.Progress) (pieceCount int) {
	progress.Key = uint64(storedBlob.Key)
	r.AddNeighbor(id, RemoteNeighbor)
	r.HandleMessage(id, &sessionpb.Message{
		SubscribedKeys: []uint64{progress.Key}, Progress: []*sessionpb.Progress{progress},
		UploadRate: maxUploadRate >> 10,
	})
	n := r.neighbors.get(id)
	sub := n.subscriptions.get(storedBlob.Key)
	for range 2 * storedBlob.PieceCount() {
		r.advanceBy(10 * time.Millisecond)
		message := &sessionpb.Message{ReceiptCount: uint32(len(n.sent))}
		for position, offer := range n.offers {
			answer := &sessionpb.Answer{}
			if pieceIndex := findFirstClear(&sub.excluded); position == 0 && offer.credit > 0 &&
				pieceIndex < storedBlob.PieceCount() {
				answer.Accepted = []*sessionpb.PieceList{{Key: progress.Key, Indexes: []int32{int32(pieceIndex)}}}
				pieceCount++
			}
			message.Answers = append(message.Answers, answer)
		}
		r.HandleMessage(id, message)
	}
	return pieceCount
}

func TestOriginSendsSeedsUnderTwoCopiesOfWhichAFalseSeedCannotTakeAll(t *testing.T) {
	r := newRecorder()
	r.IsOrigin = true
	actual := []int{
		r.takeAllOffers(10, &sessionpb.Progress{Relay: true, Seed: true}),
		r.takeAllOffers(11, &sessionpb.Progress{Relay: true}),
		r.takeAllOffers(12, &sessionpb.Progress{Relay: true, Seed: true}),
		r.takeAllOffers(13, &sessionpb.Progress{Relay: true, Seed: true}),
	}
	if expected := []int{100, 0, 90, 0}; !slices.Equal(actual, expected) {
		t.Errorf("pieces for a seed, a relay and two more seeds: expected %v, actual %v", expected, actual)
	}
}

func TestFileAtASlowHolderGetsASupplementOnceItAloneDelaysTheWait(t *testing.T) {
	for mirrorResult, expected := range map[ServerResult]bool{ServerNotFound: true, ServerFailed: false} {
		r := newFirstDownloadRecorder(missingBlob, discovery.FileReply{HolderCount: 1}, mirrorResult)
		r.downlink.peakRate = 10e6
		for range 20 {
			// Another file progresses, and the neighbor's large upgrade extends the deadline.
			r.downlink.progressAt = r.now
			r.receive(&sessionpb.Message{SubscribedKeys: []uint64{500}, UpgradeSize: 1 << 20})
			r.advanceBy(activeMaintenanceInterval)
		}
		actual := slices.ContainsFunc(r.announces, func(announce discovery.Announce) bool {
			return len(announce.Requests) > 0 && announce.Requests[0].Slow
		})
		if actual != expected {
			t.Errorf("mirror result %d: expected a request for a supplement %v, actual %v",
				mirrorResult, expected, actual)
		}
	}
}

func TestRelayTakesNoFirstCopyThatEverySubscriberHas(t *testing.T) {
	for _, hasAllPieces := range []bool{false, true} {
		r := newRecorder()
		progress := &sessionpb.Progress{Key: uint64(missingBlob.Key)}
		r.receive(&sessionpb.Message{SubscribedKeys: []uint64{progress.Key}})
		r.start(Download{Blob: missingBlob, HasPieceHashes: true, Relay: true}, discovery.FileReply{OriginAccess: true})
		r.AddContentServerSession(originSessionID, 0)
		if hasAllPieces {
			progress.Excluded = &sessionpb.PieceSet{ByteOffset: 3}
		}
		r.receive(&sessionpb.Message{Progress: []*sessionpb.Progress{progress}})
		if pieceCount := r.acceptFromOrigin(newCompleteOffer(missingBlob, 1024)); (pieceCount == 0) != hasAllPieces {
			t.Errorf("subscriber has all pieces %v: actual %d accepted pieces", hasAllPieces, pieceCount)
		}
	}
}

func TestRelayBeyondTheCacheLimitEndsWithItsSubscribers(t *testing.T) {
	for exceedsLimit, expected := range map[bool]error{false: nil, true: ErrRelayIdle} {
		r := newSwarmRecorder(minCachingSwarmSize)
		r.receive(&sessionpb.Message{SubscribedKeys: []uint64{uint64(missingBlob.Key)}})
		r.start(Download{Blob: missingBlob, HasPieceHashes: true, Relay: true, ExceedsCacheLimit: exceedsLimit},
			discovery.FileReply{HolderCount: 1})
		r.receive(&sessionpb.Message{UnsubscribedKeys: []uint64{uint64(missingBlob.Key)}})
		for range 10 {
			r.advanceBy(activeMaintenanceInterval)
			r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: missingBlob.Key, HolderCount: 1}}})
			r.receive(newCompleteOffer(missingBlob, 1024))
			r.deliverAccepted()
		}
		if !slices.Equal(r.endErrors, []error{expected}) {
			t.Errorf("exceeds the limit %v: expected the end %v, actual %v", exceedsLimit, expected, r.endErrors)
		}
	}
}
