package index_test

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/testing/testcheck"
)

// rosterEditor changes the roster of a swarm as an origin does, with a clock that advances 1 s for each change.
type rosterEditor struct {
	*indextest.Swarm
	t   *testing.T
	now time.Time
}

func newRosterEditor(t *testing.T) *rosterEditor {
	swarm := indextest.NewSwarm(t, "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3")
	swarm.Roster.Sequence = 5_000_000_000
	return &rosterEditor{swarm, t, time.Unix(1_800_000_000, 0)}
}

func listNumberedHashes(first, count int) (hashes []index.Hash) {
	for number := range count {
		hashes = append(hashes, sha256.Sum256(fmt.Append(nil, first+number)))
	}
	return hashes
}

func (e *rosterEditor) editWithdrawals(added, removed []index.Hash) {
	previous := e.Roster
	e.Roster, e.now = previous.Clone(), e.now.Add(time.Second)
	for _, contentHash := range added {
		e.Roster.SetWithdrawal(contentHash, "")
	}
	for _, contentHash := range removed {
		e.Roster.RemoveWithdrawal(contentHash)
	}
	e.Roster.RecordChanges(previous, e.now)
	e.Roster.Sequence++
}

func (e *rosterEditor) countersignRoster(voterCount int) bool {
	var signatures []index.Countersignature
	for _, key := range e.TrackerKeys[:voterCount] {
		signatures = append(signatures,
			e.CountersignWithdrawals(key, e.Certificate.Serial, e.Roster.ComputeWithdrawalDigest()))
	}
	return e.AddCountersignatures(&e.Roster, e.Certificate.Serial, signatures)
}

// rotateTo continues from roster under a certificate whose serial is the time.
func (e *rosterEditor) rotateTo(roster index.Roster) {
	e.Roster, e.SigningKey, e.now = roster.Clone(), index.GenerateKey(), e.now.Add(time.Second)
	var err error
	e.Certificate, err = e.SignCertificate(e.RootPrivateKey,
		index.KeyCertificate{Serial: uint64(e.now.Unix()), SigningKey: index.DerivePublicKey(e.SigningKey)})
	testcheck.RequireNoError(e.t, err)
}

// requireMerge checks the withdrawals after both orders of arrival, and after a restart.
func (e *rosterEditor) requireMerge(earlier *index.SignedState, expected []index.Hash) index.Roster {
	e.t.Helper()
	var actual index.Roster
	for _, states := range [][]*index.SignedState{{earlier, e.NewState(nil)}, {e.NewState(nil), earlier}} {
		path := filepath.Join(e.t.TempDir(), "state")
		for _, received := range [][]*index.SignedState{states, nil} {
			holder, err := index.OpenStateHolder(e.Swarm.Swarm, path)
			testcheck.RequireNoError(e.t, err)
			for _, state := range received {
				testcheck.RequireNoError(e.t, holder.Receive(state.Encode()))
			}
			holder.Close()
			actual = holder.Roster()
			isMissing := func(contentHash index.Hash) bool { return !actual.IsWithdrawn(contentHash) }
			if len(actual.Withdrawn) != len(expected) || slices.ContainsFunc(expected, isMissing) {
				e.t.Fatalf("expected %d withdrawals %.200v, actual %d", len(expected), fmt.Sprint(expected),
					len(actual.Withdrawn))
			}
		}
	}
	return actual
}

func TestOnlyCountersignedWithdrawalsOutliveTheirCertificate(t *testing.T) {
	e, hashes := newRosterEditor(t), listNumberedHashes(0, 4)
	e.editWithdrawals(hashes[:1], nil)
	backup := e.Roster
	e.editWithdrawals(hashes[1:3], nil)
	if e.countersignRoster(1) || !e.countersignRoster(2) || !e.IsCountersigned(e.Roster) {
		t.Fatal("expected a confirmation by 2 of 3 voters, and none by 1")
	}
	// Without a majority, the key undoes two withdrawals, adds one, and replaces a server.
	e.editWithdrawals(hashes[3:], []index.Hash{hashes[0], hashes[2]})
	e.Roster.OriginURL = "http://thief.example"
	if e.IsCountersigned(e.Roster) {
		t.Fatal("expected that a later withdrawal is not countersigned")
	}
	revoked := e.NewState(nil)
	e.rotateTo(backup)
	merged := e.requireMerge(revoked, hashes[:2])
	if merged.OriginURL != backup.OriginURL {
		t.Errorf("expected origin %s, actual %s", backup.OriginURL, merged.OriginURL)
	}

	e.Roster = merged
	e.editWithdrawals(nil, hashes[1:2])
	e.requireMerge(revoked, hashes[:1])
	// The undo stays in effect after its time is dropped.
	later := listNumberedHashes(100, 600)
	e.editWithdrawals(later, nil)
	e.requireMerge(revoked, append(later, hashes[0]))

	e.rotateTo(backup)
	e.Roster.MinCountersignedSerial = e.Certificate.Serial
	e.requireMerge(revoked, hashes[:1])
}

