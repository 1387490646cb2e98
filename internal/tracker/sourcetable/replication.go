package sourcetable

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

const (
	// The peers of a lost tracker remain sources for the time in which they fail over, and lostPeerMargin more,
	// so that their files are not leased again.
	lostPeerMargin = 6 * time.Second
	// maxRemotePeerCount limits the peers that one other tracker can describe.
	maxRemotePeerCount = 1 << 20
)

// Membership is a peer's relation to one file, or a decision on it.
type Membership struct {
	Key   index.BlobKey
	Flags Flags
}

// Update is a message between two trackers about one peer. Its fields are applied in order.
type Update struct {
	// Peer is connected to the sender, except for Decisions, where it is connected to the receiver.
	Peer discovery.PeerID
	// Description precedes every other update about a peer of the sender. It must not be changed.
	Description *Description
	Memberships []Membership
	Queries     []discovery.FileRequest
	// ConnectTarget, unless zero, is a peer of the receiver that Peer asks for a connection.
	ConnectTarget discovery.PeerID
	Departed      bool
	Decisions     []Membership
	// BudgetChange concerns no peer.
	BudgetChange BudgetChange
}

// tracker is one link to another tracker.
type tracker struct {
	id     TrackerID
	region uint32
	// Table.mutex guards isLost and expiresAt, at which the peers of a lost tracker depart.
	isLost    bool
	expiresAt time.Duration

	mutex sync.Mutex
	peers map[discovery.PeerID]*peer
}

func (t *Table) findTracker(id TrackerID) int {
	return slices.IndexFunc(t.trackers, func(other *tracker) bool { return other.id == id })
}

// AddTracker registers a new link to another tracker and sends it the replicated memberships of this tracker's peers.
func (t *Table) AddTracker(id TrackerID, region string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeTracker(id)
	var snapshot, promotions membershipBatch
	for _, f := range t.files.list {
		t.removeDepartedMembers(f)
		for _, members := range []sample{f.holders, f.downloaders} {
			for _, m := range members {
				if m.flags&replicated != 0 && m.peer.local != nil {
					snapshot.addMembership(m.peer, t.describeMember(f, m))
				}
			}
			selectPromotions(f, members, &promotions)
		}
	}
	t.trackers = append(t.trackers, &tracker{id: id, region: hashRegion(region), peers: map[discovery.PeerID]*peer{}})
	for _, p := range t.listPeers() {
		if !p.hasDeparted.Load() && p.local.isDescribed {
			update := describePeer(p)
			update.Memberships = snapshot.byPeer[p]
			t.config.Effects.SendUpdate(id, update)
		}
	}
	t.promoteMembers(&promotions)
}

// RemoveTracker ends the link to another tracker. Its files get new owners at once.
func (t *Table) RemoveTracker(id TrackerID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeTracker(id)
}

func (t *Table) removeTracker(id TrackerID) {
	t.advanceClock()
	trackerIndex := t.findTracker(id)
	if trackerIndex < 0 {
		return
	}
	t.supplements.removeShare(t.readTime(), 1+len(t.trackers))
	lost := t.trackers[trackerIndex]
	// The lost tracker probably had about as many peers as this one.
	retention := discovery.ComputeIdleReconnectWindow(int(t.counters.peerCount.Load())) + lostPeerMargin
	lost.isLost, lost.expiresAt = true, t.readTime()+retention
	t.trackers, t.lostTrackers = slices.Delete(t.trackers, trackerIndex, trackerIndex+1), append(t.lostTrackers, lost)
	t.repeatQueries(lost)
}

// expireLostTrackers changes t.lostTrackers with t.mutex held for reading, because no other reader uses it.
func (t *Table) expireLostTrackers() {
	for len(t.lostTrackers) > 0 && t.readTime() >= t.lostTrackers[0].expiresAt {
		for _, p := range t.lostTrackers[0].peers {
			t.removeRemotePeer(p)
		}
		t.lostTrackers = slices.Delete(t.lostTrackers, 0, 1)
	}
}

func (t *Table) removeRemotePeer(p *peer) {
	delete(p.home.peers, p.id)
	t.remotePeers.CompareAndDelete(p.id, p)
	t.markDeparted(p)
}

