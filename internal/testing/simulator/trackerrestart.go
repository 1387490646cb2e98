package simulator

import (
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/testing/workload"
)

// TrackerRestart makes every tracker lose its table and its connections, with the delays of a larger swarm.
type TrackerRestart struct {
	// Time counts from the publish.
	Time time.Duration
	// Peers reconnect within the window of a tracker with PeerCount peers, unless a client needs the tracker sooner.
	PeerCount int
	// MaxHandshakeDelay is the longest time for which an overloaded tracker delays a connection.
	MaxHandshakeDelay time.Duration
}

func (s *simulation) scheduleRestart(restart TrackerRestart) {
	for _, t := range s.trackers {
		t.scheduleAt(epoch+restart.Time, t.restartTable)
	}
	for _, n := range s.nodes[1 : 1+len(s.trace.Machines)] {
		n.scheduleAt(epoch+restart.Time, func() { n.loseTracker(restart) })
	}
}

func (t *tracker) restartTable() {
	t.createTable()
	t.table.DeferLeases(t.nextKey)
	clear(t.clients)
	for _, other := range t.trackers {
		if other != t {
			t.table.AddTracker(other.id, "")
		}
	}
}

// loseTracker plays the failover of the tracker client. The scheduler learns only of the new connection.
func (n *node) loseTracker(restart TrackerRestart) {
	if n.tracker == nil {
		return
	}
	random := workload.NewRandom(n.trace.Archive.Config.Seed, "tracker restart", n.index)
	delay := time.Duration(random.Float64() * float64(discovery.ComputeIdleReconnectWindow(restart.PeerCount)))
	handshakeDelay := time.Duration(random.Float64() * float64(restart.MaxHandshakeDelay))
	n.tracker, n.isKnownReachable, n.isReconnecting = nil, false, true
	n.reconnect = func() {
		n.reconnect = nil
		n.scheduleAt(n.now+handshakeDelay, n.connectTracker)
	}
	n.applyEvent(func() { n.scheduler.HandleReply(discovery.Reply{RetryAfter: delay}) })
	n.scheduleAt(n.now+delay, n.demandTracker)
}

func (n *node) demandTracker() {
	if n.reconnect != nil {
		n.reconnect()
	}
}
