package quorum

import (
	"context"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func (c *testCluster) waitUntilConfirmed(tracker *testTracker) {
	testcheck.WaitUntil(c.t, "the tracker confirms its state", func() bool { return c.isConfirmed(tracker) })
}

func (c *testCluster) isConfirmed(tracker *testTracker) bool {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*readLeaseDuration)
	defer cancel()
	return tracker.ConfirmState(ctx)
}

func TestReadLeaseOfASilentTrackerEndsBeforeTheAcknowledgement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	origin := cluster.newOrigin()
	cluster.waitForRelease(origin.publishHead(), cluster.trackers...)
	cluster.waitUntilVoting(cluster.trackers...)
	isolated := cluster.trackers[0]
	cluster.waitUntilConfirmed(isolated)
	// The voter keeps its lease, and neither sends nor receives anything.
	isolated.stopTracker()
	origin.publishHead()
	if cluster.isConfirmed(isolated) {
		t.Errorf("expected no confirmation of generation %d", isolated.State().Version().Generation)
	}
	cluster.waitUntilConfirmed(cluster.trackers[1])
}

func TestTrackerWhoseVoteWriteHangsConfirmsOnlyTheNewHead(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	origin := cluster.newOrigin()
	cluster.waitForRelease(origin.publishHead(), cluster.trackers...)
	cluster.waitUntilVoting(cluster.trackers...)
	hung := cluster.trackers[0]
	hung.mutex.Lock()
	defer hung.mutex.Unlock()
	cluster.waitUntilConfirmed(hung)
	expected := origin.publishHead().Version()
	cluster.waitUntilConfirmed(hung)
	if actual := hung.State().Version(); actual != expected {
		t.Errorf("expected the confirmed version %+v, actual %+v", expected, actual)
	}
}

func TestCommitFailsIfAPeerSuppliesAnotherHeadOfTheReservedGeneration(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	origin := cluster.newOrigin()
	head, err := origin.reserveHead()
	testcheck.RequireNoError(t, err)
	lost := cluster.NewState(&index.Head{Generation: head.Generation, NextPieceNumber: 1000})
	testcheck.RequireNoError(t, cluster.trackers[0].MergeState(lost.Encode()))
	_, err = origin.commitHead(head)
	testcheck.RequireError(t, err, ErrConflict)
	if next := origin.publishHead().Head; next.Parent != lost.Head.Hash() || next.NextPieceNumber <= 1000 {
		t.Errorf("expected a successor of %+v, actual %+v", lost.Head.Head, next.Head)
	}
}
