package deltaplan

import (
	"path/filepath"
	"slices"
	"testing"

	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/deltabuild"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/origintest"
	"pkgswarm/internal/testing/testcheck"
)

func TestDeltasOfAWithdrawnPackageAreKnownUntilTheirOwnWithdrawalEnds(t *testing.T) {
	storage := origintest.OpenStorage(t, store.Options{})
	target, delta := origintest.HashContent("package"), origintest.HashContent("delta")
	deltaPath := deltapath.Name{Target: deltapath.Shorten(target)}.Path()
	storage.CommitGeneration(map[string]string{"a.deb": "package", deltaPath: "delta", "other": "1"})
	var roster index.Roster
	builder, err := deltabuild.NewBuilder(deltabuild.Config{Directory: t.TempDir(), ThreadCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	planner := &Planner{
		Builder: builder,
		Catalog: storage.Catalog, WithdrawnDeltasPath: filepath.Join(t.TempDir(), "withdrawn"),
		ReadRoster: func() index.Roster { return roster },
	}
	requireSaved := func(withdrawn, expected []index.Hash) {
		t.Helper()
		roster = index.Roster{}
		for _, contentHash := range withdrawn {
			roster.SetWithdrawal(contentHash, "")
		}
		testcheck.RequireNoError(t, planner.SaveWithdrawnDeltas())
		if saved, err := planner.LoadWithdrawnDeltas(); err != nil || !slices.Equal(saved[target], expected) {
			t.Fatalf("with withdrawals %v: expected deltas %v, actual %v, error %v", withdrawn, expected, saved, err)
		}
	}
	requireSaved([]index.Hash{target, delta}, []index.Hash{delta})
	storage.CommitGeneration(map[string]string{"a.deb": "", deltaPath: ""})
	storage.CommitGeneration(map[string]string{"other": "2"})
	testcheck.RequireNoError(t, storage.Catalog.PruneRetired(t.Context(), 1, nil))
	if hashes, err := planner.ListDeltasOf([]index.Hash{target}); err != nil || len(hashes) > 0 {
		t.Fatalf("expected no record past retention, actual %v, error %v", hashes, err)
	}
	requireSaved([]index.Hash{delta}, []index.Hash{delta})
	requireSaved(nil, nil)
}
