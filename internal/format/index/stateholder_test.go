package index_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/testing/testcheck"
)

func openHolder(t *testing.T, swarm *indextest.Swarm, path string, expectedGeneration uint64) *index.StateHolder {
	t.Helper()
	holder, err := index.OpenStateHolder(swarm.Swarm, path)
	if err != nil {
		t.Fatal(err)
	}
	if generation := holder.StateVersion().Generation; generation != expectedGeneration {
		t.Fatalf("expected generation %d, actual %d", expectedGeneration, generation)
	}
	return holder
}

func TestHolderKeepsNewestStateAndNotifies(t *testing.T) {
	const lastGeneration = 20
	swarm, path := indextest.NewSwarm(t), filepath.Join(t.TempDir(), "state")
	holder := openHolder(t, swarm, path, 0)
	initialVersion := holder.Version()
	var senders sync.WaitGroup
	for generation := range uint64(lastGeneration) {
		encoded := swarm.NewStateAt(generation + 1).Encode()
		senders.Go(func() {
			if err := holder.Receive(encoded); err != nil {
				t.Error(err)
			}
		})
	}
	state, replaced := holder.Watch()
	for ; state.Version().Generation < lastGeneration; state, replaced = holder.Watch() {
		<-replaced
	}
	senders.Wait()
	holder = openHolder(t, swarm, path, lastGeneration)
	if holder.EncodeNewer(initialVersion) == nil || holder.EncodeNewer(holder.Version()) != nil {
		t.Error("expected an update for the initial version only")
	}
}

func TestHolderRepeatsFailedWriteAndIgnoresCorruptFile(t *testing.T) {
	swarm, path := indextest.NewSwarm(t), filepath.Join(t.TempDir(), "missing", "state")
	holder, encoded := openHolder(t, swarm, path, 0), swarm.NewStateAt(3).Encode()
	if err := holder.Receive(encoded); !errors.Is(err, index.ErrStateNotSaved) || holder.State() == nil {
		t.Fatalf("expected %v and an adopted state, actual %v and %v", index.ErrStateNotSaved, err, holder.State())
	}
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), holder.Receive(encoded)); err != nil {
		t.Fatal(err)
	}
	openHolder(t, swarm, path, 3)
	if err := os.Truncate(path, 100); err != nil {
		t.Fatal(err)
	}
	if originURL := openHolder(t, swarm, path, 0).Roster().OriginURL; originURL != swarm.Roster.OriginURL {
		t.Errorf("expected origin %s, actual %s", swarm.Roster.OriginURL, originURL)
	}
}

func signWithdrawal(swarm *indextest.Swarm, base index.Roster, sequence uint64, contentHash index.Hash) []byte {
	swarm.Roster = base.Clone()
	swarm.Roster.Sequence = sequence
	swarm.Roster.SetWithdrawal(contentHash, "")
	swarm.Roster.RecordChanges(base, time.Now())
	return swarm.NewState(nil).Encode()
}

func TestHolderKeepsAWithdrawalThatTheNewestRosterMissed(t *testing.T) {
	for _, secondSequence := range []uint64{4, 5, 6} {
		swarm, path := indextest.NewSwarm(t), filepath.Join(t.TempDir(), "state")
		holder, base := openHolder(t, swarm, path, 0), swarm.Roster
		testcheck.RequireNoError(t, holder.Receive(signWithdrawal(swarm, base, 5, index.Hash{1})))
		testcheck.RequireNoError(t, holder.Receive(signWithdrawal(swarm, base, secondSequence, index.Hash{2})))
		holder = openHolder(t, swarm, path, 0)
		if withdrawn := holder.Roster().Withdrawn; len(withdrawn) != 2 || len(holder.EncodeUnmerged()) != 1 {
			t.Fatalf("sequence %d: expected 2 withdrawals and 1 unmerged roster, actual %v", secondSequence, withdrawn)
		}
		testcheck.RequireNoError(t, holder.Receive(signWithdrawal(swarm, holder.Roster(), 7, index.Hash{3})))
		if unmerged := openHolder(t, swarm, path, 0).EncodeUnmerged(); len(unmerged) > 0 {
			t.Errorf("sequence %d: expected no unmerged roster, actual %d", secondSequence, len(unmerged))
		}
	}
}

