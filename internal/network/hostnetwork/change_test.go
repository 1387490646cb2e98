package hostnetwork

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"pkgswarm/internal/testing/testcheck"
)

func TestChangeBreaksOnlyTheAffectedPaths(t *testing.T) {
	parse := netip.MustParseAddr
	previous := State{
		IPv4:      Route{2, parse("192.168.1.1"), parse("192.168.1.2")},
		IPv6:      Route{2, parse("fe80::1"), parse("2001:db8::2")},
		Addresses: []netip.Prefix{netip.MustParsePrefix("192.168.1.2/24"), netip.MustParsePrefix("2001:db8::2/64")},
	}
	for name, testCase := range map[string]struct {
		edit func(*Change)
		// expected has the results for remote IPv4, the IPv4 LAN and remote IPv6.
		expected [3]bool
	}{
		"suspension":    {func(c *Change) { c.IsSuspension = true }, [3]bool{true, true, true}},
		"IPv6 source":   {func(c *Change) { c.Current.IPv6.Source = parse("2001:db8::3") }, [3]bool{}},
		"no IPv6 route": {func(c *Change) { c.Current.IPv6 = Route{} }, [3]bool{2: true}},
		"IPv4 gateway":  {func(c *Change) { c.Current.IPv4.Gateway = parse("192.168.1.9") }, [3]bool{true}},
		"IPv4 link":     {func(c *Change) { c.Current.IPv4.LinkIndex++ }, [3]bool{true}},
		"IPv4 address":  {func(c *Change) { c.Current.Addresses = previous.Addresses[1:] }, [3]bool{true, true}},
	} {
		change := Change{Previous: previous, Current: previous}
		testCase.edit(&change)
		if actual := [3]bool{
			change.breaksPath(previous.IPv4.Source, parse("198.51.100.1")),
			change.breaksPath(previous.IPv4.Source, parse("192.168.1.3")),
			change.breaksPath(previous.IPv6.Source, parse("2001:db8:1::1")),
		}; actual != testCase.expected {
			t.Errorf("%s: expected broken paths %v, actual %v", name, testCase.expected, actual)
		}
	}
}

func TestChangeOfAPolicyRuleIsAnInterruption(t *testing.T) {
	testcheck.RunInNetworkNamespace(t, func(t *testing.T) {
		const table, loopbackIndex = 100, 1
		testcheck.RequireNoError(t, netlink.RouteAdd(&netlink.Route{
			LinkIndex: loopbackIndex, Table: table, Dst: &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)},
		}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var addRule sync.Once
		var linkIndexes []int
		testcheck.RequireNoError(t, new(Watcher).Watch(ctx, func(change Change) {
			addRule.Do(func() {
				rule := netlink.NewRule()
				rule.Table = table
				testcheck.RequireNoError(t, netlink.RuleAdd(rule))
			})
			if change.Current.IPv4 != change.Previous.IPv4 {
				linkIndexes = append(linkIndexes, change.Current.IPv4.LinkIndex)
				cancel()
			}
		}))
		if expected := []int{loopbackIndex}; !slices.Equal(linkIndexes, expected) {
			t.Errorf("expected default routes through the links %v, actual %v", expected, linkIndexes)
		}
	})
}
