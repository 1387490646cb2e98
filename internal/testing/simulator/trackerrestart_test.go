package simulator

import (
	"testing"
	"time"

	"pkgswarm/internal/testing/workload"
)

const maxRestartRatio = 1.5

// measureRestartRatio returns the server bytes of the storms of seeds with a restart at their peak, over those without.
func measureRestartRatio(t *testing.T, name string, peerCount int, downtime time.Duration, seeds ...uint64) float64 {
	t.Helper()
	restart := &TrackerRestart{
		Time: 2500 * time.Millisecond, Downtime: downtime, PeerCount: 67_000, MaxHandshakeDelay: 3 * time.Second,
	}
	var faultFreeBytes, restartBytes int64
	for _, seed := range seeds {
		trace, _ := generateSmallTrace(t, name, seed, peerCount)
		faultFreeBytes += runWithoutFailure(t, trace, Config{}).ServerBytes
		restartBytes += runWithoutFailure(t, trace, Config{TrackerRestart: restart}).ServerBytes
	}
	if restartBytes == faultFreeBytes {
		t.Fatalf("expected the restart to change the server bytes, actual %d in both", restartBytes)
	}
	return float64(restartBytes) / float64(faultFreeBytes)
}

func TestStormKeepsItsServerBytesWhenAllTrackersRestart(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{0, time.Minute} {
		if ratio := measureRestartRatio(t, "storm", 40, downtime, 0, 1, 2); ratio > maxRestartRatio {
			t.Errorf("downtime %v: expected at most %v times the server bytes, actual %.2f",
				downtime, maxRestartRatio, ratio)
		}
	}
}

// Without the sample of the neighbors, every client that starts in the outage takes the common files from the mirrors.
func TestFastStormKeepsItsServerBytesInATrackerOutage(t *testing.T) {
	t.Parallel()
	if ratio := measureRestartRatio(t, "fast-storm", 100, time.Minute, 0); ratio > maxRestartRatio {
		t.Errorf("expected at most %v times the server bytes, actual %.2f", maxRestartRatio, ratio)
	}
}

// The restart precedes the prefetches' requests. Without the retry time, they fall back before their next dial.
func TestPrefetchesAwaitTheirReconnectionWhenAllTrackersRestart(t *testing.T) {
	t.Parallel()
	restart := &TrackerRestart{Time: 500 * time.Millisecond, PeerCount: 67_000, MaxHandshakeDelay: 3 * time.Second}
	var fallbackBytes int64
	for seed := range uint64(3) {
		trace, _ := generateSmallTrace(t, "prefetch-storm", seed, 40)
		fallbackBytes += runWithoutFailure(t, trace, Config{TrackerRestart: restart}).ServerBytesByReason["fallback"]
	}
	if maxBytes := int64(500_000); fallbackBytes > maxBytes {
		t.Errorf("fallback bytes: expected at most %d, actual %d", maxBytes, fallbackBytes)
	}
}

// The clients reconnect before the holders, so the tracker reports a common file as rare.
func TestTrackerRestartBesideFastMirrorsKeepsServerBytes(t *testing.T) {
	t.Parallel()
	trace := generateInstalls(installConfig{
		clientCount: 6, holderCount: 12, idleCount: 200, fileCount: 1, totalSize: 8e6, uplink: 20 * workload.Mbit,
	})
	restart := &TrackerRestart{Time: 500 * time.Millisecond, PeerCount: 67_000, MaxHandshakeDelay: time.Second}
	for _, config := range []Config{{}, {TrackerRestart: restart}} {
		result := runWithoutFailure(t, trace, config)
		if maxBytes := trace.ComputeDemand() / 50; result.ServerBytes > maxBytes {
			t.Errorf("restart %+v: expected at most %d server bytes, actual %d, by reason %v",
				config.TrackerRestart, maxBytes, result.ServerBytes, result.ServerBytesByReason)
		}
	}
}

// The idle peers make it unlikely that a client has a session with a holder before the restart. Without the deferral
// of leases the servers send 2% of the demand, and without the early reconnection of clients the p99 doubles.
func TestHeldFileComesFromPeersInTimeWhenAllTrackersRestart(t *testing.T) {
	t.Parallel()
	trace := generateInstalls(installConfig{
		clientCount: 12, holderCount: 12, idleCount: 200, fileCount: 1, totalSize: 8e6, uplink: 20 * workload.Mbit,
	})
	restart := &TrackerRestart{Time: 500 * time.Millisecond, PeerCount: 67_000, MaxHandshakeDelay: time.Second}
	faultFree := runWithoutFailure(t, trace, Config{HasBusyMirrors: true})
	result := runWithoutFailure(t, trace, Config{HasBusyMirrors: true, TrackerRestart: restart})
	if maxBytes := trace.ComputeDemand() / 200; result.ServerBytes > maxBytes {
		t.Errorf("expected at most %d server bytes, actual %d, by reason %v",
			maxBytes, result.ServerBytes, result.ServerBytesByReason)
	}
	if maxP99 := faultFree.ComputeWait(99) + 2*restart.MaxHandshakeDelay.Seconds(); result.ComputeWait(99) > maxP99 {
		t.Errorf("expected a p99 of at most %.1f s, actual %.1f s", maxP99, result.ComputeWait(99))
	}
}
