package exchange

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/transfer/scheduler"
)

// Limits of the queue for a neighbor that does not read. Pieces occupy no memory there.
const (
	maxQueuedMessages = 8192
	maxQueuedBytes    = 1 << 20
)

// simultaneousDialTime is the time within which two sessions with one peer count as simultaneous.
const simultaneousDialTime = 5 * time.Second

var errReplaced = errors.New("replaced by another session with the same peer")

// session is one connection with a neighbor.
type session struct {
	// Immutable.
	id      discovery.PeerID
	conn    *transport.Conn
	address netip.Addr
	// serverID and serverURL are valid if isContentServer is set.
	serverURL       string
	isContentServer bool
	serverID        scheduler.ContentServerID
	openedAt        time.Time
	isLocal         bool
	close           func()
	// closed is closed by close. outputQueued wakes the writer.
	closed, outputQueued chan struct{}

	// Guarded by mutex.
	mutex       sync.Mutex
	queue       []outboundFrame
	queuedBytes int

	// diskReadStart is the time at which the writer began to read pieces, or zero while it does not.
	diskReadStart atomic.Int64
	input         inputProgress
	// readFailureCount rises with each failed read of a stored piece, and falls with each successful one.
	readFailureCount atomic.Int32

	// messageLimiter is owned by the reader.
	messageLimiter *rate.Limiter

	// activePeriodEnd is owned by the [wakeLimiter].
	activePeriodEnd time.Duration

	// Owned by the event loop.
	gossip sessionGossip
	// isMirror is set if the neighbor has reported that it serves the archive as a mirror.
	isMirror bool
}

func newSession(conn *transport.Conn) *session {
	s := &session{id: conn.RemoteID(), conn: conn}
	s.address = conn.RemoteAddrPort().Addr()
	s.openedAt = time.Now()
	s.isLocal = conn.IsOnLAN()
	s.messageLimiter = rate.NewLimiter(maxMessageRate, maxMessageBurst)
	s.closed = make(chan struct{})
	s.outputQueued = make(chan struct{}, 1)
	s.close = sync.OnceFunc(func() {
		close(s.closed)
		_ = conn.Close()
	})
	return s
}

// enqueueFrame queues frame. If it returns true, the caller must signal outputQueued.
func (s *session) enqueueFrame(frame outboundFrame) bool {
	var err error
	if frame.message != nil {
		frame.encoded, err = appendMessageFrame(nil, frame.message)
		frame.message = nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil || len(s.queue) == maxQueuedMessages || s.queuedBytes > maxQueuedBytes {
		s.close()
		return false
	}
	s.queue = append(s.queue, frame)
	s.queuedBytes += len(frame.encoded)
	return len(s.queue) == 1
}

func (s *session) dequeueFrames() []outboundFrame {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frames := s.queue
	s.queue, s.queuedBytes = nil, 0
	return frames
}

// AddSession starts a session on conn and takes ownership of it.
func (e *Exchange) AddSession(conn *transport.Conn) { e.postSession(newSession(conn)) }

func (e *Exchange) postSession(s *session) {
	if !e.postEvent(func() { e.addSession(s) }) {
		s.close()
	}
}

func (e *Exchange) addSession(s *session) {
	if e.ctx.Err() != nil || !e.admitSession(s) {
		s.close()
		if s.isContentServer {
			e.scheduler.HandleContentServerFailure(s.serverID)
		}
		return
	}
	e.sessions[s.id] = s
	if s.isLocal {
		e.stats.LANNeighborCount++
	}
	e.startGossip(s)
	e.poller.Add(s.conn)
	e.workers.Go(func() { e.closeOnError(s, e.readSession(s)) })
	e.workers.Go(func() { e.closeOnError(s, e.writeSession(s)) })
}

func (e *Exchange) closeOnError(s *session, err error) {
	if err != nil {
		e.postEvent(func() { e.removeSession(s, err) })
	}
}

func (e *Exchange) admitSession(s *session) bool {
	if s.id == e.config.ID || e.bans.isBanned(s.id, s.address) {
		return false
	}
	if existing := e.sessions[s.id]; existing != nil {
		// When two peers dial each other, both keep the connection that the lower ID dialed.
		// An older session may be dead, because its peer was suspended or changed its address.
		if s.openedAt.Sub(existing.openedAt) < simultaneousDialTime && s.conn.Outbound() != existing.conn.Outbound() &&
			s.conn.Outbound() != (e.config.ID < s.id) {
			return false
		}
		e.removeSession(existing, errReplaced)
	}
	if s.isContentServer {
		return e.scheduler.AddContentServerSession(s.id, s.serverID)
	}
	kind := scheduler.RemoteNeighbor
	if !e.config.IsOrigin && s.isLocal {
		kind = scheduler.LocalNeighbor
	}
	return e.scheduler.AddNeighbor(s.id, kind)
}

// OmitConnected returns the contacts without a session, which another dial would replace.
// It also compares addresses, because a peer has a new ID after each start.
func (e *Exchange) OmitConnected(contacts []discovery.Contact) []discovery.Contact {
	contacts = slices.Clone(contacts)
	e.runOnLoop(func() {
		for _, s := range e.sessions {
			contacts = slices.DeleteFunc(contacts, func(contact discovery.Contact) bool {
				return contact.ID == s.id || contact.Address == s.conn.RemoteAddrPort()
			})
		}
	})
	return contacts
}

func (e *Exchange) removeSession(s *session, reason error) {
	if e.sessions[s.id] != s {
		return
	}
	e.scheduler.RemoveNeighbor(s.id)
	e.closeSession(s, reason)
}

// closeSession ends a session that the scheduler no longer has.
func (e *Exchange) closeSession(s *session, reason error) {
	delete(e.sessions, s.id)
	if s.isLocal {
		e.stats.LANNeighborCount--
	}
	s.close()
	if errors.Is(reason, index.ErrHashMismatch) || errors.Is(reason, index.ErrBadSignature) ||
		errors.Is(reason, scheduler.ErrProtocol) || errors.Is(reason, scheduler.ErrWithheld) {
		e.bans.addBan(s.id, s.address)
		e.config.Logger.Warn("banned a peer", "address", s.conn.RemoteAddr().String(), "id", s.id, "reason", reason)
	} else {
		e.config.Logger.Debug("session ended", "address", s.conn.RemoteAddr().String(), "reason", reason)
	}
}
