package multihost

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"

	"pkgswarm/internal/testing/testbed"
)

// overlayPort is the UDP port of the VXLAN overlay between machines.
const overlayPort = 4789

// FormatNamespaceName returns the name of the network namespace of a host's or a machine's address.
func FormatNamespaceName(address netip.Addr) string { return "pkgswarm-" + address.String() }

// CreateNamespaces creates a named network namespace for each host whose Machine is
// machine's address, and returns the indexes of these hosts. One more namespace routes
// between them and, through VXLAN, to the plan's other hosts. It has no other route.
// The namespaces outlive this process, also after an error.
func (p *Plan) CreateNamespaces(ctx context.Context, machine *testbed.Host) (hostIndexes []int, err error) {
	var script strings.Builder
	// The device's UDP socket stays in the namespace from which the device is created.
	fmt.Fprintf(&script, `router=%s interface=%s
		ip netns add $router
		ip -netns $router link set lo up
		ip netns exec $router sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
		ip link add overlay netns $router address %s mtu 1500 type vxlan external dstport %d
		ip -netns $router link set overlay addrgenmode none up
	`, FormatNamespaceName(machine.Address), testbed.InterfaceName, deriveHardwareAddress(machine.Address), overlayPort)
	// A link drops packets until the kernel has handled its carrier event, which a query of the link forces.
	var routerCommands, linkQueries strings.Builder
	for hostIndex, host := range p.Hosts {
		if host.Machine != machine.Address {
			fmt.Fprintf(&routerCommands, "neighbor replace %s lladdr %s dev overlay\n",
				host.Machine, deriveHardwareAddress(host.Machine))
			fmt.Fprintf(&routerCommands, "route add %s encap ip id 1 dst %[2]s via %[2]s dev overlay onlink\n",
				host.Address, host.Machine)
			continue
		}
		hostIndexes = append(hostIndexes, hostIndex)
		// Both ends of the veth pair have the same hardware address, so the link works without ARP.
		fmt.Fprintf(&script, `host=%s
			ip netns add $host
			ip -netns $router link add veth%d address %[3]s type veth peer name $interface address %[3]s netns $host
			ip -netns $host link set lo up
			ip -netns $host link set $interface arp off addrgenmode none up
			ip -netns $host address add %s dev $interface
			ip -netns $host route add default dev $interface
		`, FormatNamespaceName(host.Address), hostIndex, deriveHardwareAddress(host.Address), host.Address)
		// The segment limit splits what the overlay has merged, so that the host counts every frame's headers.
		fmt.Fprintf(&routerCommands,
			"link set veth%d arp off addrgenmode none gso_max_segs 1 up\nroute add %s dev veth%[1]d\n",
			hostIndex, host.Address)
		fmt.Fprintf(&linkQueries, "ip -netns $router link show dev veth%d\nip -netns %s link show dev $interface\n",
			hostIndex, FormatNamespaceName(host.Address))
	}
	if len(hostIndexes) == 0 {
		return nil, fmt.Errorf("no host of the plan has the machine address %s", machine.Address)
	}
	command := testbed.NewCommand(ctx, "sh", "-e")
	command.Stdin = strings.NewReader(script.String() + "ip -netns $router -batch - <<END\n" +
		routerCommands.String() + "END\n" + linkQueries.String())
	if _, err := machine.RunCommand(command); err != nil {
		return nil, fmt.Errorf("create the namespaces of machine %s: %w", machine.Address, err)
	}
	return hostIndexes, nil
}

// deriveHardwareAddress returns a locally administered address that contains the IPv4 address.
func deriveHardwareAddress(address netip.Addr) net.HardwareAddr {
	return append(net.HardwareAddr{2, 0}, address.AsSlice()...)
}
