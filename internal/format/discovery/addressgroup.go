package discovery

import (
	"encoding/binary"
	"net/netip"
)

// AddressGroup identifies the hosts behind one router: an IPv4 address or an IPv6 /64.
type AddressGroup uint64

// DeriveAddressGroup returns the group of address.
func DeriveAddressGroup(address netip.Addr) AddressGroup {
	bytes := address.As16()
	if address.Unmap().Is4() {
		return AddressGroup(binary.BigEndian.Uint64(bytes[8:]))
	}
	return AddressGroup(binary.BigEndian.Uint64(bytes[:8]))
}
