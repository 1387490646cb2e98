package scheduler

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

// All nodes rank the content servers alike for one blob, so one server sends its first copy,
// and the blobs spread over all servers. A download moves on only if its server fails or lacks the blob.
// In the fallback, every downloader takes a copy of its own, so each ranks the servers differently.

const (
	// connectFailoverTime is the time without an open session after which downloads move to another content server.
	connectFailoverTime = time.Second
	// avoidanceTime is the time for which a content server that has failed gets no downloads, if another one works.
	avoidanceTime = 30 * time.Second
)

// ContentServerID identifies the origin or a replica. It is the same on every node.
type ContentServerID uint64

// contentServer is the session with the origin or with a replica.
type contentServer struct {
	id ContentServerID
	// neighbor is nil without a session.
	neighbor     *neighbor
	isConnecting bool
	// hasFailed is set if the last attempt opened no session.
	hasFailed bool
	// isRemoved is set once the roster no longer lists the server.
	isRemoved                       bool
	dialedAt, retryAt, avoidedUntil time.Duration
}

// computeRank orders the content servers for subject, by rendezvous hashing.
func (c *contentServer) computeRank(subject uint64) uint64 {
	var generator rand.PCG
	generator.Seed(uint64(c.id), subject)
	return generator.Uint64()
}

// SetContentServers replaces the content servers. ids must not be empty. Initially there is one, with ID zero.
func (s *Scheduler) SetContentServers(ids []ContentServerID) {
	previous := s.contentServers
	s.contentServers = slices.DeleteFunc(slices.Clone(previous), func(c *contentServer) bool {
		c.isRemoved = !slices.Contains(ids, c.id)
		return c.isRemoved
	})
	for _, id := range ids {
		if s.findContentServer(id) == nil {
			s.contentServers = append(s.contentServers, &contentServer{id: id})
		}
	}
	for _, c := range previous {
		if c.isRemoved && c.neighbor != nil {
			s.disconnect(c.neighbor, ErrServerRemoved)
		}
	}
}

func (s *Scheduler) findContentServer(id ContentServerID) *contentServer {
	for _, c := range s.contentServers {
		if c.id == id {
			return c
		}
	}
	return nil
}

// AddContentServerSession is AddNeighbor for the session that ConnectContentServer has opened with serverID.
func (s *Scheduler) AddContentServerSession(id discovery.PeerID, serverID ContentServerID) bool {
	c := s.findContentServer(serverID)
	if c != nil && c.neighbor != nil && c.neighbor.id != id {
		s.disconnect(c.neighbor, ErrSessionLimit)
	}
	return c != nil && s.addNeighbor(id, contentServerNeighbor, c)
}

// HandleContentServerFailure reports that ConnectContentServer opened no session with serverID.
func (s *Scheduler) HandleContentServerFailure(serverID ContentServerID) {
	if c := s.findContentServer(serverID); c != nil {
		c.isConnecting, c.hasFailed, c.avoidedUntil = false, true, s.now+avoidanceTime
		c.retryAt = s.now + s.drawDuration(originRetryInterval/2, originRetryInterval)
		s.moveDownloads(c)
	}
}

// handleSessionEnd follows the end of the session with c. One that ends while it has downloads counts as a failure.
func (s *Scheduler) handleSessionEnd(c *contentServer) {
	c.neighbor, c.retryAt = nil, s.now+originRetryInterval
	if slices.ContainsFunc(s.downloads.values, func(d *download) bool { return d.servers.contentServer == c }) {
		c.avoidedUntil = s.now + avoidanceTime
		s.moveDownloads(c)
	}
}

func (s *Scheduler) moveDownloads(from *contentServer) {
	for _, d := range s.downloads.values {
		if d.servers.contentServer == from && !d.ended {
			s.assignContentServer(d)
		}
	}
}

