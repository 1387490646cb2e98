package sourcetable

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/format/index"
)

const (
	// SampleSize is the cap of a file's holders, and of its downloaders.
	SampleSize = 64
	// replicatedSampleSize is the number of members per sample that all trackers know.
	replicatedSampleSize = 32
	// maxPinnedCount leaves room for rolling members when trackers replicate concurrently.
	maxPinnedCount = 48
)

// Flags describes a peer's relation to a file. The values are part of the tracker protocol.
type Flags uint8

// The flags. Supplement and Answer occur only in decisions.
const (
	Holder Flags = 1 << iota
	Downloader
	Relay
	Lease
	OriginAccess
	// Supplement grants a supplementary lease.
	Supplement
	// Answer marks the decision on a query, as opposed to an unprompted one.
	Answer
	// replicated marks a member that the other trackers know.
	replicated

	// pinned covers the flags that exempt a member from replacement.
	pinned = replicated | Lease | OriginAccess
)

type member struct {
	peer  *peer
	flags Flags
	// tag is a copy of peer.tag, which saves a cache miss.
	tag uint16
}

type sample []member

// findMember returns nil if p is not a member.
func (s sample) findMember(p *peer) *member {
	for memberIndex := range s {
		if s[memberIndex].peer == p {
			return &s[memberIndex]
		}
	}
	return nil
}

// findReachable returns the index of the first reachable member, or -1.
func (s sample) findReachable() int {
	return slices.IndexFunc(s, func(m member) bool { return m.peer.describe().Reachable })
}

// countMatches returns the number of members whose flags within mask equal expected.
func (s sample) countMatches(mask, expected Flags) (count int) {
	for _, m := range s {
		if m.flags&mask == expected {
			count++
		}
	}
	return count
}

// countMembers returns the number of members that have any of flags.
func (s sample) countMembers(flags Flags) int {
	count := 0
	for _, m := range s {
		if m.flags&flags != 0 {
			count++
		}
	}
	return count
}

// countReplicationSlots returns how many more members of role, which is Relay or zero, are to be
// replicated. The owner must know the relays to which it may grant origin access.
func (s sample) countReplicationSlots(role Flags) int {
	freeCount := replicatedSampleSize
	if role == Relay {
		freeCount = MaxOriginAccessCount
	}
	for _, m := range s {
		if m.flags&(replicated|Relay) == replicated|role {
			freeCount--
		}
	}
	return freeCount
}

func (s sample) countOthers(p *peer) int {
	if s.findMember(p) != nil {
		return len(s) - 1
	}
	return len(s)
}

// removeMember returns the flags that p had, which are zero if it was not a member.
func (s *sample) removeMember(p *peer) Flags {
	m := s.findMember(p)
	if m == nil {
		return 0
	}
	flags, lastIndex := m.flags, len(*s)-1
	*m = (*s)[lastIndex]
	*s = slices.Delete(*s, lastIndex, lastIndex+1)
	if lastIndex == 0 {
		*s = nil
	}
	return flags
}

type file struct {
	key          index.BlobKey
	isReferenced atomic.Bool
	// hasSurplusHolders is set if the last holder to arrive found the sample full, and with a reachable member.
	hasSurplusHolders atomic.Bool

	// mutex guards the other fields.
	mutex sync.Mutex
	// isRemoved is set once the file has left the table.
	isRemoved            bool
	holders, downloaders sample
	// overflow is nil unless the file has more downloaders than its sample.
	overflow *overflow
	// departureCount is Table.departureCount at the last removal of departed members.
	departureCount uint64
	leaseHolder    *peer
	// leaseExpiresAt is zero until the first lease.
	leaseExpiresAt time.Duration
	// nextQueryAt limits the rate of optional queries to the owner.
	nextQueryAt time.Duration
	// hasUnsampledHolders is set if a connected holder may be missing from the sample.
	hasUnsampledHolders bool
	// isCredited is set once a lease of this tracker has added to the supplement budget.
	isCredited bool
	// isLarge is set once a peer of this tracker has requested at least minOverflowFileSize.
	isLarge bool
	// originAccessLimit follows the largest requested size, which no false request can lower. It starts at zero.
	originAccessLimit uint8
}

// countBlockedSources returns the number of members with which receiver probably cannot open a session.
func (f *file) countBlockedSources(receiver *peer) (blockedCount int) {
	// A receiver that can punch holes finds enough sources in large samples, whose scan would be costly.
	d := receiver.describe()
	if d.Reachable || (!d.IsPortTranslated && len(f.holders)+len(f.downloaders) > refillThreshold) {
		return 0
	}
	for _, members := range []sample{f.holders, f.downloaders} {
		for _, m := range members {
			if m.peer != receiver && m.flags&Relay == 0 && m.peer.describe().isBlockedFrom(d) {
				blockedCount++
			}
		}
	}
	return blockedCount
}

// clearSurplus must follow each removal of holders.
func (f *file) clearSurplus() {
	if len(f.holders) < SampleSize && f.hasSurplusHolders.Load() {
		f.hasSurplusHolders.Store(false)
	}
}

// setMembership makes p a holder, a downloader or, with zero flags, neither. It
// returns p's member, which is nil if there is no room, and the flags that p had.
// A full sample replaces a member, so that no peer is a source for everybody.
func (t *Table) setMembership(f *file, p *peer, flags Flags) (m *member, previous Flags) {
	f.removeFromOverflow(p)
	defer f.clearSurplus()
	target := &f.holders
	if flags&Holder == 0 {
		target, previous = &f.downloaders, f.holders.removeMember(p)
	}
	if flags&Downloader == 0 {
		previous |= f.downloaders.removeMember(p)
		if f.leaseHolder == p {
			f.leaseHolder = nil
		}
	}
	if flags&(Holder|Downloader) == 0 {
		return nil, previous
	}
	if m = target.findMember(p); m != nil {
		previous, m.flags = m.flags, m.flags&^Relay|flags
		return m, previous
	}
	if flags&pinned == replicated && target.countMembers(pinned) >= maxPinnedCount {
		return nil, previous
	}
	if len(*target) < SampleSize {
		*target = append(*target, member{p, flags, p.tag})
		return &(*target)[len(*target)-1], previous
	}
	if flags&Holder != 0 {
		f.hasUnsampledHolders = true
		if hasSurplus := target.findReachable() >= 0; hasSurplus != f.hasSurplusHolders.Load() {
			f.hasSurplusHolders.Store(hasSurplus)
		}
	}
	displaced := member{p, flags, p.tag}
	if m = t.selectVictim(*target); m != nil {
		*m, displaced = displaced, *m
	}
	if flags&Downloader != 0 {
		t.addToOverflow(f, displaced)
	}
	return m, previous
}

// selectVictim returns a random member that is not pinned and not the first reachable one, or nil.
func (t *Table) selectVictim(s sample) *member {
	reachableIndex := s.findReachable()
	for range SampleSize {
		victimIndex := t.random.IntN(len(s))
		if s[victimIndex].flags&pinned == 0 && victimIndex != reachableIndex {
			return &s[victimIndex]
		}
	}
	return nil
}
