package origin

import (
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestRestoredOriginMergesTheStatesOfBothArchiveDirectories(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"a": "x", "b": "y"})
	backupDirectory, copyDirectory := t.TempDir(), t.TempDir()
	s.stop()
	runScript(t, s.config.StateDirectory, "cp -a . "+backupDirectory)
	runScript(t, s.archiveDirectory, "cp -a . "+copyDirectory)
	s.startOrigin()
	s.publishDirectory(copyDirectory)
	// The backup's publish log and roster name different directories.
	runScript(t, s.config.StateDirectory, "cp state "+backupDirectory)
	// From here on, only copyDirectory and the state directory receive roster changes.
	for _, stopTracker := range s.stopTrackers {
		stopTracker()
	}
	_, err := s.changeRoster(RosterChange{Withdraw: []string{"a"}})
	testcheck.RequireNoError(t, err)
	s.stop()
	runScript(t, s.config.StateDirectory, "rm -rf ./*; cp -a "+backupDirectory+"/. .")
	s.startOrigin()
	result, err := s.changeRoster(RosterChange{Withdraw: []string{"b"}})
	testcheck.RequireNoError(t, err)
	if count := len(result.Roster.Withdrawn); count != 2 {
		t.Errorf("expected 2 withdrawals, actual %d", count)
	}
}