func TestCountersignaturesOfAThiefsVotersAreIgnored(t *testing.T) {
	e, thief := newRosterEditor(t), newRosterEditor(t)
	backup := e.Roster
	e.Roster.Trackers, e.TrackerKeys = thief.Roster.Trackers, thief.TrackerKeys
	e.editWithdrawals(listNumberedHashes(0, 1), nil)
	if !e.countersignRoster(3) {
		t.Fatal("expected a confirmation by the roster's own voters")
	}
	revoked := e.NewState(nil)
	e.rotateTo(backup)
	e.requireMerge(revoked, nil)
}

func TestUndoBeforeARotationStaysInEffect(t *testing.T) {
	e, hashes := newRosterEditor(t), listNumberedHashes(0, 1)
	e.editWithdrawals(hashes, nil)
	e.countersignRoster(3)
	revoked := e.NewState(nil)
	e.editWithdrawals(nil, hashes)
	e.rotateTo(e.Roster)
	e.requireMerge(revoked, nil)
}

func TestMergeKeepsAMissedWithdrawalAndAnUndoAfterAnyNumberOfChanges(t *testing.T) {
	e, hashes := newRosterEditor(t), listNumberedHashes(0, 2)
	e.editWithdrawals(hashes[:1], nil)
	backup := e.Roster
	e.editWithdrawals(hashes[1:], nil)
	lost := e.NewState(nil)

	e.Roster = backup
	restartTime := e.now.Add(time.Millisecond)
	e.editWithdrawals(nil, hashes[:1])
	for number := range 600 {
		e.editWithdrawals(listNumberedHashes(100+number, 1), nil)
		e.editWithdrawals(nil, listNumberedHashes(100+number, 1))
		e.Roster.JoinAncestrySince(restartTime)
	}
	e.requireMerge(lost, hashes[1:])
}

// mergeAfterManyProcesses reports whether a missed withdrawal survives removalCount undone ones and 512 others.
func mergeAfterManyProcesses(t *testing.T, removalCount int) (isWithdrawn bool) {
	t.Helper()
	e, hashes := newRosterEditor(t), listNumberedHashes(0, 2)
	e.editWithdrawals(hashes[:1], nil)
	backup := e.Roster
	e.editWithdrawals(hashes[1:], nil)
	lost := e.NewState(nil)

	// Without JoinAncestrySince, each change has the range of another process.
	e.Roster = backup
	e.editWithdrawals(nil, hashes[:1])
	for number := range removalCount - 1 {
		e.editWithdrawals(listNumberedHashes(100+number, 1), nil)
		e.editWithdrawals(nil, listNumberedHashes(100+number, 1))
	}
	e.editWithdrawals(listNumberedHashes(1000, 512), nil)
	holder := index.NewStateHolder(e.Swarm.Swarm)
	testcheck.RequireNoError(t, holder.Merge(e.NewState(nil)))
	testcheck.RequireNoError(t, holder.Merge(lost))
	if holder.Roster().IsWithdrawn(hashes[0]) {
		t.Error("the merge has restored an undone withdrawal")
	}
	return holder.Roster().IsWithdrawn(hashes[1])
}

func TestMergeKeepsAMissedWithdrawalAfterManyProcessesOfTheOrigin(t *testing.T) {
	for _, removalCount := range []int{17, 256} {
		if !mergeAfterManyProcesses(t, removalCount) {
			t.Errorf("after %d removals, the merge lacks the missed withdrawal", removalCount)
		}
	}
}

func TestMergeKeepsAMissedWithdrawalAfterManyRemovals(t *testing.T) {
	testcheck.ExpectKnownIssue(t, mergeAfterManyProcesses(t, 257), "the merge lacks the missed withdrawal")
}

func TestFullRosterIsValidWithoutCountersignatures(t *testing.T) {
	e := newRosterEditor(t)
	e.editWithdrawals(listNumberedHashes(0, index.MaxWithdrawnCount), nil)
	if !e.countersignRoster(3) {
		t.Fatalf("expected space for countersignatures beside %d withdrawals", index.MaxWithdrawnCount)
	}
	for number := index.MaxWithdrawnCount; e.IsCountersigned(e.NewState(nil).Roster.Roster); number++ {
		e.editWithdrawals(listNumberedHashes(number, 1), nil)
		e.countersignRoster(3)
	}
	testcheck.RequireNoError(t, e.Roster.Validate())
}
