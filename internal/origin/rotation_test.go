package origin

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/rotation"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/tracker"
)

func TestOfflineRotationFromABackupKeepsLaterChangesButOnlyWithdrawalsAfterATheft(t *testing.T) {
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
				StateDirectory: s.config.StateDirectory, RootKeyPath: rootKeyPath,
				Options: rotation.Options{Offline: true, Stolen: variant.isStolen},
			})
			testcheck.RequireNoError(t, err)
			s.config.DiscardMissedWithdrawals = variant.discards
			s.startOrigin()
			s.publishFiles(files)
			roster := s.readExportedState().Roster
			expectedRollout := map[bool]int{false: 0, true: 100}[variant.isStolen]
			if roster.IsWithdrawn(sha256.Sum256(generateContent("y"))) == variant.discards ||
				roster.RolloutPercent != expectedRollout {
				t.Errorf("expected rollout %d and withdrawn=%t, actual %+v",
					expectedRollout, !variant.discards, roster.Roster)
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

// rotateKey stops the origin and rotates the key in its state directory.
func (s *testSwarm) rotateKey(options rotation.Options) {
	s.Helper()
	if s.stop != nil {
		s.stop()
	}
	config := RotateConfig{StateDirectory: s.config.StateDirectory, Options: options}
	config.RootKeyPath = filepath.Join(config.StateDirectory, RootKeyFileName)
	_, err := RotateKey(s.Context(), config)
	testcheck.RequireNoError(s, err)
}

// repeatRefusedRotation requires that the origin refuses a rotation with reason, and starts after its repetition.
func (s *testSwarm) repeatRefusedRotation(options rotation.Options, reason string) {
	s.Helper()
	s.rotateKey(options)
	originConfig := s.config
	originConfig.Logger = slog.New(slog.DiscardHandler)
	requireErrorText(s, Run(s.Context(), originConfig), reason, "repeat the same")
	s.rotateKey(options)
	s.startOrigin()
}

const rotationFileNames = backupFileNames + " " + RootKeyFileName + " trackers"

func TestRotationThatMissedAnEpochSucceedsWhenItIsRepeated(t *testing.T) {
	t.Parallel()
	for _, isStolen := range []bool{false, true} {
		t.Run(fmt.Sprint("stolen=", isStolen), func(t *testing.T) {
			t.Parallel()
			s := startSwarm(t)
			s.publishFiles(map[string]string{"a": "x"})
			backup := s.copyOrigin(rotationFileNames)
			s.rotateKey(rotation.Options{Stolen: true})
			s.rotateKey(rotation.Options{Offline: true, Stolen: true})
			s.startOrigin()
			previous := s.publishFiles(map[string]string{"a": "y"})
			s.stop()

			s.testOrigin = backup
			s.repeatRefusedRotation(rotation.Options{Offline: true, Stolen: isStolen}, "outdated state")
			next := s.publishFiles(map[string]string{"a": "z"})
			startsEpoch := index.ComputeEpoch(next.Generation) > index.ComputeEpoch(previous.Generation)
			if next.Generation <= previous.Generation || startsEpoch != isStolen {
				t.Errorf("expected a generation above %d and new epoch=%t, actual %d",
					previous.Generation, isStolen, next.Generation)
			}
		})
	}
}

func TestRecoveryFromATheftTakesReplacedVotersOnlyWhenItIsRepeated(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"a": "x"})
	backup := s.copyOrigin(rotationFileNames)
	for trackerIndex, replaced := range s.swarm.Roster.Trackers[:2] {
		s.stopTrackers[trackerIndex]()
		key, keyPath := index.GenerateKey(), filepath.Join(t.TempDir(), "key")
		testcheck.RequireNoError(t, index.SaveKey(keyPath, key))
		added := index.Tracker{Address: allocateAddress(t), PublicKey: index.DerivePublicKey(key), Voting: true}
		_, err := s.changeRoster(RosterChange{
			RemoveTrackers: []string{replaced.Address}, AddTrackers: []index.Tracker{added},
		})
		testcheck.RequireNoError(t, err)
		s.waitUntilVoting(s.startTracker(added.Address, keyPath))
	}
	s.stop()

	s.testOrigin = backup
	s.repeatRefusedRotation(rotation.Options{Offline: true, Stolen: true}, "replaced them")
	s.publishFiles(map[string]string{"a": "y"})
}

