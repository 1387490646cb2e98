package sourcetable

import (
	"slices"

	"pkgswarm/internal/discovery"
	"pkgswarm/internal/transport"
)

const (
	// MaxVisibleHolderCount limits the holders in a file's sample that one site can
	// enumerate. One more is visible if none of these is connectable.
	MaxVisibleHolderCount = 32
	// maxLANContactCount limits the LAN peers in a reply, which are found among at most maxLANScanCount.
	maxLANContactCount = 32
	maxLANScanCount    = 128

	// Factors of a candidate's weight.
	holePunchFactor   = 0.5
	sameNetworkFactor = 1.5
	sameRegionFactor  = 1.25
	// referralOffset is the referral count that halves a candidate's weight.
	referralOffset = 16
)

// candidate is a source of at least one requested file.
type candidate struct {
	peer *peer
	// gain sums the candidate's value over the files that still lack sources.
	gain   float32
	weight float32
	// isUsable is false for a peer that is not to be given or counted.
	isUsable bool
	// isConnectable is set if a session needs no hole punch.
	isConnectable bool
	// isSelected is set for neighbors and for the contacts of the reply.
	isSelected bool
}

// findLANSources returns the peers on p's LAN that probably hold or download a requested file.
func (t *Table) findLANSources(p *peer, requests []discovery.FileRequest) []*peer {
	site := t.sites[p.getSite()]
	if !p.local.lanAddress.IsValid() || len(site) < 2 {
		return nil
	}
	var sources []*peer
	firstIndex := t.config.Random.IntN(len(site))
	for offset := 0; offset < min(len(site), maxLANScanCount) && len(sources) < maxLANContactCount; offset++ {
		other := site[(firstIndex+offset)%len(site)]
		hasFile := func(request discovery.FileRequest) bool { return other.local.keys.mayContain(newKeyProbe(request.Key)) }
		if other != p && other.local.sharing != discovery.SharingOff && slices.ContainsFunc(requests, hasFile) {
			sources = append(sources, other)
		}
	}
	return sources
}

// markNeighbors selects the requester's known peers, at whichever tracker they are.
func (t *Table) markNeighbors() {
	c := &t.cover
	markPeer := func(neighbor *peer) {
		if neighbor != nil {
			candidateIndex := t.ensureCandidate(neighbor)
			c.candidates[candidateIndex].isSelected, c.candidates[candidateIndex].isConnectable = true, true
		}
	}
	for _, id := range c.requester.local.knownPeers {
		markPeer(t.peers[id])
		for _, other := range t.trackers {
			markPeer(other.peers[id])
		}
	}
}

// ensureCandidate returns the index of source in cover.candidates.
func (t *Table) ensureCandidate(source *peer) int32 {
	if source.coverSerial != t.cover.serial {
		t.addCandidate(source)
	}
	return source.candidateIndex
}

func (t *Table) addCandidate(source *peer) {
	c := &t.cover
	contact, isUsable := source.buildContact(c.requester)
	added := candidate{
		peer: source,
		// LAN peers share the requester's downlink, so they do not replace sources outside it.
		isUsable:      isUsable && !contact.Local && source.id != c.requester.id,
		isConnectable: contact.Reachable || c.requester.Reachable,
		weight:        source.capacity / float32(referralOffset+source.addReferrals(t.now, 0)) * (1 + t.config.Random.Float32()),
	}
	if !added.isConnectable {
		added.weight *= holePunchFactor
	}
	if source.network == c.requester.network {
		added.weight *= sameNetworkFactor
	}
	if source.region != 0 && source.region == c.requester.region {
		added.weight *= sameRegionFactor
	}
	source.coverSerial, source.candidateIndex = c.serial, int32(len(c.candidates))
	c.candidates = append(c.candidates, added)
}

// appendSource appends source to cover.sources if it is usable, and reports whether it appended a connectable one.
func (t *Table) appendSource(source *peer, mustBeConnectable bool) (isConnectable bool) {
	c := &t.cover
	candidateIndex := t.ensureCandidate(source)
	added := &c.candidates[candidateIndex]
	if !added.isUsable || (mustBeConnectable && !added.isConnectable) {
		return false
	}
	c.sources = append(c.sources, candidateIndex)
	return added.isConnectable
}

// appendVisibleHolders appends a window of the holder sample. Its position depends
// on the requester's site, so neither repeating a request nor a new ID moves it.
func (t *Table) appendVisibleHolders(f *file) {
	if len(f.holders) == 0 {
		return
	}
	requester := t.cover.requester
	client := discovery.PeerID(requester.getSite())
	if transport.Scope(requester.scope) == transport.ScopeLoopback {
		client = requester.id
	}
	memberIndex := int(discovery.ComputeRendezvousScore(client, uint64(f.key)^t.cover.secret) % uint64(len(f.holders)))
	hasConnectable := false
	for offset := 0; offset < len(f.holders) && (offset < MaxVisibleHolderCount || !hasConnectable); offset++ {
		hasConnectable = t.appendSource(f.holders[memberIndex].peer, offset >= MaxVisibleHolderCount) || hasConnectable
		if memberIndex++; memberIndex == len(f.holders) {
			memberIndex = 0
		}
	}
}
