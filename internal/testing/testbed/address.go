package testbed

import (
	"errors"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// AddAddress gives a host that is not on a [LAN] another address that the whole network routes to.
func (h *Host) AddAddress(address netip.Addr) error {
	if h.gateway == nil {
		return errNoNamespace
	}
	errs := []error{
		h.netlink.AddrAdd(h.link, &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice()), Flags: unix.IFA_F_NODAD}),
	}
	for hop := h; hop.gateway != nil; hop = hop.gateway {
		errs = append(errs, hop.addRouteFromGateway(address))
	}
	return errors.Join(errs...)
}

// EnableIPv6 gives a host that is not on a [LAN] a public IPv6 address in its own /64, and returns it.
func (h *Host) EnableIPv6() (netip.Addr, error) {
	if h.gateway == nil {
		return netip.Addr{}, errNoNamespace
	}
	number := h.network.addressCount.Add(1)
	address := netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 6: byte(number >> 8), 7: byte(number), 15: 1})
	errs := []error{h.AddAddress(address)}
	everyAddress := &net.IPNet{IP: net.IPv6zero, Mask: net.CIDRMask(0, address.BitLen())}
	for hop := h; hop.gateway != nil; hop = hop.gateway {
		errs = append(errs, hop.gateway.SetSysctl("ipv6/conf/all/forwarding", "1"),
			hop.netlink.RouteReplace(&netlink.Route{LinkIndex: hop.link.Attrs().Index, Dst: everyAddress}))
	}
	return address, errors.Join(errs...)
}
