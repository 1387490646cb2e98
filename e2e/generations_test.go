package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

func TestPathsFollowRepublishRollbackRenameAndEmptyFiles(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	first := strings.Repeat("first ", 9000)
	second := strings.Repeat("second ", 9000)
	moved := strings.Repeat("moved ", 9000)
	s.publishTree(map[string]string{"mutable": first, "old/name": moved, "empty": ""})
	peer, held := s.startPeer(), s.startPeer()
	s.requireContent(peer, "mutable", first)
	s.requireContent(peer, "old/name", moved)
	s.requireContent(held, "empty", "")
	s.runCommand(held, "hold")
	original := s.listFiles(peer)

	s.publishTree(map[string]string{"mutable": second, "new/name": moved, "empty": ""})
	s.runCommand(peer, "get", "mutable", "empty")
	s.requireContent(peer, "mutable", second)
	s.requireStatusCode(peer, "old/name", http.StatusNotFound)
	files := s.listFiles(peer)
	requireEqual(t, "the renamed file is complete", true, files["new/name"].Complete)
	requireEqual(t, "the empty file is complete", true, files["empty"].Complete)
	requireEqual(t, "first piece number after a rename", original["old/name"].FirstPieceNumber,
		files["new/name"].FirstPieceNumber)
	if files["mutable"].FirstPieceNumber <= original["old/name"].FirstPieceNumber {
		t.Errorf("new bytes reuse piece number %d", files["mutable"].FirstPieceNumber)
	}

	s.publishTree(map[string]string{"mutable": first, "new/name": moved, "empty": "filled"})
	s.runCommand(peer, "get", "empty")
	s.stopOriginAndMirrors()
	requireEqual(t, "the rolled back file is complete", true, s.listFiles(peer)["mutable"].Complete)
	s.requireContent(peer, "mutable", first)
	s.requireContent(held, "mutable", first)
	s.requireContent(held, "old/name", moved)
	s.requireContent(held, "empty", "")
	s.requireContent(s.startPeer(), "mutable", first)
}

func TestLaggingPeerCatchesUpAtNoMoreThanTheCostOfANewPeer(t *testing.T) {
	const lastGeneration = 41
	s := startSwarm(t, testbed.Config{MirrorCount: 1, PeerFlags: []string{"--sharing", "off"}})
	peersByLag := map[int]*testbed.Node{}
	for s.generation < lastGeneration {
		s.publishGeneration()
		if lag := lastGeneration - s.generation; lag == 1 || lag == 3 || lag == 28 || lag == 40 {
			peersByLag[lag] = s.startPeer()
			s.requireIndexes(peersByLag[lag], s.generation)
			s.downloadFiles(peersByLag[lag], s.listChangedFiles(0)...)
			peersByLag[lag].Kill()
		}
	}
	newPeer := s.startPeer()
	s.requireIndexes(newPeer, lastGeneration)
	newPeerBytes := s.countReceivedBytes(newPeer)
	for lag, peer := range peersByLag {
		s.requireNoError(peer.Start(s.ctx))
		s.requireIndexes(peer, lastGeneration)
		if actual := s.countReceivedBytes(peer); actual > newPeerBytes || lag == 1 && actual > newPeerBytes/2 {
			t.Errorf("a peer %d generations behind received %d bytes, and a new peer %d", lag, actual, newPeerBytes)
		}
		files := s.listFiles(peer)
		for _, file := range s.listChangedFiles(0) {
			path := s.archive.FormatPath(file)
			requireEqual(t, fmt.Sprintf("%s is complete at lag %d", path, lag), file.Generation <= lastGeneration-lag,
				files[path].Complete)
		}
	}
}

