package discovery

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
)

// MaxSiteNetworkCount is the largest number of networks of one [Site].
const MaxSiteNetworkCount = 64

// Site is a peer's own definition of the machines that count as its LAN, besides those in its subnets.
type Site struct {
	// Name makes a member of each peer that has the same name and the same public address. It may be empty.
	Name string
	// Networks makes a member of each peer with an address in one of them.
	Networks []netip.Prefix
}

// SiteProof shows that the peer with one ID and LAN address knows a site's name. Zero stands for no name.
// Trackers pass it on, but cannot compute it for another ID or address without the name.
type SiteProof uint64

// ComputeProof returns the proof of the peer id at lanAddress.
func (s Site) ComputeProof(id PeerID, lanAddress netip.AddrPort) SiteProof {
	if s.Name == "" {
		return 0
	}
	message, _ := lanAddress.AppendBinary(binary.LittleEndian.AppendUint64([]byte("pkgswarm site"), uint64(id)))
	mac := hmac.New(sha256.New, []byte(s.Name))
	mac.Write(message)
	return SiteProof(binary.LittleEndian.Uint64(mac.Sum(nil)) | 1)
}

// HasValidProof reports whether a tracker gave contact as a peer at the same public address, and contact has the name.
func (s Site) HasValidProof(contact Contact) bool {
	return contact.Local && contact.SiteProof != 0 && contact.SiteProof == s.ComputeProof(contact.ID, contact.Address)
}

// ContainsAddress reports whether address is in one of the networks.
func (s Site) ContainsAddress(address netip.Addr) bool {
	return slices.ContainsFunc(s.Networks, func(network netip.Prefix) bool { return network.Contains(address) })
}

// DeriveGroup returns the group of the peers that have the same networks. It returns false unless
// observedAddress, which a tracker sees, is in them: unrelated sites use the same private networks.
func (s Site) DeriveGroup(observedAddress netip.Addr) (AddressGroup, bool) {
	if !s.ContainsAddress(observedAddress) {
		return 0, false
	}
	networks := make([]netip.Prefix, len(s.Networks))
	for networkIndex, network := range s.Networks {
		networks[networkIndex] = network.Masked()
	}
	slices.SortFunc(networks, netip.Prefix.Compare)
	var encoded []byte
	for _, network := range slices.Compact(networks) {
		encoded = append(network.AppendTo(encoded), ' ')
	}
	hash := sha256.Sum256(encoded)
	return AddressGroup(binary.LittleEndian.Uint64(hash[:]) | 1), true
}
