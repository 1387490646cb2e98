package quorum

import (
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func (c *testCluster) restartTrackers(trackers ...*testTracker) {
	for _, tracker := range trackers {
		tracker.stopTracker()
	}
	c.startTrackers(trackers...)
	c.waitUntilVoting(c.trackers...)
}

func TestProposerNeverRepeatsItsOwnReservation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	origin := cluster.newOrigin()
	first, err := origin.reserveHead()
	testcheck.RequireNoError(t, err)
	cluster.eraseTrackers(cluster.trackers...)
	cluster.startTrackers(cluster.trackers...)
	second, err := origin.reserveHead()
	testcheck.RequireNoError(t, err)
	if second.Generation <= first.Generation || second.NextPieceNumber < first.NextPieceNumber+testPieceCount {
		t.Errorf("expected numbers above %+v, actual %+v", first, second)
	}
}

func TestOnlyVotersThatRestartedTogetherMayBeRestored(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	requireMayBeRestored := func(step string, expected bool) {
		t.Helper()
		recovery, err := cluster.newOrigin().RecoverAndFence(t.Context())
		testcheck.RequireNoError(t, err)
		if recovery.MayBeRestored != expected {
			t.Fatalf("%s: expected MayBeRestored %t, actual %t", step, expected, recovery.MayBeRestored)
		}
	}
	publishToAll := func() {
		cluster.newOrigin().publishHead()
		for _, tracker := range cluster.trackers {
			testcheck.WaitUntil(t, "the voter has received the head", tracker.continuity.isContinuous)
		}
	}
	cluster.waitUntilVoting(cluster.trackers...)
	requireMayBeRestored("genesis", true)
	publishToAll()
	for _, tracker := range cluster.trackers {
		cluster.restartTrackers(tracker)
		requireMayBeRestored("rolling restart", false)
	}
	// The fence of this reservation commits the old head again, which supersedes no lost one.
	_, err := cluster.newOrigin().reserveHead()
	testcheck.RequireNoError(t, err)
	cluster.restartTrackers(cluster.trackers[:2]...)
	requireMayBeRestored("restart of a majority", true)
	requireMayBeRestored("fence", true)
	publishToAll()
	requireMayBeRestored("new head", false)
}
