package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/godbus/dbus/v5"
	"github.com/godbus/dbus/v5/prop"

	"pkgswarm/internal/peer"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// maxControlBytes is less than one piece: enough for handshakes, requests and receipts only.
const maxControlBytes = 16 << 10

func TestPeersOnOneLANFindEachOtherWithoutAnyServer(t *testing.T) {
	t.Parallel()
	for family, scripts := range map[string][2]string{
		"IPv4": {},
		"IPv6": {
			"ip -4 address flush eth0; ip address add fd00::2/64 dev eth0 nodad",
			"ip -4 address flush eth0; ip address add fd00::3/64 dev eth0 nodad",
		},
	} {
		t.Run(family, func(t *testing.T) {
			s := startSwarm(t, newNamespaceConfig(t))
			s.publishSharedFile()
			lan := s.addLAN(testbed.SymmetricNAT)
			holder, requester := s.startPeerOnNewHost(lan.AddHost), s.addPeerOnNewHost(lan.AddHost)
			s.makeOnlySource(holder)
			s.killOriginAndTrackers()
			s.runOnHost(holder.Host, scripts[0])
			s.runOnHost(requester.Host, scripts[1])
			s.requireNoError(requester.Start(s.ctx))
			s.requireNoError(requester.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
			s.runCommand(requester, "get", sharedPath)
		})
	}
}

func TestPeerOnLoopbackOrWithDiscoveryOffSendsOnlyToServers(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{
		"loopback": {"--listen=127.0.0.1:9978"}, "off": {"--mdns=false", "--port-mapping=false"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSwarm(t, newNamespaceConfig(t, "tcpdump"))
			s.publishSharedFile()
			node := s.addPeerOnNewHost(s.addLAN(testbed.PortPreservingNAT).AddHost, flags...)
			stopCapture := s.startCapture(node.Host)
			s.requireNoError(node.Start(s.ctx))
			s.runCommand(node, "get", sharedPath)
			s.waitUntil("the tracker is connected", func() bool { return s.fetchPeerStatus(node).TrackerConnected })
			s.requireNoError(node.Stop())
			requireEqual(t, "destination count besides the servers", 0, len(s.omitServers(stopCapture())))
		})
	}
}

// omitServers requires that sentBytes has only control traffic to the servers, and removes that.
func (s *swarm) omitServers(sentBytes map[string]int) map[string]int {
	s.t.Helper()
	totalBytes := 0
	for _, host := range []*testbed.Host{s.Origin.Host, s.Trackers[0].Host, s.Mirrors[0].Host} {
		totalBytes += sentBytes[host.Address.String()]
		delete(sentBytes, host.Address.String())
	}
	s.requireControlTraffic("the servers", totalBytes)
	return sentBytes
}

func (s *swarm) requireControlTraffic(destination string, sentBytes int) {
	s.t.Helper()
	if sentBytes == 0 || sentBytes >= maxControlBytes {
		s.t.Fatalf("bytes sent to %s: expected 1 to %d, actual %d", destination, maxControlBytes-1, sentBytes)
	}
}

func TestSharingLANSendsNoPacketToOutsidePeers(t *testing.T) {
	s := startSwarm(t, newNamespaceConfig(t, "tcpdump"))
	s.publishTree(map[string]string{
		sharedPath: generateRandomContent(sharedFileSize), "outside": generateRandomContent(sharedFileSize / 2),
	})
	lan := s.addLAN(testbed.PortPreservingNAT)
	outsider, insider := s.startPeerOnNewHost(s.Router.AddHost), s.startPeerOnNewHost(lan.AddHost, "--sharing=lan")
	s.runCommand(outsider, "get", "outside")
	node := s.addPeerOnNewHost(lan.AddHost, "--sharing=lan")
	stopWANCapture, stopLANCapture := s.startCapture(lan.Router), s.startCapture(node.Host)
	s.requireNoError(node.Start(s.ctx))
	s.runCommand(node, "get", sharedPath, "outside")
	s.runCommand(outsider, "get", sharedPath)
	s.stopOriginAndMirrors()
	s.runCommand(insider, "get", sharedPath)

	requireEqual(t, "WAN destination count besides the servers", 0, len(s.omitServers(stopWANCapture())))
	if sentBytes := stopLANCapture()[insider.Host.Address.String()]; sentBytes < sharedFileSize {
		t.Errorf("bytes sent on the LAN: expected at least %d, actual %d", sharedFileSize, sentBytes)
	}
}

