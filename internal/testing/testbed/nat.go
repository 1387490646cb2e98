package testbed

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
)

// NATKind is the nftables statement with which a router translates addresses.
type NATKind string

// The kinds of NAT. Both drop unsolicited inbound packets.
const (
	// PortPreservingNAT keeps the source port if it is free, which permits hole punching.
	PortPreservingNAT NATKind = "masquerade"
	// SymmetricNAT selects a random port for each connection.
	SymmetricNAT NATKind = "masquerade fully-random"
)

// natRulesFormat takes the wide-area interface and the NATKind. miniupnpd fills the empty chains.
const natRulesFormat = `table inet filter {
	chain miniupnpd {}
	chain prerouting_miniupnpd {}
	chain postrouting_miniupnpd {}
	chain input { type filter hook input priority 0; iifname %[1]q meta nfproto ipv4 ct state new,invalid drop; }
	chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
	chain postrouting { type nat hook postrouting priority 100; oifname %[1]q meta nfproto ipv4 %[2]s; }
}`

// miniupnpdConfigFormat takes the two interfaces and the enabled protocol. miniupnpd refuses
// to work with a reserved external address, so it is told another one, which no packet uses.
const miniupnpdConfigFormat = `ext_ifname=%s
listening_ip=%s
ext_ip=198.20.0.1
secure_mode=yes
uuid=00000000-0000-0000-0000-000000000001
enable_upnp=%s
enable_natpmp=%s
`

// EnableNAT makes the host translate the IPv4 addresses of the hosts behind it.
func (h *Host) EnableNAT(ctx context.Context, kind NATKind) error {
	return h.ApplyFirewall(ctx, fmt.Sprintf(natRulesFormat, InterfaceName, kind))
}

// Rejection is the nftables statement with which a router answers an unsolicited SYN.
type Rejection string

// The rejections of common firewalls.
const (
	RejectWithReset          Rejection = "reject with tcp reset"
	RejectWithICMP           Rejection = "reject with icmpx port-unreachable"
	RejectWithICMPProhibited Rejection = "reject with icmpx admin-prohibited"
)

// RejectInboundConnections makes the host answer the unsolicited SYNs that [Host.EnableNAT] or
// [Host.DropInboundConnections] would drop.
func (h *Host) RejectInboundConnections(ctx context.Context, rejection Rejection) error {
	return h.ApplyFirewall(ctx, fmt.Sprintf(`table inet rejecting {
		chain input { type filter hook input priority -1; iifname %q meta l4proto tcp ct state new %s; }
	}`, InterfaceName, rejection))
}

// formatAddressSet returns the addresses of hosts as an nftables set.
func formatAddressSet(hosts []*Host) string {
	addresses := make([]string, len(hosts))
	for hostIndex, host := range hosts {
		addresses[hostIndex] = host.Address.String()
	}
	return "{ " + strings.Join(addresses, ", ") + " }"
}

// DropHolePunches makes the host drop every packet to a daemon's listening port, except those from trackers.
// A peer on the host then looks punchable to trackers, but can only dial reachable peers.
func (h *Host) DropHolePunches(ctx context.Context, trackers []*Host) error {
	return h.ApplyFirewall(ctx, fmt.Sprintf(`table inet unpunchable {
		chain input { type filter hook input priority 0; iifname %q tcp dport %d-%d ip saddr != %s drop; }
	}`, InterfaceName, minReservedPort, maxReservedPort, formatAddressSet(trackers)))
}

// StartPartition makes the router h drop the packets between the hosts of side and all others.
func (h *Host) StartPartition(ctx context.Context, side []*Host) error {
	return h.ApplyFirewall(ctx, fmt.Sprintf(`table ip sides {
		chain forward {
			type filter hook forward priority 0
			ip saddr %[1]s ip daddr != %[1]s drop
			ip daddr %[1]s ip saddr != %[1]s drop
		}
	}`, formatAddressSet(side)))
}

// EndPartition undoes [Host.StartPartition].
func (h *Host) EndPartition(ctx context.Context) error {
	return h.ApplyFirewall(ctx, "delete table ip sides")
}

// AddLANBehindNAT creates a NAT router behind h, and a LAN behind that router.
func (h *Host) AddLANBehindNAT(ctx context.Context, subnet netip.Prefix, kind NATKind) (*LAN, error) {
	router, err := h.AddHost()
	if err == nil {
		err = router.EnableNAT(ctx, kind)
	}
	if err != nil {
		return nil, err
	}
	return router.addLAN(subnet)
}

// StartPortMapper runs miniupnpd on the LAN's router. It speaks
// UPnP IGD if useUPnP is set, and otherwise NAT-PMP. workDirectory receives its files.
func (l *LAN) StartPortMapper(useUPnP bool, workDirectory string) (*Process, error) {
	words := map[bool]string{true: "yes", false: "no"}
	prefix := filepath.Join(workDirectory, "miniupnpd")
	config := fmt.Appendf(nil, miniupnpdConfigFormat, InterfaceName, bridgeName, words[useUPnP], words[!useUPnP])
	if err := os.WriteFile(prefix+".conf", config, 0o644); err != nil {
		return nil, err
	}
	return l.Router.StartProcess(NewCommand(context.Background(), "/usr/sbin/miniupnpd", "-d", "-f", prefix+".conf",
		"-P", prefix+".pid"), prefix+".log")
}
