package checker

import (
	"encoding/json"
	"go/build"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"
)

const (
	releasePath = "dists/stable/InRelease"
	stablePath  = "pool/stable_1.deb"
	oldPath     = "pool/changed_1.deb"
	newPath     = "pool/changed_2.deb"
)

func describeText(text string) Content {
	content, _ := HashContent(strings.NewReader(text))
	return content
}

var testArchives = map[int]Archive{
	1: {releasePath: describeText("release 1"), stablePath: describeText("stable"), oldPath: describeText("old")},
	2: {releasePath: describeText("release 2"), stablePath: describeText("stable"), newPath: describeText("new")},
}

func newFileEvent(kind Kind, version int, path string) *Event {
	return &Event{Kind: kind, Path: path, Content: testArchives[version][path]}
}

func newPublish(version int, generation, nextPieceNumber uint64) *Event {
	return &Event{
		Kind:            KindPublish,
		Node:            "origin",
		ArchiveVersion:  version,
		Generation:      generation,
		NextPieceNumber: nextPieceNumber,
	}
}

func newStatus(generation uint64) *Event { return &Event{Kind: KindStatus, Generation: generation} }

// newListing lists version as complete, by ascending path, and applies edits to its first file.
func newListing(version int, edits ...func(*ListedFile)) *Event {
	event := &Event{Kind: KindList}
	for _, path := range slices.Sorted(maps.Keys(testArchives[version])) {
		content := testArchives[version][path]
		pieceNumber := 1 + slices.IndexFunc(
			[]string{"release 1", "stable", "old", "release 2", "new"},
			func(text string) bool { return describeText(text) == content },
		)
		event.Files = append(event.Files, ListedFile{path, content, uint64(pieceNumber), 1, true})
	}
	for _, edit := range edits {
		edit(&event.Files[0])
	}
	return event
}

// newSequentialHistory returns publishes of generations 1 and 3 followed by events, without overlap in time.
func newSequentialHistory(host string, events ...*Event) History {
	events = append([]*Event{newPublish(1, 1, 4), newPublish(2, 3, 6)}, events...)
	for position, event := range events {
		event.Host, event.Start, event.End = host, time.Duration(2*position), time.Duration(2*position+1)
	}
	return History{Archives: testArchives, Events: events}
}

