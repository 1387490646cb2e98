package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/testing/workload"
)

// These values are those of the tracker client.
const (
	minRedialPause = 200 * time.Millisecond
	maxRedialPause = 5 * time.Second
)

// TrackerRestart makes every tracker lose its table and its connections, with the delays of a larger swarm.
type TrackerRestart struct {
	// Time counts from the publish.
	Time time.Duration
	// Downtime is the time for which the trackers refuse connections.
	Downtime time.Duration
	// Peers reconnect within the window of a tracker with PeerCount peers, unless a client needs the tracker sooner.
	PeerCount int
	// MaxHandshakeDelay is the longest time for which an overloaded tracker delays a connection.
	MaxHandshakeDelay time.Duration
}

func (s *simulation) scheduleRestart(restart TrackerRestart) {
	for _, t := range s.trackers {
		t.scheduleAt(epoch+restart.Time+restart.Downtime, t.restartTable)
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

// redialState plays the failover of a node's tracker client.
type redialState struct {
	*node
	restart TrackerRestart
	random  *rand.Rand
	// failureCount counts the rounds of dials that the trackers have refused.
	failureCount int
}

// loseTracker starts the failover. The scheduler learns of it only if a round of dials fails.
func (n *node) loseTracker(restart TrackerRestart) {
	if n.tracker == nil {
		return
	}
	r := &redialState{node: n, restart: restart}
	r.random = workload.NewRandom(n.trace.Archive.Config.Seed, "tracker restart", n.index)
	delay := r.drawDelay(discovery.ComputeIdleReconnectWindow(restart.PeerCount))
	n.tracker, n.isKnownReachable, n.isReconnecting = nil, false, true
	n.reconnect = func() {
		n.reconnect = nil
		r.dialTrackers()
	}
	n.applyEvent(func() { n.scheduler.HandleReply(discovery.Reply{RetryAfter: delay}) })
	n.scheduleAt(n.now+delay, n.demandTracker)
}

func (r *redialState) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(r.random.Float64() * float64(limit))
}

func (r *redialState) dialTrackers() {
	if r.now >= epoch+r.restart.Time+r.restart.Downtime {
		r.scheduleAt(r.now+r.drawDelay(r.restart.MaxHandshakeDelay), r.connectTracker)
		return
	}
	pause := min(minRedialPause<<min(r.failureCount, 8), maxRedialPause)
	if r.failureCount++; !r.hasClient() {
		pause = max(pause, discovery.ComputeReconnectWindow(r.restart.PeerCount))
	}
	pause = pause/2 + r.drawDelay(pause/2)
	isFirst := r.failureCount == 1
	r.scheduleAt(r.now, func() {
		r.applyEvent(func() {
			if isFirst {
				r.scheduler.SetTrackerConnected(false)
			}
			r.scheduler.HandleReply(discovery.Reply{RetryAfter: pause})
		})
	})
	r.scheduleAt(r.now+pause, r.dialTrackers)
}

func (n *node) hasClient() bool {
	for _, d := range n.downloads {
		if slices.ContainsFunc(d.fetches, func(f fetch) bool { return f.demand.Client != 0 }) {
			return true
		}
	}
	return false
}

func (n *node) demandTracker() {
	if n.reconnect != nil {
		n.reconnect()
	}
}
