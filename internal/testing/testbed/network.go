package testbed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// InterfaceName is the name of the interface from a host to its gateway.
const InterfaceName = "eth0"

var (
	// routerAddress is the last address of 198.18.0.0/15, the range reserved for benchmarks.
	routerAddress = netip.AddrFrom4([4]byte{198, 19, 255, 254})
	// linkHardwareAddress is shared by both ends of every link, so links work without ARP.
	linkHardwareAddress = net.HardwareAddr{2, 0, 0, 0, 0, 1}

	errNoNamespace = errors.New("the host has no network namespace of its own")
)

// Network is a tree of network namespaces, joined by veth pairs, without a route
// to the outside. The namespaces have no names: the kernel removes them when this
// process and its children end. To inspect one, use "nsenter --net --target PID".
type Network struct {
	// Router is the root of the tree.
	Router *Host

	addressCount, linkCount atomic.Uint32
	// creationMutex serializes the creation of hosts. A sysctl write spins while
	// any other thread holds the kernel's routing lock.
	creationMutex sync.Mutex

	// mutex guards hosts and their namespace descriptors.
	mutex sync.RWMutex
	hosts []*Host
	// stopDelay and delays are nil without a delay device.
	stopDelay func()
	delays    *delayTable
}

// NewNetwork creates a network with only its router. It requires root.
func NewNetwork() (*Network, error) {
	if err := CheckNamespaceSupport(); err != nil {
		return nil, err
	}
	network := &Network{}
	var err error
	network.Router, err = network.createHost(routerAddress)
	if err == nil {
		err = network.Router.netlink.AddrAdd(newLoopbackLink(),
			&netlink.Addr{IPNet: netlink.NewIPNet(routerAddress.AsSlice())})
	}
	if err != nil {
		network.Close()
		return nil, err
	}
	return network, nil
}

// CheckNamespaceSupport returns an error unless this process may switch network namespaces.
func CheckNamespaceSupport() error {
	return runOnLockedThread(false, func() error {
		current, err := netns.Get()
		if err == nil {
			err = errors.Join(netns.Set(current), current.Close())
		}
		if err != nil {
			return fmt.Errorf("network namespaces require root: %w", err)
		}
		return nil
	})
}

// Close releases the namespaces. Stop their processes first.
func (n *Network) Close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, host := range n.hosts {
		host.netlink.Close()
		host.namespace.Close()
	}
	if n.stopDelay != nil {
		n.stopDelay()
	}
	n.hosts = nil
}

// AddHost creates a host behind h, with a public address that the whole network
// routes to. Consecutive hosts are in different /24 prefixes. Outside a
// [Network], it returns h itself.
func (h *Host) AddHost() (*Host, error) {
	if h.network == nil {
		return h, nil
	}
	number := h.network.addressCount.Add(1) - 1
	host, err := h.AddPrivateHost(netip.AddrFrom4([4]byte{
		198, 18 + byte(number>>8&1), byte(number), 1 + byte(number>>9),
	}))
	for hop := h; err == nil && hop.gateway != nil; hop = hop.gateway {
		err = hop.addRouteFromGateway(host.Address)
	}
	return host, err
}

// AddPrivateHost creates a host behind h with an address that only h routes to.
// A masquerading rule on h's [InterfaceName] then makes h a NAT router.
func (h *Host) AddPrivateHost(address netip.Addr) (*Host, error) {
	if h.network == nil {
		return nil, errNoNamespace
	}
	h.network.creationMutex.Lock()
	defer h.network.creationMutex.Unlock()
	host, err := h.network.createHost(address)
	if err != nil {
		return nil, err
	}
	if err := host.connectToGateway(h); err != nil {
		return nil, fmt.Errorf("connect host %s to gateway %s: %w", address, h.Address, err)
	}
	return host, nil
}

func newLoopbackLink() netlink.Link { return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}} }

