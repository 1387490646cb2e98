package quorum

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/testing/testcheck"
)

func TestFaultFreePublishesHaveConsecutiveNumbers(t *testing.T) {
	for voterCount := 1; voterCount <= MaxVoterCount; voterCount++ {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			cluster := startCluster(t, voterCount)
			origin := cluster.newOrigin()
			var state *index.SignedState
			for generation := uint64(1); generation <= 5; generation++ {
				state = origin.publishHead()
				expected := highWaterMark{generation, 1 + generation*testPieceCount}
				if describeRelease(state) != expected {
					t.Fatalf("expected numbers %v, actual %v", expected, describeRelease(state))
				}
			}
			cluster.waitForRelease(state, cluster.trackers...)
			cluster.newOrigin().requireRecovery(state)
			for _, tracker := range cluster.trackers {
				testcheck.WaitUntil(t, "old index objects are removed", func() bool {
					entries, err := os.ReadDir(tracker.objects.path)
					return err == nil && len(entries) <= 1
				})
			}
		})
	}
}

func TestGenesisNeedsEveryVoter(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.eraseTrackers(cluster.trackers...)
	cluster.startTrackers(cluster.trackers[:2]...)
	cluster.newOrigin().requireNoMajority(errCatchingUp.Error())
	if status := cluster.trackers[0].Status(); !status.CatchingUp {
		t.Errorf("expected CatchingUp, actual %+v", status)
	}
	cluster.startTrackers(cluster.trackers[2])
	cluster.waitForRelease(cluster.newOrigin().publishHead(), cluster.trackers...)
}

func TestPublishNeedsOnlyAMajority(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.waitUntilVoting(cluster.trackers...)
	cluster.pauseTracker(cluster.trackers[0])
	origin := cluster.newOrigin()
	for range 2 * maxStreamsPerTracker {
		origin.requireRecovery(origin.publishHead())
	}
}

func TestMinorityRefusesPublishButAcceptsRoster(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.waitUntilVoting(cluster.trackers...)
	cluster.trackers[0].stopTracker()
	cluster.trackers[1].stopTracker()
	cluster.newOrigin().requireNoMajority(cluster.trackers[1].address)

	cluster.Roster.Sequence++
	cluster.Roster.RolloutPercent = 0
	origin := cluster.newOrigin()
	testcheck.RequireNoError(t, origin.AnnounceState(t.Context(), cluster.NewState(nil)))
	origin.Close()
	cluster.startTrackers(cluster.trackers[:2]...)
	cluster.waitForRelease(cluster.NewState(nil), cluster.trackers...)
}

func TestVotersReleaseTheCommitOfACrashedOrigin(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.waitUntilVoting(cluster.trackers...)
	origin := cluster.newOrigin()
	state, err := origin.commitNextHead()
	testcheck.RequireNoError(t, err)
	// An abandoned reservation prevents the voters from repeating the commit under its own ballot.
	_, err = origin.Reserve(t.Context(), state.Head.Generation, testPieceCount)
	testcheck.RequireNoError(t, err)
	origin.Close()
	cluster.trackers[0].stopTracker()
	cluster.waitForRelease(state, cluster.trackers[1:]...)
	cluster.newOrigin().requireRecovery(state)
}

func TestAbandonedReservationLeavesAGapAndCannotCommit(t *testing.T) {
	cluster := startCluster(t, 3)
	staleOrigin := cluster.newOrigin()
	staleHead, err := staleOrigin.reserveHead()
	testcheck.RequireNoError(t, err)
	state := cluster.newOrigin().publishHead()
	if expected := (highWaterMark{2, 1 + 2*testPieceCount}); describeRelease(state) != expected {
		t.Errorf("expected numbers %v, actual %v", expected, describeRelease(state))
	}
	if _, err := staleOrigin.commitHead(staleHead); !errors.Is(err, ErrConflict) {
		t.Errorf("commit of a superseded reservation: expected %v, actual %v", ErrConflict, err)
	}
	if _, err := staleOrigin.Reserve(t.Context(), 0, 1); !errors.Is(err, ErrConflict) {
		t.Errorf("reservation on an old parent: expected %v, actual %v", ErrConflict, err)
	}
	if _, err := staleOrigin.commitHead(index.Head{Generation: 9, NextPieceNumber: 99}); err == nil {
		t.Error("commit without a reservation succeeded")
	}
	staleOrigin.requireRecovery(state)
}

