package origin

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func TestHeadIsSignedOnlyOnceTheClockHasPassedItsNumbers(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.stop()
	// At this age the clock passes about 460 piece numbers per second.
	s.swarm.Roster.Sequence = index.ComputeCreationSequence(time.Now().AddDate(-40, 0, 0))
	encoded, err := s.swarm.Encode()
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(s.config.StateDirectory, SwarmFileName), encoded, 0o600))
	s.startOrigin()
	s.waitForStatus("the origin has synchronized", func(status Status) bool { return status.Synchronized })
	runScript(t, s.archiveDirectory, "truncate -s 30M large")
	clock := s.swarm.NewNumberClock(0)
	before := clock.ComputeNumbers(time.Now())
	result := s.publishDirectory(s.archiveDirectory)
	after := clock.ComputeNumbers(time.Now())
	firstPieceNumber := result.NextPieceNumber - result.AddedPieceCount
	if firstPieceNumber < before.PieceNumber || result.NextPieceNumber > after.PieceNumber {
		t.Errorf("expected piece numbers from %d to %d, actual %+v", before.PieceNumber, after.PieceNumber, result)
	}
}

func TestCopyOfTheNewSwarmMarkerIsInvalid(t *testing.T) {
	t.Parallel()
	original := &stateDirectory{path: t.TempDir()}
	var err error
	original.swarm, err = Init(InitConfig{
		StateDirectory: original.path, Name: "test", OriginURL: "http://127.0.0.1:1", Trackers: []string{"127.0.0.1:2"},
	})
	testcheck.RequireNoError(t, err)
	backup := &stateDirectory{path: t.TempDir(), swarm: original.swarm}
	runScript(t, original.path, "cp -a . "+backup.path)
	if backup.hasNewSwarmMarker() || !original.hasNewSwarmMarker() {
		t.Error("expected a new swarm only in the original directory")
	}
}

func TestUpgradedOriginAssumesLegacyPeersUnlessItIsRestored(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	runScript(t, s.archiveDirectory, "echo content > file")
	s.publishDirectory(s.archiveDirectory)
	publishTime := time.Now()
	for _, step := range []struct {
		name, script  string
		hasLegacyTime bool
	}{
		{"restart", "true", false},
		{"upgrade", "rm " + legacyPeerFileName, true},
		{"key rotation", "touch " + SigningKeyFileName, true},
		{"restore", "touch " + SigningKeyFileName + " " + SwarmFileName, false},
		{"chmod and upgrade", "chmod -R u+r . && rm " + legacyPeerFileName, true},
		{"restore in place", "touch -d '1 hour ago' " + publishLogFileName, false},
		{"upgrade without a log", "rm " + publishLogFileName + " " + legacyPeerFileName, true},
		{"restore of the catalog", "cp -p catalog.db copy && mv copy catalog.db && rm " + legacyPeerFileName, false},
	} {
		s.stop()
		testcheck.WaitUntil(t, "the head's second has ended", func() bool {
			return time.Since(publishTime) > 1100*time.Millisecond
		})
		runScript(t, s.config.StateDirectory, step.script)
		s.startOrigin()
		s.waitForStatus("the origin has synchronized", func(status Status) bool { return status.Synchronized })
		content, err := os.ReadFile(filepath.Join(s.config.StateDirectory, legacyPeerFileName))
		testcheck.RequireNoError(t, err)
		if actual := string(content) != "0"; actual != step.hasLegacyTime {
			t.Errorf("%s: expected a legacy peer time: %t, actual %s", step.name, step.hasLegacyTime, content)
		}
	}
}