func TestSharingOffDownloadsFromPeersAndSendsNoPiece(t *testing.T) {
	s := startSwarm(t, newNamespaceConfig(t, "tcpdump"))
	s.publishTree(map[string]string{
		sharedPath: generateRandomContent(sharedFileSize), "unshared": generateRandomContent(sharedFileSize / 2),
	})
	lan := s.addLAN(testbed.PortPreservingNAT)
	outsider, insider := s.startPeerOnNewHost(s.Router.AddHost), s.startPeerOnNewHost(lan.AddHost)
	node := s.addPeerOnNewHost(lan.AddHost, "--sharing=off")
	stopCapture := s.startCapture(node.Host)
	s.requireNoError(node.Start(s.ctx))
	for _, requester := range []*testbed.Node{node, outsider, insider} {
		s.runCommand(requester, "get", "unshared")
	}
	s.makeOnlySource(outsider)
	s.runCommand(node, "get", sharedPath)

	sentBytes := s.omitServers(stopCapture())
	for _, other := range []*testbed.Node{outsider, insider} {
		s.requireControlTraffic(other.Name, sentBytes[other.Host.Address.String()])
	}
}

// requireNoUpload lets a new peer fetch the shared file, which holder has and must not send.
func (s *swarm) requireNoUpload(holder *testbed.Node) {
	s.t.Helper()
	uploadedBytes := s.fetchStatus(holder).BytesUploaded
	requester := s.startPeerOnNewHost(s.Router.AddHost)
	s.runCommand(requester, "get", sharedPath)
	status := s.fetchPeerStatus(holder)
	requireEqual(s.t, "uploaded bytes", uploadedBytes, status.BytesUploaded)
	// A session would show that the tracker still names holder as a source.
	requireEqual(s.t, "neighbor count", 0, status.NeighborCount)
	s.requireNoError(requester.Stop())
}

func (s *swarm) waitForPauseReason(node *testbed.Node, expected peer.PauseReason) {
	s.t.Helper()
	s.waitUntil("the pause reason is "+string(expected), func() bool {
		status := s.fetchPeerStatus(node)
		return status.UploadPauseReason == expected && status.TrackerConnected
	})
}

// startSystemBus starts the private bus of the cluster's peers, and returns a connection to it.
func (s *swarm) startSystemBus() (bus *dbus.Conn) {
	s.t.Helper()
	command := testbed.NewCommand(s.ctx, "dbus-daemon", "--session", "--nofork", "--address", s.SystemBusAddress())
	_, err := s.Router.StartProcess(command, filepath.Join(s.Config.LogDirectory, "bus.log"))
	s.requireNoError(err)
	s.requireNoError(testbed.WaitUntil(s.ctx, conditionTimeout, func(context.Context) error {
		bus, err = dbus.Connect(s.SystemBusAddress(), dbus.WithContext(s.ctx))
		return err
	}))
	return bus
}

func TestHostConditionPausesUploadsAndPrefetch(t *testing.T) {
	t.Parallel()
	for _, condition := range []struct {
		service, property string
		active, inactive  any
		reason            peer.PauseReason
	}{
		{"NetworkManager", "Metered", uint32(3), uint32(4), peer.PauseMetered},
		{"UPower", "OnBattery", true, false, peer.PauseBattery},
	} {
		t.Run(condition.property, func(t *testing.T) {
			s := startSwarm(t, newNamespaceConfig(t, "dbus-daemon"))
			s.publishGeneration()
			s.writeFile(filepath.Join(s.ArchiveDirectory, sharedPath), generateRandomContent(sharedFileSize))
			s.publishGeneration()
			upgradePath := s.archive.FormatPath(s.commonFile(2))
			bus, name := s.startSystemBus(), "org.freedesktop."+condition.service
			properties, err := prop.Export(bus, dbus.ObjectPath("/org/freedesktop/"+condition.service),
				prop.Map{name: {condition.property: {Value: condition.active, Emit: prop.EmitTrue}}})
			s.requireNoError(err)
			_, err = bus.RequestName(name, 0)
			s.requireNoError(err)

			aptRoot, err := testbed.NewStockAptRoot(s.Router, t.TempDir(), nil, s.Mirrors[0].URL())
			s.requireNoError(err)
			s.requireNoError(aptRoot.SetInstalled(s.archive, []workload.File{s.commonFile(1)}))
			holder := s.startPeerOnNewHost(s.Router.AddHost, "--prefetch=installed", "--dpkg-status",
				aptRoot.StatusPath())
			s.requireIndexes(holder, 2)
			s.waitForPauseReason(holder, condition.reason)
			s.runCommand(holder, "get", sharedPath)
			s.requireNoUpload(holder)
			requireEqual(t, "completeness of the file to prefetch", false, s.listFiles(holder)[upgradePath].Complete)

			properties.SetMust(name, condition.property, condition.inactive)
			s.waitUntil("the file is prefetched", func() bool { return s.listFiles(holder)[upgradePath].Complete })
			requester := s.startPeerOnNewHost(s.Router.AddHost, "--pause-when-metered=false",
				"--pause-on-battery=false")
			s.makeOnlySource(holder)
			s.runCommand(requester, "get", sharedPath)

			properties.SetMust(name, condition.property, condition.active)
			s.waitForPauseReason(holder, condition.reason)
			s.waitForPauseReason(requester, "")
			s.requireNoError(bus.Close())
			s.waitForPauseReason(holder, "")
		})
	}
}

