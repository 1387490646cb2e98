package transport_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/testcheck"
)

const (
	endpointProcessVariable = "PKGSWARM_TEST_ENDPOINT_PROCESS"
	endpointPort            = 7000
)

func TestMain(m *testing.M) {
	if os.Getenv(endpointProcessVariable) != "" {
		log.Fatal(runEndpointProcess())
	}
	goleak.VerifyTestMain(m)
}

// runEndpointProcess is an unreachable endpoint in its own process, and so in its own
// namespace. It prints its PeerID, connects to each contact on standard input and
// prints the remote PeerID of each session.
func runEndpointProcess() error {
	identity, err := transport.NewIdentity()
	if err != nil {
		return err
	}
	endpoint, err := transport.Listen(transport.EndpointConfig{
		Identity: identity, Address: fmt.Sprint(":", endpointPort),
		OnSession:          func(conn *transport.Conn) { fmt.Println(uint64(conn.RemoteID())) },
		SendConnectRequest: func(discovery.Contact) {},
	})
	if err != nil {
		return err
	}
	go func() { log.Fatal(endpoint.Run(context.Background())) }()
	fmt.Println(uint64(identity.ID()))
	for input := json.NewDecoder(os.Stdin); ; {
		var contact discovery.Contact
		if err := input.Decode(&contact); err != nil {
			return err
		}
		endpoint.Connect(contact)
	}
}

type endpointProcess struct {
	contact discovery.Contact
	input   *json.Encoder
	output  *json.Decoder
	kill    func()
	router  *testbed.Host
}

// startEndpointProcess starts an endpoint behind a stateful firewall, which masquerades if usesNAT is set.
// It drops unsolicited packets if rejection is empty.
func startEndpointProcess(
	t *testing.T, network *testbed.Network, usesNAT bool, rejection testbed.Rejection,
) endpointProcess {
	host, err := network.Router.AddHost()
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, host.DropInboundConnections(t.Context()))
	if rejection != "" {
		testcheck.RequireNoError(t, host.RejectInboundConnections(t.Context(), rejection))
	}
	router, contact := host, discovery.Contact{Address: netip.AddrPortFrom(host.Address, endpointPort)}
	if usesNAT {
		testcheck.RequireNoError(t, host.EnableNAT(t.Context(), testbed.PortPreservingNAT))
		host, err = host.AddPrivateHost(netip.MustParseAddr("192.168.1.2"))
		testcheck.RequireNoError(t, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	command := testbed.NewCommand(ctx, os.Args[0])
	command.Env = []string{endpointProcessVariable + "=1"}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	testcheck.RequireNoError(t, errors.Join(inputErr, outputErr, host.RunInNamespace(command.Start)))
	t.Cleanup(func() {
		cancel()
		_ = command.Wait() // The process always ends by a signal.
	})
	process := endpointProcess{contact, json.NewEncoder(input), json.NewDecoder(output), cancel, router}
	testcheck.RequireNoError(t, process.output.Decode(&process.contact.ID))
	return process
}

func TestEndpointBehindNAT64DialsPublicIPv4ContactsThroughIt(t *testing.T) {
	testcheck.RunInNetworkNamespace(t, func(t *testing.T) {
		loopback := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}
		translated := netip.MustParseAddr("64:ff9b::198.51.100.7")
		testcheck.RequireNoError(t, netlink.AddrAdd(loopback, &netlink.Addr{
			IPNet: netlink.NewIPNet(translated.AsSlice()), Flags: unix.IFA_F_NODAD,
		}))
		listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(translated, endpointPort)))
		testcheck.RequireNoError(t, err)
		defer listener.Close()
		identity, err := transport.NewIdentity()
		testcheck.RequireNoError(t, err)
		endpoint, err := transport.Listen(transport.EndpointConfig{Identity: identity, Address: ":0"})
		testcheck.RequireNoError(t, err)
		defer endpoint.Close()

		endpoint.SetTrackerAddress(netip.MustParseAddr("64:ff9b::198.51.100.1"))
		endpoint.Connect(discovery.Contact{
			ID: 1, Address: netip.AddrPortFrom(netip.MustParseAddr("198.51.100.7"), endpointPort), Reachable: true,
		})
		testcheck.RequireNoError(t, listener.SetDeadline(time.Now().Add(30*time.Second)))
		socket, err := listener.Accept()
		testcheck.RequireNoError(t, err)
		socket.Close()
	})
}

func skipWithoutFirewalls(t *testing.T) {
	_, nftErr := exec.LookPath("nft")
	if err := errors.Join(testbed.CheckNamespaceSupport(), nftErr); err != nil {
		t.Skip(err)
	}
}

