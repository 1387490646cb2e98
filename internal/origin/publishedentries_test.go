package origin

import (
	"strconv"
	"testing"

	"pkgswarm/internal/origin/mirrormetadata"
	"pkgswarm/internal/testing/testcheck"
)

func TestArchiveRecordsOnlyItsOwnRetainedEntries(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	readRecord := func() mirrormetadata.PublishedEntries {
		published, err := mirrormetadata.ReadPublishedEntries(s.archiveDirectory)
		testcheck.RequireNoError(t, err)
		return published
	}
	s.publishFiles(map[string]string{"retired": "retired"})
	retired, otherDirectory := s.readExportedEntries()["retired"], t.TempDir()
	runScript(t, otherDirectory, "echo content > other")
	s.publishDirectory(otherDirectory)
	runScript(t, s.archiveDirectory, "echo damage >> "+mirrormetadata.PublishedEntriesPath)
	s.publishFiles(map[string]string{"live": "live"})
	renumbered := retired
	renumbered.Key += 2
	published := readRecord()
	if len(published) != 2 || !published.HasEntry(retired) || published.HasEntry(renumbered) {
		t.Fatalf("expected the digests of retired and live, actual %v", published)
	}
	version := 0
	testcheck.WaitUntil(t, "the record lacks the expired entry", func() bool {
		version++
		s.publishFiles(map[string]string{"live": strconv.Itoa(version)})
		return !readRecord().HasEntry(retired)
	})
}
