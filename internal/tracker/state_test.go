package tracker

import (
	"slices"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/trackerclient"
)

func TestTableGetsOneRateForEachMirror(t *testing.T) {
	swarm := indextest.NewSwarm(t)
	swarm.Roster.SetMirror("http://localhost/unlimited", 0)
	swarm.Roster.SetMirror("http://localhost/limited", 500)
	actual := describePublished(swarm.NewState(&index.Head{Generation: 1, NextPieceNumber: 7}))
	if actual.NextPieceNumber != 7 || !slices.Equal(actual.MirrorRates, []int64{0, 500}) {
		t.Errorf("expected next piece number 7 and the rates 0 and 500, actual %+v", actual)
	}
}

func TestOnlyTheSigningKeyGetsHolderCounts(t *testing.T) {
	t.Parallel()
	swarm, trackers := startTrackers(t, 1)
	state := swarm.NewState(&index.Head{Generation: 1, NextPieceNumber: 10})
	testcheck.RequireNoError(t, trackers[0].voter.MergeState(state.Encode()))
	startPeer(t, trackers[0], trackerclient.Config{ListenPort: 1}, 7)
	identity, err := transport.NewIdentityFromKey(swarm.SigningKey)
	testcheck.RequireNoError(t, err)
	keys := []index.BlobKey{8, 7}
	testcheck.WaitUntil(t, "only key 7 has a holder", func() bool {
		counts, _ := trackerclient.FetchHolderCounts(t.Context(), identity, swarm.Roster.Trackers[0], keys)
		return len(counts) == 1 && counts[7] == 1
	})
	if _, err := trackerclient.FetchHolderCounts(
		t.Context(),
		newIdentity(t),
		swarm.Roster.Trackers[0],
		keys,
	); err == nil {
		t.Error("expected an error for an unknown key")
	}
}
