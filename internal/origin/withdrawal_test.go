package origin

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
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

func TestExpiryWarnsIfTheArchiveStillHasTheContent(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	badHash := index.Hash(sha256.Sum256(generateContent("y")))
	_, err := s.changeRoster(RosterChange{Withdraw: []string{badHash.String()}})
	testcheck.RequireNoError(t, err)
	s.publishFiles(map[string]string{"good": "x", "bad": "y"})
	result, err := s.changeRoster(RosterChange{ExpireWithdrawals: []index.Hash{badHash}})
	if !strings.Contains(fmt.Sprint(result.Warnings), "adds bad again") {
		t.Errorf("expected a warning that names the path, actual %q with error %v", result.Warnings, err)
	}
}

func TestUnconfirmedRosterRanksBelowEveryConfirmedChangeThatItMissed(t *testing.T) {
	now := time.Now()
	for _, current := range []uint64{1, uint64(now.Unix()), computeRosterSequence(1, true, now.Add(-time.Hour))} {
		confirmed := computeRosterSequence(current, true, now)
		first := computeRosterSequence(current, false, now.Add(time.Hour))
		second := computeRosterSequence(current, false, now.Add(time.Hour+time.Second))
		if current >= first || first >= second || second >= confirmed {
			t.Errorf("expected ascending sequences, actual %d, %d, %d, %d", current, first, second, confirmed)
		}
		if next := computeRosterSequence(current, false, time.Time{}); next <= current {
			t.Errorf("with a clock that is behind: expected a sequence above %d, actual %d", current, next)
		}
	}
}
