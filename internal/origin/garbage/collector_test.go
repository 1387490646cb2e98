package garbage

import (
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
		result, err := collector.Collect(t.Context())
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
