package sourcetable

import (
	"math/rand/v2"
	"slices"
)

const (
	// maxOverflowCount is the cap of a file's overflow.
	maxOverflowCount = 4096
	// minOverflowFileSize is the size below which a file needs so few sources that its sample suffices.
	minOverflowFileSize = 1 << 20
	// maxOverflowsPerPeer is a peer's limit of concurrent downloads. It keeps the memory of all overflows proportional
	// to the connections.
	maxOverflowsPerPeer = 1024
)

// overflow holds, in random order, this tracker's downloaders of one large file that its sample
// has no room for. With the sample alone, thousands of requesters would share the same few contacts.
type overflow struct {
	members sample
	indexes map[*peer]int32
}

// addMember inserts m, which must be absent. At the cap it replaces a random member.
func (o *overflow) addMember(m member, random *rand.Rand) {
	m.peer.local.overflowCount.Add(1)
	if len(o.members) == maxOverflowCount {
		victimIndex := random.IntN(maxOverflowCount)
		o.removeIndex(o.members[victimIndex].peer)
		o.setMember(victimIndex, m)
		return
	}
	o.members = append(o.members, m)
	lastIndex := len(o.members) - 1
	otherIndex := random.IntN(len(o.members))
	o.setMember(lastIndex, o.members[otherIndex])
	o.setMember(otherIndex, m)
}

func (o *overflow) setMember(memberIndex int, m member) {
	o.members[memberIndex], o.indexes[m.peer] = m, int32(memberIndex)
}

func (o *overflow) removeIndex(p *peer) {
	delete(o.indexes, p)
	p.local.overflowCount.Add(-1)
}

func (o *overflow) removeMember(p *peer) {
	if memberIndex, exists := o.indexes[p]; exists {
		lastIndex := len(o.members) - 1
		o.setMember(int(memberIndex), o.members[lastIndex])
		o.members = slices.Delete(o.members, lastIndex, lastIndex+1)
		o.removeIndex(p)
	}
}

// addToOverflow keeps m, which has lost or not found room in the downloader sample, unless it is a relay or remote.
func (t *Table) addToOverflow(f *file, m member) {
	if !f.isLarge || m.flags&Relay != 0 || m.peer.local == nil ||
		m.peer.local.overflowCount.Load() >= maxOverflowsPerPeer {
		return
	}
	if f.overflow == nil {
		f.overflow = &overflow{indexes: map[*peer]int32{}}
	}
	f.overflow.addMember(m, t.random)
}

func (f *file) removeFromOverflow(p *peer) {
	if f.overflow == nil {
		return
	}
	if f.overflow.removeMember(p); len(f.overflow.members) == 0 {
		f.overflow = nil
	}
}

// sweepOverflow removes the departed members. Until then, covers skip them.
func (f *file) sweepOverflow() {
	if f.overflow == nil {
		return
	}
	for _, m := range slices.Backward(f.overflow.members) {
		if m.peer.hasDeparted.Load() {
			f.removeFromOverflow(m.peer)
		}
	}
}

// estimateDownloadingNeighbors returns how many of p's neighbors probably download f without being in its sample.
func (t *Table) estimateDownloadingNeighbors(f *file, p *peer) int {
	if f.overflow == nil {
		return 0
	}
	return len(p.local.knownPeers) * len(f.overflow.members) / max(int(t.counters.peerCount.Load()), 1)
}
