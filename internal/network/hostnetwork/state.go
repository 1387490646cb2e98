// Package hostnetwork reads the host's routes and subnets, and reports their changes. It sends no packets.
package hostnetwork

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Documentation addresses have no routes of their own, so their look-up yields the default route.
var (
	remoteIPv4Address = net.ParseIP("203.0.113.1")
	remoteIPv6Address = net.ParseIP("3fff::1")
)

// Route is a default route. It is zero if there is none.
type Route struct {
	LinkIndex int
	// Gateway is invalid on a point-to-point link. Source is a temporary address only if the link has no other.
	Gateway, Source netip.Addr
}

// Link is one subnet of a multicast interface.
type Link struct {
	Index int
	// Subnet has the host's own address.
	Subnet netip.Prefix
}

// State describes how the host is connected.
type State struct {
	IPv4, IPv6 Route
	// Links starts with the IPv4 subnets.
	Links []Link
	// Addresses lists the host's addresses with their prefix lengths, except link-local ones.
	Addresses []netip.Prefix
}

// ReadState omits whatever the kernel does not report.
func ReadState() State {
	state := State{IPv4: readRoute(remoteIPv4Address), IPv6: readRoute(remoteIPv6Address)}
	state.IPv6.Source = cmp.Or(ReadStableIPv6Source(), state.IPv6.Source)
	interfaces, _ := net.Interfaces()
	addresses, _ := netlink.AddrList(nil, netlink.FAMILY_ALL) // The kernel lists IPv4 first.
	// The first address of a subnet represents it, so short-lived ones come last.
	const shortLivedFlags = unix.IFA_F_DEPRECATED | unix.IFA_F_TEMPORARY
	slices.SortStableFunc(addresses, func(a, b netlink.Addr) int {
		return a.Flags&shortLivedFlags - b.Flags&shortLivedFlags
	})
	for _, address := range addresses {
		if address.IP.IsLinkLocalUnicast() {
			continue
		}
		link := Link{address.LinkIndex, convertSubnet(address.IPNet)}
		state.Addresses = append(state.Addresses, link.Subnet)
		if address.IP.IsGlobalUnicast() && address.Flags&unix.IFA_F_TENTATIVE == 0 && !link.Subnet.IsSingleIP() &&
			slices.ContainsFunc(interfaces, link.isOnMulticastInterface) &&
			!slices.ContainsFunc(state.Links, link.hasSameSubnet) {
			state.Links = append(state.Links, link)
		}
	}
	return state
}

func (l Link) isOnMulticastInterface(networkInterface net.Interface) bool {
	const requiredFlags = net.FlagUp | net.FlagMulticast
	return networkInterface.Index == l.Index &&
		networkInterface.Flags&(requiredFlags|net.FlagPointToPoint) == requiredFlags
}

func (l Link) hasSameSubnet(other Link) bool {
	return l.Index == other.Index && l.Subnet.Masked() == other.Subnet.Masked()
}

// ReadStableIPv6Source returns the source that the kernel selects for the default IPv6 route if it avoids temporary
// addresses, or an invalid address. That selection also avoids deprecated addresses and those of other interfaces.
func ReadStableIPv6Source() netip.Addr {
	dialer := net.Dialer{Control: func(_, _ string, rawConn syscall.RawConn) error {
		return rawConn.Control(func(descriptor uintptr) { PreferStableSource(int(descriptor)) })
	}}
	// Connecting a UDP socket sends no packet.
	socket, err := dialer.Dial("udp6", net.JoinHostPort(remoteIPv6Address.String(), "9"))
	if err != nil {
		return netip.Addr{}
	}
	defer socket.Close()
	return convertAddress(socket.LocalAddr().(*net.UDPAddr).IP)
}

// PreferStableSource makes an IPv6 socket avoid temporary source addresses. It has no effect on an IPv4 socket.
func PreferStableSource(descriptor int) {
	const preferPublicSource = 2 // IPV6_PREFER_SRC_PUBLIC
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_ADDR_PREFERENCES, preferPublicSource)
}

func readRoute(destination net.IP) Route {
	routes, err := netlink.RouteGet(destination)
	if err != nil || len(routes) == 0 {
		return Route{}
	}
	return Route{routes[0].LinkIndex, convertAddress(routes[0].Gw), convertAddress(routes[0].Src)}
}

func convertAddress(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip)
	return address.Unmap()
}

func convertSubnet(subnet *net.IPNet) netip.Prefix {
	prefixLength, _ := subnet.Mask.Size()
	return netip.PrefixFrom(convertAddress(subnet.IP), prefixLength)
}
