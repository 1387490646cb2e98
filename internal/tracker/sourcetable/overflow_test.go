package sourcetable

import (
	"testing"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

func TestLateRelaysShareAllCurrentDownloaders(t *testing.T) {
	const downloaderCount, relayCount, sourceCount = 1500, 600, 32
	c := newCluster(3, 0)
	for id := range discovery.PeerID(downloaderCount) {
		c.requestFiles(id+1, discovery.FileRequest{Key: 7, Size: testFileSize, SourceCount: sourceCount})
	}
	hasLeft := func(id discovery.PeerID) bool { return id%10 < 2 }
	for id := discovery.PeerID(10); id <= downloaderCount; id += 10 {
		c.homes[id].RemovePeer(id)
		c.sendAnnounce(id-9, discovery.Announce{Removed: []index.BlobKey{7}})
	}
	c.deliverUpdates()
	referralCounts := map[discovery.PeerID]int{}
	for id := range discovery.PeerID(relayCount) {
		contacts := listContactIDs(c.requestFiles(downloaderCount+1+id,
			discovery.FileRequest{Key: 7, Size: testFileSize, SourceCount: sourceCount, Relay: true}))
		expectEqual(t, "contacts", sourceCount, len(contacts))
		for _, contact := range contacts {
			referralCounts[contact]++
			if contact > downloaderCount || hasLeft(contact) || referralCounts[contact] > relayCount/8 {
				t.Fatalf("peer %d is a relay, has left, or was given to too many relays (%d)",
					contact, referralCounts[contact])
			}
		}
	}
}

func TestOverflowIsCappedAndEndsWithItsDownloads(t *testing.T) {
	c := newCluster(1, 0)
	const peerCount = maxOverflowCount + 2*SampleSize
	for id := range discovery.PeerID(peerCount) {
		c.requestFiles(id+1, discovery.FileRequest{Key: 7, Size: testFileSize},
			discovery.FileRequest{Key: 7, Size: testFileSize})
	}
	f := c.tables[0].files.byKey.Load(7)
	expectEqual(t, "members and indexes", [2]int{maxOverflowCount, maxOverflowCount},
		[2]int{len(f.overflow.members), len(f.overflow.indexes)})
	for id := range discovery.PeerID(peerCount) {
		if id%2 == 0 {
			c.completeFiles(id+1, 7)
		} else {
			c.tables[0].RemovePeer(id + 1)
		}
	}
	c.advanceTime(MaintenanceInterval)
	expectEqual(t, "overflow", nil, f.overflow)
}

func TestFileThatEverybodyDownloadsAddsFewContacts(t *testing.T) {
	c := newCluster(1, 0)
	var announce discovery.Announce
	for id := range discovery.PeerID(1000) {
		c.requestFiles(id+1, discovery.FileRequest{Key: 7, Size: testFileSize})
		if id%50 == 0 {
			announce.Neighbors = append(announce.Neighbors, id+1)
		}
	}
	announce.Requests = []discovery.FileRequest{{Key: 7, Size: testFileSize, SourceCount: len(announce.Neighbors)}}
	c.sendAnnounce(2000, announce)
	if contacts := c.takeReply(2000).Contacts; len(contacts) > 2 {
		t.Errorf("contacts: expected at most 2, actual %d", len(contacts))
	}
}

func TestRelaysLeaveTheReplicatedSampleToDownloaders(t *testing.T) {
	c := newCluster(3, 0)
	for id := range discovery.PeerID(200) {
		c.requestFiles(id+1, discovery.FileRequest{Key: 7, Size: testFileSize, Relay: true})
	}
	for id := range discovery.PeerID(replicatedSampleSize) {
		c.requestFiles(id+1000, discovery.FileRequest{Key: 7, Size: testFileSize})
	}
	contacts := c.requestFiles(2000, discovery.FileRequest{
		Key: 7, Size: testFileSize, SourceCount: replicatedSampleSize, Relay: true,
	}).Contacts
	expectEqual(t, "contacts", replicatedSampleSize, len(contacts))
}

func TestOnePeerIsInALimitedNumberOfOverflows(t *testing.T) {
	const peerCount, fileCount = 3 * SampleSize, 2 * maxOverflowsPerPeer
	c := newCluster(1, 0)
	var requests []discovery.FileRequest
	var keys []index.BlobKey
	for key := range index.BlobKey(fileCount) {
		requests, keys = append(requests, discovery.FileRequest{Key: key + 1, Size: testFileSize}), append(keys, key+1)
	}
	for id := range discovery.PeerID(peerCount) {
		c.requestFiles(id+1, requests...)
	}
	overflowCounts := map[*peer]int{}
	for _, f := range c.tables[0].files.list {
		if f.overflow != nil {
			for _, m := range f.overflow.members {
				overflowCounts[m.peer]++
			}
		}
	}
	for p, overflowCount := range overflowCounts {
		if overflowCount > maxOverflowsPerPeer {
			t.Fatalf("overflows with peer %d: expected at most %d, actual %d", p.id, maxOverflowsPerPeer, overflowCount)
		}
	}
	c.sendAnnounce(1, discovery.Announce{Removed: keys})
	expectEqual(t, "overflows of a peer without downloads", 0, c.tables[0].peers.Load(1).local.overflowCount.Load())
}
