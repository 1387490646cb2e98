package transport

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// ErrForbiddenAddress reports an address that the address policy excludes.
var ErrForbiddenAddress = errors.New("address is forbidden")

// MinPeerPort excludes the ports of system services from dialing.
const MinPeerPort = 1024

// Scope is the extent of the network in which an address identifies one host.
type Scope int

// The scopes, from narrowest to widest.
const (
	// ScopeInvalid is never dialed: unspecified, link-local, multicast, broadcast and reserved addresses.
	ScopeInvalid Scope = iota
	ScopeLoopback
	// ScopePrivate covers RFC 1918, carrier-grade NAT and IPv6 unique local addresses.
	ScopePrivate
	ScopePublic
)

var (
	carrierGradeNATPrefix = netip.MustParsePrefix("100.64.0.0/10")
	// nat64Prefix precedes the public IPv4 address that a NAT64 gateway connects to (RFC 6052).
	nat64Prefix = netip.MustParsePrefix("64:ff9b::/96")
	// reservedPrefixes are not routable, or embed an IPv4 address of any scope.
	reservedPrefixes = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"),
		netip.MustParsePrefix("240.0.0.0/4"),
		netip.MustParsePrefix("::/8"), // Includes IPv4-compatible and local-use NAT64 addresses.
		netip.MustParsePrefix("2002::/16"),
		netip.MustParsePrefix("fec0::/10"),
	}
)

// ClassifyAddress returns the scope of address. An IPv4-mapped address has the scope of its IPv4 form.
// A NAT64 address is public if its IPv4 form is, and otherwise invalid.
func ClassifyAddress(address netip.Addr) Scope {
	address = address.Unmap()
	switch {
	case address.IsLoopback():
		return ScopeLoopback
	case nat64Prefix.Contains(address) &&
		ClassifyAddress(netip.AddrFrom4([4]byte(address.AsSlice()[12:]))) == ScopePublic:
		return ScopePublic
	case !address.IsGlobalUnicast(), address.Zone() != "", containsAddress(reservedPrefixes, address):
		return ScopeInvalid
	case address.IsPrivate(), carrierGradeNATPrefix.Contains(address):
		return ScopePrivate
	default:
		return ScopePublic
	}
}

// translateToNAT64 returns target unchanged unless it is a public IPv4 address.
func translateToNAT64(target netip.AddrPort) netip.AddrPort {
	if !target.Addr().Is4() || ClassifyAddress(target.Addr()) != ScopePublic {
		return target
	}
	octets := nat64Prefix.Addr().As16()
	copy(octets[12:], target.Addr().AsSlice())
	return netip.AddrPortFrom(netip.AddrFrom16(octets), target.Port())
}

func containsAddress(prefixes []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// IsOnLocalNetwork reports whether address is in the subnet of one of the
// host's interfaces. It is false if the interfaces cannot be listed.
func IsOnLocalNetwork(address netip.Addr) bool {
	return slices.ContainsFunc(listInterfaceAddresses(), func(interfaceAddress net.Addr) bool {
		subnet, isSubnet := interfaceAddress.(*net.IPNet)
		return isSubnet && subnet.Contains(address.AsSlice())
	})
}

// interfaceCache lets a burst of new sessions share one listing, which takes two netlink dumps.
var interfaceCache struct {
	mutex     sync.Mutex
	addresses []net.Addr
	expiresAt time.Time
}

func listInterfaceAddresses() []net.Addr {
	const lifetime = 200 * time.Millisecond
	cache := &interfaceCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().After(cache.expiresAt) {
		cache.addresses, _ = net.InterfaceAddrs()
		interfaces, _ := net.Interfaces()
		for _, networkInterface := range interfaces {
			if networkInterface.Flags&net.FlagUp != 0 {
				continue
			}
			// The subnet of such an interface has no route, so its addresses belong to remote hosts.
			inactiveAddresses, _ := networkInterface.Addrs()
			for _, inactive := range inactiveAddresses {
				isSame := func(address net.Addr) bool { return address.String() == inactive.String() }
				if position := slices.IndexFunc(cache.addresses, isSame); position >= 0 {
					cache.addresses = slices.Delete(cache.addresses, position, position+1)
				}
			}
		}
		cache.expiresAt = time.Now().Add(lifetime)
	}
	return cache.addresses
}

// addressPolicy decides which addresses a peer dials. Its fields come from the
// local host and the signed roster, so no tracker or peer message can widen it.
type addressPolicy struct {
	// listenScope is the scope of the listening address; ScopeInvalid for a wildcard.
	listenScope Scope
	// trackerScope is the scope of the address at which a tracker last proved its key; ScopeInvalid before that.
	trackerScope     Scope
	isOnLocalNetwork func(netip.Addr) bool
	// lanOnly excludes everything outside the local networks.
	lanOnly bool
}

// checkTarget returns an error wrapping ErrForbiddenAddress unless target may be dialed.
func (p addressPolicy) checkTarget(target netip.AddrPort) error {
	if target.Port() < MinPeerPort || !p.allowsAddress(target.Addr().Unmap()) {
		return fmt.Errorf("dial %s: %w", target, ErrForbiddenAddress)
	}
	return nil
}

func (p addressPolicy) allowsAddress(address netip.Addr) bool {
	scope := ClassifyAddress(address)
	switch {
	case scope == ScopeLoopback:
		return p.trackerScope == ScopeLoopback || p.listenScope == ScopeLoopback && p.trackerScope == ScopeInvalid
	case scope == ScopeInvalid, p.listenScope == ScopeLoopback:
		return false
	case p.lanOnly:
		return p.isOnLocalNetwork(address)
	default:
		// A tracker at a private address means that the swarm runs on a routed private network.
		return scope == ScopePublic || p.trackerScope == ScopePrivate || p.isOnLocalNetwork(address)
	}
}
