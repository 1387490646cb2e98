package e2e

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"pkgswarm/internal/peer"
	"pkgswarm/internal/testing/testbed"
)

const (
	sharedPath     = "shared"
	sharedFileSize = 2 << 20
	// wildcardAddress is the default of --listen. Only peers in namespaces use it.
	wildcardAddress = ":9978"
)

var (
	homeSubnet = netip.MustParsePrefix("192.168.1.0/24")
	// capturedPacketPattern matches the destination and the payload length in the output of "tcpdump -q".
	capturedPacketPattern = regexp.MustCompile(`> ([0-9.]+)\.\d+: (?:tcp|UDP, length) (\d+)`)
)

// newNamespaceConfig skips the test unless it can use network namespaces and programs.
func newNamespaceConfig(t *testing.T, programs ...string) testbed.Config {
	t.Helper()
	err := testbed.CheckNamespaceSupport()
	for _, program := range append(programs, "nft", "ip") {
		_, lookupError := exec.LookPath(program)
		err = errors.Join(err, lookupError)
	}
	if err != nil {
		t.Skip(err)
	}
	network, err := testbed.NewNetwork()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	return testbed.Config{Network: network, MirrorCount: 1}
}

func generateRandomContent(size int) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return string(content)
}

func (s *swarm) publishSharedFile() {
	s.t.Helper()
	s.publishTree(map[string]string{sharedPath: generateRandomContent(sharedFileSize)})
}

func (s *swarm) addLAN(kind testbed.NATKind) *testbed.LAN {
	s.t.Helper()
	lan, err := s.Router.AddLANBehindNAT(s.ctx, homeSubnet, kind)
	s.requireNoError(err)
	return lan
}

// addPeerOnNewHost returns a stopped peer that listens on the default address.
func (s *swarm) addPeerOnNewHost(addHost func() (*testbed.Host, error), flags ...string) *testbed.Node {
	s.t.Helper()
	host, err := addHost()
	s.requireNoError(err)
	node, err := s.AddPeerOnHost(host, append(flags, "--log-level=debug")...)
	s.requireNoError(err)
	node.Address = wildcardAddress
	return node
}

func (s *swarm) startPeerOnNewHost(addHost func() (*testbed.Host, error), flags ...string) *testbed.Node {
	s.t.Helper()
	node := s.addPeerOnNewHost(addHost, flags...)
	s.requireNoError(node.Start(s.ctx))
	s.requireNoError(node.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	return node
}

func (s *swarm) fetchPeerStatus(node *testbed.Node) peer.Status {
	s.t.Helper()
	status, err := testbed.RunJSONCommand[peer.Status](s.ctx, node, "status")
	s.requireNoError(err)
	return status
}

// makeOnlySource gives holder the shared file, and stops the servers that have it.
func (s *swarm) makeOnlySource(holder *testbed.Node) {
	s.t.Helper()
	s.runCommand(holder, "get", sharedPath)
	s.stopOriginAndMirrors()
}

func (s *swarm) runOnHost(host *testbed.Host, script string) string {
	s.t.Helper()
	output, err := host.RunCommand(testbed.NewCommand(s.ctx, "sh", "-ec", script))
	s.requireNoError(err)
	return string(output)
}

// serveHTTP runs handler on host until the test ends.
func (s *swarm) serveHTTP(host *testbed.Host, address string, handler http.HandlerFunc) {
	s.t.Helper()
	listener, err := host.Listen(address)
	s.requireNoError(err)
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }() // Serve returns when the server is closed.
	s.t.Cleanup(func() { server.Close() })
}

// startCapture runs tcpdump on host. The result stops it and returns the TCP
// and UDP payload bytes that host has sent, by IPv4 destination.
func (s *swarm) startCapture(host *testbed.Host) (stopCapture func() map[string]int) {
	s.t.Helper()
	logPath := filepath.Join(s.t.TempDir(), "capture")
	command := testbed.NewCommand(s.ctx, "tcpdump", "-nqlp", "--immediate-mode", "-s", "128", "-Z", "root", "-Q", "out",
		"-i", testbed.InterfaceName)
	process, err := host.StartProcess(command, logPath)
	s.requireNoError(err)
	s.waitUntil("tcpdump listens", func() bool { return strings.Contains(s.readFile(logPath), "listening on") })
	return func() map[string]int {
		s.requireNoError(process.Stop())
		capture, sentBytes := s.readFile(logPath), map[string]int{}
		s.requireSubstring(capture, "\n0 packets dropped by kernel")
		for _, match := range capturedPacketPattern.FindAllStringSubmatch(capture, -1) {
			length, err := strconv.Atoi(match[2])
			s.requireNoError(err)
			sentBytes[match[1]] += length
		}
		s.t.Logf("bytes sent by %s: %v", host.Address, sentBytes)
		return sentBytes
	}
}
