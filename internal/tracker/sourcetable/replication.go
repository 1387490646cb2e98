package sourcetable

import (
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

const (
	// LostPeerRetention is the time for which the peers of a lost tracker remain
	// sources. They fail over meanwhile, so their files are not leased again.
	LostPeerRetention = 10 * time.Second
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
	// Description precedes every other update about a peer of the sender.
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
	region string
	peers  map[discovery.PeerID]*peer
	isLost bool
	lostAt time.Duration
}

func (t *Table) findTracker(id TrackerID) int {
	return slices.IndexFunc(t.trackers, func(other *tracker) bool { return other.id == id })
}

// AddTracker registers a new link to another tracker and sends it the replicated memberships of this tracker's peers.
func (t *Table) AddTracker(id TrackerID, region string) {
	t.RemoveTracker(id)
	var snapshot, promotions membershipBatch
	for _, f := range t.files.list {
		t.removeDepartedMembers(f)
		for _, members := range []sample{f.holders, f.downloaders} {
			for _, m := range members {
				if m.flags&replicated != 0 && m.peer.local != nil {
					snapshot.addMembership(m.peer, t.describeMember(f, m))
				}
			}
			t.promoteMembers(f, members, &promotions)
		}
	}
	t.trackers = append(t.trackers, &tracker{id: id, region: region, peers: map[discovery.PeerID]*peer{}})
	for _, p := range t.peerList {
		if !p.departed && p.local.isDescribed {
			update := describePeer(p)
			update.Memberships = snapshot.byPeer[p]
			t.config.Effects.SendUpdate(id, update)
		}
	}
	t.broadcastMemberships(&promotions)
}

// RemoveTracker ends the link to another tracker. Its files get new owners at once.
func (t *Table) RemoveTracker(id TrackerID) {
	t.now = t.config.Now()
	trackerIndex := t.findTracker(id)
	if trackerIndex < 0 {
		return
	}
	t.supplements.removeShare(t.now, 1+len(t.trackers))
	lost := t.trackers[trackerIndex]
	lost.isLost, lost.lostAt = true, t.now
	t.trackers, t.lostTrackers = slices.Delete(t.trackers, trackerIndex, trackerIndex+1), append(t.lostTrackers, lost)
	t.repeatQueries(lost)
}

func (t *Table) expireLostTrackers() {
	for len(t.lostTrackers) > 0 && t.now-t.lostTrackers[0].lostAt >= LostPeerRetention {
		for _, p := range t.lostTrackers[0].peers {
			t.markDeparted(p)
		}
		t.lostTrackers = slices.Delete(t.lostTrackers, 0, 1)
	}
}

// ApplyUpdate applies an update from a tracker that was added with AddTracker.
func (t *Table) ApplyUpdate(from TrackerID, update Update) {
	trackerIndex := t.findTracker(from)
	if trackerIndex < 0 {
		return
	}
	t.now = t.config.Now()
	t.applyBudgetChange(update.BudgetChange)
	sender := t.trackers[trackerIndex]
	p := sender.peers[update.Peer]
	switch {
	case update.Description == nil:
	case p != nil:
		p.setDescription(*update.Description)
	case len(sender.peers) < maxRemotePeerCount:
		p = newPeer(update.Peer, *update.Description, sender.region)
		p.home, sender.peers[p.id] = sender, p
	}
	if p != nil {
		t.applyPeerUpdate(p, update)
	}
	if receiver := t.peers[update.Peer]; receiver != nil && len(update.Decisions) > 0 {
		t.sendDecisions(receiver, update.Decisions)
	}
}

func (t *Table) applyPeerUpdate(p *peer, update Update) {
	for _, membership := range update.Memberships {
		flags := membership.Flags & (Downloader | Relay | Lease | OriginAccess)
		if flags&Downloader == 0 {
			flags = membership.Flags & Holder
		}
		f := t.ensureFile(membership.Key)
		t.setMembership(f, p, flags|replicated)
		if flags&Lease != 0 {
			t.setLease(f, p)
		}
		t.distributeOriginAccess(f, nil, false)
	}
	if len(update.Queries) > 0 {
		t.answerQueries(p, update.Queries)
	}
	if update.ConnectTarget != 0 {
		t.deliverConnectRequest(p, update.ConnectTarget)
	}
	if update.Departed {
		delete(p.home.peers, p.id)
		t.markDeparted(p)
	}
}

func (t *Table) broadcastUpdate(update Update) {
	for _, other := range t.trackers {
		t.config.Effects.SendUpdate(other.id, update)
	}
}

func describePeer(p *peer) Update { return Update{Peer: p.id, Description: new(p.Description)} }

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

// promoteMembers replicates members of this tracker until the replicated part of the sample is full.
func (t *Table) promoteMembers(f *file, members sample, promotions *membershipBatch) {
	freeCount := members.countReplicationSlots(0)
	for memberIndex, m := range members {
		if m.flags&replicated == 0 && ((freeCount > 0 && m.flags&Relay == 0) || m.flags&pinned != 0) {
			members[memberIndex].flags |= replicated
			freeCount--
			promotions.addMembership(m.peer, t.describeMember(f, m))
		}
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

func (t *Table) broadcastMemberships(batch *membershipBatch) {
	for _, p := range batch.peers {
		t.ensureDescribed(p)
		t.broadcastUpdate(Update{Peer: p.id, Memberships: batch.byPeer[p]})
	}
}
