package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestPreviousReleaseAppliesAndForwardsARosterWithReasonsAndRates(t *testing.T) {
	const mirrorURL = "http://127.0.0.1:1"
	s := startReleasedSwarm(t)
	s.publishTree(map[string]string{"kept": "kept", "first": "first", "second": "second"})
	peer := s.startPeer()
	s.upgradeNode(s.Origin)
	s.runCommand(s.Origin, "roster", "add-mirror", "--rate", "8Mbit/s", mirrorURL+"/old")
	s.runCommand(s.Origin, "roster", "replace-mirror", mirrorURL+"/old", mirrorURL)
	s.runCommand(s.Origin, "withdraw", "--reason", "CVE-2027-0001", "first", "second")
	s.waitUntilOnlyKeptIsServed(peer)

	// Only the trackers of the previous release now have the roster.
	s.requireNoError(s.Origin.Stop())
	s.requireNoError(os.Remove(filepath.Join(s.Origin.StateDirectory, "state")))
	s.removeMetadata(s.ArchiveDirectory)
	s.requireNoError(s.Origin.Start(s.ctx))
	roster := s.runCommand(s.Origin, "roster", "show")
	s.requireSubstring(roster, "CVE-2027-0001")
	s.requireSubstring(roster, "'"+mirrorURL+"' = 1000000")
}
