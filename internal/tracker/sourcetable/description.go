package sourcetable

import (
	"math"
	"net/netip"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/network/transport"
)

const (
	// Upload rates are claims, so their influence is limited to this range, in bytes per second.
	minUploadRate     = 32_000
	defaultUploadRate = 500_000
	maxUploadRate     = 12_500_000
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
	// SiteGroup, unless zero, replaces the address group of Address for that purpose.
	SiteGroup discovery.AddressGroup
	SiteProof discovery.SiteProof
	Sharing   discovery.Sharing
	Region    string
	// IsReconnection is set if the peer has lost its previous connection to a tracker.
	IsReconnection bool
}

// descriptor is the immutable state of a peer by which it is selected and dialed. A change replaces it.
type descriptor struct {
	Description
	id discovery.PeerID
	// lan is nil unless the peer is connected to this tracker and has a LAN address.
	lan      *lanMembership
	capacity float32
	network  uint32
	region   uint32
	scope    uint8
	// hasSiteGroup is set if the group of lan may span several networks.
	hasSiteGroup bool
}

type lanMembership struct {
	address   netip.AddrPort
	group     *addressGroup
	siteProof discovery.SiteProof
}

// withDescription returns a copy of d that has description.
func (d descriptor) withDescription(description Description) *descriptor {
	d.Description = description
	address := description.Address.Addr()
	d.scope = uint8(transport.ClassifyAddress(address))
	// A network is an IPv4 /16 or an IPv6 /32.
	d.network = uint32(d.addressGroup() >> 32)
	if address.Is4() {
		d.network = uint32(d.addressGroup() >> 16)
	}
	uploadRate := int64(defaultUploadRate)
	if description.UploadRate > 0 {
		uploadRate = min(max(description.UploadRate, minUploadRate), maxUploadRate)
	}
	// The square root keeps the neighbor count of a fast peer within its connection limit.
	d.capacity = float32(math.Sqrt(float64(uploadRate)))
	return &d
}

func (d *descriptor) addressGroup() discovery.AddressGroup {
	return discovery.DeriveAddressGroup(d.Address.Addr())
}

func (d *descriptor) canDialIPv6() bool { return d.HasIPv6 || d.Address.Addr().Is6() }

func (d *descriptor) sharesLAN(other *descriptor) bool {
	return d.lan != nil && other.lan != nil && (d.network == other.network || d.hasSiteGroup) &&
		d.lan.group == other.lan.group
}

// buildContact returns d's contact for receiver. It returns false if they have no
// address family in common, or d's address has a narrower scope than receiver's.
func (d *descriptor) buildContact(receiver *descriptor) (discovery.Contact, bool) {
	if d.sharesLAN(receiver) {
		contact := discovery.Contact{ID: d.id, Address: d.lan.address, Reachable: true, Local: true}
		if receiver.lan.siteProof != 0 && d.addressGroup() == receiver.addressGroup() {
			contact.SiteProof = d.lan.siteProof
		}
		return contact, true
	}
	isUsable := receiver.canDialIPv6()
	if d.Address.Addr().Is4() {
		isUsable = receiver.Address.Addr().Is4()
	}
	isUsable = isUsable && d.scope >= receiver.scope
	if (!isUsable || !d.Reachable) && d.IPv6Address.IsValid() && receiver.canDialIPv6() {
		return discovery.Contact{ID: d.id, Address: d.IPv6Address, Reachable: true}, true
	}
	return discovery.Contact{ID: d.id, Address: d.Address, Reachable: d.Reachable}, isUsable
}

// isBlockedFrom reports whether a session with receiver needs a hole punch through a NAT that is probably symmetric.
func (d *descriptor) isBlockedFrom(receiver *descriptor) bool {
	if receiver.Reachable || (!d.IsPortTranslated && !receiver.IsPortTranslated) {
		return false
	}
	contact, _ := d.buildContact(receiver)
	return !contact.Reachable
}
