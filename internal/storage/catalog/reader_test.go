package catalog

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/testing/testcheck"
)

func TestRepublishRollbackRenameAndEmptyFile(t *testing.T) {
	origin, peer, _ := createLaggingPeer(t, 0)
	first, second := origin.createEntry("a", ""), origin.createEntry("a", "")
	renamed, empty := first, indextest.NewEntry(t, "empty", 0, nil)
	renamed.Path = "b"
	for _, entry := range []index.Entry{first, second, first, empty} {
		origin.publishChanges([]index.Entry{entry})
		origin.updatePeer(peer, nil)
		if record, _, err := peer.Lookup(entry.Path); !record.Equal(entry) || record.Retired {
			t.Fatalf("expected live %+v, actual %+v, error %v", entry, record, err)
		}
	}
	head := origin.publishChanges([]index.Entry{renamed}, "a")
	origin.updatePeer(peer, nil)
	if record, _, err := peer.Lookup("a"); !record.Equal(first) || record.RetiredGeneration != head.Generation {
		t.Errorf("expected %+v retired in %d, actual %+v, error %v", first, head.Generation, record, err)
	}
	if !peer.IsLiveIn(second.SHA256, 3) || peer.IsLiveIn(second.SHA256, 4) {
		t.Error("expected the second content to be live in generation 3 but not 4")
	}
	for key, expected := range map[index.BlobKey]bool{first.Key: false, second.Key: true} {
		if location, _, err := peer.LocateKey(key); location.IsRetired != expected {
			t.Errorf("key %d: expected IsRetired %t, actual %+v, error %v", key, expected, location, err)
		}
	}
	// The second content retired two generations ago. The first is still live under path b.
	for _, step := range []struct {
		retention uint64
		expected  []index.Blob
	}{{3, nil}, {2, []index.Blob{second.Blob}}, {0, nil}} {
		var unreferenced []index.Blob
		testcheck.RequireNoError(t, peer.PruneRetired(t.Context(), step.retention, func(blob index.Blob) {
			unreferenced = append(unreferenced, blob)
		}))
		if !slices.Equal(unreferenced, step.expected) {
			t.Errorf("retention %d: expected unreferenced blobs %v, actual %v",
				step.retention, step.expected, unreferenced)
		}
	}
	if _, isFound, err := peer.Lookup("a"); isFound || err != nil {
		t.Errorf("expected path a to be pruned, actual found %t, error %v", isFound, err)
	}
}

func TestLocateKeyFindsFilesPatchesAndIndexObjects(t *testing.T) {
	origin := newPublisher(t, createCatalog(t))
	entry := origin.createEntry("dists/z", "")
	alias, patch := entry, indextest.NewEntry(t, "", 0, []byte("patch")).Blob
	alias.Path, patch.Key = "dists/by-hash/"+entry.SHA256.String(), index.DeriveUnnumberedKey(patch.SHA256)
	entry.Patches = []index.Patch{{Target: entry.SHA256, TargetSize: entry.Size, Blob: patch}}
	head := origin.publishChanges([]index.Entry{entry, alias})
	for blob, paths := range map[index.Blob][]string{
		entry.Blob: {alias.Path, entry.Path}, patch: nil, head.Sections[0].Snapshot: nil,
	} {
		paths = append(paths, index.FormatObjectPath(blob.SHA256))
		location, isFound, err := origin.LocateKey(blob.Key)
		if !isFound || location.Blob != blob || location.Generation != 1 || !slices.Equal(location.Paths, paths) ||
			!origin.IsLive(blob.SHA256) {
			t.Errorf("expected live %+v at %q, actual %+v, error %v", blob, paths, location, err)
		}
	}
	for _, key := range []index.BlobKey{0, 1 << 40, index.DeriveUnnumberedKey(entry.SHA256)} {
		if location, isFound, err := origin.LocateKey(key); isFound || err != nil {
			t.Errorf("key %d: expected no location, actual %+v, error %v", key, location, err)
		}
	}
}

func TestViewShowsOneGenerationDuringCommitsAndPruning(t *testing.T) {
	const entryCount = scanBatchSize + 10
	origin := newPublisher(t, createCatalog(t))
	origin.publishChanges(origin.createEntries("", entryCount))
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	checkView := func(view Reader) error {
		matchCount := 0
		for entry, err := range view.Entries("pool/") {
			if err != nil {
				return err
			}
			if entry.Generation != view.Generation() {
				t.Errorf("%s: expected generation %d, actual %d", entry.Path, view.Generation(), entry.Generation)
			}
			matchCount++
		}
		if matchCount != entryCount {
			t.Errorf("generation %d: expected %d entries, actual %d", view.Generation(), entryCount, matchCount)
		}
		return nil
	}
	readers.Go(func() {
		for ctx.Err() == nil && !t.Failed() {
			if err := origin.View(checkView); err != nil {
				t.Error(err)
			}
		}
	})
	for range 15 {
		origin.publishChanges(origin.createEntries("", entryCount))
		testcheck.RequireNoError(t, origin.PruneRetired(ctx, 0, nil))
	}
}

func TestPruningKeepsExactlyThePinnedGeneration(t *testing.T) {
	const pinnedGeneration, lastGeneration = 2, 6
	origin := newPublisher(t, createCatalog(t))
	var versions []index.Entry
	for versionIndex := range lastGeneration {
		versions = append(versions, origin.createEntry("a", ""))
		origin.publishChanges(versions[versionIndex:])
	}
	testcheck.RequireNoError(t, origin.PruneRetiredExcept(t.Context(), 0, pinnedGeneration, nil))
	for _, entry := range versions {
		isPinned := entry.Generation == pinnedGeneration
		expected := [2]bool{isPinned, isPinned || entry.Generation == lastGeneration}
		actual := [2]bool{origin.IsLiveIn(entry.SHA256, pinnedGeneration), origin.IsReferenced(entry.SHA256)}
		if actual != expected {
			t.Errorf("generation %d: expected pinned and referenced %v, actual %v", entry.Generation, expected, actual)
		}
	}
}

func TestPeerRegeneratesSnapshotFromDeltas(t *testing.T) {
	origin, peer, head := createLaggingPeer(t, 3)
	origin.updatePeer(peer, nil)
	for _, section := range head.Sections {
		var snapshot bytes.Buffer
		testcheck.RequireNoError(t, peer.WriteSnapshot(section.Name, &snapshot))
		if !bytes.Equal(snapshot.Bytes(), origin.objects[section.Snapshot.SHA256]) {
			t.Errorf("section %q: regenerated snapshot differs from the published one", section.Name)
		}
	}
}
