package simulator

import (
	"errors"
	"fmt"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/transfer/scheduler"
)

// handshakeFlightSize is the mean size of the three flights of a mutual TLS handshake, in bytes.
const handshakeFlightSize = 870

// sendFrame calls apply as an event of the neighbor, unless that has closed the session.
func (n *node) sendFrame(id discovery.PeerID, size int, apply func(receiver *node)) {
	receiver := n.nodes[id-1]
	s := n.sessions[id]
	if s == nil {
		return
	}
	n.transmitOn(s.getConnection(n.id, id), receiver.host, size, func() {
		if receiver.sessions[n.id] == s {
			receiver.handle(func() { apply(receiver) })
		}
	})
}

// session has one connection for each direction, which only its sender accesses.
type session [2]connection

func (s *session) getConnection(sender, receiver discovery.PeerID) *connection {
	if sender < receiver {
		return &s[0]
	}
	return &s[1]
}

func (n *node) Disconnect(id discovery.PeerID, reason error) {
	if errors.Is(reason, scheduler.ErrWithheld) {
		n.counters.BanCount++
	} else if errors.Is(reason, scheduler.ErrProtocol) {
		n.err = fmt.Errorf("node %d banned the honest node %d: %w", n.id, id, reason)
	}
	n.sendFrame(id, 0, func(receiver *node) { receiver.removeSession(n.id) })
	delete(n.sessions, id)
}

func (n *node) removeSession(id discovery.PeerID) {
	delete(n.sessions, id)
	n.scheduler.RemoveNeighbor(id)
}

// Connect lets every hole punch succeed, except through a symmetric NAT.
func (n *node) Connect(contact discovery.Contact) {
	other := n.nodes[contact.ID-1]
	if !n.isReachable && !other.isReachable && (n.isSymmetric || other.isSymmetric) {
		return
	}
	if contact.Reachable {
		n.openSession(other, scheduler.RemoteNeighbor)
		return
	}
	// The requests that one reply causes share a packet, so they are not charged to the uplink.
	n.scheduleOn(n.origin.process, max(n.now, n.uplink.freeAt)+n.computeDelay(n.origin.host), func() {
		n.getTracker().table.RelayConnectRequest(n.id, contact.ID)
	})
}

func (n *node) ConnectOrigin() { n.openSession(n.origin, scheduler.OriginNeighbor) }

// openSession plays the TCP handshake. Of two crossing attempts, that of the lower ID continues.
func (n *node) openSession(other *node, kind scheduler.NeighborKind) {
	if n.connecting[other.id] || n.sessions[other.id] != nil {
		return
	}
	n.connecting[other.id] = true
	n.transmit(other.host, 0, func() {
		if other.connecting[n.id] && other.id < n.id {
			return
		}
		other.connecting[n.id] = true
		other.transmit(n.host, 0, func() { n.runTLSHandshake(other, kind) })
	})
}

func (n *node) runTLSHandshake(other *node, kind scheduler.NeighborKind) {
	n.transmit(other.host, handshakeFlightSize, func() {
		other.transmit(n.host, handshakeFlightSize, func() {
			s := &session{}
			n.transmit(other.host, handshakeFlightSize, func() { other.addSession(s, n.id, scheduler.RemoteNeighbor) })
			n.counters.SessionCount++
			n.addSession(s, other.id, kind)
		})
	})
}

func (n *node) addSession(s *session, id discovery.PeerID, kind scheduler.NeighborKind) {
	delete(n.connecting, id)
	n.handle(func() {
		// A handshake can overtake the end of the previous session, which waits for its congestion window.
		if n.sessions[id] != nil {
			n.removeSession(id)
		}
		if n.sessions[id] = s; !n.scheduler.AddNeighbor(id, kind) {
			n.Disconnect(id, scheduler.ErrSurplus)
		}
	})
}
