package scheduler

import (
	"time"

	"pkgswarm/internal/transfer/pacer"
)

// A full downlink delays the offers of all neighbors, and a full uplink only those of one. No mirror could then
// shorten the wait, and a low rate of the mirrors says nothing about them.

const (
	// An offer is delayed if it took minOfferDelay longer than its sender's uplink explains.
	minOfferDelay = 100 * time.Millisecond
	// queuedPieceCount pieces may precede an offer in its sender's socket.
	queuedPieceCount = 2
	// The downlink is full if the last offers of minDelayedNeighborCount neighbors were delayed, and those are half
	// of the neighbors that have sent one within offerSampleLifetime.
	minDelayedNeighborCount = 4
	offerSampleLifetime     = time.Second
	// Neighbors that falsify their timestamps must still deliver minFullDownlinkRate bytes per second.
	minFullDownlinkRate = 1_000_000
	// fullDownlinkHoldTime exceeds the pauses in which senders recover from their losses.
	fullDownlinkHoldTime = 2 * time.Second
)

// offerDelay describes the last offer of a neighbor.
type offerDelay struct {
	pacer.InboundDelay
	receivedAt time.Duration
	isDelayed  bool
}

func (s *Scheduler) recordOfferDelay(n *neighbor, oneWayDelay uint32) {
	var queuedBytes int64
	for _, inbound := range n.inbound[:min(len(n.inbound), queuedPieceCount)] {
		queuedBytes += int64(inbound.size)
	}
	sample := &n.offerDelay
	delay := sample.Measure(s.now, oneWayDelay) - pacer.ComputeTransferTime(queuedBytes, n.uploadRate)
	sample.receivedAt, sample.isDelayed = s.now, delay >= minOfferDelay
}

func (s *Scheduler) detectFullDownlink() {
	sampleCount, delayedCount := 0, 0
	for _, n := range s.neighbors.values {
		if sample := &n.offerDelay; n.kind == RemoteNeighbor && s.now-sample.receivedAt < offerSampleLifetime {
			sampleCount++
			if sample.isDelayed {
				delayedCount++
			}
		}
	}
	if delayedCount >= max(minDelayedNeighborCount, (sampleCount+1)/2) &&
		s.downlink.totalRate.Read(s.now) >= minFullDownlinkRate {
		s.spare.fullUntil = s.now + fullDownlinkHoldTime
	}
}

func (s *Scheduler) isDownlinkFull() bool { return s.now < s.spare.fullUntil }
