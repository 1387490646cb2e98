package origin

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestOfflineRotationFromABackupKeepsLaterWithdrawalsOnly(t *testing.T) {
	t.Parallel()
	for _, variant := range []struct{ isStolen, discards bool }{{false, false}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("stolen=%t,discards=%t", variant.isStolen, variant.discards), func(t *testing.T) {
			t.Parallel()
			s := startSwarm(t)
			files := map[string]string{"good": "x", "bad": "y"}
			s.publishFiles(files)
			rootKeyPath := filepath.Join(s.config.StateDirectory, RootKeyFileName)
			backup := s.copyOrigin(SwarmFileName + " " + stateFileName)
			_, err := s.changeRoster(RosterChange{Withdraw: []string{"bad"}, RolloutPercent: new(0)})
			testcheck.RequireNoError(t, err)
			s.waitUntilTrackersHaveState()
			s.stop()

			s.testOrigin = backup
			_, err = RotateKey(t.Context(), RotateConfig{
				StateDirectory: s.config.StateDirectory, RootKeyPath: rootKeyPath, Offline: true,
				Stolen: variant.isStolen,
			})
			testcheck.RequireNoError(t, err)
			s.config.DiscardMissedWithdrawals = variant.discards
			s.startOrigin()
			s.publishFiles(files)
			roster := s.readExportedState().Roster
			if roster.IsWithdrawn(sha256.Sum256(generateContent("y"))) == variant.discards ||
				roster.RolloutPercent != 100 {
				t.Errorf("expected the backup's rollout and withdrawn=%t, actual %+v", !variant.discards, roster.Roster)
			}
			if isServed := s.isServing("bad", "y"); isServed != variant.discards {
				t.Errorf("withdrawn file is served: expected %t, actual %t", variant.discards, isServed)
			}
		})
	}
}

func (s *testSwarm) waitUntilTrackersHaveState() {
	expected, err := os.ReadFile(filepath.Join(s.config.StateDirectory, stateFileName))
	testcheck.RequireNoError(s, err)
	for _, tracker := range s.swarm.Roster.Trackers {
		testcheck.WaitUntil(s, tracker.Address+" has the origin's state", func() bool {
			actual, _ := os.ReadFile(filepath.Join(s.trackersDirectory, tracker.Address, "quorum", "released-state"))
			return bytes.Equal(expected, actual)
		})
	}
}
