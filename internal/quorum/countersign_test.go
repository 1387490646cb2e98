package quorum

import (
	"strings"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/testing/testcheck"
)

func TestVotersCountersignOnlyForTheCertifiedKey(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	cluster.waitUntilVoting(cluster.trackers...)
	revoked, roster := cluster.newOrigin(), cluster.Roster.Clone()
	roster.SetWithdrawal(index.Hash{1}, "")
	if !revoked.CountersignRoster(t.Context(), &roster) || !cluster.IsCountersigned(roster) {
		t.Fatal("expected countersignatures for the certified key")
	}
	cluster.RotateKey()
	current := cluster.newOrigin()
	testcheck.RequireNoError(t, current.AnnounceState(t.Context(), current.State()))
	cluster.waitForRelease(current.State(), cluster.trackers...)
	roster.SetWithdrawal(index.Hash{2}, "")
	// The second request comes from a proposer that has learned the serial of the new certificate.
	for range 2 {
		if revoked.CountersignRoster(t.Context(), &roster) {
			t.Fatal("expected no countersignatures for the revoked key")
		}
	}
	cluster.trackers[0].stopTracker()
	if !current.CountersignRoster(t.Context(), &roster) {
		t.Error("expected countersignatures from 2 of 3 voters")
	}
}

func TestVersionCheckNamesEachEarlierVoter(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	origin := cluster.newOrigin()
	testcheck.RequireNoError(t, origin.CheckVoterVersions(t.Context(), wire.ProtocolVersion))
	err := origin.CheckVoterVersions(t.Context(), wire.ProtocolVersion+1)
	for _, tracker := range cluster.trackers {
		if err == nil || !strings.Contains(err.Error(), tracker.address+": protocol version") {
			t.Errorf("expected an error for %s, actual %v", tracker.address, err)
		}
	}
}
