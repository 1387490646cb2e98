package e2e

import (
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"pkgswarm/internal/testing/testbed"
)

func TestPortMappingMakesPeersReachableUntilTheyStop(t *testing.T) {
	t.Parallel()
	for protocol, useUPnP := range map[string]bool{"UPnP": true, "NAT-PMP": false} {
		t.Run(protocol, func(t *testing.T) {
			s := startSwarm(t, newNamespaceConfig(t, "miniupnpd"))
			s.publishSharedFile()
			lan := s.addLAN(testbed.SymmetricNAT)
			mapper, err := lan.StartPortMapper(useUPnP, s.Config.LogDirectory)
			s.requireNoError(err)
			t.Cleanup(mapper.Kill)
			for _, flag := range []string{"--port-mapping=false", "--sharing=lan", "--sharing=off"} {
				s.startPeerOnNewHost(lan.AddHost, flag)
			}
			// Both listen on the same port, so one must accept another external port.
			holders := []*testbed.Node{s.startPeerOnNewHost(lan.AddHost), s.startPeerOnNewHost(lan.AddHost)}
			for _, holder := range holders {
				s.waitUntil(holder.Name+" is reachable", func() bool { return s.fetchPeerStatus(holder).Reachable })
			}
			requester := s.startPeerOnNewHost(s.addLAN(testbed.SymmetricNAT).AddHost)
			s.makeOnlySource(holders[1])
			s.runCommand(requester, "get", sharedPath)

			countMappings := func() int { return strings.Count(s.runOnHost(lan.Router, "nft list ruleset"), "dnat") }
			requireEqual(t, "mapping count", len(holders), countMappings())
			s.requireNoError(errors.Join(holders[0].Stop(), holders[1].Stop()))
			requireEqual(t, "mapping count after the stop", 0, countMappings())
		})
	}
}

func TestPeersBehindNATTradeWithoutPortMapping(t *testing.T) {
	t.Parallel()
	addPublicHost := func(s *swarm) (*testbed.Host, error) { return s.Router.AddHost() }
	addPunchableHost := func(s *swarm) (*testbed.Host, error) { return s.addLAN(testbed.PortPreservingNAT).AddHost() }
	addSymmetricHost := func(s *swarm) (*testbed.Host, error) {
		return s.addLAN(testbed.SymmetricNAT).Router.AddPrivateHost(netip.MustParseAddr("10.0.0.2"))
	}
	addDualStackHost := func(s *swarm) (*testbed.Host, error) {
		host, err := addSymmetricHost(s)
		if err == nil {
			_, err = host.EnableIPv6()
		}
		return host, err
	}
	for method, hosts := range map[string]struct {
		addHolder, addRequester func(*swarm) (*testbed.Host, error)
	}{
		"connect-back":      {addSymmetricHost, addPublicHost},
		"hole punch":        {addPunchableHost, addPunchableHost},
		"IPv6 beside a NAT": {addDualStackHost, addDualStackHost},
	} {
		t.Run(method, func(t *testing.T) {
			s := startSwarm(t, newNamespaceConfig(t))
			s.publishSharedFile()
			_, err := s.Trackers[0].Host.EnableIPv6()
			s.requireNoError(err)
			holder := s.startPeerOnNewHost(func() (*testbed.Host, error) { return hosts.addHolder(s) })
			requester := s.startPeerOnNewHost(func() (*testbed.Host, error) { return hosts.addRequester(s) })
			s.makeOnlySource(holder)
			s.runCommand(requester, "get", sharedPath)
			requireEqual(t, "IPv4 reachability of the holder", false, s.fetchPeerStatus(holder).Reachable)
		})
	}
}

