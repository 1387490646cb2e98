// Package connectivity follows the host's network. It reports interruptions, maps the
// peer's port on the router, and finds neighbors on the LAN.
package connectivity

import (
	"context"
	"log/slog"
	"net/netip"
	"sync/atomic"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/hostnetwork"
	"pkgswarm/internal/network/portmap"
	"pkgswarm/internal/network/transport"
)

// Config holds the dependencies of a [Monitor]. All are required.
type Config struct {
	SwarmID       index.Hash
	ID            discovery.PeerID
	ListenAddress netip.AddrPort
	Logger        *slog.Logger
	// Changes is notified by the monitor after each change of the network, and by
	// its owner after each change of AllowsPortMapping, AllowsLANQueries or IsLANSource.
	Changes *notify.Broadcast

	AllowsPortMapping, AllowsLANQueries, IsLANSource func() bool
	// OnInterruption is called after a suspension or a route change, which TCP would take minutes to notice.
	OnInterruption func(isSuspension bool)
	// OnOutage is called after an interruption that the host does not see, such as
	// a captive portal or a new address of the router.
	OnOutage func()
	// OnMappedPort receives the router's external port, or zero.
	OnMappedPort func(uint16)
	OnLANContact func(discovery.Contact)
}

// Monitor records how the host is connected. It is safe for concurrent use.
type Monitor struct {
	config  Config
	watcher hostnetwork.Watcher
	// host is nil until it has been read.
	host              atomic.Pointer[hostnetwork.State]
	interruptionCount atomic.Uint64
	// observedAddress is the address that a tracker saw last, or nil.
	observedAddress       atomic.Pointer[netip.Addr]
	mappedPort            atomic.Uint32
	isTrackerDisconnected atomic.Bool
	lanQueryRequests      notify.Broadcast
}

// New returns a monitor, which does nothing until it runs.
func New(config Config) *Monitor { return &Monitor{config: config} }

// WatchHost follows the host's routes and suspensions until ctx is canceled.
func (m *Monitor) WatchHost(ctx context.Context) error {
	return m.watcher.Watch(ctx, m.handleHostState)
}

func (m *Monitor) handleHostState(state hostnetwork.State, isInterrupted bool) {
	m.host.Store(&state)
	if isInterrupted {
		m.config.Logger.Info("reconnecting after a suspension or a route change",
			"ipv4_source", state.IPv4.Source, "ipv6_source", state.IPv6.Source)
		m.interruptionCount.Add(1)
		m.config.OnInterruption(m.HasUnreportedSuspension())
	}
	m.config.Changes.NotifyAll()
}

// HasUnreportedSuspension reports whether the host has resumed, and the call of OnInterruption has not yet returned.
func (m *Monitor) HasUnreportedSuspension() bool { return m.watcher.HasUnreportedSuspension() }

// HandleTrackerConnect records the address at which a tracker sees the peer.
func (m *Monitor) HandleTrackerConnect(address netip.Addr) {
	previous := m.observedAddress.Swap(&address)
	if m.isTrackerDisconnected.Swap(false) || previous != nil && *previous != address {
		m.config.Logger.Info("reconnecting after an outage or a change of the public address", "address", address)
		m.config.OnOutage()
	}
	m.config.Changes.NotifyAll()
}

// HandleTrackerDisconnect records that no tracker answers.
func (m *Monitor) HandleTrackerDisconnect() { m.isTrackerDisconnected.Store(true) }

// IsTrackerDisconnected reports whether HandleTrackerDisconnect has followed the last HandleTrackerConnect.
func (m *Monitor) IsTrackerDisconnected() bool { return m.isTrackerDisconnected.Load() }

// MappedPort returns the router's external port that forwards to the peer, or zero.
func (m *Monitor) MappedPort() uint32 { return m.mappedPort.Load() }

// isListeningOn reports whether the peer accepts sessions at one of the host's addresses.
func (m *Monitor) isListeningOn(address netip.Addr) bool {
	return m.config.ListenAddress.Addr().IsUnspecified() || m.config.ListenAddress.Addr() == address
}

// mappingInput identifies one port mapping. It is zero if none is needed.
type mappingInput struct {
	route             hostnetwork.Route
	interruptionCount uint64
}

func (m *Monitor) readMappingInput() mappingInput {
	host, observed := m.host.Load(), m.observedAddress.Load()
	if host == nil || observed == nil || !m.config.AllowsPortMapping() {
		return mappingInput{}
	}
	source := host.IPv4.Source
	isBehindNAT := observed.Is4() && transport.ClassifyAddress(*observed) == transport.ScopePublic &&
		transport.ClassifyAddress(source) == transport.ScopePrivate
	if !isBehindNAT || !host.IPv4.Gateway.Is4() || !m.isListeningOn(source) {
		return mappingInput{}
	}
	return mappingInput{host.IPv4, m.interruptionCount.Load()}
}

// RunPortMapping maps the listening port while a tracker sees the peer behind a NAT, until ctx is canceled.
func (m *Monitor) RunPortMapping(ctx context.Context) {
	notify.RunForEachInput(ctx, m.config.Changes, m.readMappingInput, func(ctx context.Context, input mappingInput) {
		portmap.MaintainMapping(ctx, portmap.Config{
			Gateway: input.route.Gateway, Logger: m.config.Logger,
			Internal: netip.AddrPortFrom(input.route.Source, m.config.ListenAddress.Port()),
			OnChange: func(externalPort uint16) {
				m.mappedPort.Store(uint32(externalPort))
				m.config.OnMappedPort(externalPort)
			},
		})
	})
}
