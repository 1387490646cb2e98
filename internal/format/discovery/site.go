package discovery

import (
	"encoding/binary"
	"net/netip"
)

// Site identifies the hosts behind one router: an IPv4 address or an IPv6 /64.
type Site uint64

// DeriveSite returns the site of address.
func DeriveSite(address netip.Addr) Site {
	bytes := address.As16()
	if address.Unmap().Is4() {
		return Site(binary.BigEndian.Uint64(bytes[8:]))
	}
	return Site(binary.BigEndian.Uint64(bytes[:8]))
}
