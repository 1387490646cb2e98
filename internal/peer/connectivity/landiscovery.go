package connectivity

import (
	"context"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/network/hostnetwork"
	"pkgswarm/internal/network/mdns"
)

const (
	// minLANQueryInterval limits the mDNS queries on one link.
	minLANQueryInterval = 10 * time.Second
	maxLANLinkCount     = 16
)

// RequestLANQuery makes the discovery query each link again, at most once in minLANQueryInterval.
func (m *Monitor) RequestLANQuery() { m.lanQueryRequests.NotifyAll() }

// RunLANDiscovery runs mDNS in each subnet in which the peer listens. A loopback interface is not a link.
func (m *Monitor) RunLANDiscovery(ctx context.Context) {
	type discoveryInput struct {
		host     *hostnetwork.State
		isSource bool
	}
	readInput := func() discoveryInput {
		if host := m.host.Load(); host != nil && m.config.AllowsLANQueries() {
			return discoveryInput{host, m.config.IsLANSource()}
		}
		return discoveryInput{}
	}
	notify.RunForEachInput(ctx, m.config.Changes, readInput, func(ctx context.Context, input discoveryInput) {
		var workers sync.WaitGroup
		defer workers.Wait()
		for _, link := range input.host.Links[:min(len(input.host.Links), maxLANLinkCount)] {
			if !m.isListeningOn(link.Subnet.Addr()) {
				continue
			}
			service := mdns.Service{
				Link: link, SwarmID: m.config.SwarmID, ID: m.config.ID, Port: m.config.ListenAddress.Port(),
			}
			workers.Go(func() { m.runLANQueries(ctx, service) })
			if input.isSource {
				workers.Go(func() {
					if err := service.AnswerQueries(ctx); err != nil {
						m.config.Logger.Warn("cannot answer mDNS queries", "subnet", link.Subnet, "error", err)
					}
				})
			}
		}
	})
}

// runLANQueries sends a query at once, and then after each RequestLANQuery.
func (m *Monitor) runLANQueries(ctx context.Context, service mdns.Service) {
	for ctx.Err() == nil {
		requested := m.lanQueryRequests.Changed()
		if err := service.QueryPeers(ctx, m.config.OnLANContact); err != nil {
			m.config.Logger.Debug("cannot query the LAN", "subnet", service.Link.Subnet, "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(minLANQueryInterval):
		}
		select {
		case <-ctx.Done():
		case <-requested:
		}
	}
}
