package portmap

import (
	"context"
	"net/netip"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/network/hostnetwork"
)

// A router that has restarted or has a new address tells these groups (RFC 6886, 3.2.1; RFC 6887, 14.1.3).
var (
	ipv4AnnouncementGroup = netip.MustParseAddrPort("224.0.0.1:5350")
	ipv6AnnouncementGroup = netip.MustParseAddrPort("[ff02::1]:5350")
)

// receiveAnnouncements requests a renewal for each NAT-PMP or PCP announcement of the gateway, until ctx is canceled.
func (c Config) receiveAnnouncements(ctx context.Context) error {
	group := ipv6AnnouncementGroup
	if c.Gateway.Is4() {
		group = ipv4AnnouncementGroup
	}
	socket, err := hostnetwork.ListenGroup(group, c.LinkIndex)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	for header := make([]byte, 2); ; {
		length, source, err := socket.ReadFromUDPAddrPort(header)
		if err != nil {
			return err
		}
		// An IPv6 router announces from its link-local address, whichever address the route names.
		isGateway := source.Addr() == c.Gateway || c.Gateway.Is6() && source.Addr().IsLinkLocalUnicast()
		if isGateway && length == len(header) && header[1] == responseFlag {
			notify.SendSignal(c.RenewalRequests)
		}
	}
}
