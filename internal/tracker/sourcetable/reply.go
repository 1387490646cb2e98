package sourcetable

import (
	"slices"
	"sync"

	"pkgswarm/internal/format/discovery"
)

const (
	// maxLANContactCount limits the LAN peers in a reply, which are found among at most maxLANScanCount.
	maxLANContactCount = 32
	maxLANScanCount    = 128
)

// outputBatch collects the messages that one event causes for one connected peer.
type outputBatch struct {
	peer *peer
	// requests lists the files for which the reply selects contacts.
	requests    []discovery.FileRequest
	files       []discovery.FileReply
	spareGrant  *discovery.SpareGrant
	memberships []Membership
	queries     map[*tracker][]discovery.FileRequest
	// grants concern other peers.
	grants []grant
	// sources lists the contacts of the reply.
	sources  []*peer
	contacts []discovery.Contact
}

// outputBatches holds empty batches whose lists for the reply have capacity.
var outputBatches = sync.Pool{New: func() any { return &outputBatch{} }}

func releaseBatch(batch *outputBatch) {
	clear(batch.sources)
	*batch = outputBatch{files: batch.files[:0], sources: batch.sources[:0], contacts: batch.contacts[:0]}
	outputBatches.Put(batch)
}

func (t *Table) sendBatch(batch *outputBatch) {
	t.sendUpdates(batch)
	if len(batch.requests) > 0 || len(batch.files) > 0 || batch.spareGrant != nil {
		t.selectContacts(batch)
		t.sendReply(batch)
	}
}

func (t *Table) sendUpdates(batch *outputBatch) {
	for _, other := range t.trackers {
		if queries := batch.queries[other]; len(queries) > 0 || len(batch.memberships) > 0 {
			t.ensureDescribed(batch.peer)
			t.config.Effects.SendUpdate(other.id, Update{
				Peer: batch.peer.id, Memberships: batch.memberships, Queries: queries,
			})
		}
	}
}

// selectContacts fills batch.sources. LAN sources come first.
func (t *Table) selectContacts(batch *outputBatch) {
	if len(batch.requests) > 0 {
		batch.sources = append(batch.sources, t.findLANSources(batch.peer, batch.requests)...)
	}
	if batch.peer.local.sharing == discovery.SharingLAN {
		return
	}
	t.appendBridge(batch)
	c := t.covers.Get().(*cover)
	defer t.covers.Put(c)
	c.selectSources(batch)
}

func (t *Table) sendReply(batch *outputBatch) {
	p, local := batch.peer, batch.peer.local
	batch.contacts = slices.Grow(batch.contacts, len(batch.sources))
	contacts := batch.contacts
	for _, source := range batch.sources {
		// A cover omits the known peers, but the LAN sources may include them.
		if source.describe().lan != nil && slices.Contains(local.knownPeers, source.id) {
			continue
		}
		contact, _ := source.describe().buildContact(p.describe())
		contacts = append(contacts, contact)
		source.addReferrals(t.readTime(), 1)
		if source.home != nil {
			// The other trackers give out a replicated member too.
			source.addReferrals(t.readTime(), len(t.trackers))
		}
	}
	p.addReferrals(t.readTime(), len(contacts))
	t.counters.contacts.Add(uint64(len(contacts)))
	if len(local.queries) == 0 {
		local.queries, local.knownPeers = nil, nil
	} else {
		for _, contact := range contacts {
			local.knownPeers = append(local.knownPeers, contact.ID)
		}
		local.knownPeers = local.knownPeers[max(len(local.knownPeers)-2*MaxContactCount, 0):]
	}
	t.config.Effects.SendReply(p.id, discovery.Reply{Contacts: contacts, Files: batch.files, Spare: batch.spareGrant})
}

// findLANSources returns the peers on p's LAN that probably hold or download a requested file.
func (t *Table) findLANSources(p *peer, requests []discovery.FileRequest) []*peer {
	lan := p.describe().lan
	if lan == nil || lan.group.size.Load() < 2 {
		return nil
	}
	t.peersMutex.RLock()
	defer t.peersMutex.RUnlock()
	group := lan.group.members
	var sources []*peer
	firstIndex := t.random.IntN(len(group))
	for offset := 0; offset < min(len(group), maxLANScanCount) && len(sources) < maxLANContactCount; offset++ {
		other := group[(firstIndex+offset)%len(group)]
		hasFile := func(request discovery.FileRequest) bool {
			return other.local.keys.mayContain(newKeyProbe(request.Key))
		}
		if other != p && other.local.sharing != discovery.SharingOff && slices.ContainsFunc(requests, hasFile) {
			sources = append(sources, other)
		}
	}
	return sources
}
