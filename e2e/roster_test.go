package e2e

import (
	"path/filepath"
	"testing"

	"pkgswarm/internal/testing/testbed"
)

func TestPeersUseAnAddedTrackerUntilItIsRemoved(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishTree(map[string]string{"shared": "shared"})
	peers := []*testbed.Node{s.startPeer(), s.startPeer()}
	waitForTracker := func(tracker *testbed.Node) {
		for _, peer := range peers {
			s.waitUntil(peer.Name+" uses "+tracker.Name, func() bool {
				return s.fetchPeerStatus(peer).TrackerAddress == tracker.Address
			})
		}
	}
	keyPath := filepath.Join(t.TempDir(), "added.key")
	added, err := s.AddServer("tracker", "--swarm", s.SwarmPath, "--key", keyPath)
	s.requireNoError(err)
	s.runCommand(s.Origin, "roster", "add-tracker", "--key", keyPath, added.Address)
	s.requireNoError(added.Start(s.ctx))
	s.publishTree(map[string]string{"shared": "shared", "new": "new"})
	for _, node := range append(peers, added) {
		s.requireNoError(node.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	}

	s.Trackers[0].Kill()
	waitForTracker(added)
	s.requireContent(peers[0], "shared", "shared")
	s.Origin.Kill()
	s.requireContent(peers[1], "shared", "shared")

	s.startOriginAndTrackers()
	s.publishDirectory()
	s.runCommand(s.Origin, "roster", "remove-tracker", added.Address)
	waitForTracker(s.Trackers[0])
}

func TestPeerUsesAMirrorOnlyWhileTheRosterListsIt(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 2})
	contents := map[string]string{"first": "first", "second": "second"}
	s.publishTree(contents)
	peer := s.startPeer()
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	s.Mirrors[0].Stop()
	// A peer that shows the next generation has the roster that preceded it.
	changeRoster := func(subcommand string, publishCount int) {
		s.runCommand(s.Origin, "roster", subcommand, s.Mirrors[1].URL())
		contents[subcommand] = subcommand
		s.publishTree(contents)
		s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(publishCount)))
	}

	changeRoster("remove-mirror", 2)
	mirrorBytes := s.fetchStatus(peer).BytesFromMirrors
	s.requireContent(peer, "first", "first")
	requireEqual(t, "bytes from mirrors after the removal", mirrorBytes, s.fetchStatus(peer).BytesFromMirrors)

	changeRoster("add-mirror", 3)
	s.Origin.Kill()
	s.requireContent(peer, "second", "second")
}
