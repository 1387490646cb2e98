package exchange

import (
	"fmt"
	"math"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/network/transport"
)

const (
	// gossipDelay is the longest time that a new state version waits for another message to carry it.
	gossipDelay = time.Second
	// A neighbor is sent at most one state in each stateReplyInterval, after a burst.
	stateReplyInterval = 500 * time.Millisecond
	stateReplyBurst    = 4
	// contactRequestInterval is the time between peer exchanges while downloading without a tracker.
	contactRequestInterval = 5 * time.Second
	contactRequestFanOut   = 4
	maxExchangedContacts   = 16
)

// gossipState is what the exchange tells its neighbors besides pieces.
type gossipState struct {
	trackerConnected bool
	// listenPort is zero unless this node is known to be reachable.
	listenPort       uint16
	isFlushPending   bool
	flushAt          time.Duration
	contactRequestAt time.Duration
}

type sessionGossip struct {
	// isStale is set if the neighbor lacks the current state version or listen port.
	isStale          bool
	listenPort       uint16
	awaitingContacts bool
	// The limiters are used only by the session's reader.
	stateReplies, costlyMessages *rate.Limiter
}

// NotifyStateChanged tells the neighbors the new version of the signed state.
func (e *Exchange) NotifyStateChanged() { e.postEvent(e.markSessionsStale) }

// SetSelf records this node's address as the tracker observed it.
func (e *Exchange) SetSelf(self discovery.Contact) {
	e.postEvent(func() {
		if self.Reachable && e.gossip.listenPort != self.Address.Port() {
			e.gossip.listenPort = self.Address.Port()
			e.markSessionsStale()
		}
	})
}

func (e *Exchange) startGossip(s *session) {
	s.gossip.stateReplies = rate.NewLimiter(rate.Every(stateReplyInterval), stateReplyBurst)
	s.gossip.costlyMessages = rate.NewLimiter(2*rate.Every(stateReplyInterval), 2*stateReplyBurst)
	e.markSessionStale(s)
}

func (e *Exchange) markSessionsStale() {
	for _, s := range e.sessions {
		e.markSessionStale(s)
	}
}

func (e *Exchange) markSessionStale(s *session) {
	s.gossip.isStale = true
	if !e.gossip.isFlushPending {
		e.gossip.isFlushPending, e.gossip.flushAt = true, time.Since(e.startTime)+gossipDelay
	}
}

func (e *Exchange) attachGossip(s *session, message *sessionpb.Message) {
	if s.gossip.isStale {
		s.gossip.isStale = false
		message.ListenPort, message.ProtocolVersion = uint32(e.gossip.listenPort), wire.ProtocolVersion
		message.IsMirror = e.config.IsMirror
		if e.config.Gossip != nil {
			message.StateVersion = e.config.Gossip.Version()
			message.IsStateCurrent = e.config.IsStateCurrent != nil && e.config.IsStateCurrent()
		}
	}
}

// advanceGossip sends what is due and returns the time of its next call.
func (e *Exchange) advanceGossip(now time.Duration) time.Duration {
	if !e.gossip.trackerConnected && len(e.downloads) > 0 && now >= e.gossip.contactRequestAt {
		e.gossip.contactRequestAt = now + contactRequestInterval
		requestCount := 0
		for _, s := range e.sessions {
			if requestCount++; requestCount <= contactRequestFanOut {
				s.gossip.awaitingContacts = true
				effects{e}.Send(s.id, &sessionpb.Message{ContactRequest: true})
			}
		}
	}
	if e.gossip.isFlushPending && now < e.gossip.flushAt {
		return e.gossip.flushAt
	}
	if e.gossip.isFlushPending {
		e.gossip.isFlushPending = false
		for _, s := range e.sessions {
			if s.gossip.isStale {
				effects{e}.Send(s.id, &sessionpb.Message{})
			}
		}
	}
	return math.MaxInt64
}

// exchangeState adopts the neighbor's state and answers its version. It runs
// outside the event loop, because it verifies signatures and writes to disk.
func (e *Exchange) exchangeState(s *session, message *sessionpb.Message) error {
	if e.config.Gossip == nil {
		return nil
	}
	// A state costs a signature check, and a contact request a reply.
	if len(message.State) > 0 || message.ContactRequest {
		if err := s.gossip.costlyMessages.Wait(e.ctx); err != nil {
			return err
		}
	}
	if len(message.State) > 0 {
		if err := e.config.Gossip.Receive(message.State); err != nil {
			return fmt.Errorf("gossiped state: %w", err)
		}
	}
	if len(message.StateVersion) > 0 {
		if message.IsStateCurrent && e.config.IsStateCurrent != nil && !e.config.IsStateCurrent() {
			if version, err := index.DecodeStateVersion(message.StateVersion); err == nil {
				e.config.OnCurrentNeighbor(s.id, s.isLocal, version)
			}
		}
		if state := e.config.Gossip.EncodeNewer(message.StateVersion); state != nil {
			if err := s.gossip.stateReplies.Wait(e.ctx); err != nil {
				return err
			}
			if s.enqueueFrame(outboundFrame{message: &sessionpb.Message{State: state}}) {
				notify.SendSignal(s.outputQueued)
			}
		}
	}
	return nil
}

// requestNewerState sends this node's version to a neighbor that has a newer part, which answers with that part.
func (e *Exchange) requestNewerState(s *session, encodedVersion []byte) {
	if e.config.Gossip == nil || len(encodedVersion) == 0 {
		return
	}
	remote, remoteErr := index.DecodeStateVersion(encodedVersion)
	local, localErr := index.DecodeStateVersion(e.config.Gossip.Version())
	if remoteErr == nil && localErr == nil && remote.HasNewerPart(local) {
		e.markSessionStale(s)
	}
}

// exchangeContacts implements peer exchange, which replaces an unreachable tracker.
func (e *Exchange) exchangeContacts(s *session, message *sessionpb.Message) {
	if message.ListenPort != 0 {
		s.gossip.listenPort = uint16(message.ListenPort)
		if e.config.OnContact != nil {
			e.config.OnContact(
				discovery.Contact{
					ID: s.id, Address: netip.AddrPortFrom(s.address, s.gossip.listenPort), Reachable: true,
				},
			)
		}
	}
	if message.ContactRequest && !e.config.IsOrigin {
		reply := &sessionpb.Message{}
		for _, other := range e.sessions {
			// A private address means something only to a peer that has one too.
			isInScope := transport.ClassifyAddress(other.address) >= transport.ClassifyAddress(s.address)
			if other != s && other.gossip.listenPort != 0 && isInScope && len(reply.Contacts) < maxExchangedContacts {
				address, _ := netip.AddrPortFrom(other.address, other.gossip.listenPort).MarshalBinary()
				reply.Contacts = append(reply.Contacts, &sessionpb.Contact{Id: uint64(other.id), Address: address})
			}
		}
		effects{e}.Send(s.id, reply)
	}
	if len(message.Contacts) > 0 && s.gossip.awaitingContacts {
		s.gossip.awaitingContacts = false
		for _, encoded := range message.Contacts[:min(len(message.Contacts), maxExchangedContacts)] {
			contact := discovery.Contact{ID: discovery.PeerID(encoded.Id), Reachable: true}
			if contact.Address.UnmarshalBinary(encoded.Address) == nil {
				e.scheduler.AddContacts([]discovery.Contact{contact})
			}
		}
	}
}
