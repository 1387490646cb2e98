package peer

import (
	"context"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/network/hostnetwork"
	"pkgswarm/internal/network/mdns"
)

const (
	// minLANQueryInterval limits the mDNS queries on one link.
	minLANQueryInterval = 10 * time.Second
	maxLANLinkCount     = 8
)

// runLANDiscovery runs mDNS on each link on which the peer listens. A loopback interface is not a link.
func (p *peer) runLANDiscovery(ctx context.Context) {
	type discoveryInput struct {
		host     *hostnetwork.State
		isSource bool
	}
	readInput := func() discoveryInput {
		if host := p.network.host.Load(); p.config.MDNS && host != nil && p.isInRollout() {
			return discoveryInput{host, p.selectSharing() != SharingOff}
		}
		return discoveryInput{}
	}
	notify.RunForEachInput(ctx, &p.changes, readInput, func(ctx context.Context, input discoveryInput) {
		var workers sync.WaitGroup
		defer workers.Wait()
		for _, link := range input.host.Links[:min(len(input.host.Links), maxLANLinkCount)] {
			if !p.isListeningOn(link.Subnet.Addr()) {
				continue
			}
			service := mdns.Service{Link: link, SwarmID: p.swarm.ID(), ID: p.endpoint.ID(), Port: p.endpoint.Port()}
			workers.Go(func() { p.runLANQueries(ctx, service) })
			if input.isSource {
				workers.Go(func() {
					if err := service.AnswerQueries(ctx); err != nil {
						p.logger.Warn("cannot answer mDNS queries", "subnet", link.Subnet, "error", err)
					}
				})
			}
		}
	})
}

// runLANQueries sends a query at once, and then whenever lanQueryRequests is notified.
func (p *peer) runLANQueries(ctx context.Context, service mdns.Service) {
	for ctx.Err() == nil {
		requested := p.lanQueryRequests.Changed()
		err := service.QueryPeers(ctx, func(contact discovery.Contact) {
			p.exchange.AddContacts([]discovery.Contact{contact})
		})
		if err != nil {
			p.logger.Debug("cannot query the LAN", "subnet", service.Link.Subnet, "error", err)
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
