package tracker

import (
	"context"
	"slices"
	"time"

	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/network/transport"
)

const (
	// maxHandshakeDelay leaves a peer 2 s of its dial timeout to complete a handshake that has waited for a slot.
	maxHandshakeDelay = 3 * time.Second
	// The upper limits of a descriptorBudget.
	maxPendingCount  = 4096
	maxProbeCount    = 4096
	maxReservedCount = 256
	maxFileCount     = 512
)

// descriptorBudget divides a tracker's file descriptors, so that peers cannot take those of a publish.
type descriptorBudget struct {
	// pendingCount limits the sockets beyond a connection limit that lack a ClientHello, and probeCount the
	// reachability tests.
	pendingCount, probeCount int
	// reservedCount is for the origin and the other trackers, and connectionCount for everybody.
	reservedCount, connectionCount int
}

func computeDescriptorBudget(descriptorCount int) descriptorBudget {
	share := max(min(max(descriptorCount/128, 64), descriptorCount/8), 1)
	budget := descriptorBudget{
		pendingCount: min(share, maxPendingCount), probeCount: min(share, maxProbeCount),
		reservedCount: min(share, maxReservedCount),
	}
	// The voter's files and the outbound connections to other servers get a share too.
	budget.connectionCount = max(
		descriptorCount-budget.pendingCount-budget.probeCount-budget.reservedCount-min(share, maxFileCount), 1)
	return budget
}

// isServerHello reports whether a client that offers protocols claims to be the origin or a tracker.
func isServerHello(protocols []string) bool {
	return len(protocols) == 1 && protocols[0] != trackerwire.ClientProtocol
}

func (s *server) newHandshakeAdmission() *transport.HandshakeAdmission {
	return &transport.HandshakeAdmission{
		ReservedCount: s.descriptors.reservedCount,
		IsReserved:    isServerHello,
		IsTrusted: func(conn *transport.Conn) bool {
			_, isTracker := s.findTracker(conn.RemoteKey())
			return isTracker || s.hasSigningKey(conn)
		},
		AcquireSlot: s.admission.acquireHandshakeSlot,
	}
}

// acquireHandshakeSlot queues the handshake of a peer with the announces, for at most maxHandshakeDelay. Background
// handshakes have few positions in that queue, so they take only the time that the rest leaves. The handshake of a
// server waits only for those of other servers.
func (a *admission) acquireHandshakeSlot(ctx context.Context, protocols []string) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, maxHandshakeDelay)
	defer cancel()
	if isServerHello(protocols) {
		return func() { a.serverHandshakes.Release(1) }, a.serverHandshakes.Acquire(ctx, 1)
	}
	if !slices.Contains(protocols, transport.HintBackground) {
		return a.releaseSlot, a.acquireSlot(ctx, func() {})
	}
	if err := a.backgroundHandshakes.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := a.acquireSlot(ctx, func() {}); err != nil {
		a.backgroundHandshakes.Release(1)
		return nil, err
	}
	return func() {
		a.releaseSlot()
		a.backgroundHandshakes.Release(1)
	}, nil
}
