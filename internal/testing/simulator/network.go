package simulator

import (
	"math"
	"math/rand/v2"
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

const (
	// queueDelay is the length of a link's queue.
	queueDelay = 100 * time.Millisecond
	// maxLossRate limits computeLossRate. It is fitted to real processes (journal/simulator-calibration.md).
	maxLossRate = 0.1
)

// lanDelay is the one-way delay between two hosts of one site.
const lanDelay = 150 * time.Microsecond

// link is one direction of an access link: a first-in, first-out queue. It drops nothing:
// a backlog beyond queueDelay stands for the bytes that TCP is retransmitting.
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

// computeLossRate returns the share of its packets that a flow with roundTrip loses at the link.
// That is the part of the bytes in flight that fits neither the path nor a queue of queueDelay.
func (l *link) computeLossRate(now, roundTrip time.Duration) float64 {
	backlog := l.freeAt - now
	return min(float64(max(backlog-queueDelay, 0))/float64(max(backlog, 0)+roundTrip), maxLossRate)
}

// network delivers the messages between two hosts in order. It charges headers,
// acknowledgements, TCP slow start, and the losses at a full downlink.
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
	// random draws the losses at downlink.
	random *rand.Rand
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
		random:  rand.New(rand.NewPCG(uint64(len(n.processes)), 0)),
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
		lossRate := downlink.computeLossRate(receiver.now, 2*delay)
		_, receivedAt := downlink.enqueue(receiver.now, wireSize)
		returnLink.enqueue(receiver.now, (segmentCount+1)/2*segmentHeader)
		receivedAt = max(receivedAt, arrivalTime)
		if c != nil {
			if lossRate > 0 && receiver.random.Float64() > math.Pow(1-lossRate, float64(segmentCount)) {
				roundTrip := 2*delay + queueDelay
				receivedAt += receiver.drawRecoveryTime(lossRate, segmentCount, roundTrip)
				receiver.scheduleOn(h.process, receiver.now+delay, func() { c.handleLoss(h.now, roundTrip) })
			}
			receivedAt = max(receivedAt, c.deliveredAt)
			c.deliveredAt = receivedAt
		}
		receiver.scheduleAt(receivedAt, deliver)
	})
}
