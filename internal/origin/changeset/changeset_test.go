package changeset

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/origintest"
	"pkgswarm/internal/testing/testcheck"
)

func TestOnlyNewContentGetsNumbersAndOnlyOnce(t *testing.T) {
	storage := origintest.OpenStorage(t, store.Options{})
	storage.CommitGeneration(map[string]string{"changed": "1", "kept": "2", "removed": "3", "retired": "4"})
	storage.CommitGeneration(map[string]string{"retired": ""})
	contents := map[string]string{"changed": "new", "copy": "new", "kept": "2", "returned": "4"}
	source := &archive.Archive{}
	for _, filePath := range slices.Sorted(maps.Keys(contents)) {
		blob, _, err := index.HashBlob(strings.NewReader(contents[filePath]), int64(len(contents[filePath])))
		testcheck.RequireNoError(t, err)
		source.Files = append(source.Files, archive.File{Path: filePath, Blob: blob, ModTime: time.Unix(500, 0)})
	}
	changes, err := Compute(storage.Catalog.Reader, source, nil)
	testcheck.RequireNoError(t, err)
	changes.AssignNumbers(3, 100)

	expectedSummary := Summary{
		FileCount: 4, ChangedFileCount: 3, RemovedFileCount: 1, AddedBytes: 3, AddedPieceCount: 1, RetiredPieceCount: 2,
	}
	if changes.Summary != expectedSummary || !slices.Equal(changes.RemovedPaths, []string{"removed"}) {
		t.Errorf("expected %+v and one removal, actual %+v and %q",
			expectedSummary, changes.Summary, changes.RemovedPaths)
	}
	keys := map[string]index.BlobKey{}
	for _, entry := range changes.Entries {
		keys[entry.Path] = entry.Key
	}
	if expected := map[string]index.BlobKey{"changed": 100, "copy": 100, "returned": 4}; !maps.Equal(keys, expected) {
		t.Errorf("expected keys %v, actual %v", expected, keys)
	}
	if actual := changes.Entries[0].ModTime.Unix(); actual != 1001 {
		t.Errorf("new bytes with an earlier time than the published 1000: expected ModTime 1001, actual %d", actual)
	}
}
