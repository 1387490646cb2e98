package trackerclient

import (
	"testing"
	"time"
)

func TestIdleFailoverJitterGrowsWithTrackerPeerCount(t *testing.T) {
	for peerCount, expected := range map[int]time.Duration{
		0: 4 * time.Second, 8000: 4 * time.Second, 66_000: 33 * time.Second, maxTrackerPeerCount: time.Minute,
	} {
		if actual := computeIdleFailoverJitter(peerCount); actual != expected {
			t.Errorf("%d peers: expected %v, actual %v", peerCount, expected, actual)
		}
	}
}
