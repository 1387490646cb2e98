package e2e

import (
	"flag"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

var releasedBinary = flag.String("released-binary", os.Getenv(testbed.ReleasedBinaryVariable),
	"absolute path of the previous release's pkgswarm, for the compatibility tests")

// startReleasedSwarm starts a swarm whose nodes, including later peers, run the previous release.
func startReleasedSwarm(t *testing.T) *swarm {
	return startSwarmWithBinary(t, testbed.ReleasedBinaryVariable, *releasedBinary)
}

// startSwarmWithBinary skips the test if binary, the value of the environment variable variableName, is empty.
func startSwarmWithBinary(t *testing.T, variableName, binary string) *swarm {
	if binary == "" {
		t.Skip(variableName, "is not set")
	}
	return startSwarm(t, testbed.Config{TrackerCount: 3}, func(cluster *testbed.Cluster) error {
		cluster.Config.Binary = binary
		for _, node := range cluster.Nodes() {
			node.Binary = binary
		}
		return nil
	})
}

func (s *swarm) upgradeNode(node *testbed.Node) {
	node.Binary = binaryPath
	s.requireNoError(node.Restart(s.ctx))
}

func TestStateOfEveryReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	for variableName, binary := range map[string]string{
		"PKGSWARM_0_1_BINARY":          os.Getenv("PKGSWARM_0_1_BINARY"),
		"PKGSWARM_0_2_BINARY":          os.Getenv("PKGSWARM_0_2_BINARY"),
		"PKGSWARM_0_2_1_BINARY":        os.Getenv("PKGSWARM_0_2_1_BINARY"),
		testbed.ReleasedBinaryVariable: *releasedBinary,
	} {
		t.Run(variableName, func(t *testing.T) {
			requireStateOpensWhole(t, startSwarmWithBinary(t, variableName, binary))
		})
	}
}

// requireStateOpensWhole lets the nodes of s write their state, and then upgrades all of them.
func requireStateOpensWhole(t *testing.T, s *swarm) {
	s.publishGeneration()
	held, replica := s.startPeer(), s.startPeer("--prefetch", "all")
	s.requireIndexes(held, 1)
	files := map[*testbed.Node][]workload.File{held: s.listChangedFiles(0)}
	s.downloadFiles(held, files[held]...)
	s.runCommand(held, "hold")
	s.publishGeneration()
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	files[replica] = s.listChangedFiles(0)
	listings := map[*testbed.Node]map[string]testbed.ListedFile{held: s.listFiles(held), replica: s.listFiles(replica)}

	for _, node := range s.Nodes() {
		node.Kill()
		node.Binary = binaryPath
	}
	for peer, expected := range listings {
		s.requireNoError(peer.Start(s.ctx))
		requireEqual(t, "the listing of "+peer.Name+" is unchanged", true, maps.Equal(expected, s.listFiles(peer)))
		s.downloadFiles(peer, files[peer]...)
		s.requireNoError(peer.Stop())
	}
	s.startOriginAndTrackers()
	s.publishGeneration()
	s.downloadFiles(s.startPeer(), slices.Concat(files[held], s.listChangedFiles(1))...)
	for _, node := range s.Nodes() {
		requireEqual(t, node.Name+" rebuilt a database", false, strings.Contains(s.readFile(node.LogPath), "damaged"))
	}
}

func TestPeersTradeWithThePreviousReleaseAtAnyPieceNumber(t *testing.T) {
	s := startReleasedSwarm(t)
	s.publishGeneration()
	peers := []*testbed.Node{s.startPeer(), s.startPeer()}
	s.upgradeNode(peers[0])
	s.upgradeNode(s.Trackers[0])
	for roundIndex := range 4 {
		if roundIndex == 2 { // A new epoch's piece numbers exceed 2^28.
			s.runCommand(s.Origin, "rotate-key", "--stolen", "--root-key", s.Origin.StateDirectory+"/root.key")
		}
		s.requireNoError(s.Origin.Restart(s.ctx))
		s.publishGeneration()
		for _, peer := range peers {
			s.requireNoError(peer.WaitForGeneration(s.ctx, s.fetchStatus(s.Origin).Generation))
		}
		files := s.listChangedFiles(s.generation - 1)
		s.downloadFiles(peers[roundIndex%2], files...)
		s.stopOriginAndMirrors()
		s.downloadFiles(peers[1-roundIndex%2], files...)
	}
}