// handleMissingKey follows the answer of c that it lacks the blob of d. Another server may still have it.
func (s *Scheduler) handleMissingKey(c *contentServer, d *download) {
	f := &d.servers
	if !slices.Contains(f.lackingServers, c) {
		f.lackingServers = append(f.lackingServers, c)
	}
	f.isDenied = f.isDenied || 2*len(f.lackingServers) >= len(s.contentServers)
	f.isMissingAtOrigin = !slices.ContainsFunc(s.contentServers, func(other *contentServer) bool {
		return !slices.Contains(f.lackingServers, other)
	})
	if f.contentServer == c && !d.ended {
		s.assignContentServer(d)
	}
}

// detectSilence makes downloads avoid the content server of d if that neither opens its session nor sends anything.
func (s *Scheduler) detectSilence(d *download) {
	c := d.servers.contentServer
	isSilent := c.isConnecting && s.now-c.dialedAt >= connectFailoverTime
	if n := c.neighbor; n != nil {
		// A working server probes each subscriber that has sent nothing for half of stallThreshold.
		activeAt := max(n.lastMessageAt, n.lastPieceAt, n.lastSentAt, d.servers.assignedAt, d.lastPieceAt)
		isSilent = s.now-activeAt > stallThreshold
	}
	if isSilent && s.now >= c.avoidedUntil {
		c.avoidedUntil = s.now + avoidanceTime
	}
}

// assignContentServer keeps the content server of d while that works and may have the blob, and else selects another.
func (s *Scheduler) assignContentServer(d *download) {
	f := &d.servers
	previous := f.contentServer
	computePenalty := func(c *contentServer) (penalty time.Duration) {
		switch {
		case slices.Contains(f.lackingServers, c):
			return 3 * avoidanceTime
		case s.now >= c.avoidedUntil:
			return 0
		case c.hasFailed:
			// Servers that refuse sessions are retried in turn.
			return avoidanceTime + c.avoidedUntil - s.now
		}
		return avoidanceTime
	}
	startsSpreading := !f.isSpread && d.level == fallbackLevel && (d.request.holderCount > 0 || !d.isOnlyDownloader())
	subject := uint64(d.Key)
	if f.isSpread = f.isSpread || startsSpreading; f.isSpread {
		subject ^= uint64(s.ID)
	}
	best := slices.MinFunc(s.contentServers, func(left, right *contentServer) int {
		return cmp.Or(cmp.Compare(computePenalty(left), computePenalty(right)),
			cmp.Compare(left.computeRank(subject), right.computeRank(subject)))
	})
	keepsServer := previous != nil && !previous.isRemoved && computePenalty(previous) <= computePenalty(best)
	if previous == best || (keepsServer && !startsSpreading) {
		return
	}
	s.leaveContentServer(d)
	f.contentServer, f.assignedAt = best, s.now
	if best.neighbor != nil {
		s.subscribe(best.neighbor, d)
	}
}

// leaveContentServer ends the origin access of d.
func (s *Scheduler) leaveContentServer(d *download) {
	if c := d.servers.contentServer; c != nil && c.neighbor != nil {
		n := c.neighbor
		n.pendingSubscriptions = slices.DeleteFunc(n.pendingSubscriptions, func(key index.BlobKey) bool {
			return key == d.Key
		})
		n.pendingUnsubscriptions = append(n.pendingUnsubscriptions, d.Key)
		s.prepareMessage(n)
	}
	d.servers.contentServer = nil
}

// findContentServerSession returns the session of the content server of d, or any one if d has no server yet.
func (s *Scheduler) findContentServerSession(d *download) *neighbor {
	for _, c := range s.contentServers {
		if c.neighbor != nil && (c == d.servers.contentServer || d.servers.contentServer == nil) {
			return c.neighbor
		}
	}
	return nil
}

// bypassSlowPeers lets a mirror take from a content server what it would otherwise await from an ordinary
// peer's uplink. The server sends such second copies last, so they take only its idle capacity.
func (s *Scheduler) bypassSlowPeers(d *download) {
	isOrdinaryPeer := func(n *neighbor) bool { return n.kind != contentServerNeighbor && !n.isMirror }
	if s.IsMirror && !d.servers.bypassesPeers && !d.relay.active && s.now-d.startedAt >= minStallTime &&
		slices.ContainsFunc(s.neighbors.values, isOrdinaryPeer) {
		d.servers.bypassesPeers = true
		s.grantOriginAccess(d)
	}
}
