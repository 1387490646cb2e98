package e2e

import (
	"testing"

	"pkgswarm/internal/testing/testbed"
)

// startSeparatedPeers returns a reachable peer with relayFlags, and two peers that cannot connect to each other.
func (s *swarm) startSeparatedPeers(relayFlags ...string) (relay, holder, requester *testbed.Node) {
	s.publishTree(map[string]string{
		sharedPath: generateRandomContent(sharedFileSize), "other": generateRandomContent(sharedFileSize / 8),
	})
	relay = s.startPeerOnNewHost(s.Router.AddHost, relayFlags...)
	holder = s.startPeerOnNewHost(s.addLAN(testbed.SymmetricNAT).AddHost)
	requester = s.startPeerOnNewHost(s.addLAN(testbed.SymmetricNAT).AddHost)
	// A common file makes the two neighbors, also if the tracker would not introduce a restricted relay.
	for _, node := range []*testbed.Node{requester, relay} {
		s.waitUntil(node.Name+" has a tracker", func() bool { return s.fetchPeerStatus(node).TrackerConnected })
		s.runCommand(node, "get", "other")
	}
	return relay, holder, requester
}

func TestRelayedFileIsEvictableUntilItIsReportedComplete(t *testing.T) {
	t.Parallel()
	for name, isRequested := range map[string]bool{"only relayed": false, "requested": true} {
		t.Run(name, func(t *testing.T) {
			s := startSwarm(t, newNamespaceConfig(t))
			relay, holder, requester := s.startSeparatedPeers()
			s.waitUntil("the relay is reachable", func() bool { return s.fetchPeerStatus(relay).Reachable })
			s.makeOnlySource(holder)
			s.runCommand(requester, "get", sharedPath)
			listed := s.listFiles(relay)[sharedPath]
			requireEqual(t, "the relayed file is listed as complete", false, listed.Complete)

			// The stop saves the list of relayed files, which must not outlive the request.
			s.requireNoError(relay.Stop())
			s.requireNoError(relay.Start(s.ctx))
			if isRequested {
				s.runCommand(relay, "get", sharedPath)
				s.requireNoError(relay.Restart(s.ctx))
			}
			s.runCommand(relay, "clean")
			requireEqual(t, "the file is stored after clean", isRequested,
				len(s.findStoredFiles(relay, listed.SHA256)) > 0)
		})
	}
}

func TestRestrictedPeerRelaysNothingAndTheRequesterFallsBack(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--sharing=off", "--sharing=lan", "--max-upload-rate=1MB/s"} {
		t.Run(flag, func(t *testing.T) {
			s := startSwarm(t, newNamespaceConfig(t))
			relay, holder, requester := s.startSeparatedPeers(flag)
			s.runCommand(holder, "get", sharedPath)
			s.runCommand(requester, "get", sharedPath)
			requireEqual(t, "bytes_relayed", 0, s.fetchPeerStatus(relay).BytesRelayed)
		})
	}
}

func TestSymmetricNATsTradeThroughAnIntroducedPeerAndNeverThroughAServer(t *testing.T) {
	s := startSwarm(t, newNamespaceConfig(t, "tcpdump"))
	s.publishSharedFile()
	holder := s.startPeerOnNewHost(s.addLAN(testbed.SymmetricNAT).AddHost)
	requester := s.startPeerOnNewHost(s.addLAN(testbed.SymmetricNAT).AddHost)
	// The requester is stopped meanwhile, so it has no session with the relay.
	relay := s.addPeerOnNewHost(s.Router.AddHost)
	s.requireNoError(requester.Stop())
	s.requireNoError(relay.Start(s.ctx))
	s.waitUntil("the relay is reachable", func() bool {
		status := s.fetchPeerStatus(relay)
		return status.Reachable && status.Generation == s.ComputeGeneration(1)
	})
	s.makeOnlySource(holder)
	stopCapture := s.startCapture(s.Trackers[0].Host)
	s.requireNoError(requester.Start(s.ctx))
	s.runCommand(requester, "get", sharedPath)
	totalBytes := 0
	for _, sentBytes := range stopCapture() {
		totalBytes += sentBytes
	}
	s.requireControlTraffic("all peers", totalBytes)
}