func TestFetchOfAReplacedIndexIsAConflict(t *testing.T) {
	cluster := startCluster(t, 1)
	origin, slowOrigin := cluster.newOrigin(), cluster.newOrigin()
	origin.publishHead()
	recovery, err := slowOrigin.Recover(t.Context())
	testcheck.RequireNoError(t, err)
	origin.publishHead()
	testcheck.WaitUntil(t, "the old index is removed", func() bool {
		return !cluster.trackers[0].objects.hasObject(recovery.Objects[0])
	})
	if err := slowOrigin.FetchObject(t.Context(), recovery.Objects[0], io.Discard); !errors.Is(err, ErrConflict) {
		t.Errorf("expected %v, actual %v", ErrConflict, err)
	}
}

func TestCommitRefusesAnIndexThatDiffersFromItsHash(t *testing.T) {
	cluster := startCluster(t, 1)
	origin := cluster.newOrigin()
	previous := origin.publishHead()
	head, err := origin.reserveHead()
	testcheck.RequireNoError(t, err)
	origin.config.MajorityTimeout = failureTimeout
	_, err = origin.Commit(t.Context(), cluster.NewState(&head).Head, []index.Blob{{Size: 7}},
		func(index.Blob) (io.ReadCloser, error) {
			return io.NopCloser(strings.NewReader("corrupt")), nil
		})
	if !errors.Is(err, index.ErrHashMismatch) {
		t.Errorf("expected %v, actual %v", index.ErrHashMismatch, err)
	}
	cluster.newOrigin().requireRecovery(previous)
}

func TestVoterWithDamagedDiskCatchesUpBeforeVoting(t *testing.T) {
	for name, damageDisk := range map[string]func(directory, backupDirectory string) error{
		"empty": func(directory, _ string) error { return os.RemoveAll(directory) },
		"restored": func(directory, backupDirectory string) error {
			return errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(backupDirectory)))
		},
		"truncated votes": func(directory, _ string) error {
			return os.Truncate(filepath.Join(directory, voteFileName), 50)
		},
		"truncated index": func(directory, _ string) error {
			paths, err := filepath.Glob(filepath.Join(directory, objectDirectoryName, "*"))
			return errors.Join(err, os.Truncate(paths[0], 50))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 3)
			cluster.waitUntilVoting(cluster.trackers...)
			damaged, holder, lagging := cluster.trackers[0], cluster.trackers[1], cluster.trackers[2]
			backupDirectory := t.TempDir()
			testcheck.RequireNoError(t, os.CopyFS(backupDirectory, os.DirFS(damaged.config.Directory)))
			lagging.stopTracker()
			origin := cluster.newOrigin()
			state := origin.publishHead()
			origin.Close()

			damaged.stopTracker()
			holder.stopTracker()
			testcheck.RequireNoError(t, damageDisk(damaged.config.Directory, backupDirectory))
			cluster.startTrackers(damaged, lagging)
			cluster.newOrigin().requireNoMajority(errCatchingUp.Error())

			cluster.startTrackers(holder)
			cluster.waitUntilVoting(cluster.trackers...)
			holder.stopTracker()
			cluster.newOrigin().requireRecovery(state)
			if _, content := damaged.readAcceptor(); !damaged.objects.hasObject(content.objects[0]) {
				t.Error("the catch-up did not restore the index")
			}
		})
	}
}

func TestOriginContinuesAfterEveryTrackerLostItsDisk(t *testing.T) {
	cluster := startCluster(t, 3)
	origin := cluster.newOrigin()
	previous := origin.publishHead()
	origin.Close()
	cluster.eraseTrackers(cluster.trackers...)
	cluster.startTrackers(cluster.trackers...)
	origin = cluster.newOrigin()
	origin.states.mergeState(previous)
	if recovery, err := origin.Recover(t.Context()); err != nil || recovery.IsReplicated {
		t.Fatalf("expected an unreplicated head, actual %+v and error %v", recovery, err)
	}
	head := origin.publishHead().Head
	if head.Parent != previous.Head.Hash() || head.Generation != 2 || head.NextPieceNumber != 1+2*testPieceCount {
		t.Errorf("head %+v does not continue %+v", head.Head, previous.Head.Head)
	}
}