func TestCheckReportsExactlyThePlantedViolation(t *testing.T) {
	type events = []*Event
	serve := func(version int, path string) *Event { return newFileEvent(KindResponse, version, path) }
	fetch := func(path string) *Event { return newFileEvent(KindFetch, 1, path) }
	export := func(version int, generation uint64) *Event {
		return &Event{
			Kind: KindExport, ArchiveVersion: version, Generation: generation, Files: newListing(version).Files,
		}
	}
	for _, test := range []struct {
		name            string
		expectedPromise Promise
		events          events
	}{
		{
			"correct upgrade", "",
			events{
				newStatus(0), newListing(1), serve(1, releasePath), newStatus(2), serve(2, releasePath), newListing(2),
				serve(1, oldPath), {Kind: KindFinalStatus, Generation: 3},
			},
		},
		{
			"reused piece number", "P1",
			events{newListing(1), newListing(2, func(file *ListedFile) { file.FirstPieceNumber = 1 })},
		},
		{"overlapping ranges", "P1", events{newListing(1, func(file *ListedFile) { file.PieceCount = 2 })}},
		{"file without pieces", "P1", events{newListing(1, func(file *ListedFile) { file.PieceCount = 0 })}},
		{"decreasing next piece number", "P1", events{newPublish(2, 4, 5)}},
		{
			"corrupt stored file", "P1",
			events{{Kind: KindStoredFile, Path: describeText("old").SHA256, Content: describeText("olt")}},
		},
		{"decreasing status", "P2", events{newStatus(3), newStatus(2)}},
		{"InRelease older than status", "P2", events{newStatus(3), serve(1, releasePath)}},
		{"status older than InRelease", "P2", events{serve(2, releasePath), newStatus(1)}},
		{"listing older than InRelease", "P2", events{serve(2, releasePath), newListing(1)}},
		{"empty listing after a generation", "P2", events{newListing(1), {Kind: KindList}}},
		{"decrease after store damage", "P2", events{newStatus(3), {Kind: KindStoreDamage}, newStatus(1)}},
		{"no generation after store damage", "", events{newStatus(3), {Kind: KindStoreDamage}, newStatus(0)}},
		{"decrease on another disk", "", events{newStatus(3), {Kind: KindDiskReplacement}, newStatus(1)}},
		{"mixed listing", "P2", events{newListing(2, func(file *ListedFile) { *file = newListing(1).Files[0] })}},
		{"partial listing", "P2", events{{Kind: KindList, Files: newListing(2).Files[1:]}}},
		{"correct exports", "", events{export(0, 0), export(1, 1), export(2, 1), export(2, 3)}},
		{"empty export reported as complete", "P2", events{export(0, 1)}},
		{"export older than status", "P2", events{export(1, 3)}},
		{"decreasing export", "P2", events{export(2, 0), export(1, 0)}},
		{"partial export", "P2", events{{Kind: KindExport, ArchiveVersion: 2, Files: newListing(2).Files[:2]}}},
		{"fetch after a lower limit", "", events{serve(1, stablePath), {Kind: KindLowerSizeLimit}, fetch(stablePath)}},
		{
			"fetch after the limit's end", "P3",
			events{{Kind: KindLowerSizeLimit}, serve(1, stablePath), fetch(stablePath)},
		},
		{"fetch after response", "P3", events{serve(1, stablePath), fetch(stablePath)}},
		{"fetch after get", "P3", events{newFileEvent(KindGet, 1, stablePath), fetch(stablePath)}},
		{"loss after listing", "P3", events{newListing(1), newFileEvent(KindOfflineMiss, 1, oldPath), newStatus(1)}},
		{
			"incomplete after response", "P3",
			events{
				serve(2, releasePath), newListing(2), newListing(2, func(file *ListedFile) { file.Complete = false }),
			},
		},
		{"fetch after repair", "P3", events{{Kind: KindStoreDamage}, serve(1, stablePath), fetch(stablePath)}},
		{"fetch before report", "", events{fetch(stablePath), serve(1, stablePath)}},
		{
			"fetch after damage", "",
			events{serve(1, stablePath), {Kind: KindStoreDamage}, newListing(1), fetch(stablePath)},
		},
		{"fetch of a retired file", "", events{newListing(1), newStatus(3), fetch(oldPath), newStatus(3)}},
		{"redefined generation", "P4", events{newPublish(1, 3, 6)}},
		{"lost generation", "P4", events{newPublish(2, 2, 6)}},
		{"lagging node", "P4", events{{Kind: KindFinalStatus, Generation: 2}}},
		{"content of another path", "P5", events{{Kind: KindResponse, Path: oldPath, Content: describeText("new")}}},
		{"wrong prefix", "P5", events{{Kind: KindWrongBytes}}},
		{"two heads with one number", "P1", events{{Kind: KindHeadConflict, Generation: 3}}},
		{"unconfirmed InRelease", "P6", events{{Kind: KindOfflineRelease}}},
		{"unfinished upgrade", "P5", events{{Kind: KindUnfinishedUpgrade}}},
	} {
		violations := Check(newSequentialHistory("", test.events...))
		var actualPromises Promise
		for _, violation := range violations {
			actualPromises += violation.Promise
		}
		if actualPromises != test.expectedPromise {
			t.Errorf("%s: expected violation %q, actual %v", test.name, test.expectedPromise, violations)
		}
	}
}

func TestConcurrentEventsHaveNoOrder(t *testing.T) {
	newer, older := newStatus(3), newStatus(1)
	history := newSequentialHistory("", newer, older)
	older.Start = newer.Start
	if violations := Check(history); len(violations) > 0 {
		t.Errorf("expected no violation, actual %v", violations)
	}
}

func TestReuseOfANumberIsFoundAcrossSerializedHistories(t *testing.T) {
	reusingListing := newListing(2, func(file *ListedFile) { file.FirstPieceNumber = 1 })
	reusingListing.Node = "remote peer"
	encoded, err := json.Marshal(newSequentialHistory("remote", reusingListing))
	if err != nil {
		t.Fatal(err)
	}
	var remote History
	if err := json.Unmarshal(encoded, &remote); err != nil {
		t.Fatal(err)
	}
	recorder := NewRecorder("local")
	recorder.RecordEvent(time.Now(), *newListing(1))
	remote.Events = append(remote.Events, recorder.History().Events...)
	if violations := Check(remote); len(violations) != 1 || violations[0].Promise != PromiseIntegrity {
		t.Errorf("expected one violation of P1, actual %v", violations)
	}
}

func TestScanArchiveOmitsMetadata(t *testing.T) {
	directory := t.TempDir()
	if err := os.CopyFS(directory, fstest.MapFS{oldPath: {Data: []byte("old")}, ".pkgswarm/state": {}}); err != nil {
		t.Fatal(err)
	}
	expected := Archive{oldPath: describeText("old")}
	if actual, err := ScanArchive(directory); err != nil || !maps.Equal(actual, expected) {
		t.Errorf("expected %v, actual %v, error %v", expected, actual, err)
	}
}

func TestPackageImportsNoProductCode(t *testing.T) {
	description, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, importPath := range description.Imports {
		if strings.HasPrefix(importPath, "pkgswarm/") {
			t.Errorf("the checker imports %s", importPath)
		}
	}
}
