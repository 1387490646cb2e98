package catalog

import (
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func requirePathAnswered(t *testing.T, catalog *Catalog, entry index.Entry, expected bool) {
	t.Helper()
	record, actual, err := catalog.Lookup(entry.Path)
	if err != nil || actual != expected || actual && record.Blob != entry.Blob {
		t.Fatalf("%s in generation %d: expected found %t, actual %t, %+v, error %v",
			entry.Path, catalog.Generation(), expected, actual, record, err)
	}
}

func (p *publisher) startEpoch(epoch index.Epoch, entries []index.Entry, removedPaths ...string) {
	request := p.createRequest(entries, removedPaths...)
	request.Generation = epoch.FirstGeneration()
	incoming, err := p.Build(p.t.Context(), request)
	testcheck.RequireNoError(p.t, err)
	testcheck.RequireNoError(p.t, incoming.Commit())
}

func TestMigrationRevokesWhatAnEarlierReleaseKeptAcrossAnEpochStart(t *testing.T) {
	origin, thief, follower := newPublisher(t, createCatalog(t)), newPublisher(t, createCatalog(t)), createCatalog(t)
	genuine := origin.createEntries("", 3)
	origin.publishChanges(genuine)
	origin.publishChanges(nil, genuine[0].Path)
	origin.updatePeer(thief.Catalog, nil)
	thief.nextPieceNumber, thief.objects = origin.nextPieceNumber, origin.objects
	forged := thief.createEntry("forged", "")
	thief.publishChanges([]index.Entry{forged})
	thief.updatePeer(origin.Catalog, nil)
	thief.updatePeer(follower, nil)
	origin.nextPieceNumber = thief.nextPieceNumber
	origin.startEpoch(1, nil, forged.Path)
	origin.updatePeer(follower, nil)
	origin.publishChanges(nil, genuine[1].Path)
	origin.updatePeer(follower, nil)
	follower.current.Load().EpochStart = epochStart{} // Version 0.2 lacks the field.
	requirePathAnswered(t, follower, forged, true)

	for _, expected := range []bool{true, false} {
		if isMigrated, err := follower.RevokeEarlierEpoch(t.Context()); err != nil || isMigrated != expected {
			t.Fatalf("isMigrated: expected %t, actual %t, error %v", expected, isMigrated, err)
		}
		requirePathAnswered(t, follower, forged, false)
		requirePathAnswered(t, follower, genuine[1], true)
		testcheck.RequireNoError(t, follower.LoadRetired(t.Context(), origin.fetchObject))
		requirePathAnswered(t, follower, genuine[0], true)
		follower = reopenCatalog(t, follower)
	}
}

func TestNewEpochRetainsOnlyTheEntriesThatTheOriginPublished(t *testing.T) {
	origin, thief := newPublisher(t, createCatalog(t)), newPublisher(t, createCatalog(t))
	genuine := append(origin.createEntries("", 2), origin.createEntries("i386", 1)...)
	origin.publishChanges(genuine)
	origin.publishChanges(nil, genuine[0].Path)
	origin.updatePeer(thief.Catalog, nil)
	thief.nextPieceNumber, thief.objects = origin.nextPieceNumber, origin.objects
	forged := []index.Entry{thief.createEntry("live", ""), thief.createEntry("retired", "arm64")}
	forged[0].Generation, forged[1].Generation = 1, 1
	thief.publishChanges(forged)
	thief.publishChanges(nil, forged[1].Path, genuine[2].Path)
	follower := createCatalog(t)
	for _, catalog := range []*Catalog{origin.Catalog, follower} {
		thief.updatePeer(catalog, nil)
		testcheck.RequireNoError(t, catalog.LoadRetired(t.Context(), thief.fetchObject))
	}

	origin.nextPieceNumber = thief.nextPieceNumber
	for _, epoch := range []index.Epoch{1, 2} {
		origin.startEpoch(epoch, nil, forged[0].Path)
		origin.Catalog = reopenCatalog(t, origin.Catalog)
		joining := createCatalog(t)
		origin.updatePeer(follower, nil)
		origin.updatePeer(joining, nil)
		testcheck.RequireNoError(t, joining.LoadRetired(t.Context(), origin.fetchObject))
		for _, catalog := range []*Catalog{origin.Catalog, follower, joining} {
			for _, entry := range genuine {
				requirePathAnswered(t, catalog, entry, true)
			}
			for _, entry := range forged {
				requirePathAnswered(t, catalog, entry, false)
			}
		}
		if !follower.IsReferenced(forged[0].SHA256) {
			t.Fatal("a revoked entry no longer keeps its content")
		}
	}
}
