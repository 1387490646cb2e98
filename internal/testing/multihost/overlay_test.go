package multihost

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/vishvananda/netns"

	"pkgswarm/internal/testing/testbed"
)

// runInNamedNamespace calls action in the namespace of address. machine restores the thread's namespace.
func runInNamedNamespace(t *testing.T, machine *testbed.Host, address netip.Addr, action func() error) {
	t.Helper()
	namespace, err := netns.GetFromName(FormatNamespaceName(address))
	if err != nil {
		t.Fatal(err)
	}
	defer namespace.Close()
	if err := machine.RunInNamespace(func() error {
		if err := netns.Set(namespace); err != nil {
			return err
		}
		return action()
	}); err != nil {
		t.Fatalf("host %s: %v", address, err)
	}
}

// createSmallOverlay puts hosts 0 and 2 on one machine, and hosts 1 and 3 on another. The machines are namespaces too.
func createSmallOverlay(t *testing.T) (plan Plan, router *testbed.Host) {
	t.Helper()
	network, err := testbed.NewNetwork()
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(network.Close)
	// Namespace names are global, so concurrent runs of this test need different addresses.
	prefix := fmt.Sprintf("10.%d.%d.", rand.IntN(256), rand.IntN(256))
	if _, err := network.Router.RunCommand(testbed.NewCommand(t.Context(), "sh", "-ec",
		`ip link add probe type vxlan external; ip netns add "$0"; ip netns delete "$0"`,
		"probe-"+prefix)); err != nil {
		t.Skip(err)
	}
	var hostsText string
	for hostIndex := range 4 {
		hostsText += fmt.Sprintf("%s%d peer only %[1]s%[3]d\n", prefix, 10+hostIndex, 1+hostIndex%2)
	}
	plan.Hosts, err = ParseHosts(hostsText)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, host := range plan.Hosts {
			for _, address := range []netip.Addr{host.Address, host.Machine} {
				// A machine's namespace is already absent for its second host.
				_, _ = network.Router.RunCommand(testbed.NewCommand(context.Background(), "ip", "netns", "delete",
					FormatNamespaceName(address)))
			}
		}
	})
	for machineIndex := range 2 {
		machine, err := network.Router.AddPrivateHost(plan.Hosts[machineIndex].Machine)
		if err != nil {
			t.Fatal(err)
		}
		expected := []int{machineIndex, machineIndex + 2}
		if actual, err := plan.CreateNamespaces(t.Context(), machine); err != nil || !slices.Equal(expected, actual) {
			t.Fatalf("machine %d: expected the hosts %v, actual %v, error %v", machineIndex, expected, actual, err)
		}
	}
	return plan, network.Router
}

func TestOverlayConnectsAllHostsAndPreservesSourceAddresses(t *testing.T) {
	plan, router := createSmallOverlay(t)
	for _, server := range plan.Hosts {
		var listener net.Listener
		runInNamedNamespace(t, router, server.Address, func() (err error) {
			listener, err = net.Listen("tcp", server.formatAddress(servicePort))
			return err
		})
		t.Cleanup(func() { listener.Close() })
		for _, client := range plan.Hosts {
			runInNamedNamespace(t, router, client.Address, func() error {
				outbound, err := net.DialTimeout("tcp", server.formatAddress(servicePort), 10*time.Second)
				if err != nil {
					return err
				}
				inbound, err := listener.Accept()
				if err != nil {
					return errors.Join(err, outbound.Close())
				}
				if actual := netip.MustParseAddrPort(inbound.RemoteAddr().String()).Addr(); actual != client.Address {
					t.Errorf("connection to %s: expected the source %s, actual %s",
						server.Address, client.Address, actual)
				}
				return errors.Join(inbound.Close(), outbound.Close())
			})
		}
	}
	if _, err := plan.CreateNamespaces(t.Context(), router); err == nil {
		t.Errorf("machine %s has no host: expected an error, actual nil", router.Address)
	}
}
