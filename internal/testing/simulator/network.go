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

// lanDelay is the one-way delay between two hosts of one site.
const lanDelay = 150 * time.Microsecond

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
	roundTrips workload.RoundTripRange
	partition  workload.Partition
}

// site is one access link with the hosts behind it, which share a process.
type site struct {
	*process
	network          *network
	uplink, downlink link
	// delay and isCutOff never change during a run, so other sites may read them.
	delay    time.Duration
	isCutOff bool
}

type host struct {
	*site
	// lanUplink and lanDownlink carry the traffic between the hosts of one site.
	lanUplink, lanDownlink link
}

// addHost returns the only host of a new site.
func (n *network) addHost(uplink, downlink workload.Rate, delay time.Duration) *host {
	return &host{site: &site{
		process: n.addProcess(), network: n, uplink: link{rate: uplink}, downlink: link{rate: downlink}, delay: delay,
	}}
}

// computeDelay returns the one-way delay between h and other.
func (h *host) computeDelay(other *host) time.Duration {
	if h.site == other.site {
		return lanDelay
	}
	roundTrips := h.network.roundTrips
	lowIndex, highIndex := min(h.index, other.index), max(h.index, other.index)
	hash := discovery.ComputeRendezvousScore(discovery.PeerID(lowIndex), uint64(highIndex))
	return h.delay + other.delay + roundTrips.Min/2 + time.Duration(hash%uint64((roundTrips.Max-roundTrips.Min)/2+1))
}

// isSeparatedFrom reports whether a partition currently drops the packets between h and other.
func (h *host) isSeparatedFrom(other *host) bool {
	partition := h.network.partition
	return h.isCutOff != other.isCutOff && epoch+partition.Start <= h.now && h.now < epoch+partition.End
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
	uplink, downlink, returnLink := &h.uplink, &receiver.downlink, &receiver.uplink
	if h.site == receiver.site {
		uplink, downlink, returnLink = &h.lanUplink, &receiver.lanDownlink, &receiver.lanUplink
	}
	start, end := uplink.enqueue(h.now, wireSize)
	if c != nil {
		end = c.applyCongestionWindow(start, end, size, 2*delay)
	}
	if h.isSeparatedFrom(receiver) {
		// TCP retransmits the message until the partition ends.
		start = max(start, epoch+h.network.partition.End)
	}
	arrivalTime := end + delay
	h.scheduleOn(receiver.process, start+delay, func() {
		_, receivedAt := downlink.enqueue(receiver.now, wireSize)
		returnLink.enqueue(receiver.now, (segmentCount+1)/2*segmentHeader)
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

// applyCongestionWindow returns when the last of size bytes is sent, if the link alone sends them from start to end.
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
