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
	OnInterruption func(hostnetwork.Change)
	// OnOutage is called after an interruption that the host does not see, such as
	// a captive portal or a new address of the router.
	OnOutage func()
	// OnMappedPort receives the router's external port, or zero.
	OnMappedPort func(uint16)
	// RequestReachabilityTest makes the tracker dial the peer again.
	RequestReachabilityTest func()
	OnLANContact            func(discovery.Contact)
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
	// isReachable is the tracker's last result. isRetesting is set from RequestReachabilityTest until the next one.
	isReachable, isRetesting                 atomic.Bool
	ipv4RenewalRequests, ipv6RenewalRequests chan struct{}
}

// New returns a monitor, which does nothing until it runs.
func New(config Config) *Monitor {
	return &Monitor{
		config: config, ipv4RenewalRequests: make(chan struct{}, 1), ipv6RenewalRequests: make(chan struct{}, 1),
	}
}

// WatchHost follows the host's routes and suspensions until ctx is canceled.
func (m *Monitor) WatchHost(ctx context.Context) error {
	return m.watcher.Watch(ctx, m.handleHostChange)
}

func (m *Monitor) handleHostChange(change hostnetwork.Change) {
	state := change.Current
	m.host.Store(&state)
	if change.IsInterruption() {
		m.config.Logger.Info("reconnecting after a suspension or a route change",
			"ipv4_source", state.IPv4.Source, "ipv6_source", state.IPv6.Source)
		m.interruptionCount.Add(1)
		change.IsSuspension = change.IsSuspension || m.HasUnreportedSuspension()
		m.config.OnInterruption(change)
	}
	m.config.Changes.NotifyAll()
}

// HasUnreportedSuspension reports whether the host has resumed, and the call of OnInterruption has not yet returned.
func (m *Monitor) HasUnreportedSuspension() bool { return m.watcher.HasUnreportedSuspension() }

// HandleTrackerConnect records how a tracker sees the peer.
func (m *Monitor) HandleTrackerConnect(self discovery.Contact) {
	address := self.Address.Addr()
	previous := m.observedAddress.Swap(&address)
	isOutage := m.isTrackerDisconnected.Swap(false) || previous != nil && *previous != address
	m.recordReachability(self.Reachable, isOutage)
	if isOutage {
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
