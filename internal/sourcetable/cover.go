package sourcetable

import (
	"cmp"
	"slices"

	"pkgswarm/internal/discovery"
)

const (
	// TargetContactCount limits a reply unless more contacts are needed for one source per file.
	TargetContactCount = 64
	// MaxContactCount limits every reply.
	MaxContactCount = 256
	// holderGainFactor is the value of a holder relative to a downloader.
	holderGainFactor = 2
)

// cover holds the working memory of selectContacts, which is reused between calls.
type cover struct {
	secret     uint64
	serial     uint32
	requester  *peer
	candidates []candidate
	// sources holds the candidate indexes of all demands.
	sources  []int32
	demands  []demand
	contacts []discovery.Contact
}

// demand is one requested file that has sources.
type demand struct {
	size int64
	// sources holds candidate indexes, the first holderCount of them for holders.
	sources     []int32
	holderCount int
	sourceCount int
	// gain is what the demand adds to each downloader's gain, until it is satisfied.
	gain float32
}

// selectContacts returns the LAN sources, followed by a greedy set cover of the requested files.
func (t *Table) selectContacts(p *peer, requests []discovery.FileRequest) []discovery.Contact {
	c := &t.cover
	clear(c.candidates)
	*c = cover{
		secret: c.secret, serial: max(c.serial+1, 1), requester: p,
		candidates: c.candidates[:0], sources: c.sources[:0], demands: c.demands[:0], contacts: c.contacts[:0],
	}
	for _, source := range t.findLANSources(p, requests) {
		t.addContact(source)
	}
	if p.local.sharing != discovery.SharingLAN {
		for _, request := range requests {
			t.addDemand(request)
		}
	}
	if len(c.demands) > 0 {
		t.markNeighbors()
		t.coverDemands()
	}
	p.addReferrals(t.now, len(c.contacts))
	return append([]discovery.Contact(nil), c.contacts...)
}

func (t *Table) addDemand(request discovery.FileRequest) {
	c := &t.cover
	f := t.findFile(request.Key)
	if f == nil || request.SourceCount <= 0 {
		return
	}
	start := len(c.sources)
	t.appendVisibleHolders(f)
	holderCount := len(c.sources) - start
	for _, m := range f.downloaders {
		t.appendSource(m.peer, false)
	}
	if sources := c.sources[start:]; len(sources) > 0 {
		d := demand{size: request.Size, sources: sources, holderCount: holderCount, sourceCount: min(request.SourceCount, len(sources))}
		// A source of a scarce file will probably be selected anyway, so other files prefer it.
		c.addGain(&d, float32(d.sourceCount)/float32(len(sources)))
		c.demands = append(c.demands, d)
	}
}

func (c *cover) addGain(d *demand, gain float32) {
	d.gain += gain
	for _, candidateIndex := range d.sources[:d.holderCount] {
		c.candidates[candidateIndex].gain += holderGainFactor * gain
	}
	for _, candidateIndex := range d.sources[d.holderCount:] {
		c.candidates[candidateIndex].gain += gain
	}
}

// coverDemands gives every file one source, and then a quarter, half and all of its
// source count, so that the contact limit is shared among the largest files.
func (t *Table) coverDemands() {
	c := &t.cover
	slices.SortStableFunc(c.demands, func(a, b demand) int { return cmp.Compare(b.size, a.size) })
	for demandIndex := range c.demands {
		d := &c.demands[demandIndex]
		// The few holders of a popular file must not be given to all of its downloaders.
		if len(d.sources)-d.holderCount < replicatedSampleSize || d.holderCount >= refillThreshold {
			t.selectOneSource(d.sources[:d.holderCount])
		}
		t.selectOneSource(d.sources)
		t.fillDemand(d, 0)
	}
	for _, divisor := range []int{4, 2, 1} {
		for demandIndex := range c.demands {
			if d := &c.demands[demandIndex]; d.gain > 0 && len(c.contacts) < TargetContactCount {
				t.fillDemand(d, d.sourceCount/divisor)
			}
		}
	}
}

// selectOneSource makes sure that one of sources is selected, a connectable one if there is any.
func (t *Table) selectOneSource(sources []int32) {
	for _, mustBeConnectable := range []bool{true, false} {
		best, selectedCount := t.cover.findBest(sources, mustBeConnectable)
		if selectedCount > 0 || len(t.cover.contacts) >= MaxContactCount {
			return
		}
		if best != nil {
			best.isSelected = true
			t.addContact(best.peer)
			return
		}
	}
}

// fillDemand selects sources until d has targetCount or the reply is full.
func (t *Table) fillDemand(d *demand, targetCount int) {
	c := &t.cover
	for {
		best, selectedCount := c.findBest(d.sources, false)
		if selectedCount >= d.sourceCount {
			c.addGain(d, -d.gain)
		}
		if selectedCount >= targetCount || len(c.contacts) >= TargetContactCount {
			return
		}
		best.isSelected = true
		t.addContact(best.peer)
	}
}

// findBest returns the unselected source with the highest score, or nil, and the number of selected ones.
func (c *cover) findBest(sources []int32, mustBeConnectable bool) (best *candidate, selectedCount int) {
	var bestScore float32
	for _, candidateIndex := range sources {
		switch source := &c.candidates[candidateIndex]; {
		case mustBeConnectable && !source.isConnectable:
		case source.isSelected:
			selectedCount++
		case best == nil || source.gain*source.weight > bestScore:
			best, bestScore = source, source.gain*source.weight
		}
	}
	return best, selectedCount
}

// addContact compares IDs, because a peer that has failed over is briefly known through two trackers.
func (t *Table) addContact(source *peer) {
	c := &t.cover
	hasID := func(contact discovery.Contact) bool { return contact.ID == source.id }
	if !slices.Contains(c.requester.local.knownPeers, source.id) && !slices.ContainsFunc(c.contacts, hasID) {
		contact, _ := source.buildContact(c.requester)
		c.contacts = append(c.contacts, contact)
		source.addReferrals(t.now, 1)
		if source.home != nil {
			// The other trackers give out a replicated member too.
			source.addReferrals(t.now, len(t.trackers))
		}
	}
}
