package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/transfer/scheduler"
)

const (
	// handshakeFlightSize is the mean size of the three flights of a mutual TLS handshake, in bytes.
	handshakeFlightSize = 870
	originDialTimeout   = 3 * time.Second
)

// session has one connection for each direction, which only its sender accesses.
type session [2]connection

func (s *session) selectConnection(sender, receiver discovery.PeerID) *connection {
	if sender < receiver {
		return &s[0]
	}
	return &s[1]
}

// sendFrame calls apply as an event of the neighbor, unless that has closed the session.
func (n *node) sendFrame(id discovery.PeerID, size int, apply func(receiver *node)) {
	receiver := n.nodes[id-1]
	s := n.sessions[id]
	if s == nil {
		return
	}
	n.transmitOn(s.selectConnection(n.id, id), receiver.host, size, func() {
		if receiver.sessions[n.id] == s {
			receiver.applyEvent(func() { apply(receiver) })
		}
	})
}

func (n *node) Disconnect(id discovery.PeerID, reason error) {
	if errors.Is(reason, scheduler.ErrWithheld) {
		n.counters.BanCount++
	} else if errors.Is(reason, scheduler.ErrProtocol) {
		n.err = fmt.Errorf("node %d banned the honest node %d: %w", n.id, id, reason)
	}
	n.closeSession(id)
}

func (n *node) closeSession(id discovery.PeerID) {
	n.sendFrame(id, 0, func(receiver *node) { receiver.removeSession(n.id) })
	delete(n.sessions, id)
}

func (n *node) removeSession(id discovery.PeerID) {
	delete(n.sessions, id)
	n.scheduler.RemoveNeighbor(id)
}

func (n *node) Connect(contact discovery.Contact) {
	if contact.Reachable {
		n.openSession(n.nodes[contact.ID-1])
		return
	}
	t := n.tracker
	if t == nil || n.isSeparatedFrom(t.host) {
		return
	}
	// The requests that one reply causes share a packet, so they are not charged to the uplink.
	n.scheduleOn(t.process, max(n.now, n.uplink.freeAt)+n.computeDelay(t.host), func() {
		t.table.RelayConnectRequest(n.id, contact.ID)
	})
}

func (n *node) ConnectContentServer(id scheduler.ContentServerID) {
	target := n.contentServers[id]
	if target.isDestroyed || n.isSeparatedFrom(target.host) {
		n.scheduleAt(n.now+originDialTimeout, func() {
			n.applyEvent(func() { n.scheduler.HandleContentServerFailure(id) })
		})
		return
	}
	n.openSession(target)
}

// canConnect reports whether a dial, a connect-back or a hole punch between n and other succeeds.
func (n *node) canConnect(other *node) bool {
	return n.site == other.site || n.machine.Class.CanConnect(other.machine.Class)
}

// openSession plays the TCP handshake. Of two crossing attempts, that of the lower ID continues.
// A failure is silent, as it is for the scheduler of a real peer.
func (n *node) openSession(other *node) {
	if n.connecting[other.id] || n.sessions[other.id] != nil || !n.canConnect(other) || n.isSeparatedFrom(other.host) {
		return
	}
	n.connecting[other.id] = true
	n.transmit(other.host, 0, func() {
		switch {
		case !other.isOnline:
			other.transmit(n.host, 0, func() { delete(n.connecting, other.id) })
		case !other.connecting[n.id] || other.id > n.id:
			other.connecting[n.id] = true
			other.transmit(n.host, 0, func() { n.runTLSHandshake(other) })
		}
	})
}

func (n *node) runTLSHandshake(other *node) {
	n.transmit(other.host, handshakeFlightSize, func() {
		other.transmit(n.host, handshakeFlightSize, func() {
			s := &session{}
			n.transmit(other.host, handshakeFlightSize, func() { other.addSession(s, n) })
			n.counters.SessionCount++
			n.addSession(s, other)
		})
	})
}

func (n *node) addSession(s *session, other *node) {
	delete(n.connecting, other.id)
	if !n.isOnline {
		n.sessions[other.id] = s
		n.closeSession(other.id)
		return
	}
	addNeighbor := func() bool {
		if serverIndex := slices.Index(n.contentServers, other); serverIndex >= 0 {
			return n.scheduler.AddContentServerSession(other.id, scheduler.ContentServerID(serverIndex))
		} else if other.site == n.site {
			return n.scheduler.AddNeighbor(other.id, scheduler.LocalNeighbor)
		}
		return n.scheduler.AddNeighbor(other.id, scheduler.RemoteNeighbor)
	}
	n.applyEvent(func() {
		// A handshake can overtake the end of the previous session, which waits for its congestion window.
		if n.sessions[other.id] != nil {
			n.removeSession(other.id)
		}
		n.sessions[other.id] = s
		if !addNeighbor() {
			n.closeSession(other.id)
		}
	})
}
