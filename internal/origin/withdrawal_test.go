package origin

import (
	"crypto/sha256"
	"fmt"
	"testing"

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
