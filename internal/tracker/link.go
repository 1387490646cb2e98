package tracker

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
)

const (
	// maxLinkQueueSize holds the snapshot that a new link starts with.
	maxLinkQueueSize   = 256 << 20
	maxLinkMessageSize = 256 << 10
	linkDialTimeout    = 3 * time.Second
	// The pause between dials doubles from minRedialInterval to maxRedialInterval.
	minRedialInterval  = 20 * time.Millisecond
	maxRedialInterval  = time.Second
	linkReadBufferSize = 16 << 10
)

// link is a connection to another tracker. done is closed once the table has forgotten it.
type link struct {
	stream *trackerwire.Stream
	done   chan struct{}
	// peerCount is nil until the other tracker has reported it, which one of 0.3.0 never does.
	peerCount atomic.Pointer[uint32]
}

// maintainLinks keeps a link to every tracker in the roster until ctx is canceled. The lower ID dials.
func (s *server) maintainLinks(ctx context.Context) {
	var dialers sync.WaitGroup
	defer dialers.Wait()
	cancelByTracker := map[index.Tracker]context.CancelFunc{}
	for {
		trackers := s.listTrackers()
		for tracker, cancel := range cancelByTracker {
			if !slices.Contains(trackers, tracker) {
				cancel()
				delete(cancelByTracker, tracker)
			}
		}
		for _, tracker := range trackers {
			if cancelByTracker[tracker] == nil && s.identity.ID() < transport.DeriveID(tracker.PublicKey[:]) {
				dialContext, cancel := context.WithCancel(ctx)
				cancelByTracker[tracker] = cancel
				dialers.Go(func() { s.redialLink(dialContext, tracker) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-s.rosterChanged:
		case <-time.After(trackerwire.KeepaliveInterval):
		}
		// The response to a ping also makes the link of a removed tracker end.
		for stream := range s.links.Values() {
			stream.Send(&trackerpb.LinkMessage{Ping: stream.ExpectResponse()}, 0)
		}
	}
}

func (s *server) redialLink(ctx context.Context, tracker index.Tracker) {
	retryPolicy := backoff.Policy{Initial: minRedialInterval, Max: maxRedialInterval}
	for failureCount := 1; ctx.Err() == nil; failureCount++ {
		dialContext, cancel := context.WithTimeout(ctx, linkDialTimeout)
		conn, err := s.identity.Dial(dialContext, tracker.Address, trackerwire.LinkProtocol, tracker.PublicKey[:])
		cancel()
		if err != nil {
			s.logger.Debug("cannot link to tracker", "tracker", tracker.Address, "error", err)
		} else {
			s.serveLink(ctx, conn)
		}
		notify.WaitForDelay(ctx, retryPolicy.ComputeDelay(failureCount))
	}
}

// serveLink exchanges updates on conn until it fails, and closes it. Only a key in the roster is served.
func (s *server) serveLink(ctx context.Context, conn *transport.Conn) {
	stream := trackerwire.NewStream(conn, maxLinkQueueSize)
	stream.SetReadBufferSize(linkReadBufferSize)
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	tracker, isListed := s.findTracker(conn.RemoteKey())
	id := conn.RemoteID()
	if !isListed || id == s.identity.ID() {
		return
	}
	current := &link{stream: stream, done: make(chan struct{})}
	defer close(current.done)
	defer s.newestLinks.CompareAndDelete(id, current)
	if previous := s.newestLinks.Swap(id, current); previous != nil {
		previous.stream.Close()
		<-previous.done
	}
	s.links.Swap(id, stream)
	defer s.links.CompareAndDelete(id, stream)
	s.table.AddTracker(id, tracker.Region)
	defer s.table.RemoveTracker(id)
	s.logger.Info("linked to tracker", "tracker", tracker.Address)
	go s.sendPeerCounts(current)
	if err := s.receiveUpdates(conn, current); ctx.Err() == nil {
		s.logger.Warn("link to tracker ended", "tracker", tracker.Address, "error", err)
	}
}

func (s *server) receiveUpdates(conn *transport.Conn, current *link) error {
	stream := current.stream
	for {
		message := &trackerpb.LinkMessage{}
		if err := stream.Receive(message, maxLinkMessageSize); err != nil {
			return err
		}
		if _, isListed := s.findTracker(conn.RemoteKey()); !isListed {
			return transport.ErrUnexpectedIdentity
		}
		if message.Ping {
			stream.Send(&trackerpb.LinkMessage{}, acknowledgementDelay)
		}
		if message.PeerCount != nil {
			current.peerCount.Store(message.PeerCount)
		}
		update, err := decodeUpdate(message)
		if err != nil {
			return err
		}
		s.table.ApplyUpdate(conn.RemoteID(), update)
	}
}
