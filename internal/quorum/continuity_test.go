package quorum

import (
	"testing"
	"time"

	"pkgswarm/internal/format/index"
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
			testcheck.WaitUntil(t, "the voter has received the head", func() bool {
				_, mayBeRestored := tracker.continuity.readRestoreAge()
				return !mayBeRestored
			})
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

func TestHeadReservedBeforeARestartProvesNoContinuity(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	origin := cluster.newOrigin()
	head, err := origin.reserveHead()
	testcheck.RequireNoError(t, err)
	cluster.restartTrackers(cluster.trackers...)
	_, err = origin.commitHead(head)
	testcheck.RequireNoError(t, err)
	recovery, err := origin.Recover(t.Context())
	testcheck.RequireNoError(t, err)
	if !recovery.MayBeRestored {
		t.Error("expected MayBeRestored after the commit of an earlier reservation")
	}
}

func TestReservationReportsTheRestartOfItsVoters(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	origin := cluster.newOrigin()
	parentGeneration := origin.publishHead().Head.Generation
	reserveNumbers := func() time.Time {
		_, restoreTime, err := origin.ReserveAbove(t.Context(), parentGeneration, testPieceCount, index.Numbers{})
		testcheck.RequireNoError(t, err)
		return restoreTime
	}
	if actual := reserveNumbers(); !actual.IsZero() {
		t.Errorf("expected no restore time before the restart, actual %s", actual)
	}
	stopTime := time.Now()
	cluster.restartTrackers(cluster.trackers...)
	if actual := reserveNumbers(); actual.Before(stopTime) || actual.After(time.Now()) {
		t.Errorf("expected a restore time from %s until now, actual %s", stopTime, actual)
	}
}

func TestRestoreTimeIgnoresTheRestartOfOneVoter(t *testing.T) {
	t.Parallel()
	early, late := time.Unix(100, 0), time.Unix(200, 0)
	for _, test := range []struct {
		name                        string
		voterCount, continuousCount int
		restoreTimes                []time.Time
		expected                    time.Time
	}{
		{"the only voter", 1, 0, []time.Time{late}, late},
		{"one of two", 2, 0, []time.Time{late, early}, late},
		{"one of three", 3, 0, []time.Time{late, early, early}, early},
		{"one of three, another is continuous", 3, 1, []time.Time{late, early}, early},
		{"one of three, another does not answer", 3, 0, []time.Time{late, early}, late},
		{"two of three", 3, 0, []time.Time{late, late, early}, late},
		{"one of five", 5, 0, []time.Time{late, early, early, early, early}, early},
		{"two of five", 5, 0, []time.Time{late, late, early, early, early}, late},
		{"no answer", 3, 0, nil, late},
		{"continuous majority", 3, 2, []time.Time{late}, time.Time{}},
	} {
		exchange := Exchange{continuousCount: test.continuousCount, restoreTimes: test.restoreTimes}
		if actual := exchange.limitRestoreTime(late, test.voterCount); !actual.Equal(test.expected) {
			t.Errorf("%s: expected restore time %s, actual %s", test.name, test.expected, actual)
		}
	}
}

func TestEarlierRestoreTimeNeedsTheGrantsOfAMajority(t *testing.T) {
	t.Parallel()
	early, late := time.Unix(100, 0), time.Unix(200, 0)
	voters := []index.Tracker{
		{PublicKey: index.PublicKey{0}}, {PublicKey: index.PublicKey{1}}, {PublicKey: index.PublicKey{2}},
	}
	reservation := Reservation{Generation: 2}
	for thirdReservation, expected := range map[Reservation]time.Time{reservation: early, {Generation: 1}: late} {
		finished := driver{restoreTime: late, grants: make(chan grant, len(voters))}
		finished.grants <- grant{voters[0].PublicKey, reservation, late}
		finished.grants <- grant{voters[1].PublicKey, reservation, early}
		finished.grants <- grant{voters[2].PublicKey, thirdReservation, early}
		if actual := finished.confirmRestoreTime(t.Context(), reservation, early, voters); !actual.Equal(expected) {
			t.Errorf("third grant %+v: expected restore time %s, actual %s", thirdReservation, expected, actual)
		}
	}
}
