package discovery

import "time"

const (
	// reconnectRate is the number of a tracker's peers that reconnect per second while no client waits for them.
	// Each costs about 1 ms of CPU time, for its handshake, its reachability test and its holdings.
	reconnectRate = 2000
	// minIdleReconnectWindow lets the peers that download reconnect before the idle ones.
	minIdleReconnectWindow = 4 * time.Second
	// MaxRetryDelay limits every time for which a peer stays away from the trackers to spare them.
	MaxRetryDelay = time.Minute
)

// ComputeReconnectWindow returns the time over which the peerCount peers of a failed tracker spread their
// connections, unless a client waits for them.
func ComputeReconnectWindow(peerCount int) time.Duration {
	return min(time.Duration(peerCount)*time.Second/reconnectRate, MaxRetryDelay)
}

// ComputeIdleReconnectWindow is like [ComputeReconnectWindow], for peers that download nothing.
func ComputeIdleReconnectWindow(peerCount int) time.Duration {
	return max(ComputeReconnectWindow(peerCount), minIdleReconnectWindow)
}
