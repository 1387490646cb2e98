package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pkgswarm/internal/testing/testbed"
)

// replaceDisk kills node and gives it a copy of sourceDirectory as its state.
func (s *swarm) replaceDisk(node *testbed.Node, sourceDirectory string) {
	node.Kill()
	s.requireNoError(os.RemoveAll(node.StateDirectory))
	s.requireNoError(testbed.NewCommand(s.ctx, "cp", "-a", sourceDirectory, node.StateDirectory).Run())
}

func TestNewPeerAnswersAPathThatRetiredBeforeItJoined(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	for range 3 {
		s.publishGeneration()
	}
	s.downloadFiles(s.startPeer(), s.commonFile(1), s.commonFile(2))
}

func TestRecoveredOriginRefusesNewBytesUnderARetiredPath(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	s.publishGeneration()
	s.replaceDisk(s.Origin, filepath.Dir(s.SwarmPath))
	s.requireNoError(s.Origin.Start(s.ctx))
	s.archive.Packages[s.commonFile(1).PackageIndex].Size += 1024
	s.requireNoError(s.publisher.WriteGeneration(1))
	_, err := s.Publish(s.ctx)
	requireEqual(t, "the publish failed", true, err != nil)
	s.requireSubstring(err.Error(), s.archive.FormatPath(s.commonFile(1))+": the package was published with")
}

func TestPeerThatFollowedAStolenKeyMovesForwardToTheGenuineArchive(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	peer, initDirectory := s.startPeer(), filepath.Dir(s.SwarmPath)
	for _, content := range []string{"forged 1", "forged 2", "forged 3"} {
		s.publishTree(map[string]string{"file": content})
	}
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(3)))
	forged := s.listFiles(peer)["file"]

	// The genuine origin and tracker know nothing of those generations.
	s.replaceDisk(s.Origin, initDirectory)
	s.replaceDisk(s.Trackers[0], t.TempDir())
	s.runCommand(s.Origin, "rotate-key", "--stolen", "--offline", "--root-key",
		filepath.Join(initDirectory, "root.key"))
	s.requireNoError(s.StartServers(s.ctx))
	s.publishTree(map[string]string{"file": "genuine"})
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(4)))
	s.requireContent(peer, "file", "genuine")
	requireEqual(t, "the piece number is new", true,
		s.listFiles(peer)["file"].FirstPieceNumber > forged.FirstPieceNumber)
}

func TestUpgradesContinueOnANearlyFullDisk(t *testing.T) {
	requireCrashDisk(t)
	const capacity, minFreeSpace = 8_000_000, 1_000_000 // The archive has 4 MB.
	s := startSwarm(t, testbed.Config{})
	// The files of the served generations are protected for their retention, so that must fit.
	peer := s.startPeer("--min-free-space", "1MB", "--retained-generations", "1")
	disk := s.moveToCrashDisk(peer)
	disk.SetCapacity(capacity)
	for s.countReceivedBytes(peer) < 2*capacity {
		s.publishGeneration()
		s.requireIndexes(peer, s.generation)
		s.downloadFiles(peer, s.listChangedFiles(s.generation-1)...)
		if freeSpace := capacity - disk.UsedBytes(); freeSpace < minFreeSpace/2 {
			t.Fatalf("generation %d: expected at least %d free bytes, actual %d",
				s.generation, minFreeSpace/2, freeSpace)
		}
	}
}

func TestStoreThatServedGenerationsFillRefusesPackagesOnlyUntilTheyExpire(t *testing.T) {
	const retainedGenerations, oldPath, newPath = 3, "pool/old_1_all.deb", "pool/new_1_all.deb"
	s := startSwarm(t, testbed.Config{})
	peer := s.startPeer("--max-store-size", "2MB", "--retained-generations", fmt.Sprint(retainedGenerations))
	oldContent, newContent := strings.Repeat("o", 1_000_000), strings.Repeat("n", 1_000_000)
	publishAndServe := func(packagePath, content string) {
		s.writeGeneration()
		_ = os.Remove(filepath.Join(s.ArchiveDirectory, oldPath))
		s.writeFile(filepath.Join(s.ArchiveDirectory, packagePath), content)
		_, err := s.Publish(s.ctx)
		s.requireNoError(err)
		s.requireIndexes(peer, s.generation)
	}
	publishAndServe(oldPath, oldContent)
	s.runCommand(peer, "get", oldPath)
	for laterCount := 1; laterCount <= retainedGenerations+1; laterCount++ {
		publishAndServe(newPath, newContent)
		_, err := peer.RunCommand(s.ctx, "get", newPath)
		isRetained := laterCount <= retainedGenerations
		requireEqual(t, fmt.Sprintf("refusal after %d later generations", laterCount), isRetained, err != nil)
		requireEqual(t, "the served package is stored", isRetained, isContentStored(peer, oldContent))
	}
}