func TestHolePunchConnectsTwoHostsThatBlockInboundConnections(t *testing.T) {
	skipWithoutFirewalls(t)
	const roundTrip = 40 * time.Millisecond
	// Known issue: a race fails some punches between routers that send ICMP errors. One such case may fail.
	var icmpFailureCount atomic.Int64
	for _, firewall := range []struct {
		usesNAT   bool
		rejection testbed.Rejection
	}{
		{false, ""}, {true, ""}, {false, testbed.RejectWithReset}, {true, testbed.RejectWithReset},
		{true, testbed.RejectWithICMP}, {true, testbed.RejectWithICMPProhibited},
	} {
		// relayDelay is the time that the connect request spends in the tracker. With zero, the SYNs cross.
		for _, relayDelay := range []time.Duration{0, roundTrip, 1200 * time.Millisecond} {
			t.Run(fmt.Sprintf("%+v/relay=%s", firewall, relayDelay), func(t *testing.T) {
				t.Parallel()
				network, err := testbed.NewNetwork()
				testcheck.RequireNoError(t, err)
				t.Cleanup(network.Close)
				testcheck.RequireNoError(t, network.AddDelay(roundTrip, roundTrip))
				first := startEndpointProcess(t, network, firewall.usesNAT, firewall.rejection)
				second := startEndpointProcess(t, network, firewall.usesNAT, firewall.rejection)
				// The timeout excludes the set-up, which waits for a lock that all namespaces share.
				defer time.AfterFunc(30*time.Second, func() { first.kill(); second.kill() }).Stop()

				testcheck.RequireNoError(t, first.input.Encode(second.contact))
				time.Sleep(relayDelay)
				startTime := time.Now()
				testcheck.RequireNoError(t, second.input.Encode(first.contact))
				var remoteIDs [2]discovery.PeerID
				err = errors.Join(first.output.Decode(&remoteIDs[0]), second.output.Decode(&remoteIDs[1]))
				usesICMP := firewall.rejection != "" && firewall.rejection != testbed.RejectWithReset
				if errors.Is(err, io.EOF) && usesICMP && icmpFailureCount.Add(1) == 1 {
					testcheck.TolerateKnownIssue(t, "no session between routers that send ICMP errors")
					return
				}
				testcheck.RequireNoError(t, err)
				t.Logf("both ends have the session %s after the second dial",
					time.Since(startTime).Round(time.Millisecond))
				if expected := [2]discovery.PeerID{second.contact.ID, first.contact.ID}; remoteIDs != expected {
					t.Errorf("expected remote peers %x, actual %x", expected, remoteIDs)
				}
			})
		}
	}
}

// With a short round trip, a first end that every ICMP error rejects would pause between its dials when the second
// one starts. Most SYNs would then arrive between two dials.
func TestHolePunchBetweenTwoDialsConnectsRoutersThatSendICMPErrors(t *testing.T) {
	skipWithoutFirewalls(t)
	t.Parallel()
	const roundTrip, relayDelay, maxAttemptCount = 2 * time.Millisecond, time.Second, 16
	network, err := testbed.NewNetwork()
	testcheck.RequireNoError(t, err)
	t.Cleanup(network.Close)
	testcheck.RequireNoError(t, network.AddDelay(roundTrip, roundTrip))
	var first, second endpointProcess
	for attemptIndex := 0; attemptIndex < maxAttemptCount && err == nil; attemptIndex++ {
		first = startEndpointProcess(t, network, true, testbed.RejectWithICMP)
		second = startEndpointProcess(t, network, true, testbed.RejectWithICMP)
		// With the default limit, the router would reject only the first six dials.
		testcheck.RequireNoError(t, second.router.SetSysctl("ipv4/icmp_ratelimit", "0"))
		testcheck.RequireNoError(t, first.input.Encode(second.contact))
		time.Sleep(relayDelay)
		testcheck.RequireNoError(t, second.input.Encode(first.contact))
		timer := time.AfterFunc(30*time.Second, first.kill)
		err = first.output.Decode(new(discovery.PeerID))
		timer.Stop()
	}
	if errors.Is(err, io.EOF) && !isQuotedTTLChecked(t, first.router, second.contact.Address) {
		testcheck.TolerateKnownIssue(t, "no session on a kernel that cannot ignore ICMP errors")
	} else if err != nil {
		t.Errorf("expected a session in each of %d punches, actual error %v", maxAttemptCount, err)
	}
}

// isQuotedTTLChecked reports whether IP_MINTTL makes a dial from host ignore the ICMP error of rejectingAddress.
func isQuotedTTLChecked(t *testing.T, host *testbed.Host, rejectingAddress netip.AddrPort) bool {
	dialer := net.Dialer{Timeout: 5 * time.Second, Control: func(_, _ string, rawConn syscall.RawConn) error {
		return rawConn.Control(func(descriptor uintptr) {
			testcheck.RequireNoError(t, errors.Join(
				unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TTL, 8),
				unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MINTTL, 9)))
		})
	}}
	return !errors.Is(host.RunInNamespace(func() error {
		_, err := dialer.Dial("tcp", rejectingAddress.String())
		return err
	}), unix.ECONNREFUSED)
}