func TestMonthlyUploadLimitExemptsTheLANWhileServersRun(t *testing.T) {
	config := newNamespaceConfig(t)
	config.HasBusyMirrors = true
	s := startSwarm(t, config)
	s.publishSharedFile()
	lan := s.addLAN(testbed.PortPreservingNAT)
	holder := s.startPeerOnNewHost(lan.AddHost, "--monthly-upload-limit=500kB", "--max-upload-rate=1MB/s")
	s.runCommand(holder, "get", sharedPath)
	for _, step := range []struct {
		addHost  func() (*testbed.Host, error)
		expected peer.PauseReason
	}{{lan.AddHost, ""}, {s.Router.AddHost, peer.PauseMonthlyLimit}} {
		requester := s.startPeerOnNewHost(step.addHost)
		s.runCommand(requester, "get", sharedPath)
		isFromHolder := s.fetchStatus(requester).BytesFromPeers >= sharedFileSize
		requireEqual(t, "whether the holder sent the whole file", step.expected == "", isFromHolder)
		s.requireNoError(requester.Stop())
		s.waitForPauseReason(holder, step.expected)
	}
}

func TestMonthlyUploadLimitExemptsTheLANAndSurvivesACrash(t *testing.T) {
	s := startSwarm(t, newNamespaceConfig(t))
	s.publishSharedFile()
	lan := s.addLAN(testbed.PortPreservingNAT)
	holder := s.startPeerOnNewHost(lan.AddHost, "--monthly-upload-limit=500kB", "--max-upload-rate=1MB/s")
	insider := s.startPeerOnNewHost(lan.AddHost)
	s.makeOnlySource(holder)
	s.runCommand(insider, "get", sharedPath)
	requireEqual(t, "whether the LAN got the whole file", true, s.fetchStatus(insider).BytesFromPeers >= sharedFileSize)
	s.requireNoError(insider.Stop())
	s.waitForPauseReason(holder, "")

	outsider := s.startPeerOnNewHost(s.Router.AddHost)
	getResult := make(chan error, 1)
	go func() {
		_, err := outsider.RunCommand(s.ctx, "get", sharedPath)
		getResult <- err
	}()
	s.waitForPauseReason(holder, peer.PauseMonthlyLimit)
	s.requireNoError(s.Origin.Start(s.ctx))
	s.requireNoError(<-getResult)
	requireEqual(t, "whether the outsider got the whole file", false,
		s.fetchStatus(outsider).BytesFromPeers >= sharedFileSize)
	s.requireNoError(outsider.Stop())
	s.requireNoError(holder.Restart(s.ctx))
	s.waitForPauseReason(holder, peer.PauseMonthlyLimit)
	s.requireNoUpload(holder)
}

func TestClonesOfAUsedStateDirectoryAreDistinctPeers(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishTree(map[string]string{"before": "1", "original": "2", "clone": "3"})
	original := s.startPeer()
	s.runCommand(original, "get", "before")
	s.requireNoError(original.Stop())
	clone, err := s.AddPeer()
	s.requireNoError(err)
	s.requireNoError(os.CopyFS(clone.StateDirectory, os.DirFS(original.StateDirectory)))
	s.requireNoError(testbed.StartNodes(s.ctx, []*testbed.Node{original, clone}))
	s.runCommand(original, "get", "original")
	s.runCommand(clone, "get", "clone")
	s.stopOriginAndMirrors()
	s.requireContent(original, "clone", "3")
	s.requireContent(clone, "original", "2")
	s.requireContent(clone, "before", "1")
}
