package tracker

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"pkgswarm/internal/discovery"
	"pkgswarm/internal/index"
	"pkgswarm/internal/sourcetable"
	"pkgswarm/internal/trackerwire"
	"pkgswarm/internal/transport"
	"pkgswarm/internal/wire/trackerpb"
)

const (
	// maxClientQueueSize disconnects a peer that does not read.
	maxClientQueueSize = 2 * trackerwire.MaxServerMessageSize

	// Each connection has a token bucket. When it is empty, the tracker stops reading.
	tokenRate  = 50_000
	tokenBurst = 400_000
	// The costs in tokens. A completed or removed key costs one.
	messageCost        = 250
	requestCost        = 16
	connectRequestCost = 750
	// bytesPerToken charges for content that the other costs do not cover.
	bytesPerToken = 32
)

// client is the connection of one peer.
type client struct {
	id         discovery.PeerID
	stream     *trackerwire.Stream
	generation atomic.Uint64

	mu sync.Mutex
	// stateVersion is the version that the peer has reported or was sent.
	stateVersion index.StateVersion
}

// serveClient returns the reason for which the connection ended.
func (s *server) serveClient(ctx context.Context, conn *transport.Conn) error {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &client{id: conn.RemoteID(), stream: trackerwire.NewStream(conn, maxClientQueueSize)}
	context.AfterFunc(ctx, c.stream.Close)
	defer s.unregisterClient(c)

	limiter := rate.NewLimiter(tokenRate, tokenBurst)
	for isFirst := true; ; isFirst = false {
		message := &trackerpb.ClientMessage{}
		if err := c.stream.Receive(message, trackerwire.MaxClientMessageSize); err != nil {
			return err
		}
		if err := limiter.WaitN(ctx, computeCost(message)+c.stream.TakeReceivedSize()/bytesPerToken); err != nil {
			return err
		}
		if isFirst != (message.Profile != nil) {
			return fmt.Errorf("%w: exactly the first message must have a profile", trackerwire.ErrMalformed)
		}
		if err := c.applyReport(message.Report); err != nil {
			return err
		}
		s.downloads.addReport(message.DownloadedBytes)
		if isFirst {
			profile, probeTargets, err := decodeProfile(message.Profile, conn.RemoteAddrPort())
			if err != nil {
				return err
			}
			s.registerClient(c, profile)
			for _, target := range probeTargets {
				probes.Go(func() { s.probeClient(ctx, c, target, target.Addr() == profile.Address.Addr()) })
			}
		}
		if err := s.handleClientMessage(ctx, c, message); err != nil {
			return err
		}
	}
}

func computeCost(message *trackerpb.ClientMessage) int {
	return messageCost + len(message.CompletedKeys) + len(message.RemovedKeys) +
		requestCost*len(message.Requests.GetKeys()) + connectRequestCost*len(message.ConnectTargets)
}

func (s *server) registerClient(c *client, profile sourcetable.Profile) {
	self := trackerwire.EncodeContact(discovery.Contact{ID: c.id, Address: profile.Address})
	s.mu.Lock()
	defer s.mu.Unlock()
	if previous := s.clients[c.id]; previous != nil {
		previous.stream.Close()
	}
	s.clients[c.id] = c
	s.table.AddPeer(c.id, profile)
	s.sendWithState(c, &trackerpb.ServerMessage{Self: self})
}

func (s *server) unregisterClient(c *client) {
	s.updateTable(c, func() {
		delete(s.clients, c.id)
		s.table.RemovePeer(c.id)
	})
}

// updateTable calls update with s.mu held, unless a newer connection of the same peer has replaced c.
func (s *server) updateTable(c *client, update func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.clients[c.id] == c {
		update()
	}
}

func (c *client) applyReport(report *trackerpb.Report) error {
	if report == nil {
		return nil
	}
	version, err := index.DecodeStateVersion(report.StateVersion)
	if err != nil {
		return fmt.Errorf("%w: state version: %w", trackerwire.ErrMalformed, err)
	}
	c.generation.Store(report.Generation)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stateVersion = version
	return nil
}

func (s *server) handleClientMessage(ctx context.Context, c *client, message *trackerpb.ClientMessage) error {
	announce, err := trackerwire.DecodeAnnounce(message)
	if err != nil {
		return err
	}
	if len(announce.Requests)+len(announce.Completed)+len(announce.Removed)+len(message.ConnectTargets) > 0 {
		job := tableJob{client: c, announce: announce, connectTargets: message.ConnectTargets, done: make(chan struct{})}
		if err := s.submitJob(ctx, job); err != nil {
			return err
		}
	}
	if message.Ping {
		s.sendWithState(c, &trackerpb.ServerMessage{Pong: true})
	}
	return nil
}
