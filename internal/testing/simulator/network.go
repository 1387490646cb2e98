package simulator

import (
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/testing/workload"
)

// Sizes on the wire, in bytes.
const (
	segmentPayload          = 1448
	segmentHeader           = 66
	tlsOverhead             = 22
	initialCongestionWindow = 10 * segmentPayload
)

// minRetransmissionTimeout is Linux's. A connection's congestion window halves in each idle timeout.
const minRetransmissionTimeout = 200 * time.Millisecond

// link is one direction of an access link: a lossless first-in, first-out queue.
type link struct {
	rate      workload.Rate
	freeAt    time.Duration
	sentBytes int64
}

// enqueue returns the times at which the first and the last of size bytes leave the link.
func (l *link) enqueue(now time.Duration, size int) (start, end time.Duration) {
	start = max(now, l.freeAt)
	l.freeAt = start
	if l.rate > 0 {
		l.freeAt += time.Duration(float64(size) / float64(l.rate) * float64(time.Second))
	}
	l.sentBytes += int64(size)
	return start, l.freeAt
}

// network delivers the messages between two hosts in order. It charges headers,
// acknowledgements and TCP slow start, but models no loss.
type network struct {
	engine
	// delaySpread is the largest one-way delay minus the smallest, which is the engine's lookahead.
	delaySpread time.Duration
}

type host struct {
	*process
	network          *network
	uplink, downlink link
}

func (n *network) addHost(uplink, downlink workload.Rate) *host {
	return &host{process: n.addProcess(), network: n, uplink: link{rate: uplink}, downlink: link{rate: downlink}}
}

// computeDelay returns the one-way delay between h and other, which is uniformly distributed over the pairs of hosts.
func (h *host) computeDelay(other *host) time.Duration {
	hash := discovery.ComputeRendezvousScore(discovery.PeerID(min(h.index, other.index)), uint64(max(h.index, other.index)))
	return h.network.lookahead + time.Duration(hash%uint64(h.network.delaySpread+1))
}

// transmit sends size bytes and calls deliver as an event of receiver.
func (h *host) transmit(receiver *host, size int, deliver func()) {
	h.transmitOn(nil, receiver, size, deliver)
}

// transmitOn is like transmit, but obeys the congestion window of c unless that is nil.
func (h *host) transmitOn(c *connection, receiver *host, size int, deliver func()) {
	segmentCount := (size+tlsOverhead)/segmentPayload + 1
	wireSize := size + tlsOverhead + segmentCount*segmentHeader
	delay := h.computeDelay(receiver)
	start, end := h.uplink.enqueue(h.now, wireSize)
	if c != nil {
		end = c.applyCongestionWindow(start, end, size, 2*delay)
	}
	arrivalTime := end + delay
	h.scheduleOn(receiver.process, start+delay, func() {
		_, receivedAt := receiver.downlink.enqueue(receiver.now, wireSize)
		receiver.uplink.enqueue(receiver.now, (segmentCount+1)/2*segmentHeader)
		receiver.scheduleAt(max(receivedAt, arrivalTime), deliver)
	})
}

// connection is the sending half of a TCP connection.
type connection struct {
	congestionWindow int
	// roundSize bytes were sent in the round trip that began at roundStart.
	roundSize  int
	roundStart time.Duration
	lastSentAt time.Duration
}

// applyCongestionWindow returns when the last of size bytes is sent, if the link alone would send them from start to end.
func (c *connection) applyCongestionWindow(start, end time.Duration, size int, roundTrip time.Duration) time.Duration {
	idleTimeoutCount := max(start-c.lastSentAt, 0) / (minRetransmissionTimeout + roundTrip)
	c.congestionWindow = max(c.congestionWindow>>idleTimeoutCount, initialCongestionWindow)
	if start >= c.roundStart+roundTrip {
		c.roundStart, c.roundSize = start, 0
	}
	for c.roundSize += size; c.roundSize > c.congestionWindow; c.congestionWindow *= 2 {
		c.roundStart, c.roundSize = c.roundStart+roundTrip, c.roundSize-c.congestionWindow
	}
	c.lastSentAt = max(c.lastSentAt, c.roundStart, end)
	return c.lastSentAt
}
