package origin

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/rostersigner"
	"pkgswarm/internal/testing/testcheck"
)

func TestFullWithdrawalListAcceptsAHashOnceAnotherHasExpired(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"good": "x", "bad": "y"})
	targets := []string{"bad"}
	for len(targets) < index.MaxWithdrawnCount {
		targets = append(targets, fmt.Sprintf("%064x", len(targets)))
	}
	_, err := s.changeRoster(RosterChange{Withdraw: targets})
	testcheck.RequireNoError(t, err)
	_, err = s.changeRoster(RosterChange{Withdraw: []string{"good"}})
	requireErrorText(t, err, "--expire")
	_, err = s.changeRoster(RosterChange{ExpireWithdrawals: []index.Hash{{0xff}}})
	requireErrorText(t, err, "not withdrawn")

	badHash := index.Hash(sha256.Sum256(generateContent("y")))
	replacement := RosterChange{ExpireWithdrawals: []index.Hash{badHash}, Withdraw: []string{"good"}}
	s.publishFiles(map[string]string{"good": "x"})
	for publishCount := range s.config.RetainedGenerations {
		_, err = s.changeRoster(replacement)
		requireErrorText(t, err, "bad is live or retained")
		s.publishFiles(map[string]string{"good": fmt.Sprint(publishCount)})
	}
	var result RosterResult
	testcheck.WaitUntil(t, "the withdrawal can expire", func() bool {
		result, err = s.changeRoster(replacement)
		return err == nil
	})
	if result.Roster.IsWithdrawn(badHash) || !result.Roster.IsWithdrawn(result.Withdrawn[0]) {
		t.Errorf("expected hash %s in place of %s in the roster", result.Withdrawn[0], badHash)
	}
}

func TestExpiryIsRefusedIfTheArchiveStillHasTheContent(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	badHash := index.Hash(sha256.Sum256(generateContent("y")))
	_, err := s.changeRoster(RosterChange{Withdraw: []string{badHash.String()}})
	testcheck.RequireNoError(t, err)
	s.publishFiles(map[string]string{"good": "x", "bad": "y"})
	_, err = s.changeRoster(RosterChange{ExpireWithdrawals: []index.Hash{badHash}})
	requireErrorText(t, err, "the archive has bad")
	s.publishFiles(map[string]string{"good": "x"})
	_, err = s.changeRoster(RosterChange{ExpireWithdrawals: []index.Hash{badHash}})
	testcheck.RequireNoError(t, err)
}

// restoreWithoutTrackers stops every server, and starts a restored origin.
func (s *testSwarm) restoreWithoutTrackers(backup *testOrigin) {
	s.stop()
	for _, stopTracker := range s.stopTrackers {
		stopTracker()
	}
	s.testOrigin = backup
	s.startOrigin()
}

const backupFileNames = SwarmFileName + " " + SigningKeyFileName + " " + stateFileName

func TestRestoredOriginExpiresNoWithdrawalOfALiveFile(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"good": "x", "bad": "y"})
	result, err := s.changeRoster(RosterChange{Withdraw: []string{"bad"}})
	testcheck.RequireNoError(t, err)
	s.restoreWithoutTrackers(s.copyOrigin(backupFileNames))
	_, err = s.changeRoster(RosterChange{ExpireWithdrawals: result.Withdrawn})
	requireErrorText(t, err, "publish before")
}

func TestOutdatedCatalogResolvesOnlyThePathOfAPackage(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"mutable": "x", "a.deb": "y"})
	s.stop()
	backup := s.copyOrigin(backupFileNames + " " + catalogFileName)
	s.startOrigin()
	s.publishFiles(map[string]string{"mutable": "z", "a.deb": "y"})
	runScript(t, s.config.StateDirectory, "cp "+stateFileName+" "+backup.config.StateDirectory)
	s.restoreWithoutTrackers(backup)
	_, err := s.changeRoster(RosterChange{Withdraw: []string{"mutable"}})
	requireErrorText(t, err, "SHA-256")
	_, err = s.changeRoster(RosterChange{Withdraw: []string{"a.deb"}})
	testcheck.RequireNoError(t, err)
}

