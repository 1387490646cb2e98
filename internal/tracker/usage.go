package tracker

import (
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/tracker/usagerelay"
)

func (s *server) newUsageRelay() *usagerelay.Relay {
	return usagerelay.New(usagerelay.Config{
		Peers: func(yield func(usagerelay.Peer) bool) {
			for c := range s.clients.Values() {
				if !yield(usagerelay.Peer{
					ID: c.id, Group: discovery.DeriveAddressGroup(c.address.Addr()),
					Generation: c.generation.Load(), Profile: &c.usageProfile,
				}) {
					return
				}
			}
		},
		Send: func(id discovery.PeerID, message *trackerpb.ServerMessage) {
			if c := s.clients.Load(id); c != nil {
				c.stream.Send(message, 0)
			}
		},
	})
}

func (s *server) receiveUsage(c *client, message *trackerpb.ClientMessage) {
	c.usageProfile.Store(message.UsageProfile)
	s.usage.AddReport(c.id, discovery.DeriveAddressGroup(c.address.Addr()), message.UsageReport)
}
