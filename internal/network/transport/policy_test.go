package transport

import (
	"net/netip"
	"slices"
	"testing"
)

func TestAddressPolicyAllowsOnlyTheExpectedTargets(t *testing.T) {
	loopback := []string{"127.0.0.1:7000", "127.9.9.9:7000", "[::1]:7000", "[::ffff:127.0.0.1]:7000"}
	ownNetwork := []string{"192.168.1.7:7000", "[::ffff:192.168.1.7]:7000"}
	otherPrivate := []string{
		"192.168.2.7:7000", "10.0.0.1:7000", "172.16.0.1:7000", "100.64.0.1:7000", "[fd00::1]:7000",
	}
	public := []string{"198.18.0.1:7000", "203.0.113.1:1024", "[2001:db8::1]:7000", "[64:ff9b::203.0.113.1]:7000"}
	invalid := []string{
		"0.0.0.0:7000", "0.1.2.3:7000", "[::]:7000", "169.254.1.1:7000", "[::ffff:169.254.1.1]:7000", "[fe80::1]:7000",
		"[2001:db8::1%eth0]:7000", "224.0.0.1:7000", "[ff02::1]:7000", "255.255.255.255:7000", "240.0.0.1:7000",
		"[::127.0.0.1]:7000", "[64:ff9b::10.0.0.1]:7000", "[2002:a00:1::1]:7000", "203.0.113.1:25", "192.168.1.7:0",
		"[64:ff9b::127.0.0.1]:7000", "[64:ff9b:1::203.0.113.1]:7000",
	}
	for name, testCase := range map[string]struct {
		policy  addressPolicy
		allowed []string
	}{
		"internet": {
			addressPolicy{trackerScope: ScopePublic}, slices.Concat(ownNetwork, public),
		},
		"no tracker": {addressPolicy{}, slices.Concat(ownNetwork, public)},
		"private swarm": {
			addressPolicy{trackerScope: ScopePrivate}, slices.Concat(ownNetwork, otherPrivate, public),
		},
		"loopback tracker": {
			addressPolicy{trackerScope: ScopeLoopback}, slices.Concat(loopback, ownNetwork, public),
		},
		"loopback listener": {
			addressPolicy{listenScope: ScopeLoopback, trackerScope: ScopeLoopback}, loopback,
		},
		"loopback listener on the internet": {
			addressPolicy{listenScope: ScopeLoopback, trackerScope: ScopePublic}, nil,
		},
		"LAN only": {addressPolicy{trackerScope: ScopePrivate, lanOnly: true}, ownNetwork},
	} {
		testCase.policy.isOnLocalNetwork = netip.MustParsePrefix("192.168.1.0/24").Contains
		for _, target := range slices.Concat(loopback, ownNetwork, otherPrivate, public, invalid) {
			err := testCase.policy.checkTarget(netip.MustParseAddrPort(target))
			if expected := slices.Contains(testCase.allowed, target); (err == nil) != expected {
				t.Errorf("%s: %s: expected allowed %t, actual error %v", name, target, expected, err)
			}
		}
	}
}
