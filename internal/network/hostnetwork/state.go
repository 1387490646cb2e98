// Package hostnetwork reads the host's routes and subnets, and reports their changes. It sends no packets.
package hostnetwork

import (
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
)

// Documentation addresses have no routes of their own, so their look-up yields the default route.
var (
	remoteIPv4Address = net.ParseIP("203.0.113.1")
	remoteIPv6Address = net.ParseIP("3fff::1")
)

// Route is a default route. It is zero if there is none.
type Route struct {
	// Gateway is invalid on a point-to-point link.
	Gateway, Source netip.Addr
}

// Link is a multicast interface.
type Link struct {
	Index int
	// Subnet has the host's own address: an IPv4 address if the interface has one.
	Subnet netip.Prefix
}

// State describes how the host is connected.
type State struct {
	IPv4, IPv6 Route
	Links      []Link
}

// ReadState omits whatever the kernel does not report.
func ReadState() State {
	state := State{IPv4: readRoute(remoteIPv4Address), IPv6: readRoute(remoteIPv6Address)}
	const requiredFlags = net.FlagUp | net.FlagMulticast
	interfaces, _ := net.Interfaces()
	addresses, _ := netlink.AddrList(nil, netlink.FAMILY_ALL) // The kernel lists IPv4 first.
	for _, networkInterface := range interfaces {
		addressIndex := slices.IndexFunc(addresses, func(address netlink.Addr) bool {
			return address.LinkIndex == networkInterface.Index && address.IP.IsGlobalUnicast() &&
				!convertSubnet(address.IPNet).IsSingleIP()
		})
		if addressIndex >= 0 && networkInterface.Flags&(requiredFlags|net.FlagPointToPoint) == requiredFlags {
			state.Links = append(state.Links, Link{
				networkInterface.Index, convertSubnet(addresses[addressIndex].IPNet),
			})
		}
	}
	return state
}

func readRoute(destination net.IP) Route {
	routes, err := netlink.RouteGet(destination)
	if err != nil || len(routes) == 0 {
		return Route{}
	}
	return Route{Gateway: convertAddress(routes[0].Gw), Source: convertAddress(routes[0].Src)}
}

func convertAddress(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip)
	return address.Unmap()
}

func convertSubnet(subnet *net.IPNet) netip.Prefix {
	prefixLength, _ := subnet.Mask.Size()
	return netip.PrefixFrom(convertAddress(subnet.IP), prefixLength)
}