func TestRestoredOriginLearnsAWithdrawalFromAMirror(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"good": "x", "bad": "y"})
	backup := s.copyOrigin(backupFileNames)
	_, err := s.changeRoster(RosterChange{Withdraw: []string{"bad"}})
	testcheck.RequireNoError(t, err)
	runScript(t, s.archiveDirectory, "mv .pkgswarm "+s.mirrorDirectory)
	s.restoreWithoutTrackers(backup)
	s.waitForStatus("the origin has the withdrawal", func(status Status) bool { return status.WithdrawnCount == 1 })
}

func TestRosterChangeWithoutADiskSucceedsOnlyIfATrackerStoresIt(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"good": "x", "bad": "y"})
	runScript(t, s.config.StateDirectory, "rm state; mkdir state")
	// A repeated undo is no error.
	for _, change := range []RosterChange{
		{Withdraw: []string{"bad"}}, {UndoWithdrawals: []string{"bad"}}, {UndoWithdrawals: []string{"bad"}},
	} {
		_, err := s.changeRoster(change)
		testcheck.RequireNoError(t, err)
	}
	for _, stopTracker := range s.stopTrackers {
		stopTracker()
	}
	_, err := s.changeRoster(RosterChange{RolloutPercent: new(0)})
	requireErrorText(t, err, "unchanged")
	if result, err := s.changeRoster(RosterChange{}); result.Roster.RolloutPercent != index.FullRollout {
		t.Errorf("expected an unchanged rollout, actual %+v with error %v", result.Roster, err)
	}
}

func TestMergeThatOverfillsTheRosterKeepsEveryWithdrawal(t *testing.T) {
	t.Parallel()
	const countPerOrigin, sharedCount = 250, 1000
	s := startSwarm(t)
	base := s.swarm.Roster
	key, err := index.LoadKey(filepath.Join(s.config.StateDirectory, SigningKeyFileName))
	testcheck.RequireNoError(t, err)
	s.stop()
	states, err := index.OpenStateHolder(s.swarm, filepath.Join(s.config.StateDirectory, stateFileName))
	testcheck.RequireNoError(t, err)
	for originIndex := range byte(2) {
		roster := base.Clone()
		roster.Sequence = rostersigner.ComputeSequence(base.Sequence, false, time.Now()) + uint64(originIndex)
		for hashIndex := range countPerOrigin {
			contentHash := index.Hash{originIndex, byte(hashIndex)}
			roster.SetWithdrawal(contentHash, contentHash.String()+strings.Repeat("r", 136))
		}
		for hashIndex := range sharedCount {
			roster.SetWithdrawal(index.Hash{9, byte(hashIndex), byte(hashIndex >> 8)}, "")
		}
		previous := roster.Clone()
		previous.Withdrawn = previous.Withdrawn[countPerOrigin:]
		roster.RecordChanges(previous, time.Now())
		signed, err := s.swarm.SignState(key, states.State().Certificate, roster, nil)
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, states.Merge(signed))
	}
	s.startOrigin()
	testcheck.WaitUntil(t, "the origin has signed every withdrawal", func() bool {
		_, encoded := s.fetchPath(index.StatePath)
		state, err := s.swarm.VerifyState(encoded)
		return err == nil && len(state.Roster.Withdrawn) == sharedCount+2*countPerOrigin
	})
}

func TestArchiveGetsTheRemovalOfTheLastMirror(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"a": "x"})
	_, err := s.changeRoster(RosterChange{RemoveMirrors: s.swarm.Roster.Mirrors})
	testcheck.RequireNoError(t, err)
	if mirrors := s.readExportedState().Roster.Mirrors; len(mirrors) > 0 {
		t.Errorf("expected no mirror in the archive's state, actual %q", mirrors)
	}
}