func TestPendingRotationServesFilesButNoStateUntilARestartedVoterAnswers(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"a": "x"})
	s.waitUntilTrackersHaveState()
	testcheck.WaitUntil(t, "tracker 1 has accepted the head", func() bool {
		status, err := control.Call[tracker.Status](t.Context(),
			filepath.Join(s.trackersDirectory, s.swarm.Roster.Trackers[1].Address), control.StatusMethod,
			control.Empty{}, nil)
		return err == nil && status.AcceptedGeneration > 0
	})
	s.rotateKey(rotation.Options{})
	s.stopTrackers[0]()
	s.stopTrackers[1]()
	s.startOrigin()
	if statusCode, _ := s.fetchPath(index.StatePath); statusCode != http.StatusServiceUnavailable ||
		!s.isServing("a", "x") {
		t.Errorf("expected the file and status 503 for the state, actual status %d", statusCode)
	}
	// This voter cannot catch up before tracker 0 is replaced.
	s.startTracker(s.swarm.Roster.Trackers[1].Address, FormatTrackerKeyPath(s.config.StateDirectory, 1))
	_, err := s.changeRoster(RosterChange{
		RemoveTrackers: []string{s.swarm.Roster.Trackers[0].Address},
		AddTrackers: []index.Tracker{
			{Address: allocateAddress(t), PublicKey: index.DerivePublicKey(index.GenerateKey()), Voting: true},
		},
	})
	testcheck.RequireNoError(t, err)
}

func TestInterruptedInitCanBeRepeated(t *testing.T) {
	config := InitConfig{
		StateDirectory: t.TempDir(), Name: "test", OriginURL: "http://localhost", Trackers: []string{"localhost:1"},
	}
	runScript(t, config.StateDirectory, "mkdir "+stateFileName)
	_, err := Init(config)
	requireErrorText(t, err, stateFileName)
	runScript(t, config.StateDirectory, "rmdir "+stateFileName)
	_, err = Init(config)
	testcheck.RequireNoError(t, err)
	runScript(t, config.StateDirectory, "rm "+SwarmFileName)
	_, err = Init(config)
	requireErrorText(t, err, "already holds a swarm")
}

func TestRotationsFromOneBackupHaveAscendingSerials(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := Init(InitConfig{
		StateDirectory: directory, Name: "test", OriginURL: "http://localhost", Trackers: []string{"localhost:1"},
	})
	testcheck.RequireNoError(t, err)
	var previousSerial uint64
	for range 3 {
		testcheck.RequireNoError(t, os.Remove(filepath.Join(directory, stateFileName)))
		state, err := RotateKey(t.Context(), RotateConfig{
			StateDirectory: directory, RootKeyPath: filepath.Join(directory, RootKeyFileName),
			Options: rotation.Options{Offline: true},
		})
		testcheck.RequireNoError(t, err)
		if state.Certificate.Serial <= previousSerial {
			t.Fatalf("expected a serial above %d, actual %d", previousSerial, state.Certificate.Serial)
		}
		previousSerial = state.Certificate.Serial
	}
}

func TestRotationWarnsIfItCannotWriteTheRootKeysRecord(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := Init(InitConfig{
		StateDirectory: directory, Name: "test", OriginURL: "http://localhost", Trackers: []string{"localhost:1"},
	})
	testcheck.RequireNoError(t, err)
	runScript(t, directory, "mkdir "+RootKeyFileName+lastRotationSuffix)
	var warning error
	_, err = RotateKey(t.Context(), RotateConfig{
		StateDirectory: directory, RootKeyPath: filepath.Join(directory, RootKeyFileName),
		Options: rotation.Options{Offline: true}, OnWarning: func(err error) { warning = err },
	})
	testcheck.RequireNoError(t, err)
	requireErrorText(t, warning, "cannot record the certificate", lastRotationSuffix)
}
