package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// backUpNode copies the state directory of node, and returns a function that kills node and restores the copy.
func (s *swarm) backUpNode(node *testbed.Node) (restoreNode func()) {
	s.requireNoError(node.Stop())
	backupDirectory := filepath.Join(s.t.TempDir(), "backup")
	s.requireNoError(testbed.NewCommand(s.ctx, "cp", "-a", node.StateDirectory, backupDirectory).Run())
	s.requireNoError(node.Start(s.ctx))
	return func() { s.replaceDisk(node, backupDirectory) }
}

func (s *swarm) removeMetadata(directory string) {
	s.requireNoError(os.RemoveAll(filepath.Join(directory, ".pkgswarm")))
}

func (s *swarm) waitForStatusField(node *testbed.Node, name string, expected any) {
	s.t.Helper()
	s.waitUntil(fmt.Sprintf("%s of %s is %v", name, node.Name, expected), func() bool {
		status, _ := testbed.RunJSONCommand[map[string]any](s.ctx, node, "status")
		return fmt.Sprint(status[name]) == fmt.Sprint(expected)
	})
}

func TestRosterChangeThatOnlyAnOutdatedTrackerSeesRevertsNothing(t *testing.T) {
	s := startSwarm(t, testbed.Config{TrackerCount: 3})
	s.publishTree(map[string]string{"kept": "kept", "first": "first", "second": "second"})
	restoreOrigin := s.backUpNode(s.Origin)
	s.waitUntilTrackersVote()
	s.Trackers[0].Kill()
	s.runCommand(s.Origin, "withdraw", "first")
	s.runCommand(s.Origin, "roster", "set-rollout", "99")
	s.killOriginAndTrackers()

	restoreOrigin()
	s.requireNoError(testbed.StartNodes(s.ctx, []*testbed.Node{s.Origin, s.Trackers[0]}))
	s.runCommand(s.Origin, "withdraw", "second")
	s.requireNoError(testbed.StartNodes(s.ctx, s.Trackers[1:]))
	s.waitForStatusField(s.Origin, "withdrawn_count", 2)
	// This change returns once the trackers have the merged roster.
	roster := s.runCommand(s.Origin, "roster", "set-origin", "http://"+s.Origin.Address)
	s.requireSubstring(roster, "rollout-percent = 99")
	s.runCommand(s.Origin, "roster", "set-rollout", "100")
	s.waitUntilOnlyKeptIsServed(s.startPeer())
}

func (s *swarm) waitUntilOnlyKeptIsServed(peer *testbed.Node) {
	s.t.Helper()
	s.waitUntil(peer.Name+" refuses both withdrawn files and serves the other", func() bool {
		_, kept := s.requestPath(peer.GatewayAddress, "kept")
		return kept == "kept" && s.isRefused(peer, "first") && s.isRefused(peer, "second")
	})
}

// isRefused sends a HEAD request, because a withdrawal may interrupt a response's body.
func (s *swarm) isRefused(peer *testbed.Node, path string) bool {
	response, err := s.Router.NewHTTPClient().Head("http://" + peer.GatewayAddress + "/" + path)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusGone
}

func TestTwoUnconfirmedWithdrawalsAroundARestoreBothReachEveryPeer(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishTree(map[string]string{"kept": "kept", "first": "first", "second": "second"})
	restoreOrigin := s.backUpNode(s.Origin)
	s.Trackers[0].Kill()
	s.runCommand(s.Origin, "withdraw", "first")
	// After the restore, only this peer's disk has the first withdrawal.
	peer := s.startPeer()
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	s.requireNoError(peer.Stop())

	restoreOrigin()
	s.requireNoError(s.Origin.Start(s.ctx))
	s.runCommand(s.Origin, "withdraw", "second")
	s.requireNoError(peer.Start(s.ctx))
	s.waitUntil("the peer refuses the second file", func() bool { return s.isRefused(peer, "second") })
	requireEqual(t, "the first file is refused without a tracker", true, s.isRefused(peer, "first"))

	s.requireNoError(s.Trackers[0].Start(s.ctx))
	s.waitUntilOnlyKeptIsServed(s.startPeer())
}

