package quorum

import (
	"context"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func TestVoterThatCaughtUpAloneCatchesUpAgainInALargerRoster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	cluster.newOrigin().publishHead()
	cluster.startTrackers(cluster.addTracker(true), cluster.addTracker(true))
	origin := cluster.newOrigin()
	testcheck.RequireNoError(t, origin.AnnounceState(t.Context(), cluster.NewState(nil)))
	cluster.waitUntilVoting(cluster.trackers...)
	first, holder, lagging := cluster.trackers[0], cluster.trackers[1], cluster.trackers[2]
	lagging.stopTracker()
	state := origin.publishHead()
	origin.Close()

	holder.stopTracker()
	cluster.eraseTrackers(first)
	// The swarm file lists only the first voter.
	cluster.startTrackers(first)
	cluster.waitUntilVoting(first)
	cluster.startTrackers(lagging)
	testcheck.WaitUntil(t, "the first voter stops voting", func() bool { return first.Status().CatchingUp })
	cluster.startTrackers(holder)
	cluster.waitUntilVoting(cluster.trackers...)
	if actual := first.Status().AcceptedGeneration; actual != state.Head.Generation {
		t.Errorf("expected accepted generation %d, actual %d", state.Head.Generation, actual)
	}
}

func TestReplacedOnlyVoterIsToldAndConfirmsNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	origin, replaced := cluster.newOrigin(), cluster.trackers[0]
	origin.publishHead()
	cluster.waitUntilConfirmed(replaced)
	cluster.Roster.Trackers = nil
	cluster.addTracker(true)
	origin.MergeState(cluster.NewState(nil))
	origin.NotifyRemovedTrackers(t.Context(), time.Minute)
	if cluster.isConfirmed(replaced) {
		t.Error("expected no confirmation from the replaced voter")
	}
	testcheck.WaitUntil(t, "the replaced voter stops voting", func() bool { return !replaced.Status().Voting })
}

func TestFencedCommitIsNeverReleased(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	cluster.waitUntilVoting(cluster.trackers...)
	origin := cluster.newOrigin()
	acknowledged := origin.publishHead()
	head, err := origin.reserveHead()
	testcheck.RequireNoError(t, err)
	// Only one voter accepts the head before it stops.
	holder, content := cluster.trackers[0], payload{state: cluster.NewState(&head)}
	holder.stopTracker()
	_, err = holder.updateAcceptor(content, func(next *acceptor) {
		next.handleRequest(request{kind: acceptRequest, proposal: content.describeProposal(head.Generation)})
	})
	testcheck.RequireNoError(t, err)

	_, err = origin.RecoverAndFence(t.Context())
	testcheck.RequireNoError(t, err)
	cluster.startTrackers(holder)
	cluster.waitUntilVoting(holder)
	cluster.trackers[1].stopTracker()
	cluster.newOrigin().requireRecovery(acknowledged)
}

func TestRepeatedCommitReplacesACorruptIndexObject(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	origin := cluster.newOrigin()
	state := origin.publishHead()
	recovery, err := origin.RecoverAndFence(t.Context())
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.Truncate(cluster.trackers[0].objects.formatPath(recovery.Objects[0]), 1))
	testcheck.RequireNoError(t, origin.RepeatCommit(t.Context(), recovery, func(index.Blob) (io.ReadCloser, error) {
		return io.NopCloser(strings.NewReader(formatIndexContent(state.Head.Generation))), nil
	}))
	cluster.newOrigin().requireRecovery(state)
}

// slowConn reads about 40 kB/s.
type slowConn struct{ net.Conn }

func (c slowConn) Read(buffer []byte) (int, error) {
	time.Sleep(25 * time.Millisecond)
	return c.Conn.Read(buffer[:min(len(buffer), 1000)])
}

func TestLargeStateMayArriveAfterTheDeadline(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	origin := cluster.newOrigin()
	cluster.Roster.Sequence++
	for hashIndex := range 3500 {
		contentHash := index.Hash{byte(hashIndex >> 8), byte(hashIndex), 1}
		cluster.Roster.Withdrawn = append(cluster.Roster.Withdrawn, contentHash)
	}
	testcheck.RequireNoError(t, cluster.trackers[0].MergeState(cluster.NewState(nil).Encode()))
	dialTracker := origin.client.dialTracker
	origin.client.dialTracker = func(ctx context.Context, tracker index.Tracker) (net.Conn, error) {
		conn, err := dialTracker(ctx, tracker)
		return slowConn{conn}, err
	}
	_, err := origin.client.exchangeStates(t.Context(), cluster.Roster.Trackers[0], time.Now().Add(2*time.Second))
	testcheck.RequireNoError(t, err)
}
