package sourcetable

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

// concurrentEffects queues the updates of one table, and counts the replies of all.
type concurrentEffects struct {
	*concurrentCluster
	id TrackerID
}

type concurrentCluster struct {
	tables []*Table

	mutex sync.Mutex
	// queues holds the undelivered updates by sender.
	queues       [3][]queuedUpdate
	answerCounts map[discovery.PeerID]int
	leaseCounts  map[index.BlobKey]int
}

func (e concurrentEffects) SendReply(to discovery.PeerID, reply discovery.Reply) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, file := range reply.Files {
		e.answerCounts[to]++
		if file.LeaseBytes > 0 {
			e.leaseCounts[file.Key]++
		}
	}
}

func (concurrentEffects) SendConnectRequest(discovery.PeerID, discovery.Contact) {}
func (concurrentEffects) SendRefill(discovery.PeerID, []index.BlobKey)           {}

func (e concurrentEffects) SendUpdate(to TrackerID, update Update) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.queues[e.id-1] = append(e.queues[e.id-1], queuedUpdate{e.id, to, update})
}

func newConcurrentCluster() *concurrentCluster {
	c := &concurrentCluster{answerCounts: map[discovery.PeerID]int{}, leaseCounts: map[index.BlobKey]int{}}
	for id := range TrackerID(len(c.queues)) {
		table := New(Config{
			ID: id + 1, Now: func() time.Duration { return 0 }, Random: rand.New(rand.NewPCG(uint64(id), 1)),
			Effects: concurrentEffects{c, id + 1},
		})
		for _, other := range c.tables {
			table.AddTracker(other.config.ID, "")
			other.AddTracker(table.config.ID, "")
		}
		c.tables = append(c.tables, table)
	}
	return c
}

// deliverUpdates applies the queued updates of one sender, and returns their number.
func (c *concurrentCluster) deliverUpdates(senderIndex int) int {
	c.mutex.Lock()
	queue := c.queues[senderIndex]
	c.queues[senderIndex] = nil
	c.mutex.Unlock()
	for _, queued := range queue {
		c.tables[queued.to-1].ApplyUpdate(queued.from, queued.update)
	}
	return len(queue)
}

// runPeers calls runPeer for each ID up to peerCount from several goroutines, while the tables are maintained and
// exchange updates. It returns when no update is left.
func (c *concurrentCluster) runPeers(peerCount int, runPeer func(*Table, discovery.PeerID)) {
	const workerCount = 8
	var peers, trackers sync.WaitGroup
	done := make(chan struct{})
	for tableIndex, table := range c.tables {
		for _, step := range []func(){table.Maintain, func() { c.deliverUpdates(tableIndex) }} {
			trackers.Go(func() {
				for {
					select {
					case <-done:
						return
					case <-time.After(100 * time.Microsecond):
						step()
					}
				}
			})
		}
	}
	for workerIndex := range workerCount {
		peers.Go(func() {
			for id := 1 + workerIndex; id <= peerCount; id += workerCount {
				runPeer(c.tables[id%len(c.tables)], discovery.PeerID(id))
			}
		})
	}
	peers.Wait()
	close(done)
	trackers.Wait()
	for c.deliverUpdates(0)+c.deliverUpdates(1)+c.deliverUpdates(2) > 0 {
		continue
	}
}

func drawRequests(id discovery.PeerID) (requests []discovery.FileRequest, keys []index.BlobKey) {
	random := rand.New(rand.NewPCG(uint64(id), 2))
	// The keys below 4 are popular.
	for _, key := range append([]int{1, 2, 3}, 4+random.IntN(100), 200+random.IntN(500)) {
		requests, keys = append(requests, newRequest(index.BlobKey(key))), append(keys, index.BlobKey(key))
	}
	return requests, keys
}

func TestConcurrentRequestsAreAllAnsweredWithOneLeaseForEachFile(t *testing.T) {
	const peerCount = 1000
	c := newConcurrentCluster()
	c.runPeers(peerCount, func(table *Table, id discovery.PeerID) {
		table.AddPeer(id, newProfile(id))
		requests, _ := drawRequests(id)
		table.Announce(id, discovery.Announce{Requests: requests})
	})
	for id := range discovery.PeerID(peerCount) {
		_, keys := drawRequests(id + 1)
		if actual := c.answerCounts[id+1]; actual < len(keys) {
			t.Fatalf("peer %d: expected at least %d answers, actual %d", id+1, len(keys), actual)
		}
		for _, key := range keys {
			expectEqual(t, "leases of a file", 1, c.leaseCounts[key])
		}
	}
}

func TestConcurrentChangesLeaveNoStaleReplica(t *testing.T) {
	c := newConcurrentCluster()
	c.runPeers(1000, func(table *Table, id discovery.PeerID) {
		profile := newProfile(id / 8)
		profile.LANAddress, profile.Reachable = netip.MustParseAddrPort("10.0.0.1:1"), false
		table.AddPeer(id, profile)
		requests, keys := drawRequests(id)
		table.Announce(id, discovery.Announce{Requests: requests, Wait: &discovery.WaitReport{IsWaiting: true}})
		table.SetReachable(id, profile.Address)
		table.RelayConnectRequest(id, id-1)
		table.Announce(id, discovery.Announce{Completed: keys, UploadRate: int64(id) << 10})
		table.Announce(id, discovery.Announce{Removed: keys[:id%4]})
		if id%5 == 0 {
			table.RemovePeer(id)
		}
	})
	for _, table := range c.tables {
		for _, f := range table.files.list {
			table.removeDepartedMembers(f)
			expectEqual(t, "downloaders after every completion", 0, len(f.downloaders))
			for _, m := range f.holders {
				if _, keys := drawRequests(m.peer.id); m.peer.id%5 == 0 || slices.Contains(keys[:m.peer.id%4], f.key) {
					t.Errorf("tracker %d lists peer %d, which has left file %d", table.config.ID, m.peer.id, f.key)
				}
			}
		}
	}
}
