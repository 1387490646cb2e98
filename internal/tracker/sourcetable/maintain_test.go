package sourcetable

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/concurrency/syncmap"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

func countValues[Key comparable, Value any](m *syncmap.Map[Key, Value]) int {
	return len(slices.Collect(m.Values()))
}

func TestDepletedHolderSampleIsRefilled(t *testing.T) {
	c := newCluster(1, 0)
	for id := range discovery.PeerID(2 * SampleSize) {
		c.completeFiles(id+1, 7)
	}
	c.completeFiles(999, 8)
	for _, m := range slices.Clone(c.tables[0].files.byKey.Load(7).holders) {
		c.tables[0].RemovePeer(m.peer.id)
	}
	c.advanceTime(time.Second)
	expectEqual(t, "peers asked", SampleSize, len(c.refills))
	for id, keys := range c.refills {
		c.completeFiles(id, keys...)
	}
	expectEqual(t, "holders", SampleSize, c.requestFiles(999, newRequest(7)).Files[0].HolderCount)
}

func TestReplicatedSampleIsRefilled(t *testing.T) {
	c := newCluster(2, 0)
	for id := range discovery.PeerID(replicatedSampleSize + 5) {
		c.completeFiles(2*id+2, 7)
	}
	for id := range discovery.PeerID(replicatedSampleSize) {
		c.tables[0].RemovePeer(2*id + 2)
	}
	c.advanceTime(MaintenanceInterval)
	expectEqual(t, "holders at the other tracker", 5, c.requestFiles(1, newRequest(7)).Files[0].HolderCount)
}

func TestTableIsBoundedAndKeepsRequestedFiles(t *testing.T) {
	const limit = 100
	c := newCluster(2, limit)
	c.completeFiles(1, 7)
	for key := range index.BlobKey(20 * limit) {
		c.completeFiles(3, key+1000)
	}
	expectEqual(t, "files after one peer's flood", limit/2+1, c.tables[0].Statistics().FileCount)
	for key := range index.BlobKey(20 * limit) {
		c.completeFiles(discovery.PeerID(key+10), key+10_000)
		expectEqual(t, "holders of the requested file", 1, c.requestFiles(2, newRequest(7)).Files[0].HolderCount)
	}
	expectEqual(t, "files", limit, countValues(&c.tables[0].files.byKey))

	for id, table := range c.homes {
		table.RemovePeer(id)
	}
	c.advanceTime(time.Second)
	for _, table := range c.tables {
		expectEqual(t, "entries after every peer has left", 0,
			countValues(&table.files.byKey)+countValues(&table.remotePeers)+
				len(table.peerList)+len(table.trackers[0].peers))
	}
}

func TestConnectRequestCrossesTrackers(t *testing.T) {
	c := newCluster(3, 0)
	c.completeFiles(1, 7)
	for _, id := range []discovery.PeerID{2, 4} {
		c.sendAnnounce(id, discovery.Announce{})
		c.homes[id].RelayConnectRequest(id, 1)
		c.deliverUpdates()
		expected := discovery.Contact{ID: id, Address: newProfile(id).Address, Reachable: true}
		expectEqual(t, "connect request", expected, c.connectRequests[1][len(c.connectRequests[1])-1])
	}
	for _, table := range c.tables {
		if table == c.homes[1] {
			expectEqual(t, "senders that the target's tracker keeps", 0, countValues(&table.remotePeers))
		} else {
			expectEqual(t, "remote peers, of which only the holder is kept", 1, countValues(&table.remotePeers))
		}
	}
}

func TestDepletedSampleAcceptsEveryNewHolder(t *testing.T) {
	c := newCluster(1, 0)
	for id := range discovery.PeerID(2 * SampleSize) {
		c.completeFiles(id+1, 7)
	}
	for id := range discovery.PeerID(2 * SampleSize) {
		c.tables[0].RemovePeer(id + 1)
	}
	expectEqual(t, "holders after all have left", 0, c.tables[0].CountHolders(7))
	for id := range discovery.PeerID(4) {
		c.completeFiles(id+1000, 7)
	}
	expectEqual(t, "new holders", 4, c.tables[0].CountHolders(7))
}
