package connectivity

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/network/hostnetwork"
	"pkgswarm/internal/network/portmap"
	"pkgswarm/internal/network/transport"
)

// reachabilityTestDuration is the time after a new connection within which a tracker has normally dialed the peer.
const reachabilityTestDuration = 4 * time.Second

// mappingInput identifies one port mapping. It is zero if none is needed.
type mappingInput struct {
	route             hostnetwork.Route
	interruptionCount uint64
}

// readMappingInput returns the mapping through the result of selectRoute, which gets the peer's public address.
func (m *Monitor) readMappingInput(
	selectRoute func(host *hostnetwork.State, observed netip.Addr) (route hostnetwork.Route, isNeeded bool),
) mappingInput {
	host, observed := m.host.Load(), m.observedAddress.Load()
	if host == nil || observed == nil || transport.ClassifyAddress(*observed) != transport.ScopePublic ||
		!m.config.AllowsPortMapping() {
		return mappingInput{}
	}
	route, isNeeded := selectRoute(host, *observed)
	if !isNeeded || route.Gateway.BitLen() != route.Source.BitLen() || !m.isListeningOn(route.Source) {
		return mappingInput{}
	}
	return mappingInput{route, m.interruptionCount.Load()}
}

// selectNATRoute needs a mapping while the tracker sees the peer behind an IPv4 NAT.
func selectNATRoute(host *hostnetwork.State, observed netip.Addr) (hostnetwork.Route, bool) {
	return host.IPv4, observed.Is4() && transport.ClassifyAddress(host.IPv4.Source) == transport.ScopePrivate
}

// selectFirewallRoute needs a mapping for every public IPv6 address, because a firewall is not visible.
func selectFirewallRoute(host *hostnetwork.State, _ netip.Addr) (hostnetwork.Route, bool) {
	return host.IPv6, transport.ClassifyAddress(host.IPv6.Source) == transport.ScopePublic
}

// RunPortMapping maps the listening port on the IPv4 NAT and opens it in the IPv6 firewall, until ctx is canceled.
func (m *Monitor) RunPortMapping(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() {
		m.runMapping(ctx, func() mappingInput { return m.readMappingInput(selectNATRoute) }, m.ipv4RenewalRequests,
			func(externalPort uint16) {
				m.mappedPort.Store(uint32(externalPort))
				m.config.OnMappedPort(externalPort)
			})
	})
	m.runMapping(ctx, func() mappingInput { return m.readMappingInput(selectFirewallRoute) }, m.ipv6RenewalRequests,
		func(externalPort uint16) {
			if externalPort != 0 {
				m.retestIfUnreachable()
			}
		})
}

func (m *Monitor) runMapping(
	ctx context.Context, readInput func() mappingInput, renewalRequests chan struct{}, onChange func(uint16),
) {
	notify.RunForEachInput(ctx, m.config.Changes, readInput, func(ctx context.Context, input mappingInput) {
		portmap.MaintainMapping(ctx, portmap.Config{
			Gateway: input.route.Gateway, LinkIndex: input.route.LinkIndex, Logger: m.config.Logger,
			Internal:        netip.AddrPortFrom(input.route.Source, m.config.ListenAddress.Port()),
			RenewalRequests: renewalRequests, OnChange: onChange, OnRestore: m.retestIfUnreachable,
		})
	})
}

// retestIfUnreachable follows the opening of a port, because a tracker tests each connection only at its start.
func (m *Monitor) retestIfUnreachable() {
	if !m.isReachable.Load() {
		m.isRetesting.Store(true)
		m.config.RequestReachabilityTest()
	}
}

// recordReachability renews the mappings if the peer stays unreachable after an outage, or after it was reachable.
// The router may have restarted without an announcement. A failed retest renews nothing, which would be a loop.
func (m *Monitor) recordReachability(isReachable, isOutage bool) {
	wasReachable, isRetest := m.isReachable.Swap(isReachable), m.isRetesting.Swap(false)
	if isReachable || isRetest || !wasReachable && !isOutage {
		return
	}
	time.AfterFunc(reachabilityTestDuration, func() {
		if !m.isReachable.Load() {
			notify.SendSignal(m.ipv4RenewalRequests)
			notify.SendSignal(m.ipv6RenewalRequests)
		}
	})
}
