package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

var testServerIDs = []ContentServerID{11, 12, 13}

// startWithOriginAccess returns a recorder with three content servers that downloads a blob with key.
func startWithOriginAccess(key index.BlobKey) *recorder {
	r := newRecorder()
	r.SetContentServers(testServerIDs)
	r.start(Download{Blob: index.Blob{Key: key, Size: largeBlobSize}},
		discovery.FileReply{DownloaderCount: 5, OriginAccess: true})
	return r
}

// openDialedSession answers the last dial, and returns the ID of the new neighbor.
func (r *recorder) openDialedSession() discovery.PeerID {
	serverID := r.dialedServers[len(r.dialedServers)-1]
	r.AddContentServerSession(discovery.PeerID(serverID), serverID)
	r.Advance()
	return discovery.PeerID(serverID)
}

func TestBlobsSpreadOverContentServersInOneOrderForAllNodes(t *testing.T) {
	const blobCount = 300
	blobCounts := map[ContentServerID]int{}
	for key := index.BlobKey(1000); key < 1000+blobCount; key++ {
		first, second := startWithOriginAccess(key), newRecorder()
		second.SetContentServers([]ContentServerID{13, 11, 12})
		second.start(Download{Blob: index.Blob{Key: key, Size: largeBlobSize}}, discovery.FileReply{OriginAccess: true})
		if len(first.dialedServers) != 1 || !slices.Equal(first.dialedServers, second.dialedServers) {
			t.Fatalf("key %d: expected one common server, actual %v and %v",
				key, first.dialedServers, second.dialedServers)
		}
		blobCounts[first.dialedServers[0]]++
	}
	for _, id := range testServerIDs {
		if blobCounts[id] < blobCount/4 {
			t.Errorf("server %d: expected at least %d blobs, actual %d", id, blobCount/4, blobCounts[id])
		}
	}
}

func TestDownloadMovesToTheNextContentServer(t *testing.T) {
	const key = 1000
	for name, test := range map[string]struct {
		fail  func(*recorder)
		delay time.Duration
	}{
		"refused dial":    {func(r *recorder) { r.HandleContentServerFailure(r.dialedServers[0]) }, 0},
		"unanswered dial": {func(*recorder) {}, connectFailoverTime},
		"closed session":  {func(r *recorder) { r.RemoveNeighbor(r.openDialedSession()) }, 0},
		"silent session":  {func(r *recorder) { r.openDialedSession() }, stallThreshold},
		"missing blob": {func(r *recorder) {
			r.HandleMessage(r.openDialedSession(), &sessionpb.Message{MissingKeys: []uint64{key}})
		}, 0},
		"removed from the roster": {func(r *recorder) {
			removedID := ContentServerID(r.openDialedSession())
			r.SetContentServers(slices.DeleteFunc(slices.Clone(testServerIDs), func(id ContentServerID) bool {
				return id == removedID
			}))
		}, 0},
	} {
		r := startWithOriginAccess(key)
		test.fail(r)
		r.advanceBy(test.delay + 2*activeMaintenanceInterval)
		if len(r.dialedServers) != 2 || r.dialedServers[0] == r.dialedServers[1] {
			t.Fatalf("%s: expected a dial of a second server, actual dials %v", name, r.dialedServers)
		}
		successorID := r.openDialedSession()
		last := len(r.messages) - 1
		actualKeys := slices.Collect(discovery.DecodeKeys(r.messages[last].SubscribedKeys))
		if r.receiverIDs[last] != successorID || !slices.Equal(actualKeys, []index.BlobKey{key}) {
			t.Errorf("%s: expected a subscription at %d, actual keys %v at %d",
				name, successorID, actualKeys, r.receiverIDs[last])
		}
	}
}

func TestBlobIsMissingOnlyIfEveryContentServerLacksIt(t *testing.T) {
	const key = 1000
	r := startWithOriginAccess(key)
	for answerCount := range testServerIDs {
		r.HandleMessage(r.openDialedSession(), &sessionpb.Message{MissingKeys: []uint64{key}})
		r.advanceBy(2 * activeMaintenanceInterval)
		expected := answerCount+1 == len(testServerIDs)
		if actual := r.downloads.get(key).servers.isMissingAtOrigin; actual != expected {
			t.Errorf("after %d answers: expected missing %t, actual %t", answerCount+1, expected, actual)
		}
	}
}

func TestMirrorAsksAContentServerOnlyInPlaceOfAnOrdinaryPeer(t *testing.T) {
	for _, isMirror := range []bool{false, true} {
		for _, isNeighborMirror := range []bool{false, true} {
			r := newRecorder()
			r.IsMirror = isMirror
			r.start(Download{Blob: missingBlob}, discovery.FileReply{HolderCount: 1})
			offer := newCompleteOffer(missingBlob, 16)
			offer.IsMirror = isNeighborMirror
			r.receive(offer)
			r.advanceBy(minStallTime + 2*activeMaintenanceInterval)
			expected := isMirror && !isNeighborMirror
			if actual := r.downloads.get(missingBlob.Key).servers.asksForResend; actual != expected {
				t.Errorf("mirror %t, neighbor is a mirror %t: expected a request for every piece %t, actual %t",
					isMirror, isNeighborMirror, expected, actual)
			}
		}
	}
}
