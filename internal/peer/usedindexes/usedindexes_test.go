package usedindexes

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

const (
	releasePath   = "dists/stable/InRelease"
	changedPath   = "dists/stable/main/binary-amd64/Packages"
	unchangedPath = "dists/stable/main/binary-i386/Packages"
)

func requirePaths(t *testing.T, actual []string, expected ...string) {
	t.Helper()
	if !slices.Equal(expected, actual) {
		t.Fatalf("index paths: expected %v, actual %v", expected, actual)
	}
}

func TestRecordKeepsMutableIndexesUntilAChangedOneIsUnrequestedForAMonth(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		archive := peertest.NewArchive(t)
		record := Record{archive.OpenLocalState(), archive.Catalog.Reader, []string{"amd64"}, func() {}}
		requirePaths(t, record.ListExpectedPaths([]string{releasePath}), releasePath, changedPath)

		archive.Publish(map[string]string{changedPath: "1", unchangedPath: "unchanged"})
		for _, requestedPath := range []string{
			changedPath, unchangedPath, "pool/a_1_all.deb", changedPath + ".diff/T-1.gz",
			"dists/stable/main/binary-amd64/by-hash/SHA256/" + archive.FindEntry(changedPath).SHA256.String(),
		} {
			record.AddRequest(requestedPath)
		}
		requirePaths(t, record.ListExpectedPaths([]string{releasePath}), changedPath, unchangedPath)

		time.Sleep((usedIndexExpiryDays + 1) * secondsPerDay * time.Second)
		archive.Publish(map[string]string{changedPath: "2", unchangedPath: "unchanged"})
		record.AddRequest(releasePath)
		requirePaths(t, record.ListPaths(), releasePath, unchangedPath)
	})
}
