package sourcetable

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

const testFileSize = 10 << 20

// lostPeerRetention applies to small swarms.
const lostPeerRetention = 10 * time.Second

// cluster connects tables through one queue of updates. Tracker i has the ID i+1.
type cluster struct {
	now             time.Duration
	tables          []*Table
	queue           []queuedUpdate
	homes           map[discovery.PeerID]*Table
	replies         map[discovery.PeerID]discovery.Reply
	connectRequests map[discovery.PeerID][]discovery.Contact
	refills         map[discovery.PeerID][]index.BlobKey
}

type queuedUpdate struct {
	from, to TrackerID
	update   Update
}

type clusterEffects struct {
	*cluster
	id TrackerID
}

func (e clusterEffects) SendReply(to discovery.PeerID, reply discovery.Reply) {
	e.replies[to] = discovery.Reply{
		Contacts: append(e.replies[to].Contacts, reply.Contacts...),
		Files:    append(e.replies[to].Files, reply.Files...),
		Spare:    reply.Spare,
	}
}

func (e clusterEffects) SendConnectRequest(to discovery.PeerID, from discovery.Contact) {
	e.connectRequests[to] = append(e.connectRequests[to], from)
}

func (e clusterEffects) SendRefill(to discovery.PeerID, keys []index.BlobKey) { e.refills[to] = keys }

func (e clusterEffects) SendUpdate(to TrackerID, update Update) {
	e.queue = append(e.queue, queuedUpdate{e.id, to, update})
}

func newCluster(trackerCount, maxFileCount int) *cluster {
	c := &cluster{
		homes: map[discovery.PeerID]*Table{}, replies: map[discovery.PeerID]discovery.Reply{},
		connectRequests: map[discovery.PeerID][]discovery.Contact{}, refills: map[discovery.PeerID][]index.BlobKey{},
	}
	for id := range TrackerID(trackerCount) {
		table := New(Config{
			ID: id + 1, Now: func() time.Duration { return c.now }, Random: rand.New(rand.NewPCG(uint64(id), 1)),
			Effects: clusterEffects{c, id + 1}, MaxFileCount: maxFileCount,
		})
		for _, other := range c.tables {
			c.linkTables(table, other)
		}
		c.tables = append(c.tables, table)
	}
	return c
}

func (c *cluster) linkTables(a, b *Table) {
	a.AddTracker(b.config.ID, "")
	b.AddTracker(a.config.ID, "")
}

// unlinkTables loses the updates that are in transit between a and b.
func (c *cluster) unlinkTables(a, b *Table) {
	ids := []TrackerID{a.config.ID, b.config.ID}
	c.queue = slices.DeleteFunc(c.queue, func(queued queuedUpdate) bool {
		return slices.Contains(ids, queued.from) && slices.Contains(ids, queued.to)
	})
	a.RemoveTracker(b.config.ID)
	b.RemoveTracker(a.config.ID)
}

func (c *cluster) deliverUpdates() {
	for len(c.queue) > 0 {
		queued := c.queue[0]
		c.queue = c.queue[1:]
		c.tables[queued.to-1].ApplyUpdate(queued.from, queued.update)
	}
}

func (c *cluster) advanceTime(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.now += MaintenanceInterval
		for _, table := range c.tables {
			table.Maintain()
		}
		c.deliverUpdates()
	}
}

// newProfile returns the profile of a reachable peer with its own public address.
func newProfile(id discovery.PeerID) Profile {
	address := netip.AddrFrom4([4]byte{198, 18 + byte(id>>16), byte(id >> 8), byte(id)})
	return Profile{Description: Description{Address: netip.AddrPortFrom(address, 7000), Reachable: true}}
}

func (c *cluster) connectPeer(trackerIndex int, id discovery.PeerID, profile Profile) {
	c.homes[id] = c.tables[trackerIndex]
	c.homes[id].AddPeer(id, profile)
}

// sendAnnounce connects the peer if necessary, and delivers no update.
func (c *cluster) sendAnnounce(id discovery.PeerID, announce discovery.Announce) {
	if c.homes[id] == nil {
		c.connectPeer(int(id)%len(c.tables), id, newProfile(id))
	}
	c.homes[id].Announce(id, announce)
}

// takeReply returns and forgets the sum of the replies to the peer.
func (c *cluster) takeReply(id discovery.PeerID) discovery.Reply {
	c.deliverUpdates()
	defer delete(c.replies, id)
	return c.replies[id]
}

func newRequest(key index.BlobKey) discovery.FileRequest {
	return discovery.FileRequest{Key: key, Size: testFileSize, SourceCount: 4}
}

func (c *cluster) requestFiles(id discovery.PeerID, requests ...discovery.FileRequest) discovery.Reply {
	c.sendAnnounce(id, discovery.Announce{Requests: requests})
	return c.takeReply(id)
}

func (c *cluster) requestLease(id discovery.PeerID, key index.BlobKey) int64 {
	c.takeReply(id)
	return c.requestFiles(id, newRequest(key)).Files[0].LeaseBytes
}

func (c *cluster) completeFiles(id discovery.PeerID, keys ...index.BlobKey) {
	c.sendAnnounce(id, discovery.Announce{Completed: keys})
	c.deliverUpdates()
}

func listContactIDs(reply discovery.Reply) []discovery.PeerID {
	var ids []discovery.PeerID
	for _, contact := range reply.Contacts {
		ids = append(ids, contact.ID)
	}
	return ids
}
