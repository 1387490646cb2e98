package rostersigner

import (
	"context"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/testing/testcheck"
)

func TestUnconfirmedRosterRanksBelowEveryConfirmedChangeThatItMissed(t *testing.T) {
	now := time.Now()
	for _, current := range []uint64{1, uint64(now.Unix()), ComputeSequence(1, true, now.Add(-time.Hour))} {
		confirmed := ComputeSequence(current, true, now)
		first := ComputeSequence(current, false, now.Add(time.Hour))
		second := ComputeSequence(current, false, now.Add(time.Hour+time.Second))
		if current >= first || first >= second || second >= confirmed {
			t.Errorf("expected ascending sequences, actual %d, %d, %d, %d", current, first, second, confirmed)
		}
		if next := ComputeSequence(current, false, time.Time{}); next <= current {
			t.Errorf("with a clock that is behind: expected a sequence above %d, actual %d", current, next)
		}
	}
}

func TestOnlyAConfirmedRosterIsCountersigned(t *testing.T) {
	swarm := indextest.NewSwarm(t, "127.0.0.1:1")
	swarm.Roster.SetWithdrawal(index.Hash{1}, "")
	signer := Signer{Swarm: swarm.Swarm, Key: swarm.SigningKey}
	signer.Countersign = func(_ context.Context, roster *index.Roster) bool {
		serial := swarm.Certificate.Serial
		signature := swarm.CountersignWithdrawals(swarm.TrackerKeys[0], serial, roster.ComputeWithdrawalDigest())
		return swarm.AddCountersignatures(roster, serial, []index.Countersignature{signature})
	}
	for _, isConfirmed := range []bool{false, true} {
		state, err := signer.SignRoster(t.Context(), swarm.Certificate, swarm.Roster, isConfirmed)
		testcheck.RequireNoError(t, err)
		if actual := swarm.IsCountersigned(state.Roster.Roster); actual != isConfirmed {
			t.Errorf("expected countersignatures: %t, actual %t", isConfirmed, actual)
		}
	}
}