func TestFilePastTheOriginsRetentionFlowsBetweenPeersOrIsNotFound(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1, OriginFlags: []string{"--retained-generations", "1"}})
	const heldPath, lostPath = "pool/held_1_all.deb", "pool/lost_1_all.deb"
	heldContent := strings.Repeat("held ", 20000)
	s.publishTree(map[string]string{heldPath: heldContent, lostPath: "lost"})
	holder, requester := s.startPeer(), s.startPeer()
	s.requireContent(holder, heldPath, heldContent)
	s.requireNoError(requester.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	original := s.listFiles(holder)
	for generation := 2; generation <= 4; generation++ {
		s.publishTree(map[string]string{"counter": fmt.Sprint(generation)})
	}
	for _, file := range original {
		s.waitUntil("the origin deletes "+file.Path, func() bool {
			statusCode, _ := s.requestPath(s.Origin.Address, ".pkgswarm/objects/"+file.SHA256[:2]+"/"+file.SHA256)
			return statusCode == http.StatusNotFound
		})
	}
	s.requireNoError(requester.WaitForGeneration(s.ctx, s.ComputeGeneration(4)))
	s.requireContent(requester, heldPath, heldContent)
	s.requireStatusCode(requester, lostPath, http.StatusNotFound)
	s.requireSubstring(s.readFile(requester.LogPath), "apt update")
	_, err := requester.RunCommand(s.ctx, "get", "pool/never_1_all.deb")
	s.requireSubstring(fmt.Sprint(err),
		fmt.Sprint("pool/never_1_all.deb: file not found in generation ", s.ComputeGeneration(4)))
}

func TestHoldSurvivesACrashAndUnholdCatchesUp(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer := s.startPeer()
	s.requireIndexes(peer, 1)
	s.runCommand(peer, "hold")
	s.publishGeneration()
	s.requireNoError(peer.Restart(s.ctx))
	s.publishGeneration()
	s.requireIndexes(peer, 1)
	s.requireStatusCode(peer, s.archive.FormatPath(s.commonFile(3)), http.StatusNotFound)
	s.runCommand(peer, "unhold")
	s.requireIndexes(peer, 3)
}

func TestRestartedPeerWithoutSourcesServesStoredFilesButNoInRelease(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer := s.startPeer()
	s.requireIndexes(peer, 1)
	s.downloadFiles(peer, s.listChangedFiles(0)...)
	s.killOriginAndTrackers()
	s.requireStatusCode(peer, workload.InReleasePath, http.StatusServiceUnavailable)

	s.requireNoError(peer.Restart(s.ctx))
	s.downloadFiles(peer, s.listChangedFiles(0)...)
	statusCode, body := s.requestPath(peer.GatewayAddress, workload.InReleasePath)
	requireEqual(t, "status code of InRelease", http.StatusServiceUnavailable, statusCode)
	requireEqual(t, "body of the refusal", "", body)

	s.requireNoError(s.Origin.Start(s.ctx))
	s.requireIndexes(peer, 1)
	requireEqual(t, "bytes received after the restart", 0, s.countReceivedBytes(peer))
}

func TestPeerLearnsTheHeadFromARememberedPeerAlone(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	online, returning := s.startPeer(), s.startPeer()
	for _, peer := range []*testbed.Node{online, returning} {
		s.requireIndexes(peer, 1)
		s.downloadFiles(peer, s.commonFile(1))
	}
	s.requireNoError(returning.Stop())
	s.publishGeneration()
	s.requireIndexes(online, 2)
	s.downloadFiles(online, s.commonFile(2))
	s.killOriginAndTrackers()

	s.requireNoError(returning.Start(s.ctx))
	s.requireNoError(returning.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	s.downloadFiles(returning, s.commonFile(2))
	// A neighbor cannot confirm that no newer head exists.
	s.requireStatusCode(returning, workload.InReleasePath, http.StatusServiceUnavailable)
	s.runCommand(returning, "hold")
	s.requireIndexes(returning, 2)
}

func TestPeerLoadsAnotherArchitectureWhenAClientAsksForIt(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishTwoArchitectures(1)
	peer := s.startPeer("--architecture", "arm64")
	requireListed := func(path string, expected bool) {
		t.Helper()
		_, isListed := s.listFiles(peer)[path]
		requireEqual(t, path+" is listed", expected, isListed)
	}
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	requireListed(formatPoolPath("arm64", 1), true)
	requireListed(formatPoolPath("s390x", 1), false)
	s.requireContent(peer, formatPoolPath("s390x", 1), formatPoolPath("s390x", 1))

	s.requireNoError(peer.Restart(s.ctx))
	s.publishTwoArchitectures(2)
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	requireListed(formatPoolPath("s390x", 2), true)
}
