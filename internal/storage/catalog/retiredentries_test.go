package catalog_test

import (
	"bytes"
	"context"
	"io"
	"path/filepath"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

func TestAddRetiredEntriesDoesNotCommitTheStagedGeneration(t *testing.T) {
	archive := peertest.NewArchive(t)
	archive.Publish(map[string]string{"kept": "kept", "pool/a_1_arm64.deb": "retired"})
	head := archive.Publish(map[string]string{"kept": "kept"}).Head.Head
	path := filepath.Join(t.TempDir(), "catalog.db")
	for attempt := range 3 {
		target, err := catalog.Open(path)
		testcheck.RequireNoError(t, err)
		if actual := target.Generation(); actual != 0 {
			t.Errorf("generation after %d aborted switches: expected 0, actual %d", attempt, actual)
		} else {
			incoming, err := target.CatchUp(t.Context(), head, nil, archive.OpenObject)
			testcheck.RequireNoError(t, err)
			testcheck.RequireNoError(t,
				incoming.AddRetiredEntries(t.Context(), archive.OpenObject, func(index.Entry) bool { return true }))
			incoming.Abort()
		}
		testcheck.RequireNoError(t, target.Close())
	}
}

func TestAddRetiredEntriesStagesSelectedEntriesOfIntactListsAndLearnsNoGeneration(t *testing.T) {
	const selectedPath, otherPath = "pool/a_1_arm64.deb", "pool/b_1_arm64.deb"
	archive := peertest.NewArchive(t)
	archive.Publish(map[string]string{"kept": "kept"})
	archive.Publish(map[string]string{"kept": "kept", selectedPath: "selected", otherPath: "other"})
	head := archive.Publish(map[string]string{"kept": "kept"}).Head.Head
	archiveRecord, _, err := archive.Catalog.Lookup(selectedPath)
	testcheck.RequireNoError(t, err)
	openMissing := func(context.Context, index.Location) (io.ReadCloser, error) { return nil, peertest.ErrUnavailable }
	openDamaged := func(ctx context.Context, object index.Location) (io.ReadCloser, error) {
		intact, err := archive.OpenObject(ctx, object)
		testcheck.RequireNoError(t, err)
		defer intact.Close()
		encoded, err := io.ReadAll(intact)
		return io.NopCloser(bytes.NewReader(append(encoded, 0))), err
	}
	for name, testCase := range map[string]struct {
		fetch    catalog.FetchFunc
		expected uint64
	}{
		"intact":  {archive.OpenObject, archiveRecord.RetiredGeneration},
		"missing": {openMissing, 0}, "damaged": {openDamaged, 0},
	} {
		target := peertest.OpenCatalog(t)
		incoming, err := target.CatchUp(t.Context(), head, nil, archive.OpenObject)
		testcheck.RequireNoError(t, err)
		expectedLastExpired := incoming.FindLastExpiredGeneration(2)
		testcheck.RequireNoError(t, incoming.AddRetiredEntries(t.Context(), testCase.fetch,
			func(entry index.Entry) bool { return entry.Path == selectedPath }))
		testcheck.RequireNoError(t, incoming.Commit())
		for path, expected := range map[string]uint64{selectedPath: testCase.expected, otherPath: 0} {
			record, _, err := target.Lookup(path)
			testcheck.RequireNoError(t, err)
			if record.RetiredGeneration != expected {
				t.Errorf("%s: %s: RetiredGeneration: expected %d, actual %d",
					name, path, expected, record.RetiredGeneration)
			}
		}
		if actual := target.FindLastExpiredGeneration(2); actual != expectedLastExpired || !target.LacksRetired() {
			t.Errorf("%s: last expired generation: expected %d, actual %d; LacksRetired: expected true, actual %t",
				name, expectedLastExpired, actual, target.LacksRetired())
		}
	}
}