func moveServersToIPv6(cluster *testbed.Cluster) error {
	moveToIPv6 := func(host *testbed.Host, address *string) error {
		ipv6Address, err := host.EnableIPv6()
		*address = netip.AddrPortFrom(ipv6Address, netip.MustParseAddrPort(*address).Port()).String()
		return err
	}
	return errors.Join(
		cluster.Router.SetSysctl("ipv4/ip_forward", "0"),
		moveToIPv6(cluster.Origin.Host, &cluster.Origin.Address),
		moveToIPv6(cluster.Trackers[0].Host, &cluster.Trackers[0].Address),
		moveToIPv6(cluster.Mirrors[0].Host, &cluster.Mirrors[0].Address))
}

func TestSwarmWorksWithoutIPv4(t *testing.T) {
	s := startSwarm(t, newNamespaceConfig(t), moveServersToIPv6)
	s.publishSharedFile()
	addHost := func() (*testbed.Host, error) {
		host, err := s.Router.AddHost()
		s.requireNoError(err)
		_, err = host.EnableIPv6()
		return host, errors.Join(err, host.DropInboundConnections(s.ctx))
	}
	holder, requester := s.startPeerOnNewHost(addHost), s.startPeerOnNewHost(addHost)
	s.makeOnlySource(holder)
	s.runCommand(requester, "get", sharedPath)
}

func TestPeerUpgradesThroughProxyThatAllowsOnlyOneMirror(t *testing.T) {
	t.Parallel()
	// The certificate of httptest is valid for this name, which only the proxy interprets.
	const tlsMirrorAddress, proxyPort = "example.com:443", 3128
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			config := newNamespaceConfig(t)
			config.InitFlags = []string{"--mirror", "https://" + tlsMirrorAddress + "/"}
			s := startSwarm(t, config)
			tlsMirror := httptest.NewTLSServer(http.FileServer(http.Dir(s.Mirrors[0].Directory)))
			t.Cleanup(tlsMirror.Close)
			certificatePath := filepath.Join(t.TempDir(), "mirror.pem")
			s.writeFile(certificatePath,
				string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: tlsMirror.Certificate().Raw})))

			forwarder := &httputil.ReverseProxy{
				Rewrite: func(*httputil.ProxyRequest) {}, Transport: s.Router.NewHTTPClient().Transport,
			}
			proxyAddress := netip.AddrPortFrom(s.Router.Address, proxyPort).String()
			s.serveHTTP(s.Router, proxyAddress, func(writer http.ResponseWriter, request *http.Request) {
				switch {
				case scheme == "http" && request.Host == s.Mirrors[0].Address:
					forwarder.ServeHTTP(writer, request)
				case scheme == "https" && request.Host == tlsMirrorAddress:
					serveTunnel(writer, tlsMirror.Listener.Addr().String())
				default:
					writer.WriteHeader(http.StatusForbidden)
				}
			})
			node := s.addPeerOnNewHost(s.Router.AddHost, "--poll-interval=500ms")
			node.Environment = append(node.Environment, "http_proxy=http://"+proxyAddress,
				"https_proxy=http://"+proxyAddress, "SSL_CERT_FILE="+certificatePath)
			s.requireNoError(node.Host.ApplyFirewall(s.ctx, fmt.Sprintf(`table inet proxy_only {
				chain output { type filter hook output priority 0; policy drop; `+
				`oifname "lo" accept; tcp dport %d accept; }
			}`, proxyPort)))
			s.publishGeneration()
			s.requireNoError(node.Start(s.ctx))
			for range 2 {
				s.publishGeneration()
				s.requireNoError(node.WaitForGeneration(s.ctx, s.ComputeGeneration(s.generation)))
				s.requireIndexes(node, s.generation)
				s.downloadFiles(node, s.listChangedFiles(s.generation-1)...)
			}
			status := s.fetchPeerStatus(node)
			requireEqual(t, "tracker connection", false, status.TrackerConnected)
			requireEqual(t, "bytes from the origin", 0, status.BytesFromOrigin)
		})
	}
}

// serveTunnel answers a CONNECT request with a connection to targetAddress.
func serveTunnel(writer http.ResponseWriter, targetAddress string) {
	client, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer client.Close()
	target, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	defer target.Close()
	go func() { _, _ = io.Copy(client, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), target)) }()
	_, _ = io.Copy(target, client)
}