func TestRestoredOriginAndTrackerReuseNoNumberThatAnotherNodeHas(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"peer", "mirror", "archive"} {
		t.Run(source, func(t *testing.T) {
			s := startSwarm(t, testbed.Config{MirrorCount: 1})
			s.publishTree(map[string]string{"first": "1"})
			restoreOrigin, restoreTracker := s.backUpNode(s.Origin), s.backUpNode(s.Trackers[0])
			s.publishTree(map[string]string{"first": "1", "second": "2"})
			peer := s.startPeer()
			lostGeneration := s.fetchStatus(s.Origin).Generation
			s.requireNoError(peer.WaitForGeneration(s.ctx, lostGeneration))
			expected := s.listFiles(peer)["second"].FirstPieceNumber

			restoreOrigin()
			restoreTracker()
			if source != "peer" {
				s.requireNoError(peer.Stop())
			}
			if source != "mirror" {
				s.removeMetadata(s.Mirrors[0].Directory)
			}
			if source != "archive" {
				s.removeMetadata(s.ArchiveDirectory)
			}
			startTime := time.Now()
			s.startOriginAndTrackers()
			if source == "peer" {
				s.waitForStatusField(s.Trackers[0], "generation", lostGeneration)
			}
			s.writeFile(filepath.Join(s.ArchiveDirectory, "added"), "3")
			s.publishDirectory()
			generation := s.fetchStatus(s.Origin).Generation
			requireEqual(t, "the generation is above the lost one", true, generation > lostGeneration)
			// A disconnected peer dials at least every 5 s.
			requireEqual(t, "the publish waited for peers", true, time.Since(startTime) > 5*time.Second)
			newPeer := s.startPeer()
			s.requireNoError(newPeer.WaitForGeneration(s.ctx, generation))
			files := s.listFiles(newPeer)
			requireEqual(t, "piece number of the kept file", expected, files["second"].FirstPieceNumber)
			requireEqual(t, "the added file has a new number", true, files["added"].FirstPieceNumber > expected)
		})
	}
}

// signWithGeneration returns encodedState with another generation in its head, signed with the origin's key.
func (s *swarm) signWithGeneration(encodedState string, generation uint64) string {
	s.t.Helper()
	description, err := index.LoadSwarm(s.SwarmPath)
	s.requireNoError(err)
	key, err := index.LoadKey(filepath.Join(s.Origin.StateDirectory, "signing.key"))
	s.requireNoError(err)
	state, err := description.VerifyState([]byte(encodedState))
	s.requireNoError(err)
	head := state.Head.Head
	head.Generation = generation
	state, err = description.SignState(key, state.Certificate, state.Roster.Roster, &head)
	s.requireNoError(err)
	return string(state.Encode())
}

func TestSecondHeadOfOneGenerationRaisesAnAlertThatANewEpochEnds(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	restoreOrigin, restoreTracker := s.backUpNode(s.Origin), s.backUpNode(s.Trackers[0])
	s.publishTree(map[string]string{"first": "1", "second": "lost"})
	peer := s.startPeer()
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	s.requireContent(peer, "second", "lost")
	s.requireNoError(peer.Stop())
	statePath := filepath.Join(s.ArchiveDirectory, ".pkgswarm/state")
	lostState := s.readFile(statePath)

	restoreOrigin()
	restoreTracker()
	s.removeMetadata(s.ArchiveDirectory)
	s.removeMetadata(s.Mirrors[0].Directory)
	s.startOriginAndTrackers()
	s.publishTree(map[string]string{"first": "1", "second": "fork"})
	generation := s.fetchStatus(s.Origin).Generation
	s.requireNoError(s.Origin.Stop())
	// Only servers whose clocks were reverted too would repeat a generation themselves.
	lostState = s.signWithGeneration(lostState, generation)
	s.writeFile(statePath, lostState)
	s.writeFile(filepath.Join(peer.StateDirectory, "state"), lostState)
	s.requireNoError(s.Origin.Start(s.ctx))
	s.waitForStatusField(s.Origin, "conflicting_generation", generation)
	_, err := s.Publish(s.ctx)
	s.requireSubstring(fmt.Sprint(err), "rotate-key --stolen")
	s.requireNoError(peer.Start(s.ctx))
	s.waitForStatusField(s.Trackers[0], "conflicting_generation", generation)

	s.requireNoError(s.Origin.Stop())
	s.runCommand(s.Origin, "rotate-key", "--stolen", "--root-key", filepath.Join(s.Origin.StateDirectory, "root.key"))
	s.requireNoError(s.Origin.Start(s.ctx))
	s.publishDirectory()
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.fetchStatus(s.Origin).Generation))
	s.requireContent(peer, "second", "fork")
}

