package quorum

import (
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestLegacyPeersAreKnownAfterAConnection(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]bool{"restart": false, "connection": true} {
		cluster := startCluster(t, 1)
		cluster.newOrigin().publishHead()
		tracker := cluster.trackers[0]
		path := filepath.Join(tracker.config.Directory, legacyPeerFileName)
		if name == "connection" {
			tracker.RecordLegacyPeer()
			testcheck.WaitUntil(t, "the time is saved", func() bool {
				content, err := os.ReadFile(path)
				return err == nil && string(content) != "0"
			})
		}
		cluster.restartTrackers(tracker)
		origin := cluster.newOrigin()
		_, err := origin.Recover(t.Context())
		testcheck.RequireNoError(t, err)
		if actual := origin.HasLegacyPeers(); actual != expected {
			t.Errorf("%s: expected HasLegacyPeers %t, actual %t", name, expected, actual)
		}
	}
}
