package peer

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/network/hostnetwork"
	"pkgswarm/internal/network/portmap"
	"pkgswarm/internal/network/transport"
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

// networkState records how the host is connected. Each change notifies peer.changes.
type networkState struct {
	watcher hostnetwork.Watcher
	// host is nil until it has been read.
	host              atomic.Pointer[hostnetwork.State]
	interruptionCount atomic.Uint64
	// observedAddress is the address that a tracker saw last, or nil.
	observedAddress atomic.Pointer[netip.Addr]
	mappedPort      atomic.Uint32
	// isTrackerDisconnected is set while no tracker answers.
	isTrackerDisconnected atomic.Bool
}

// watchNetwork replaces every connection after a suspension or a route change. TCP would take minutes to notice.
func (p *peer) watchNetwork(ctx context.Context) error {
	return p.network.watcher.Watch(ctx, func(state hostnetwork.State, isInterrupted bool) {
		p.network.host.Store(&state)
		if isInterrupted {
			p.logger.Info("reconnecting after a suspension or a route change",
				"ipv4_source", state.IPv4.Source, "ipv6_source", state.IPv6.Source)
			p.network.interruptionCount.Add(1)
			p.exchange.CloseSessions(func(*transport.Conn) bool { return true })
			p.servers.ResetConnections()
			p.tracker.Reconnect()
			if p.network.watcher.HasUnreportedSuspension() {
				p.heads.HandleSuspension()
			} else {
				p.heads.HandleInterruption()
			}
		}
		p.changes.NotifyAll()
	})
}

// recordObservedAddress detects the interruptions that the host does not see,
// such as a captive portal or a new address of the router.
func (p *peer) recordObservedAddress(address netip.Addr, wasDisconnected bool) {
	previous := p.network.observedAddress.Swap(&address)
	if wasDisconnected || previous != nil && *previous != address {
		p.logger.Info("reconnecting after an outage or a change of the public address", "address", address)
		p.exchange.CloseSessions(func(session *transport.Conn) bool {
			return session.MeasureSilence() >= maxSessionSilence &&
				!transport.IsOnLocalNetwork(session.RemoteAddrPort().Addr())
		})
	}
	p.changes.NotifyAll()
}

// isListeningOn reports whether the peer accepts sessions at one of the host's addresses.
func (p *peer) isListeningOn(address netip.Addr) bool {
	listenAddress := p.endpoint.Address().Addr()
	return listenAddress.IsUnspecified() || listenAddress == address
}

// runPortMapping maps the listening port while the peer shares with the internet and a tracker sees it behind a NAT.
func (p *peer) runPortMapping(ctx context.Context) {
	type mappingInput struct {
		route             hostnetwork.Route
		interruptionCount uint64
	}
	readInput := func() mappingInput {
		host, observed := p.network.host.Load(), p.network.observedAddress.Load()
		if !p.config.PortMapping || host == nil || observed == nil || p.selectSharing() != SharingInternet {
			return mappingInput{}
		}
		source := host.IPv4.Source
		isBehindNAT := observed.Is4() && transport.ClassifyAddress(*observed) == transport.ScopePublic &&
			transport.ClassifyAddress(source) == transport.ScopePrivate
		if !isBehindNAT || !host.IPv4.Gateway.Is4() || !p.isListeningOn(source) {
			return mappingInput{}
		}
		return mappingInput{host.IPv4, p.network.interruptionCount.Load()}
	}
	notify.RunForEachInput(ctx, &p.changes, readInput, func(ctx context.Context, input mappingInput) {
		portmap.MaintainMapping(ctx, portmap.Config{
			Gateway: input.route.Gateway, Internal: netip.AddrPortFrom(input.route.Source, p.endpoint.Port()),
			Logger: p.logger,
			OnChange: func(externalPort uint16) {
				p.network.mappedPort.Store(uint32(externalPort))
				p.tracker.SetMappedPort(externalPort)
			},
		})
	})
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

// runContactSaving writes the past neighbors to disk periodically, if they have changed, and when ctx ends.
func (p *peer) runContactSaving(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = notify.WaitForDelay(ctx, contactSavingInterval)
		p.local.UpdateOrLog(func(state *localstate.State) { state.Contacts = p.heads.ListContacts() })
	}
}
