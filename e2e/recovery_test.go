package e2e

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

func TestIsolatedOriginWithAnOldRosterRevertsNoWithdrawal(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishTree(map[string]string{"kept": "kept", "withdrawn": "withdrawn"})
	statePath := filepath.Join(s.Origin.StateDirectory, "state")
	backup := s.readFile(statePath)
	s.runCommand(s.Origin, "withdraw", "withdrawn")
	s.killOriginAndTrackers()

	s.writeFile(statePath, backup)
	s.requireNoError(s.Origin.Start(s.ctx))
	s.runCommand(s.Origin, "roster", "set-rollout", "100")
	s.requireNoError(testbed.StartNodes(s.ctx, s.Trackers))
	s.publishDirectory()
	peer := s.startPeer()
	s.requireContent(peer, "kept", "kept")
	s.requireStatusCode(peer, "withdrawn", http.StatusNotFound)
}

func TestPeerThatLostItsCatalogAndStateServesNoOlderRelease(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishGeneration()
	s.writeGeneration()
	_, err := s.Publish(s.ctx)
	s.requireNoError(err)
	peer := s.startPeer()
	s.requireIndexes(peer, 2)
	peer.Kill()
	s.killOriginAndTrackers()
	for _, name := range []string{"catalog.db", "state"} {
		s.requireNoError(os.Remove(filepath.Join(peer.StateDirectory, name)))
	}

	s.requireNoError(peer.Start(s.ctx))
	s.requireStatusCode(peer, workload.InReleasePath, http.StatusServiceUnavailable)
	requireEqual(t, "generation with only a stale mirror", 0, s.fetchStatus(peer).Generation)
	s.startOriginAndTrackers()
	s.waitForStatusCode(peer, workload.InReleasePath, http.StatusOK)
	s.requireIndexes(peer, 2)
}

func TestShownGenerationHasItsRequiredFilesWithoutAnySource(t *testing.T) {
	s := startSwarm(t, testbed.Config{PeerFlags: []string{"--sharing", "off"}})
	s.publishGeneration()
	peer, replica := s.startPeer(), s.startPeer("--prefetch", "all")
	s.requireIndexes(peer, 1)
	s.publishGeneration()
	for _, node := range []*testbed.Node{peer, replica} {
		s.requireNoError(node.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
		s.runCommand(node, "hold")
		node.Kill()
	}
	s.killOriginAndTrackers()
	s.requireNoError(testbed.StartNodes(s.ctx, []*testbed.Node{peer, replica}))
	s.requireIndexes(peer, 2)
	s.requireIndexes(replica, 2)
	s.downloadFiles(replica, s.listChangedFiles(0)...)
}

func TestMirrorSuppliesEscapedPathsAndBoundarySizes(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	contents := map[string]string{}
	for path, size := range map[string]int{
		"a b": 1, "a+b~c": 16 << 10, "1%3a2": 16<<10 + 1, "1:2": 128 << 10, "a?b": 128<<10 + 1, "a#b": 512 << 10,
		"ü/100%": 512<<10 + 1,
	} {
		contents[path] = strings.Repeat(path, size)[:size]
	}
	s.publishTree(contents)
	s.killOriginAndTrackers()
	peer := s.startPeer()
	for path, content := range contents {
		s.requireContent(peer, (&url.URL{Path: path}).EscapedPath(), content)
	}
}

func TestReleaseIsRefusedUntilItsGenerationIsRecordedAsServed(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer := s.startPeer()
	s.requireIndexes(peer, 1)
	s.publishGeneration()
	// A directory at this path makes every write of the local state fail.
	localStatePath := filepath.Join(peer.StateDirectory, "peer.json")
	s.requireNoError(os.Remove(localStatePath))
	s.requireNoError(os.Mkdir(localStatePath, 0o755))
	s.requireStatusCode(peer, workload.InReleasePath, http.StatusServiceUnavailable)
	s.requireNoError(os.Remove(localStatePath))
	s.requireIndexes(peer, 2)
}

func TestHeldPeerRebuildsALostCatalogWithoutAnySource(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer := s.startPeer()
	s.requireIndexes(peer, 1)
	s.publishGeneration()
	s.requireIndexes(peer, 2) // This switch uses a delta.
	s.downloadFiles(peer, s.commonFile(2))
	s.runCommand(peer, "hold")
	s.publishGeneration()
	peer.Kill()
	s.killOriginAndTrackers()
	s.requireNoError(os.Remove(filepath.Join(peer.StateDirectory, "catalog.db")))

	s.requireNoError(peer.Start(s.ctx))
	s.requireIndexes(peer, 2)
	s.downloadFiles(peer, s.commonFile(2))
}

func TestGenerationThatOnlyTrackersHoldReachesPeersThroughARebuiltOrigin(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer := s.startPeer()
	s.requireIndexes(peer, 1)
	s.downloadFiles(peer, s.commonFile(1))
	peer.Kill()
	s.publishGeneration()
	s.replaceDisk(s.Origin, filepath.Dir(s.SwarmPath))

	s.requireNoError(peer.Start(s.ctx))
	s.requireStatusCode(peer, workload.InReleasePath, http.StatusServiceUnavailable)
	s.downloadFiles(peer, s.commonFile(1))

	s.requireNoError(s.Origin.Start(s.ctx))
	result, err := s.Publish(s.ctx)
	s.requireNoError(err)
	requireEqual(t, "generation after the repeated publish", s.ComputeGeneration(2), result.Generation)
	s.waitForStatusCode(peer, workload.InReleasePath, http.StatusOK)
	s.requireIndexes(peer, 2)
	s.downloadFiles(peer, s.listChangedFiles(1)...)
}