// ApplyUpdate applies an update from a tracker that was added with AddTracker.
func (t *Table) ApplyUpdate(from TrackerID, update Update) {
	t.beginCall()
	defer t.mutex.RUnlock()
	trackerIndex := t.findTracker(from)
	if trackerIndex < 0 {
		return
	}
	t.receiveBudgetChange(update.BudgetChange)
	t.sendGrants(t.applyPeerUpdate(t.trackers[trackerIndex], &update))
	if len(update.Decisions) > 0 {
		if receiver := t.peers.Load(update.Peer); receiver != nil {
			t.sendDecisions(receiver, update.Decisions)
		}
	}
}

func (t *Table) applyPeerUpdate(sender *tracker, update *Update) (grants []grant) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	p := sender.peers[update.Peer]
	if update.Description != nil {
		d := descriptor{id: update.Peer, region: sender.region}.withDescription(*update.Description)
		switch {
		case p != nil:
			p.descriptor.Store(d)
		case update.Departed:
			t.deliverConnectRequest(d, update.ConnectTarget)
		case len(sender.peers) < maxRemotePeerCount:
			p = newPeer(d)
			p.home, sender.peers[p.id] = sender, p
			t.remotePeers.Swap(p.id, p)
		}
	}
	if p == nil {
		return nil
	}
	for _, membership := range update.Memberships {
		t.applyMembership(p, membership, &grants)
	}
	if len(update.Queries) > 0 {
		t.answerQueries(p, update.Queries, &grants)
	}
	if update.ConnectTarget != 0 {
		t.deliverConnectRequest(p.describe(), update.ConnectTarget)
	}
	if update.Departed {
		t.removeRemotePeer(p)
	}
	return grants
}

func (t *Table) applyMembership(p *peer, membership Membership, grants *[]grant) {
	flags := membership.Flags & (Downloader | Relay | Lease | OriginAccess)
	if flags&Downloader == 0 {
		flags = membership.Flags & Holder
	}
	f := t.lockFile(membership.Key, true)
	defer f.mutex.Unlock()
	t.setMembership(f, p, flags|replicated)
	if flags&Lease != 0 {
		t.setLease(f, p)
	}
	t.distributeOriginAccess(f, nil, false, grants)
}

func (t *Table) broadcastUpdate(update Update) {
	for _, other := range t.trackers {
		t.config.Effects.SendUpdate(other.id, update)
	}
}

func describePeer(p *peer) Update { return Update{Peer: p.id, Description: &p.describe().Description} }

func (t *Table) ensureDescribed(p *peer) {
	if !p.local.isDescribed {
		p.local.isDescribed = true
		t.broadcastUpdate(describePeer(p))
	}
}

func (t *Table) describeMember(f *file, m member) Membership {
	flags := m.flags &^ (replicated | Lease)
	if t.isLeased(f) && f.leaseHolder == m.peer {
		flags |= Lease
	}
	return Membership{f.key, flags}
}

// selectPromotions selects the members of this tracker that fill the replicated part of the sample.
func selectPromotions(f *file, members sample, promotions *membershipBatch) {
	freeCount := members.countReplicationSlots(0)
	for _, m := range members {
		if m.flags&replicated == 0 && ((freeCount > 0 && m.flags&Relay == 0) || m.flags&pinned != 0) {
			freeCount--
			promotions.addMembership(m.peer, Membership{Key: f.key})
		}
	}
}

// promoteMembers replicates the selected members as they are once their peer is locked.
func (t *Table) promoteMembers(promotions *membershipBatch) {
	for _, p := range promotions.peers {
		t.updatePeer(p, func(batch *outputBatch) {
			for _, promotion := range promotions.byPeer[p] {
				f := t.lockFile(promotion.Key, false)
				if f == nil {
					continue
				}
				if m := cmp.Or(f.holders.findMember(p), f.downloaders.findMember(p)); m != nil {
					m.flags |= replicated
					batch.memberships = append(batch.memberships, t.describeMember(f, *m))
				}
				f.mutex.Unlock()
			}
		})
	}
}

// membershipBatch groups memberships by peer, in a deterministic order.
type membershipBatch struct {
	peers  []*peer
	byPeer map[*peer][]Membership
}

func (b *membershipBatch) addMembership(p *peer, membership Membership) {
	if b.byPeer == nil {
		b.byPeer = map[*peer][]Membership{}
	}
	memberships := b.byPeer[p]
	if memberships == nil {
		b.peers = append(b.peers, p)
	}
	b.byPeer[p] = append(memberships, membership)
}