func TestHolderRefusesASecondHeadOfOneGenerationUntilTheKeyIsRotated(t *testing.T) {
	swarm := indextest.NewSwarm(t)
	holder := index.NewStateHolder(swarm.Swarm)
	testcheck.RequireNoError(t, holder.Merge(swarm.NewState(&index.Head{Generation: 7, NextPieceNumber: 10})))
	second := &index.Head{Generation: 7, NextPieceNumber: 11}
	testcheck.RequireError(t, holder.Receive(swarm.NewState(second).Encode()), index.ErrConflictingHead)
	if head := holder.State().Head; head.NextPieceNumber != 10 || holder.ConflictingGeneration() != 7 {
		t.Errorf("expected the first head and conflict 7, actual %+v and %d", head.Head, holder.ConflictingGeneration())
	}
	swarm.RotateKey()
	testcheck.RequireNoError(t, holder.Merge(swarm.NewState(second)))
	if generation := holder.ConflictingGeneration(); generation != 0 {
		t.Errorf("expected no conflict under the new key, actual generation %d", generation)
	}
}

func TestHolderSavesAgainWithoutAnotherState(t *testing.T) {
	swarm, path := indextest.NewSwarm(t), filepath.Join(t.TempDir(), "missing", "state")
	holder := openHolder(t, swarm, path, 0)
	defer holder.Close()
	testcheck.RequireError(t, holder.Merge(swarm.NewStateAt(3)), index.ErrStateNotSaved)
	testcheck.RequireNoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	testcheck.WaitUntil(t, "the state is saved", func() bool {
		_, err := os.Stat(path)
		return err == nil
	})
}

func TestRedundantHolderKeepsWithdrawalsIfEitherFileIsDamaged(t *testing.T) {
	swarm, path := indextest.NewSwarm(t), filepath.Join(t.TempDir(), "state")
	for roundIndex, damagedPath := range []string{path, path + "-copy", path, path} {
		holder, err := index.OpenRedundantStateHolder(swarm.Swarm, path)
		testcheck.RequireNoError(t, err)
		if withdrawn := holder.Roster().Withdrawn; len(withdrawn) != roundIndex {
			t.Fatalf("expected %d withdrawals, actual %v", roundIndex, withdrawn)
		}
		testcheck.RequireNoError(t,
			holder.Receive(signWithdrawal(swarm, holder.Roster(), uint64(5+roundIndex), index.Hash{byte(roundIndex)})))
		holder.Close()
		testcheck.RequireNoError(t, os.Truncate(damagedPath, 100))
	}
}

func TestRedundantHolderKeepsAnUnmergedWithdrawalInItsCopy(t *testing.T) {
	swarm, path := indextest.NewSwarm(t), filepath.Join(t.TempDir(), "state")
	holder, err := index.OpenRedundantStateHolder(swarm.Swarm, path)
	testcheck.RequireNoError(t, err)
	base := swarm.Roster
	testcheck.RequireNoError(t, holder.Receive(signWithdrawal(swarm, base, 5, index.Hash{1})))
	testcheck.RequireNoError(t, holder.Receive(signWithdrawal(swarm, base, 6, index.Hash{2})))
	holder.Close()
	testcheck.RequireNoError(t, errors.Join(os.Remove(path), os.Remove(path+"-unmerged")))
	holder, err = index.OpenRedundantStateHolder(swarm.Swarm, path)
	testcheck.RequireNoError(t, err)
	if withdrawn := holder.Roster().Withdrawn; len(withdrawn) != 2 {
		t.Errorf("expected 2 withdrawals, actual %v", withdrawn)
	}
}