func (n *Network) createHost(address netip.Addr) (*Host, error) {
	host := &Host{Address: address, network: n}
	// This write waits busily while any process configures a link, so only gateways make it.
	host.enableForwarding = sync.OnceValue(func() error { return host.SetSysctl("ipv4/ip_forward", "1") })
	err := runOnLockedThread(true, func() (err error) {
		host.namespace, err = netns.New()
		if err != nil {
			return err
		}
		host.netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE)
		if err != nil {
			host.namespace.Close()
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create the namespace of %s: %w", address, err)
	}
	n.mutex.Lock()
	n.hosts = append(n.hosts, host)
	n.mutex.Unlock()
	return host, errors.Join(
		host.SetSysctl("ipv4/conf/all/rp_filter", "0"),
		host.SetSysctl("ipv4/conf/default/rp_filter", "0"),
		host.netlink.LinkSetUp(newLoopbackLink()))
}

// createLink creates the veth pair to gateway, whose address on that link is nextHop.
func (h *Host) createLink(gateway *Host, nextHop netip.Addr) (err error) {
	attributes := netlink.NewLinkAttrs()
	attributes.Name = fmt.Sprintf("veth%d", h.network.linkCount.Add(1))
	attributes.HardwareAddr = linkHardwareAddress
	attributes.NumTxQueues, attributes.NumRxQueues = 1, 1
	pair := netlink.NewVeth(attributes)
	pair.PeerName = InterfaceName
	pair.PeerHardwareAddr = linkHardwareAddress
	pair.PeerNamespace = netlink.NsFd(h.namespace)
	if err := gateway.netlink.LinkAdd(pair); err != nil {
		return err
	}
	h.gateway, h.gatewayLink, h.nextHop = gateway, pair, nextHop
	h.link, err = h.netlink.LinkByName(InterfaceName)
	if err != nil {
		return err
	}
	const noLinkLocalAddress = 1 // IN6_ADDR_GEN_MODE_NONE, which avoids the traffic of such an address.
	return errors.Join(gateway.enableForwarding(),
		gateway.netlink.LinkSetIP6AddrGenMode(pair, noLinkLocalAddress),
		h.netlink.LinkSetIP6AddrGenMode(h.link, noLinkLocalAddress))
}

func (h *Host) connectToGateway(gateway *Host) error {
	if err := h.createLink(gateway, gateway.Address); err != nil {
		return err
	}
	return errors.Join(
		gateway.netlink.LinkSetARPOff(h.gatewayLink),
		gateway.netlink.LinkSetUp(h.gatewayLink),
		h.netlink.LinkSetARPOff(h.link),
		h.netlink.LinkSetUp(h.link),
		h.netlink.AddrAdd(h.link, &netlink.Addr{IPNet: netlink.NewIPNet(h.Address.AsSlice())}),
		h.netlink.RouteAdd(h.newDefaultRoute()),
		h.addRouteFromGateway(h.Address),
		gateway.synchronizeCarrier(h.gatewayLink),
		h.synchronizeCarrier(h.link))
}

// synchronizeCarrier makes link ready to send. The kernel activates a link in a deferred
// work item, and drops its packets until then. A query of the link runs that item at once.
func (h *Host) synchronizeCarrier(link netlink.Link) error {
	_, err := h.netlink.LinkByIndex(link.Attrs().Index)
	return err
}

func (h *Host) newDefaultRoute() *netlink.Route {
	return &netlink.Route{LinkIndex: h.link.Attrs().Index, Gw: h.nextHop.AsSlice(), Flags: int(netlink.FLAG_ONLINK)}
}

// SetCongestionControl selects the algorithm of the host's new TCP connections.
func (h *Host) SetCongestionControl(algorithm string) error {
	if h.gateway == nil {
		return errNoNamespace
	}
	route := h.newDefaultRoute()
	route.Congctl = algorithm
	if err := h.netlink.RouteReplace(route); err != nil {
		return fmt.Errorf("set congestion control %q on %s: %w", algorithm, h.Address, err)
	}
	return nil
}

// addRouteFromGateway makes h's gateway send packets for destination to h.
func (h *Host) addRouteFromGateway(destination netip.Addr) error {
	return h.gateway.netlink.RouteAdd(&netlink.Route{
		LinkIndex: h.gatewayLink.Attrs().Index, Dst: netlink.NewIPNet(destination.AsSlice()), Scope: netlink.SCOPE_LINK,
	})
}

// SetSysctl sets /proc/sys/net/NAME in the host's namespace.
func (h *Host) SetSysctl(name, value string) error {
	if h.network == nil {
		return errNoNamespace
	}
	return h.RunInNamespace(func() error { return os.WriteFile("/proc/sys/net/"+name, []byte(value), 0) })
}

// ApplyFirewall runs an nftables script in the host's namespace.
func (h *Host) ApplyFirewall(ctx context.Context, script string) error {
	if h.network == nil {
		return errNoNamespace
	}
	command := NewCommand(ctx, "nft", "--file", "-")
	command.Stdin = strings.NewReader(script)
	_, err := h.RunCommand(command)
	return err
}

// DropInboundConnections makes the host unreachable, like a stateful firewall.
func (h *Host) DropInboundConnections(ctx context.Context) error {
	return h.ApplyFirewall(ctx, `table inet unreachable {
		chain input { type filter hook input priority 0; iifname "`+InterfaceName+`" ct state new drop; }
	}`)
}

// Counters holds the traffic of a host's link to its gateway.
type Counters struct {
	SentBytes, ReceivedBytes int64
}

// ReadCounters returns the bytes that have crossed the host's link.
func (h *Host) ReadCounters() (Counters, error) {
	if h.gateway == nil {
		return Counters{}, errNoNamespace
	}
	link, err := h.gateway.netlink.LinkByIndex(h.gatewayLink.Attrs().Index)
	if err != nil {
		return Counters{}, fmt.Errorf("read the counters of %s: %w", h.Address, err)
	}
	statistics := link.Attrs().Statistics
	counters := Counters{SentBytes: int64(statistics.RxBytes), ReceivedBytes: int64(statistics.TxBytes)}
	if unshaped := h.unshapedCounters.Load(); unshaped != nil {
		// The interface counts the headers of a group of frames once.
		shapedBytes, err := h.countShapedBytes()
		if err != nil {
			return Counters{}, fmt.Errorf("read the queue's counters of %s: %w", h.Address, err)
		}
		counters.SentBytes = unshaped.SentBytes + shapedBytes
	}
	return counters, nil
}
