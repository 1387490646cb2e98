package mdns

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/network/hostnetwork"
	"pkgswarm/internal/testing/testcheck"
)

func TestResponderLeavesUnicastPacketsToTheHostsResponder(t *testing.T) {
	testcheck.RunInNetworkNamespace(t, func(t *testing.T) {
		link := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "lan"}, PeerName: "other"}
		testcheck.RequireNoError(t, netlink.LinkAdd(link))
		testcheck.RequireNoError(t, netlink.LinkSetUp(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: link.PeerName}}))
		testcheck.RequireNoError(t, netlink.LinkSetUp(link))
		for _, subnet := range []string{"192.168.1.2/24", "fd00::2/64"} {
			address, err := netlink.ParseAddr(subnet)
			testcheck.RequireNoError(t, err)
			address.Flags = unix.IFA_F_NODAD
			if err := netlink.AddrAdd(link, address); err != nil {
				t.Skipf("cannot add address %s: %v", subnet, err)
			}
			checkUnicastDelivery(t, hostnetwork.Link{Index: link.Index, Subnet: netip.MustParsePrefix(subnet)})
		}
	})
}

func checkUnicastDelivery(t *testing.T, link hostnetwork.Link) {
	service := Service{Link: link, ID: 1, Port: 9978}
	group := net.UDPAddrFromAddrPort(service.selectGroup())
	network := map[bool]string{true: "udp4", false: "udp6"}[link.Subnet.Addr().Is4()]
	hostResponder, err := net.ListenMulticastUDP(network, &net.Interface{Index: link.Index}, group)
	testcheck.RequireNoError(t, err)
	defer hostResponder.Close()
	var responder sync.WaitGroup
	defer responder.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	responder.Go(func() {
		if err := service.AnswerQueries(ctx); err != nil {
			t.Error(err)
		}
	})
	testcheck.WaitUntil(t, "a query finds the peer", func() (isFound bool) {
		// A query fails until the kernel has set up the link's routes.
		_ = Service{Link: link, ID: 2}.QueryPeers(ctx, func(discovery.Contact) { isFound = true })
		return isFound
	})
	_, err = hostResponder.WriteToUDPAddrPort([]byte("unicast"), netip.AddrPortFrom(link.Subnet.Addr(), 5353))
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, hostResponder.SetReadDeadline(time.Now().Add(time.Minute)))
	for packet := make([]byte, len("unicast")); string(packet) != "unicast"; {
		_, err := hostResponder.Read(packet)
		testcheck.RequireNoError(t, err)
	}
}
