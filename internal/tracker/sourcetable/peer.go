package sourcetable

import (
	"hash/crc32"
	"math"
	"net/netip"
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
)

const (
	// Upload rates are claims, so their influence is limited to this range, in bytes per second.
	minUploadRate     = 32_000
	defaultUploadRate = 500_000
	maxUploadRate     = 12_500_000
	// referralHalfLife is the time after which a referral counts half toward a peer's load.
	referralHalfLife = 15 * time.Second
)

// Description is what every tracker may know about a peer.
type Description struct {
	// Address is the address that the peer's tracker observed, with the listening port once it is Reachable.
	Address   netip.AddrPort
	Reachable bool
	// IsPortTranslated is set if the peer's NAT changed its source port, as every symmetric NAT does.
	// The outcome of the peer's hole punches replaces that prediction.
	IsPortTranslated bool
	// HasIPv6 is set if a peer with an IPv4 Address can also dial IPv6.
	HasIPv6 bool
	// IPv6Address is a second address that was proved reachable, if any.
	IPv6Address netip.AddrPort
	UploadRate  int64
}

// Profile describes a peer that is connected to this tracker.
type Profile struct {
	Description
	// LANAddress is given only to peers in the same address group. It is invalid for a peer without one.
	LANAddress netip.AddrPort
	Sharing    discovery.Sharing
	Region     string
}

// peer is one connection of a peer to this or another tracker. During a failover one ID has two.
type peer struct {
	departed bool
	scope    uint8
	// tag is a hash of id.
	tag           uint16
	hasLANAddress bool
	capacity      float32
	referralCount uint32
	referralEpoch uint32
	network       uint32
	region        uint32
	id            discovery.PeerID
	Description
	// home is nil and local is set for a peer of this tracker.
	home  *tracker
	local *localPeer
}

type localPeer struct {
	lanAddress netip.AddrPort
	sharing    discovery.Sharing
	// isDescribed is set once the other trackers have the peer's description.
	isDescribed bool
	// isWaiting repeats the last wait report, and votedAt is the time of the last counted vote.
	isWaiting bool
	votedAt   time.Duration
	// The peer has added creditedBytes to the supplement budget in this generation, and taken supplementBytes.
	creditedBytes, supplementBytes int64
	// createdFileCount is the number of files that entered the table through this connection.
	createdFileCount int
	// overflowCount is the number of overflows that hold the peer, including those of evicted files.
	overflowCount int
	// queries holds the requests that await their owner's decision.
	queries map[index.BlobKey]query
	// knownPeers lists the neighbors and the contacts sent, while there are queries.
	knownPeers []discovery.PeerID
	keys       keyFilter
}

func newPeer(id discovery.PeerID, description Description, region string) *peer {
	p := &peer{id: id, tag: uint16(discovery.ComputeRendezvousScore(id, 0)), region: crc32.ChecksumIEEE([]byte(region))}
	p.setDescription(description)
	return p
}

func (p *peer) setDescription(description Description) {
	p.Description = description
	address := description.Address.Addr()
	p.scope = uint8(transport.ClassifyAddress(address))
	// A network is an IPv4 /16 or an IPv6 /32.
	p.network = uint32(p.addressGroup() >> 32)
	if address.Is4() {
		p.network = uint32(p.addressGroup() >> 16)
	}
	uploadRate := int64(defaultUploadRate)
	if description.UploadRate > 0 {
		uploadRate = min(max(description.UploadRate, minUploadRate), maxUploadRate)
	}
	// The square root keeps the neighbor count of a fast peer within its connection limit.
	p.capacity = float32(math.Sqrt(float64(uploadRate)))
}

func (p *peer) addressGroup() discovery.AddressGroup {
	return discovery.DeriveAddressGroup(p.Address.Addr())
}

func (p *peer) canDialIPv6() bool { return p.HasIPv6 || p.Address.Addr().Is6() }

func (p *peer) sharesLAN(other *peer) bool {
	return p.hasLANAddress && other.hasLANAddress && p.network == other.network &&
		p.addressGroup() == other.addressGroup()
}

// buildContact returns p's contact for receiver. It returns false if they have no
// address family in common, or p's address has a narrower scope than receiver's.
func (p *peer) buildContact(receiver *peer) (discovery.Contact, bool) {
	if p.sharesLAN(receiver) {
		return discovery.Contact{ID: p.id, Address: p.local.lanAddress, Reachable: true, Local: true}, true
	}
	isUsable := receiver.canDialIPv6()
	if p.Address.Addr().Is4() {
		isUsable = receiver.Address.Addr().Is4()
	}
	isUsable = isUsable && p.scope >= receiver.scope
	if (!isUsable || !p.Reachable) && p.IPv6Address.IsValid() && receiver.canDialIPv6() {
		return discovery.Contact{ID: p.id, Address: p.IPv6Address, Reachable: true}, true
	}
	return discovery.Contact{ID: p.id, Address: p.Address, Reachable: p.Reachable}, isUsable
}

