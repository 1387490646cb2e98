package testbed

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"

	"github.com/vishvananda/netlink"
)

const bridgeName = "lan"

// LAN is an Ethernet bridge with one IPv4 subnet. It carries multicast.
type LAN struct {
	Router *Host

	subnet netip.Prefix
	mutex  sync.Mutex
	// members starts with the router's bridge.
	members []lanMember
}

type lanMember struct {
	host    *Host
	link    netlink.Link
	address netip.Addr
}

// AddSubnet creates another LAN behind the same router, which forwards unicast packets between them.
func (l *LAN) AddSubnet(subnet netip.Prefix) (*LAN, error) {
	return l.Router.addNamedLAN(fmt.Sprintf("%s%x", bridgeName, subnet.Addr().AsSlice()), subnet)
}

// addLAN creates a LAN behind h, which takes the first address of subnet. Only h routes to subnet.
func (h *Host) addLAN(subnet netip.Prefix) (*LAN, error) { return h.addNamedLAN(bridgeName, subnet) }

func (h *Host) addNamedLAN(name string, subnet netip.Prefix) (*LAN, error) {
	if h.network == nil {
		return nil, errNoNamespace
	}
	lan, address := &LAN{Router: h, subnet: subnet}, subnet.Addr().Next()
	bridge := &netlink.Bridge{LinkAttrs: netlink.NewLinkAttrs(), MulticastSnooping: new(false)}
	bridge.Name, bridge.HardwareAddr = name, deriveHardwareAddress(address)
	if err := h.netlink.LinkAdd(bridge); err != nil {
		return nil, fmt.Errorf("create a bridge on %s: %w", h.Address, err)
	}
	return lan, lan.addMember(lanMember{h, bridge, address})
}

// AddHost creates a host with the next address of the LAN.
func (l *LAN) AddHost() (*Host, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	router := l.members[0]
	host, err := l.Router.network.createHost(l.members[len(l.members)-1].address.Next())
	if err != nil {
		return nil, err
	}
	if err := host.createLink(l.Router, router.address); err != nil {
		return nil, err
	}
	if err := errors.Join(
		l.Router.netlink.LinkSetMaster(host.gatewayLink, router.link),
		l.Router.netlink.LinkSetUp(host.gatewayLink),
		host.netlink.LinkSetHardwareAddr(host.link, deriveHardwareAddress(host.Address)),
		l.addMember(lanMember{host, host.link, host.Address}),
		host.netlink.RouteAdd(host.newDefaultRoute()),
	); err != nil {
		return nil, fmt.Errorf("connect host %s to LAN %s: %w", host.Address, l.subnet, err)
	}
	return host, nil
}

// addMember uses permanent neighbor entries, because all namespaces share the kernel's limit on learned ones.
func (l *LAN) addMember(added lanMember) error {
	address := &net.IPNet{IP: added.address.AsSlice(), Mask: net.CIDRMask(l.subnet.Bits(), added.address.BitLen())}
	errs := []error{
		added.host.netlink.LinkSetUp(added.link), added.host.netlink.AddrAdd(added.link, &netlink.Addr{IPNet: address}),
	}
	for _, member := range l.members {
		errs = append(errs, member.addNeighbor(added.address), added.addNeighbor(member.address))
	}
	l.members = append(l.members, added)
	return errors.Join(errs...)
}

func (m lanMember) addNeighbor(address netip.Addr) error {
	return m.host.netlink.NeighSet(&netlink.Neigh{
		LinkIndex: m.link.Attrs().Index, State: netlink.NUD_PERMANENT, IP: address.AsSlice(),
		HardwareAddr: deriveHardwareAddress(address),
	})
}

func deriveHardwareAddress(address netip.Addr) net.HardwareAddr {
	return append(net.HardwareAddr{2, 1}, address.AsSlice()...)
}
