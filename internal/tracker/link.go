package tracker

import (
	"context"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/tracker/sourcetable"
)

const (
	// maxLinkQueueSize holds the snapshot that a new link starts with.
	maxLinkQueueSize   = 256 << 20
	maxLinkMessageSize = 256 << 10
	updateQueueLength  = 4096
	linkDialTimeout    = 3 * time.Second
	// The pause between dials doubles from minRedialInterval to maxRedialInterval.
	minRedialInterval = 20 * time.Millisecond
	maxRedialInterval = time.Second
	// updateDelay batches the updates for which no peer waits.
	updateDelay = 10 * time.Millisecond
)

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
		s.mutex.Lock()
		for _, stream := range s.links {
			stream.Send(&trackerpb.LinkMessage{Ping: stream.ExpectResponse()}, 0)
		}
		s.mutex.Unlock()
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
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	tracker, isListed := s.findTracker(conn.RemoteKey())
	id := conn.RemoteID()
	if !isListed || id == s.identity.ID() {
		return
	}
	s.mutex.Lock()
	if previous := s.links[id]; previous != nil {
		previous.Close()
	}
	s.links[id] = stream
	s.table.AddTracker(id, tracker.Region)
	s.mutex.Unlock()
	s.logger.Info("linked to tracker", "tracker", tracker.Address)

	if err := s.receiveUpdates(conn, stream); ctx.Err() == nil {
		s.logger.Warn("link to tracker ended", "tracker", tracker.Address, "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.links[id] == stream {
		delete(s.links, id)
		s.table.RemoveTracker(id)
	}
}

func (s *server) receiveUpdates(conn *transport.Conn, stream *trackerwire.Stream) error {
	updates := make(chan sourcetable.Update, updateQueueLength)
	var applier sync.WaitGroup
	applier.Go(func() { s.applyUpdates(conn.RemoteID(), stream, updates) })
	defer applier.Wait()
	defer close(updates)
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
		update, err := decodeUpdate(message)
		if err != nil {
			return err
		}
		updates <- update
	}
}

// applyUpdates takes s.mutex once for all queued updates, so that batches of announces cannot starve a link.
func (s *server) applyUpdates(
	from sourcetable.TrackerID, stream *trackerwire.Stream, updates <-chan sourcetable.Update,
) {
	for update := range updates {
		s.mutex.Lock()
		if s.links[from] == stream {
			s.table.ApplyUpdate(from, update)
			for range len(updates) {
				s.table.ApplyUpdate(from, <-updates)
			}
		}
		s.mutex.Unlock()
	}
}

// SendUpdate implements [sourcetable.Effects]. Every update demands a response,
// so a paused or partitioned tracker is detected as soon as it matters.
func (s *server) SendUpdate(to sourcetable.TrackerID, update sourcetable.Update) {
	maxDelay := updateDelay
	if len(update.Queries) > 0 || len(update.Decisions) > 0 {
		maxDelay = 0
	}
	stream := s.links[to]
	s.outbox <- func() {
		for _, message := range encodeUpdate(update) {
			message.Ping = stream.ExpectResponse()
			stream.Send(message, maxDelay)
		}
	}
}