// isBlockedFrom reports whether a session with receiver needs a hole punch through a NAT that is probably symmetric.
func (p *peer) isBlockedFrom(receiver *peer) bool {
	if receiver.Reachable || (!p.IsPortTranslated && !receiver.IsPortTranslated) {
		return false
	}
	contact, _ := p.buildContact(receiver)
	return !contact.Reachable
}

// countReferrals returns the decayed number of sessions that trackers have arranged for p.
func (p *peer) countReferrals(now time.Duration) uint32 {
	return p.referralCount >> (uint32(now/referralHalfLife) - p.referralEpoch)
}

func (p *peer) addReferrals(now time.Duration, count int) {
	p.referralCount, p.referralEpoch = p.countReferrals(now)+uint32(count), uint32(now/referralHalfLife)
}

// AddPeer registers a connected peer. It replaces an earlier connection with the same id.
func (t *Table) AddPeer(id discovery.PeerID, profile Profile) {
	t.RemovePeer(id)
	p := newPeer(id, profile.Description, profile.Region)
	p.local = &localPeer{lanAddress: profile.LANAddress, sharing: profile.Sharing}
	t.peers[id], t.peerList = p, append(t.peerList, p)
	p.hasLANAddress = profile.LANAddress.IsValid()
	if p.hasLANAddress {
		t.addressGroups[p.addressGroup()] = append(t.addressGroups[p.addressGroup()], p)
	}
	if p.Reachable {
		t.statistics.ReachablePeerCount++
	}
}

// RemovePeer ends a peer's memberships and leases.
func (t *Table) RemovePeer(id discovery.PeerID) {
	p := t.peers[id]
	if p == nil {
		return
	}
	delete(t.peers, id)
	t.setWaiting(p, false)
	t.markDeparted(p)
	if group := p.addressGroup(); p.hasLANAddress {
		t.addressGroups[group] = slices.DeleteFunc(t.addressGroups[group], func(other *peer) bool { return other == p })
		if len(t.addressGroups[group]) == 0 {
			delete(t.addressGroups, group)
		}
	}
	if p.Reachable {
		t.statistics.ReachablePeerCount--
	}
	if p.local.isDescribed {
		t.broadcastUpdate(Update{Peer: id, Departed: true})
	}
}

func (t *Table) markDeparted(p *peer) {
	p.departed = true
	t.departureCount++
	*t.findLastDeparture(p.tag) = t.departureCount
}

func (t *Table) findLastDeparture(tag uint16) *uint64 {
	return &t.lastDepartures[int(tag)%len(t.lastDepartures)]
}

// SetReachable records that the peer accepts connections at address, which is its
// observed address with the listening port, or its second, IPv6 address.
func (t *Table) SetReachable(id discovery.PeerID, address netip.AddrPort) {
	p := t.peers[id]
	if p == nil {
		return
	}
	description := p.Description
	if address.Addr() != p.Address.Addr() {
		description.IPv6Address = address
	} else if !p.Reachable {
		description.Address, description.Reachable = address, true
		t.statistics.ReachablePeerCount++
	}
	t.changeDescription(p, description)
}

// updateUploadRate ignores changes below a quarter, which are not worth replicating.
func (t *Table) updateUploadRate(p *peer, uploadRate int64) {
	uploadRate = min(uploadRate, maxUploadRate)
	if uploadRate > 0 && max(uploadRate-p.UploadRate, p.UploadRate-uploadRate) > p.UploadRate/4 {
		description := p.Description
		description.UploadRate = uploadRate
		t.changeDescription(p, description)
	}
}

func (t *Table) updatePunchOutcome(p *peer, outcome discovery.PunchOutcome) {
	description := p.Description
	description.IsPortTranslated = outcome == discovery.PunchesFail
	if outcome != discovery.PunchesUnknown && description != p.Description {
		t.changeDescription(p, description)
	}
}

func (t *Table) changeDescription(p *peer, description Description) {
	p.setDescription(description)
	if p.local.isDescribed {
		t.broadcastUpdate(describePeer(p))
	}
}

// RelayConnectRequest passes the contact of the connected peer id to target, at whichever tracker it is.
func (t *Table) RelayConnectRequest(id, target discovery.PeerID) {
	p := t.peers[id]
	if p == nil || t.deliverConnectRequest(p, target) {
		return
	}
	for _, other := range t.trackers {
		if other.peers[target] != nil {
			t.ensureDescribed(p)
			t.config.Effects.SendUpdate(other.id, Update{Peer: id, ConnectTarget: target})
		}
	}
}

// deliverConnectRequest returns false if targetID is not connected to this tracker.
func (t *Table) deliverConnectRequest(from *peer, targetID discovery.PeerID) bool {
	target := t.peers[targetID]
	if target == nil {
		return false
	}
	contact, isUsable := from.buildContact(target)
	if isUsable && (contact.Local || target.local.sharing != discovery.SharingLAN) {
		t.config.Effects.SendConnectRequest(targetID, contact)
	}
	return true
}
