package origin

import (
	"path/filepath"
	"testing"

	"pkgswarm/internal/index"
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

func TestLostTrackerIsReplacedWhileTheOthersWaitForIt(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"a": "x"})
	trackers := s.swarm.Roster.Trackers
	for trackerIndex, tracker := range trackers {
		if s.stopTrackers[trackerIndex](); trackerIndex > 0 {
			s.startTracker(tracker.Address, FormatTrackerKeyPath(s.config.StateDirectory, trackerIndex))
		}
	}
	key, keyPath := index.GenerateKey(), filepath.Join(t.TempDir(), "key")
	requireNoError(t, index.SaveKey(keyPath, key))
	replacement := index.Tracker{Address: allocateAddress(t), PublicKey: index.DerivePublicKey(key), Voting: true}
	_, err := s.changeRoster(RosterChange{RemoveTrackers: []string{trackers[1].Address}, AddTrackers: []index.Tracker{replacement}})
	requireErrorText(t, err, "majority")
	_, err = s.changeRoster(RosterChange{RemoveTrackers: []string{trackers[0].Address}, AddTrackers: []index.Tracker{replacement}})
	requireNoError(t, err)
	s.waitUntilVoting(s.startTracker(replacement.Address, keyPath))
	if result := s.publishFiles(map[string]string{"a": "y"}); result.NextPieceNumber != 7 {
		t.Errorf("expected next piece number 7, actual %+v", result)
	}
}
