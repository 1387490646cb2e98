package catalog

import (
	"bytes"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func TestEveryPeerAnswersTheRetiredPathsThatTheOriginRetains(t *testing.T) {
	const retention = 4
	origin := newPublisher(t, createCatalog(t))
	following, lagging, joining := createCatalog(t), createCatalog(t), createCatalog(t)
	entries := origin.createEntries("amd64", 12)
	requireSameAnswers := func(peer *Catalog) {
		t.Helper()
		origin.updatePeer(peer, nil)
		testcheck.RequireNoError(t, peer.LoadRetired(t.Context(), origin.fetchObject))
		testcheck.RequireNoError(t, peer.LoadRetired(t.Context(), nil))
		testcheck.RequireNoError(t, peer.PruneRetired(t.Context(), retention, nil))
		requireEntries(t, peer.Reader, listEntries(t, origin.Reader))
		for _, entry := range entries {
			expected, isRetained, _ := origin.Lookup(entry.Path)
			actual, _, err := peer.Lookup(entry.Path)
			// A lagging peer retires its own entries later.
			if (isRetained || peer != lagging) &&
				(err != nil || !actual.Equal(expected.Entry) || actual.Retired != expected.Retired) {
				t.Fatalf("%s in generation %d: expected %+v, actual %+v, error %v",
					entry.Path, peer.Generation(), expected, actual, err)
			}
		}
	}
	origin.publishChanges(entries[:1])
	origin.updatePeer(lagging, nil)
	for entryIndex := 1; entryIndex < len(entries); entryIndex++ {
		origin.publishChanges(entries[entryIndex:entryIndex+1], entries[entryIndex-1].Path)
		testcheck.RequireNoError(t, origin.PruneRetired(t.Context(), retention, nil))
		origin.collectObjects()
		requireSameAnswers(following)
		if entryIndex >= 7 {
			requireSameAnswers(lagging)
			requireSameAnswers(joining)
		}
	}
}

func TestNewEpochReplacesAForgedIndex(t *testing.T) {
	origin, follower := newPublisher(t, createCatalog(t)), createCatalog(t)
	genuine := origin.publishChanges(origin.createEntries("", 20))
	origin.updatePeer(follower, nil)

	// The forged head names the genuine snapshot, so the next genuine delta seems to apply.
	thief := newPublisher(t, createCatalog(t))
	origin.updatePeer(thief.Catalog, nil)
	thief.nextPieceNumber = origin.nextPieceNumber
	for _, path := range []string{"forged-1", "forged-2"} {
		forged := thief.publishChanges([]index.Entry{thief.createEntry(path, "")})
		if path == "forged-2" {
			forged.Generation = index.Epoch(1).FirstGeneration() - 1
			forged.Sections[0].Snapshot = genuine.Sections[0].Snapshot
			understated := forged
			understated.NextPieceNumber--
			_, err := follower.CatchUp(t.Context(), understated, nil, thief.fetchObject)
			testcheck.RequireError(t, err, index.ErrMalformed)
		}
		incoming, err := follower.CatchUp(t.Context(), forged, nil, thief.fetchObject)
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, incoming.Commit())
	}

	request := origin.createRequest([]index.Entry{origin.createEntry("new", "")})
	request.Generation = index.Epoch(1).FirstGeneration()
	incoming, err := origin.Build(t.Context(), request)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, incoming.Commit())
	origin.updatePeer(follower, nil)
	requireEntries(t, follower.Reader, listEntries(t, origin.Reader))
}

func TestNewEpochNeitherShortensNorExtendsRetention(t *testing.T) {
	const retainedCount = 4
	origin := newPublisher(t, createCatalog(t))
	for publishCount := range 4 * retainedCount {
		request := origin.createRequest([]index.Entry{origin.createEntry("replaced", "")})
		if publishCount == 2*retainedCount {
			request.Generation = index.Epoch(1).FirstGeneration()
		}
		incoming, err := origin.Build(t.Context(), request)
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, incoming.Commit())
		testcheck.RequireNoError(t, origin.PruneRetired(t.Context(), retainedCount, nil))
		retiredCount := 0
		for record, err := range origin.Records("") {
			if testcheck.RequireNoError(t, err); record.Retired {
				retiredCount++
			}
		}
		if expected := min(publishCount, retainedCount); retiredCount != expected {
			t.Errorf("generation %d: expected %d retired entries, actual %d",
				request.Generation, expected, retiredCount)
		}
	}
}

func TestBuildKeepsAnUnappliedRetiredListUntilItLoadsOrExpires(t *testing.T) {
	origin := newPublisher(t, createCatalog(t))
	entries := origin.createEntries("", 4)
	origin.publishChanges(entries)
	origin.publishChanges(nil, entries[0].Path)
	for _, isAvailable := range []bool{true, false} {
		restored := newPublisher(t, createCatalog(t))
		restored.nextPieceNumber = origin.nextPieceNumber
		origin.updatePeer(restored.Catalog, nil)
		for _, entry := range entries[1:3] {
			testcheck.RequireNoError(t, restored.PruneRetired(t.Context(), 2, nil))
			restored.publishChanges(nil, entry.Path)
			restored.Catalog = reopenCatalog(t, restored.Catalog)
			testcheck.RequireError(t, restored.LoadRetired(t.Context(), restored.fetchObject), errUnavailable)
		}
		if isAvailable {
			testcheck.RequireNoError(t, restored.LoadRetired(t.Context(), origin.fetchObject))
		} else {
			testcheck.RequireNoError(t, restored.PruneRetired(t.Context(), 2, nil))
		}
		requirePathAnswered(t, restored.Catalog, entries[0], isAvailable)
		if restored.LacksRetired() {
			t.Fatalf("list is available: %t: expected no unapplied list", isAvailable)
		}
	}
}

func TestFollowerWithALongerRetentionRegeneratesTheRetiredList(t *testing.T) {
	origin, follower := newPublisher(t, createCatalog(t)), createCatalog(t)
	entries := origin.createEntries("", 10)
	origin.publishChanges(entries)
	origin.updatePeer(follower, nil)
	for _, entry := range entries[1:] {
		head := origin.publishChanges(nil, entry.Path)
		testcheck.RequireNoError(t, origin.PruneRetired(t.Context(), 3, nil))
		origin.updatePeer(follower, nil)
		actual, err := follower.RegenerateRetiredList("")
		if expected := origin.objects[head.Sections[0].Retired.SHA256]; err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("generation %d: expected %x, actual %x, error %v", head.Generation, expected, actual, err)
		}
	}
}

func TestRetentionOfAFileThatReturnedCountsFromItsLastRetirement(t *testing.T) {
	origin, lagging := newPublisher(t, createCatalog(t)), createCatalog(t)
	entries := origin.createEntries("", 2)
	origin.publishChanges(entries)
	origin.updatePeer(lagging, nil)
	origin.publishChanges(nil, entries[0].Path)
	origin.updatePeer(lagging, nil)
	origin.publishChanges(entries[:1])
	origin.publishChanges(nil, entries[0].Path)
	origin.updatePeer(lagging, nil)
	testcheck.RequireNoError(t, lagging.LoadRetired(t.Context(), origin.fetchObject))
	testcheck.RequireNoError(t, lagging.PruneRetired(t.Context(), 1, nil))
	requirePathAnswered(t, lagging, entries[0], true)
}
