package sourcetable

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
)

// reconnectPeers adds peersPerSecond peers to the first tracker in each second of duration.
func (c *cluster) reconnectPeers(peersPerSecond int, duration time.Duration, isReconnection bool) {
	for range duration / time.Second {
		for range peersPerSecond {
			id := discovery.PeerID(1000 + len(c.homes))
			profile := newProfile(id)
			profile.IsReconnection = isReconnection
			c.connectPeer(0, id, profile)
		}
		c.advanceTime(time.Second)
	}
}

func TestRecoveryEndsWhenReconnectionsDo(t *testing.T) {
	c := newCluster(1, 0)
	c.tables[0].DeferLeases(100)
	c.reconnectPeers(100, 30*time.Second, true)
	expectEqual(t, "lease during the reconnections", 0, c.requestLease(1, 99))
	expectEqual(t, "second downloader's origin access", true, c.requestFiles(2, newRequest(99)).Files[0].OriginAccess)
	c.reconnectPeers(100, time.Second, false)
	expectEqual(t, "lease while only new peers connect", testFileSize, c.requestLease(1, 99))
	c.reconnectPeers(100, 2*time.Second, true)
	expectEqual(t, "lease during later reconnections", testFileSize, c.requestLease(1, 98))
}

func TestReconnectionsCannotDeferLeasesForever(t *testing.T) {
	c := newCluster(1, 0)
	c.tables[0].DeferLeases(100)
	c.reconnectPeers(20, MaxRecoveryDuration-time.Second, true)
	expectEqual(t, "lease before the limit", 0, c.requestLease(1, 99))
	c.reconnectPeers(20, time.Second, true)
	expectEqual(t, "lease at the limit", testFileSize, c.requestLease(1, 99))
}

func TestPeersOfALostTrackerRemainSourcesWhileALargeSwarmFailsOver(t *testing.T) {
	c := newCluster(2, 0)
	c.reconnectPeers(40_000, time.Second, false)
	c.completeFiles(1, 7)
	c.unlinkTables(c.tables[0], c.tables[1])
	c.advanceTime(discovery.ComputeIdleReconnectWindow(40_000))
	expectEqual(t, "lease at the end of the failover", 0, c.requestLease(2, 7))
	c.advanceTime(lostPeerMargin + time.Second)
	expectEqual(t, "lease after the failover", testFileSize, c.requestLease(2, 7))
}

func TestAFewReconnectionsDoNotProlongTheRecoveryOfALargeTracker(t *testing.T) {
	const peerCount = 2 * minReconnectionCount * reconnectionDivisor
	c := newCluster(1, 0)
	c.tables[0].DeferLeases(100)
	c.reconnectPeers(peerCount, time.Second, true)
	c.reconnectPeers(minReconnectionCount+1, StartupDuration, true)
	expectEqual(t, "lease", testFileSize, c.requestLease(1, 99))
}
