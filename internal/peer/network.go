package peer

import (
	"cmp"
	"context"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/network/hostnetwork"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/peer/connectivity"
	"pkgswarm/internal/peer/headsource"
	"pkgswarm/internal/peer/localstate"
)

// maxSessionSilence is the time without received data after which a session does not survive an outage.
const maxSessionSilence = 2 * time.Second

// contactSavingInterval is the longest time for which new past neighbors are only in memory.
const contactSavingInterval = time.Minute

// Without a tracker, a peer that has lost a session dials its past neighbors up to maxRedialCount times.
const (
	redialInterval = 2 * time.Second
	maxRedialCount = 3
	// redialedContactCount is the number of random past neighbors in each attempt.
	redialedContactCount = 8
)

func (p *peer) createNetworkMonitor() *connectivity.Monitor {
	return connectivity.New(connectivity.Config{
		SwarmID: p.swarm.ID(), ID: p.endpoint.ID(), ListenAddress: p.endpoint.Address(), Logger: p.logger,
		Changes:           &p.changes,
		AllowsPortMapping: func() bool { return p.config.PortMapping && p.selectSharing() == SharingInternet },
		AllowsLANQueries:  func() bool { return p.config.MDNS && p.isInRollout() },
		IsLANSource:       func() bool { return p.selectSharing() != SharingOff },
		OnInterruption:    p.replaceConnections,
		OnOutage: func() {
			p.exchange.CloseSessions(func(session *transport.Conn) bool {
				return session.MeasureSilence() >= maxSessionSilence && !session.IsOnLAN() &&
					!transport.IsOnLocalNetwork(session.RemoteAddrPort().Addr())
			})
		},
		OnMappedPort: p.tracker.SetMappedPort, RequestReachabilityTest: p.tracker.Reconnect,
		OnLANContact: p.addLANContact,
	})
}

func (p *peer) replaceConnections(change hostnetwork.Change) {
	p.exchange.CloseSessions(func(session *transport.Conn) bool { return change.BreaksConnection(session) })
	p.servers.ResetConnections(change.BreaksConnection)
	// The tracker needs the host's new addresses, even if its connection has survived.
	p.tracker.Reconnect()
	if change.IsSuspension {
		p.heads.HandleSuspension()
	} else {
		p.heads.HandleInterruption()
	}
}

// runNeighborRedials replaces lost sessions while no tracker pushes heads. A neighbor closes its sessions when it
// restarts, resumes or changes its route. The remaining neighbors and the mirrors may all be behind.
func (p *peer) runNeighborRedials(ctx context.Context) {
	notify.RunForEachInput(ctx, &p.changes, p.heads.IsTrackerUnreliable, func(ctx context.Context, _ bool) {
		var previousCount, remainingCount int
		var lossTime time.Time
		dialTime, pollInterval := time.Now(), time.Duration(p.config.PollInterval)
		for isRunning := true; isRunning; isRunning = notify.WaitForDelay(ctx, redialInterval) {
			neighborCount := p.exchange.Stats().NeighborCount
			// The scheduler closes surplus sessions, which must not cause a loop of dials.
			if neighborCount < previousCount && (neighborCount == 0 ||
				neighborCount < redialedContactCount && time.Since(lossTime) >= pollInterval) {
				remainingCount, lossTime = maxRedialCount, time.Now()
			}
			isDue := remainingCount > 0
			previousCount, remainingCount = neighborCount, max(0, remainingCount-1)
			switch {
			case neighborCount == 0 && isDue:
				p.connectNeighbors(headsource.SampleItems(p.heads.ListContacts(), redialedContactCount))
			case neighborCount > 0 && p.isInRollout() && (isDue || time.Since(dialTime) >= pollInterval):
				dialTime = time.Now()
				contacts := p.exchange.OmitConnected(p.heads.ListContacts())
				for _, contact := range headsource.SampleItems(contacts, redialedContactCount) {
					p.endpoint.Reconnect(contact)
				}
			}
		}
	})
}

// estimateSwarmSize returns the saved estimate until a tracker reports one.
func (p *peer) estimateSwarmSize() int {
	return cmp.Or(p.tracker.SwarmSize(), p.local.State().SwarmSize)
}

// runContactSaving writes the past neighbors, the swarm's size and the uplink periodically, if they have changed, and
// when ctx ends.
func (p *peer) runContactSaving(ctx context.Context) {
	// swarmSizeStep rounds the size down, so that small changes cause no write.
	const swarmSizeStep = 500
	for isRunning := true; isRunning; {
		isRunning = notify.WaitForDelay(ctx, contactSavingInterval)
		stats, swarmSize := p.exchange.Stats(), p.estimateSwarmSize()
		p.local.UpdateOrLog(func(state *localstate.State) {
			state.Contacts = p.heads.ListContacts()
			state.SwarmSize = max(swarmSize-swarmSize%swarmSizeStep, min(swarmSize, 1))
			state.RecordUplink(localstate.Uplink{Network: stats.Network, Rate: stats.UplinkRate})
		})
	}
}
