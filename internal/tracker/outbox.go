package tracker

import (
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
)

const (
	outboxLength = 8192
	// connectRequestDelay batches the connect requests for one peer.
	connectRequestDelay = 40 * time.Millisecond
	// acknowledgementDelay lets a message without content share a packet with the next one.
	acknowledgementDelay = 200 * time.Millisecond
)

// drainOutbox encodes and queues the table's messages, in order and without server.mutex, until the outbox is closed.
// It never waits for a receiver, so a full outbox only slows the table to the rate of encoding.
func (s *server) drainOutbox() {
	for sendMessage := range s.outbox {
		sendMessage()
	}
}

// SendReply implements [sourcetable.Effects].
func (s *server) SendReply(to discovery.PeerID, reply discovery.Reply) {
	c, maxDelay := s.clients[to], time.Duration(0)
	if len(reply.Contacts) == 0 && len(reply.Files) == 0 {
		maxDelay = acknowledgementDelay
	}
	s.outbox <- func() { c.stream.Send(trackerwire.EncodeReply(reply), maxDelay) }
}

// SendConnectRequest implements [sourcetable.Effects].
func (s *server) SendConnectRequest(to discovery.PeerID, from discovery.Contact) {
	c := s.clients[to]
	s.outbox <- func() {
		c.stream.Send(&trackerpb.ServerMessage{ConnectRequest: trackerwire.EncodeContact(from)}, connectRequestDelay)
	}
}

// SendRefill implements [sourcetable.Effects].
func (s *server) SendRefill(to discovery.PeerID, keys []index.BlobKey) {
	c := s.clients[to]
	s.outbox <- func() { c.stream.Send(&trackerpb.ServerMessage{RefillKeys: discovery.EncodeKeys(keys)}, 0) }
}
