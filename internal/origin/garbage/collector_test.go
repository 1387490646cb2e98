package garbage

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/origintest"
	"pkgswarm/internal/testing/testcheck"
)

func TestCollectionKeepsExactlyTheLiveAndRetainedContent(t *testing.T) {
	collector := &Collector{RetainedGenerations: 2, IsStoreRebuilding: func() bool { return false }}
	storage := origintest.OpenStorage(t, store.Options{IsProtected: collector.IsReferenced})
	collector.Catalog, collector.Store = storage.Catalog, storage.Store
	storage.CommitGeneration(map[string]string{"a": "live", "b": "expired", "c": "retained"})
	storage.CommitGeneration(map[string]string{"b": ""})
	storage.CommitGeneration(map[string]string{"d": "third"})
	storage.CommitGeneration(map[string]string{"c": ""})
	batch := storage.Store.NewBatch()
	unpublished, err := batch.Import(strings.NewReader("unpublished"), int64(len("unpublished")))
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, batch.Commit())
	collector.MarkUnpublished(unpublished.SHA256)

	for _, isAcquired := range []bool{true, false} {
		result, err := collector.Collect(t.Context(), true)
		if err != nil || result.HasAcquiredGarbage != isAcquired {
			t.Fatalf("expected HasAcquiredGarbage %t, actual %+v, error %v", isAcquired, result, err)
		}
		batch.Release()
	}
	isKept := map[string]bool{"live": true, "retained": true, "expired": false, "unpublished": false}
	for content, expected := range isKept {
		if actual := storage.Store.IsComplete(origintest.HashContent(content)); actual != expected {
			t.Errorf("presence of %q: expected %t, actual %t", content, expected, actual)
		}
	}
	objects, _ := collector.ListIndexObjects(t.Context())
	for _, object := range objects {
		if object.Generation == storage.Catalog.Generation() && !storage.Store.IsComplete(object.SHA256) {
			t.Errorf("expected the index object %s, actual none", object.SHA256)
		}
	}
}

func TestCollectionWithoutASweepLeavesNothingForOne(t *testing.T) {
	collector := &Collector{RetainedGenerations: 2, IsStoreRebuilding: func() bool { return false }}
	storage := origintest.OpenStorage(t, store.Options{IsProtected: collector.IsReferenced})
	collector.Catalog, collector.Store = storage.Catalog, storage.Store
	random, removedCount := rand.New(rand.NewPCG(1, 2)), 0
	for step := range 3 * MaxSupersededHeadCount {
		content := strconv.Itoa(step)
		storage.CommitGeneration(map[string]string{"a" + strconv.Itoa(random.IntN(3)): content})
		if step%4 == 0 {
			batch := storage.Store.NewBatch()
			unpublished, err := batch.Import(strings.NewReader("x"+content), int64(1+len(content)))
			testcheck.RequireNoError(t, err)
			testcheck.RequireNoError(t, batch.Commit())
			batch.Release()
			collector.MarkUnpublished(unpublished.SHA256)
		}
		result, err := collector.Collect(t.Context(), false)
		testcheck.RequireNoError(t, err)
		removedCount += result.RemovedCount
		remaining := slices.Collect(storage.Store.RecordedHashes())
		if result, err := collector.Collect(t.Context(), true); err != nil || result.RemovedCount != 0 {
			t.Fatalf("sweep after step %d: expected no removal of %d blobs, actual %+v, error %v",
				step, len(remaining), result, err)
		}
	}
	if removedCount < 3*MaxSupersededHeadCount {
		t.Errorf("expected at least %d removals, actual %d", 3*MaxSupersededHeadCount, removedCount)
	}
}