func TestRotatedKeyBelongsToTheOwnerOfTheStateDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing a file's owner requires root")
	}
	const serviceUserID = 65534
	s := startSwarm(t, testbed.Config{})
	s.requireNoError(s.Origin.Stop())
	s.requireNoError(os.Chown(s.Origin.StateDirectory, serviceUserID, serviceUserID))
	s.runCommand(s.Origin, "rotate-key", "--offline", "--root-key", filepath.Join(s.Origin.StateDirectory, "root.key"))
	var status syscall.Stat_t
	s.requireNoError(syscall.Stat(filepath.Join(s.Origin.StateDirectory, "signing.key"), &status))
	requireEqual(t, "owner of signing.key", serviceUserID, status.Uid)
}

func TestUndoneWithdrawalIsServedAgain(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishTree(map[string]string{"kept": "kept", "first": "first", "second": "second"})
	peer := s.startPeer()
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	s.requireContent(peer, "first", "first")
	expected := s.listFiles(peer)["second"].FirstPieceNumber
	s.runCommand(s.Origin, "withdraw", "--reason", "CVE-2027-0001", "first", "second")
	s.requireSubstring(s.runCommand(s.Origin, "roster", "show"), "CVE-2027-0001")
	s.waitUntilOnlyKeptIsServed(peer)

	s.runCommand(s.Origin, "withdraw", "--undo", "first")
	s.waitUntil("the origin has restored the file", func() bool {
		_, content := s.requestPath(s.Origin.Address, "first")
		return content == "first"
	})
	s.waitForStatusCode(peer, "first", http.StatusOK)
	s.publishDirectory() // This generation omits the second file.
	s.runCommand(s.Origin, "withdraw", "--undo", "second")
	s.publishDirectory()
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(3)))
	s.waitForStatusCode(peer, "second", http.StatusOK)
	requireEqual(t, "piece number", expected, s.listFiles(peer)["second"].FirstPieceNumber)
}

func TestTrackerWithoutAMajorityConfirmsNoOldHead(t *testing.T) {
	s := startSwarm(t, testbed.Config{TrackerCount: 3})
	s.publishGeneration()
	peer := s.startPeer()
	s.requireIndexes(peer, 1)
	s.requireNoError(peer.Stop())
	s.waitForStatusField(s.Trackers[0], "generation", s.ComputeGeneration(1))
	s.waitUntilTrackersVote()
	s.Trackers[0].Kill()
	s.publishGeneration()
	s.killOriginAndTrackers()

	s.requireNoError(s.Trackers[0].Start(s.ctx))
	s.requireNoError(peer.Start(s.ctx))
	s.requireStatusCode(peer, workload.InReleasePath, http.StatusServiceUnavailable)
	s.requireNoError(testbed.StartNodes(s.ctx, []*testbed.Node{s.Origin, s.Trackers[1], s.Trackers[2]}))
	s.waitForStatusCode(peer, workload.InReleasePath, http.StatusOK)
	s.requireIndexes(peer, 2)
}

func (s *swarm) waitUntilTrackersVote() {
	for _, tracker := range s.Trackers {
		s.waitForStatusField(tracker, "voting", true)
	}
}