func TestReplacementVoterTakesOverTheIndex(t *testing.T) {
	cluster := startCluster(t, 3)
	state := cluster.newOrigin().publishHead()
	cluster.waitUntilVoting(cluster.trackers...)
	cluster.eraseTrackers(cluster.trackers[0])
	// The restarted voter cannot catch up until the lost one is replaced.
	cluster.trackers[1].stopTracker()
	cluster.Roster.Trackers = cluster.Roster.Trackers[1:]
	replacement := cluster.addTracker(true)
	cluster.startTrackers(cluster.trackers[1], replacement)
	testcheck.RequireNoError(t, cluster.newOrigin().AnnounceState(t.Context(), cluster.NewState(nil)))

	cluster.waitUntilVoting(cluster.trackers[1:]...)
	cluster.trackers[2].stopTracker()
	origin := cluster.newOrigin()
	origin.requireRecovery(state)
	cluster.waitForRelease(origin.publishHead(), cluster.trackers[1], replacement)
}

func TestOriginWithOldRosterCannotUseAReplacedVoter(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.waitUntilVoting(cluster.trackers...)
	staleOrigin := cluster.newOrigin()
	cluster.Roster.Trackers = cluster.Roster.Trackers[1:]
	replacement := cluster.addTracker(true)
	cluster.trackers[2].stopTracker()
	testcheck.RequireNoError(t, cluster.trackers[1].MergeState(cluster.NewState(nil).Encode()))
	staleOrigin.requireNoMajority(replacement.address)
}

func TestOneVoterGrowsToThree(t *testing.T) {
	cluster := startCluster(t, 1)
	state := cluster.newOrigin().publishHead()
	cluster.startTrackers(cluster.addTracker(true), cluster.addTracker(true))
	testcheck.RequireNoError(t, cluster.newOrigin().AnnounceState(t.Context(), cluster.NewState(nil)))
	cluster.waitUntilVoting(cluster.trackers...)
	cluster.eraseTrackers(cluster.trackers[0])
	cluster.newOrigin().requireRecovery(state)
}

func TestNonVotingTrackerFollowsReleases(t *testing.T) {
	cluster := startCluster(t, 1)
	follower := cluster.addTracker(false)
	var releasedGeneration atomic.Uint64
	follower.config.OnRelease = func(state *index.SignedState) { releasedGeneration.Store(state.Version().Generation) }
	origin := cluster.newOrigin()
	origin.publishHead()
	origin.Close()
	cluster.startTrackers(follower)
	testcheck.WaitUntil(t, "the follower reports the missed generation", func() bool {
		return releasedGeneration.Load() == 1
	})
	cluster.newOrigin().publishHead()
	testcheck.WaitUntil(t, "the follower reports the next generation", func() bool {
		return releasedGeneration.Load() == 2
	})
	if status := follower.Status(); status != (VoterStatus{}) {
		t.Errorf("expected no votes, actual %+v", status)
	}
}

func TestKeyRotationKeepsTheHeadAndRevokesTheOldKey(t *testing.T) {
	cluster := startCluster(t, 3)
	revokedOrigin := cluster.newOrigin()
	state := revokedOrigin.publishHead()
	for range 2 {
		cluster.RotateKey()
		cluster.newOrigin().requireRecovery(state)
		cluster.waitForRelease(cluster.NewState(&state.Head.Head), cluster.trackers...)
	}
	revokedOrigin.Close()
	revokedProposer, err := NewProposer(revokedOrigin.config)
	testcheck.RequireNoError(t, err)
	defer revokedProposer.Close()
	testOrigin{revokedProposer, t}.requireNoMajority("neither the certified signing key")
	if head := cluster.newOrigin().publishHead().Head; head.Parent != state.Head.Hash() {
		t.Errorf("expected parent %s, actual %s", state.Head.Hash(), head.Parent)
	}
}

func TestOnlyCertifiedAndVotingKeysMayPropose(t *testing.T) {
	cluster := startCluster(t, 1)
	for _, key := range [][]byte{index.GenerateKey(), cluster.addTracker(false).config.Key} {
		proposer, err := NewProposer(ProposerConfig{
			Swarm: &cluster.initialSwarm, Key: key, State: cluster.NewState(nil),
		})
		testcheck.RequireNoError(t, err)
		t.Cleanup(proposer.Close)
		testOrigin{proposer, t}.requireNoMajority("neither the certified signing key")
	}
}

