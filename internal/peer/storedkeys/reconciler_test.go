package storedkeys

import (
	"slices"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

func TestContentOfAForkIsOfferedOnlyUnderItsNewNumber(t *testing.T) {
	for _, isFirstPass := range []bool{true, false} {
		checkFork(t, isFirstPass)
	}
}

func checkFork(t *testing.T, isFirstPass bool) {
	lost, current, blobs := peertest.NewArchive(t), peertest.NewArchive(t), peertest.OpenStore(t, store.Options{})
	lost.Publish(map[string]string{"a": "unchanged", "b": "renumbered"})
	lost.StoreFiles(blobs)
	current.Publish(map[string]string{"a": "unchanged"})
	var offered, forgotten []index.Blob
	reconciler := Reconciler{
		Catalog: current.Catalog.Reader, Store: blobs, Newest: func() catalog.Reader { return current.Catalog.Reader },
		CountRebuilds:      func() uint64 { return 0 },
		IsReplicatedObject: func(index.Hash) bool { return false },
		OfferBlob:          func(blob index.Blob) { offered = append(offered, blob) },
		ForgetBlob:         func(blob index.Blob) { forgotten = append(forgotten, blob) },
	}
	if !isFirstPass {
		testcheck.RequireNoError(t, reconciler.reconcileKeys(t.Context()))
	}
	current.Publish(map[string]string{"a": "unchanged", "b": "other", "c": "renumbered"})
	earlier, renumbered := lost.FindEntry("b").Blob, current.FindEntry("c").Blob
	for range 2 { // The second pass changes nothing.
		testcheck.RequireNoError(t, reconciler.reconcileKeys(t.Context()))
		if !slices.Equal(offered, []index.Blob{renumbered}) || !slices.Equal(forgotten, []index.Blob{earlier}) {
			t.Fatalf("offered and forgotten: expected %v and %v, actual %v and %v",
				renumbered, earlier, offered, forgotten)
		}
	}
	if blob, isComplete := blobs.LookupComplete(earlier.Key); isComplete {
		t.Errorf("key %d: expected no blob, actual %v", earlier.Key, blob)
	}
}
