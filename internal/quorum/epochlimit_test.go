package quorum

import (
	"errors"
	"math"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func TestVotesBeyondTheEpochDoNotBlockTheNextEpoch(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	cluster.waitUntilVoting(cluster.trackers...)
	head := cluster.newOrigin().publishHead().Head.Head
	faulty := cluster.trackers[0]
	testcheck.WaitUntil(t, "the voter has accepted", func() bool { return faulty.Status().AcceptedGeneration > 0 })
	_, err := faulty.updateAcceptor(payload{}, func(next *acceptor) {
		next.reserved = highWaterMark{math.MaxUint64, math.MaxUint64}
	})
	testcheck.RequireNoError(t, err)
	// The catch-ups copy the votes of the faulty voter, and then clamp its own.
	for _, trackerIndex := range []int{1, 2, 0} {
		tracker := cluster.trackers[trackerIndex]
		tracker.stopTracker()
		cluster.startTrackers(tracker)
		cluster.waitUntilVoting(tracker)
	}
	if _, err := cluster.newOrigin().reserveHead(); !errors.Is(err, ErrEpochExhausted) {
		t.Fatalf("reservation in the same epoch: expected %q, actual %v", ErrEpochExhausted, err)
	}

	cluster.SigningKey = index.GenerateKey()
	cluster.Certificate, err = cluster.SignCertificate(cluster.RootPrivateKey,
		index.KeyCertificate{Serial: 2, Epoch: 1, SigningKey: index.DerivePublicKey(cluster.SigningKey)})
	testcheck.RequireNoError(t, err)
	origin := cluster.newOrigin()
	origin.MergeState(cluster.NewState(&head))
	if expected, actual := index.Epoch(1).FirstGeneration(), origin.publishHead().Head.Generation; actual != expected {
		t.Errorf("generation after the rotation: expected %d, actual %d", expected, actual)
	}
}

func TestVoterRefusesProposalWithBallotBeyondTheEpoch(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	origin := cluster.newOrigin()
	content := payload{state: origin.publishHead()}
	sent := request{kind: acceptRequest, proposal: content.describeProposal(index.Epoch(1).FirstGeneration())}
	err := origin.client.useStream(t.Context(), t.Context(), cluster.Roster.Trackers[0], func(active *stream) error {
		_, _, err := origin.client.requestVote(active, sent, content, nil)
		return err
	})
	if reserved := cluster.trackers[0].Status().ReservedGeneration; err == nil || reserved != 1 {
		t.Errorf("expected an error and reserved generation 1, actual %v and %d", err, reserved)
	}
}
