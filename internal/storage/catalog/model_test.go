package catalog

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

var modelSections = []string{"", "amd64", "arm64"}

// model compares an origin's and a peer's catalog with plain maps.
type model struct {
	origin        *publisher
	peer          *Catalog
	originEntries map[string]index.Entry
	peerEntries   []index.Entry
	// shownEntries holds every entry that the peer showed since it last pruned.
	shownEntries map[index.BlobKey]index.Entry
}

func selectEntries(entries map[string]index.Entry, filter SectionFilter) []index.Entry {
	var selected []index.Entry
	for _, path := range slices.Sorted(maps.Keys(entries)) {
		if entry := entries[path]; entry.Section == "" || filter == nil || filter(entry.Section) {
			selected = append(selected, entry)
		}
	}
	return selected
}

func (m *model) buildGeneration(t *rapid.T) {
	expected := maps.Clone(m.originEntries)
	var entries []index.Entry
	var removedPaths []string
	for _, pathIndex := range rapid.SliceOfNDistinct(rapid.IntRange(0, 11), 0, 4, rapid.ID).Draw(t, "paths") {
		path := fmt.Sprint("file", pathIndex)
		if rapid.IntRange(0, 3).Draw(t, "operation") == 0 {
			removedPaths = append(removedPaths, path)
			delete(expected, path)
			continue
		}
		expected[path] = m.origin.createEntry(path, rapid.SampledFrom(modelSections).Draw(t, "section"))
		entries = append(entries, expected[path])
	}
	request := m.origin.createRequest(entries, removedPaths...)
	request.Generation += rapid.Uint64Range(0, 2).Draw(t, "gap")
	incoming, err := m.origin.Build(t.Context(), request)
	testcheck.RequireNoError(t, err)
	defer incoming.Abort()
	requireEntries(t, incoming.Reader, selectEntries(expected, nil))
	m.checkCatalogs(t)
	if rapid.IntRange(0, 4).Draw(t, "outcome") < 4 {
		testcheck.RequireNoError(t, incoming.Commit())
		m.originEntries = expected
		m.origin.collectObjects()
	}
}

func (m *model) updatePeer(t *rapid.T) {
	architecture := rapid.SampledFrom(modelSections).Draw(t, "architecture")
	filter := func(name string) bool { return name != architecture }
	expected := selectEntries(m.originEntries, filter)
	incoming := m.origin.stageOn(m.peer, filter)
	requireEntries(t, incoming.Reader, expected)
	m.checkCatalogs(t)
	switch rapid.SampledFrom([]string{"commit", "commit", "abort", "restart"}).Draw(t, "outcome") {
	case "commit":
		testcheck.RequireNoError(t, incoming.Commit())
		m.peerEntries = expected
		for _, entry := range expected {
			m.shownEntries[entry.Key] = entry
		}
	case "abort":
		incoming.Abort()
	case "restart":
		m.peer = reopenCatalog(t, m.peer)
	}
}

func (m *model) prunePeer(t *rapid.T) {
	testcheck.RequireNoError(t,
		m.peer.PruneRetired(t.Context(), rapid.Uint64Range(0, 3).Draw(t, "retention"), func(blob index.Blob) {
			delete(m.shownEntries, blob.Key)
		}))
}

func (m *model) checkCatalogs(t *rapid.T) {
	requireEntries(t, m.origin.Reader, selectEntries(m.originEntries, nil))
	requireEntries(t, m.peer.Reader, m.peerEntries)
	for _, entry := range m.shownEntries {
		isLive := slices.ContainsFunc(m.peerEntries, entry.Equal)
		record, isFound, err := m.peer.LookupKey(entry.Key)
		if err != nil || !isFound || !record.Equal(entry) || record.Retired == isLive ||
			m.peer.IsLive(entry.SHA256) != isLive {
			t.Fatalf("key %d: expected %+v with live %t, actual %+v, error %v", entry.Key, entry, isLive, record, err)
		}
		if record, isFound, _ = m.peer.Lookup(entry.Path); !isFound || (isLive && !record.Equal(entry)) {
			t.Fatalf("path %s: expected %+v, actual %+v", entry.Path, entry, record)
		}
	}
}

func TestCatalogMatchesModelUnderAbortsRestartsAndPruning(t *testing.T) {
	t.Setenv("TMPDIR", "/dev/shm") // The model has no power loss, so fsync would only cost time.
	createPath := func() string { return filepath.Join(t.TempDir(), "catalog.db") }
	rapid.Check(t, func(t *rapid.T) {
		m := &model{
			origin: newPublisher(t, openCatalog(t, createPath())), peer: openCatalog(t, createPath()),
			originEntries: map[string]index.Entry{}, shownEntries: map[index.BlobKey]index.Entry{},
		}
		// Constant entries make deltas smaller than snapshots. Section arm64 comes and goes.
		constantEntries := append(m.origin.createEntries("", 8), m.origin.createEntries("amd64", 8)...)
		for _, entry := range constantEntries {
			m.originEntries[entry.Path] = entry
		}
		m.origin.publishChanges(constantEntries)
		t.Repeat(map[string]func(*rapid.T){
			"build": m.buildGeneration, "update": m.updatePeer, "prune": m.prunePeer, "": m.checkCatalogs,
		})
	})
}