func TestVoterRefusesTheDirectoryOfAnotherSwarm(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.waitUntilVoting(cluster.trackers...)
	cluster.trackers[0].stopTracker()
	config := cluster.trackers[0].config
	config.Swarm = indextest.NewSwarm(t).Swarm
	if _, err := OpenVoter(config); err == nil || !strings.Contains(err.Error(), "belongs to swarm") {
		t.Errorf("expected a swarm mismatch, actual %v", err)
	}
}

func TestTwoOriginsNeverForkWhileVotersLoseDisks(t *testing.T) {
	const publishCount = 15
	cluster := startCluster(t, 3)
	committed := make(chan index.Head, 2*publishCount)
	var origins sync.WaitGroup
	for _, origin := range []testOrigin{cluster.newOrigin(), cluster.newOrigin()} {
		origins.Go(func() {
			for successCount := 0; successCount < publishCount; {
				state, err := origin.commitNextHead()
				if err == nil {
					committed <- state.Head.Head
					successCount++
				} else if !errors.Is(err, ErrConflict) {
					t.Error(err)
					return
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 1))
	for len(committed) < cap(committed) && !t.Failed() {
		cluster.waitUntilVoting(cluster.trackers...)
		tracker, commitCount := cluster.trackers[random.IntN(3)], len(committed)
		cluster.eraseTrackers(tracker)
		cluster.startTrackers(tracker)
		testcheck.WaitUntil(t, "another head is committed", func() bool {
			return len(committed) >= min(commitCount+1, cap(committed)) || t.Failed()
		})
	}
	origins.Wait()

	var heads []index.Head
	for len(committed) > 0 {
		heads = append(heads, <-committed)
	}
	slices.SortFunc(heads, func(a, b index.Head) int { return cmp.Compare(a.Generation, b.Generation) })
	hasChild := make(map[index.Hash]bool)
	previous := index.Head{NextPieceNumber: 1}
	for _, head := range heads {
		if head.Generation == previous.Generation || head.NextPieceNumber < previous.NextPieceNumber+testPieceCount ||
			hasChild[head.Parent] {
			t.Fatalf("head %+v reuses a number or a parent; the previous head is %+v", head, previous)
		}
		hasChild[head.Parent], previous = true, head
	}
	cluster.newOrigin().requireRecovery(cluster.NewState(&previous))
}

func TestCheckVoterChange(t *testing.T) {
	// Each letter is the key of a tracker. A lowercase letter votes.
	parseTrackers := func(letters string) (trackers []index.Tracker) {
		for _, letter := range []byte(letters) {
			trackers = append(trackers, index.Tracker{PublicKey: index.PublicKey{letter | 0x20}, Voting: letter >= 'a'})
		}
		return trackers
	}
	for change, expectedValid := range map[string]bool{
		"abc cbaX": true, "abc abd": true, "abcD Abcd": true, "a b": true, "a abc": true, "abc abcde": true,
		"abcde abcfg": true, "ab ac": true, "ab a": true, "abcd abc": true,
		"ab c": false, "abcd abe": false, "abcd ab": false,
		"abc ade": false, "abcde abfgh": false, "abcde abc": false, "abc abC": false,
		"abc abdef": false, "a A": false,
		"abcde abcdefg": false,
	} {
		current, next, _ := strings.Cut(change, " ")
		if err := CheckVoterChange(parseTrackers(current), parseTrackers(next)); (err == nil) != expectedValid {
			t.Errorf("%s to %s: expected valid %t, actual error %v", current, next, expectedValid, err)
		}
	}
}

func BenchmarkPublish(b *testing.B) {
	for _, counts := range [][2]int{{1, 0}, {3, 0}, {3, 1}, {5, 0}, {5, 2}} {
		b.Run(fmt.Sprintf("voters=%d/paused=%d", counts[0], counts[1]), func(b *testing.B) {
			cluster := startCluster(b, counts[0])
			cluster.waitUntilVoting(cluster.trackers...)
			for _, tracker := range cluster.trackers[:counts[1]] {
				cluster.pauseTracker(tracker)
			}
			origin := cluster.newOrigin()
			for b.Loop() {
				origin.publishHead()
			}
		})
	}
}
