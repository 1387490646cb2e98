package origin

import (
	"path/filepath"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func TestOlderDateIsRefusedByAnOriginThatLacksThePublishedContent(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	second := s.copyOrigin(SwarmFileName + " " + SigningKeyFileName)
	s.buildArchive("apt-ftparchive", t.TempDir(), 1)
	s.publishDirectory(s.archiveDirectory)
	runScript(t, s.archiveDirectory, "sed -i 's/^Date:.*/Date: Mon, 01 Jan 2024 00:00:00 UTC/' dists/s/*Release")
	s.stop()
	runScript(t, s.config.StateDirectory, "rm -r store")
	for _, o := range []*testOrigin{s.testOrigin, second} {
		o.startOrigin()
		_, err := o.requestPublish(PublishRequest{ArchiveDirectory: s.archiveDirectory})
		requireErrorText(t, err, "older")
	}
}

func TestOlderDateReplacesOneInTheFutureOnlyForTheNamedSuite(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.buildArchive("apt-ftparchive", t.TempDir(), 1)
	setDate := func(yearOffset int) {
		date := time.Now().UTC().AddDate(yearOffset, 0, 0).Format(time.RFC1123)
		runScript(t, s.archiveDirectory, "sed -i 's/^Date:.*/Date: "+date+"/' dists/s/*Release")
	}
	setDate(10)
	s.publishDirectory(s.archiveDirectory)
	for _, yearOffset := range []int{9, 0} {
		setDate(yearOffset)
		_, err := s.requestPublish(PublishRequest{ArchiveDirectory: s.archiveDirectory, AllowOlderDate: []string{"t"}})
		requireErrorText(t, err, "older", `--allow-older-date "s"`)
	}
	_, err := s.requestPublish(PublishRequest{ArchiveDirectory: s.archiveDirectory, AllowOlderDate: []string{"s"}})
	testcheck.RequireNoError(t, err)
	s.publishDirectory(s.archiveDirectory)
}

func TestExpiredSuiteIsPublishedWithoutAKeyringOnlyIfNamed(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.buildArchive("apt-ftparchive", t.TempDir(), 1)
	runScript(t, s.archiveDirectory, "sed -i '/^Date:/a Valid-Until: Mon, 01 Jan 2024 00:00:00 UTC' dists/s/*Release")
	_, err := s.requestPublish(PublishRequest{ArchiveDirectory: s.archiveDirectory})
	requireErrorText(t, err, "has passed", `--allow-expired "s"`)
	_, err = s.requestPublish(PublishRequest{ArchiveDirectory: s.archiveDirectory, AllowExpired: []string{"s"}})
	testcheck.RequireNoError(t, err)
}

func TestLostTrackerIsReplacedWhileTheOthersWaitForIt(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	initial := s.publishFiles(map[string]string{"a": "x"})
	trackers := s.swarm.Roster.Trackers
	for trackerIndex, tracker := range trackers {
		if s.stopTrackers[trackerIndex](); trackerIndex > 0 {
			s.startTracker(tracker.Address, FormatTrackerKeyPath(s.config.StateDirectory, trackerIndex))
		}
	}
	key, keyPath := index.GenerateKey(), filepath.Join(t.TempDir(), "key")
	testcheck.RequireNoError(t, index.SaveKey(keyPath, key))
	replacement := index.Tracker{Address: allocateAddress(t), PublicKey: index.DerivePublicKey(key), Voting: true}
	_, err := s.changeRoster(RosterChange{
		RemoveTrackers: []string{trackers[1].Address}, AddTrackers: []index.Tracker{replacement},
	})
	requireErrorText(t, err, "majority")
	_, err = s.changeRoster(RosterChange{
		RemoveTrackers: []string{trackers[0].Address}, AddTrackers: []index.Tracker{replacement},
	})
	testcheck.RequireNoError(t, err)
	s.waitUntilVoting(s.startTracker(replacement.Address, keyPath))
	// A voter that catches up during a reservation can refuse it, which leaves a gap in the numbers.
	first := s.publishFiles(map[string]string{"a": "y"})
	if first.NextPieceNumber < initial.NextPieceNumber+3 || first.AddedPieceCount != 3 {
		t.Errorf("expected 3 added pieces and a next piece number of at least %d, actual %+v",
			initial.NextPieceNumber+3, first)
	}
	for _, tracker := range trackers[1:] {
		s.waitUntilVoting(filepath.Join(s.trackersDirectory, tracker.Address))
	}
	if result := s.publishFiles(map[string]string{"a": "z"}); result.NextPieceNumber != first.NextPieceNumber+3 {
		t.Errorf("expected next piece number %d, actual %+v", first.NextPieceNumber+3, result)
	}
}
