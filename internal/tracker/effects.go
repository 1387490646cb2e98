package tracker

import (
	"sync"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/tracker/sourcetable"
)

const (
	// updateDelay batches the updates for which no peer waits.
	updateDelay = 10 * time.Millisecond
	// acknowledgementDelay lets a message without content share a packet with the next one.
	acknowledgementDelay = 200 * time.Millisecond
)

// connectMessages holds the messages of SendConnectRequest, which are most of those that a tracker sends.
var connectMessages = sync.Pool{New: func() any { return &trackerpb.ServerMessage{} }}

var replyEncoders = sync.Pool{New: func() any { return &trackerwire.ReplyEncoder{} }}

func (s *server) sendToClient(id discovery.PeerID, message *trackerpb.ServerMessage, maxDelay time.Duration) {
	if c := s.clients.Load(id); c != nil {
		c.stream.Send(message, maxDelay)
	}
}

// SendReply implements [sourcetable.Effects].
func (s *server) SendReply(to discovery.PeerID, reply discovery.Reply) {
	var maxDelay time.Duration
	if len(reply.Contacts) == 0 && len(reply.Files) == 0 {
		maxDelay = acknowledgementDelay
	}
	encoder := replyEncoders.Get().(*trackerwire.ReplyEncoder)
	defer replyEncoders.Put(encoder)
	s.sendToClient(to, encoder.EncodeReply(reply), maxDelay)
}

// SendConnectRequest implements [sourcetable.Effects].
func (s *server) SendConnectRequest(to discovery.PeerID, from discovery.Contact) {
	message := connectMessages.Get().(*trackerpb.ServerMessage)
	defer connectMessages.Put(message)
	message.ConnectRequest = trackerwire.AppendContact(message.ConnectRequest[:0], from)
	s.sendToClient(to, message, s.admission.computeConnectDelay())
}

// SendRefill implements [sourcetable.Effects].
func (s *server) SendRefill(to discovery.PeerID, keys []index.BlobKey) {
	s.sendToClient(to, &trackerpb.ServerMessage{RefillKeys: discovery.EncodeKeys(keys)}, 0)
}

// SendUpdate implements [sourcetable.Effects]. Every update demands a response,
// so a paused or partitioned tracker is detected as soon as it matters.
func (s *server) SendUpdate(to sourcetable.TrackerID, update sourcetable.Update) {
	maxDelay := updateDelay
	if len(update.Queries) > 0 || len(update.Decisions) > 0 {
		maxDelay = 0
	}
	stream := s.links.Load(to)
	for _, message := range encodeUpdate(update) {
		message.Ping = stream.ExpectResponse()
		stream.Send(message, maxDelay)
	}
}
