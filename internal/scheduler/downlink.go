package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/discovery"
	"pkgswarm/internal/index"
)

const (
	// Accepted bytes are limited to baseInboundLimit plus inboundLimitTime at the measured rate.
	// upgradeGap is the idle time that separates two upgrades.
	upgradeGap = 300 * time.Millisecond
	// minProgressRate is the rate, in bytes per second, below which sessions count as stalled.
	minProgressRate = 32 << 10
	// shortUpgradeSize is the remainder below which an upgrade is served ahead of longer ones.
	shortUpgradeSize = 128 << 10
)

// downlink holds the totals over all downloads.
type downlink struct {
	remainingBytes int64
	inboundBytes   int // accepted and not yet received
	rate           rateMeter
	// pieceLatency is the average time from accepting a piece to receiving it.
	pieceLatency     time.Duration
	upgradeStartedAt time.Duration
	activeAt         time.Duration
	busyAt           time.Duration
	// progressAt advances with the bytes received, by at most the time that they take at minProgressRate.
	progressAt time.Duration
}

func (l *downlink) recordStart(now time.Duration) {
	if l.remainingBytes == 0 {
		l.progressAt = now
		if now-l.activeAt > upgradeGap {
			l.upgradeStartedAt = now
		}
	}
}

func (l *downlink) computeTimeout() time.Duration { return max(minInboundTimeout, 4*l.pieceLatency) }

func (l *downlink) countFreeBytes(now time.Duration) int {
	return baseInboundLimit + int(l.rate.read(now)*inboundLimitTime.Seconds()) - l.inboundBytes
}

// advanceProgress returns progressAt extended by the time that size bytes earn.
func advanceProgress(progressAt, now time.Duration, size int) time.Duration {
	return min(now, max(progressAt, now-maxFallbackDelay)+computeTransferTime(int64(size), minProgressRate))
}

func (s *Scheduler) weighElapsedTime() time.Duration {
	return time.Duration(tElapsed * float64(s.now-s.downlink.upgradeStartedAt))
}

// reportStarvation sends the raised urgency of a starved node to a neighbor, since nothing else would carry it.
func (s *Scheduler) reportStarvation() {
	if stalledTime := s.now - s.downlink.progressAt; s.downlink.remainingBytes > 0 && len(s.neighbors.values) > 0 &&
		stalledTime > starvedTime && stalledTime < maxFallbackDelay {
		s.prepareMessage(s.neighbors.values[s.Random.IntN(len(s.neighbors.values))])
	}
}

// computeUrgency predicts the total wait of the current upgrade.
func (s *Scheduler) computeUrgency() time.Duration {
	l := &s.downlink
	urgency := s.weighElapsedTime() + computeTransferTime(l.remainingBytes, tNominalRate)
	if l.remainingBytes <= shortUpgradeSize || s.now-l.progressAt > starvedTime {
		urgency += tShortBonus
	}
	return urgency
}

// HandlePiece reports the arrival or the rejection of a piece. If stored is set,
// the piece is verified and stored. It returns false for a piece that added nothing.
func (s *Scheduler) HandlePiece(id discovery.PeerID, key index.BlobKey, pieceIndex int, stored bool) bool {
	d := s.downloads.get(key)
	n := s.neighbors.get(id)
	if n != nil && usesPush && n.kind != OriginNeighbor {
		defer s.confirmPushedPiece(n, key, pieceIndex)
	} else if n != nil {
		s.completeInbound(n, key, pieceIndex, stored)
		if usesPull {
			n.pull.rate.add(s.now, index.SelectedPieceSize)
			defer s.requestPieces(n)
		}
	}
	if d == nil || !stored {
		return false
	}
	isNew := !d.hasPieceHashes
	if size := s.recordPiece(d, pieceIndex); size > 0 {
		isNew = true
		if n != nil && n.kind == OriginNeighbor {
			d.markScarce(pieceIndex)
		}
		d.rate.add(s.now, size)
		d.progressAt = advanceProgress(d.progressAt, s.now, size)
		s.downlink.rate.add(s.now, size)
		if !d.relay.active {
			s.downlink.activeAt = s.now
			s.downlink.progressAt = advanceProgress(s.downlink.progressAt, s.now, size)
		}
	}
	return isNew
}

// completeInbound removes a piece from the pieces expected from n and confirms it.
func (s *Scheduler) completeInbound(n *neighbor, key index.BlobKey, pieceIndex int, stored bool) {
	position := slices.IndexFunc(n.inbound, func(t transfer) bool { return t.key == key && t.pieceIndex == pieceIndex })
	if position < 0 {
		s.disconnect(n, ErrProtocol)
		return
	}
	inbound := n.inbound[position]
	n.inbound = slices.Delete(n.inbound, position, position+1)
	n.lastMessageAt, n.lastPieceAt, n.lastTransferAt = s.now, s.now, s.now
	s.prepareMessage(n).ReceiptCount++
	if !stored {
		s.abandonInbound(&inbound)
		// A piece of a canceled download is discarded through no fault of n.
		if s.downloads.get(key) != nil {
			if n.rejectionCount++; n.rejectionCount > maxRejections {
				s.disconnect(n, ErrWithheld)
			}
		}
		return
	}
	n.rejectionCount = max(n.rejectionCount-1, 0)
	latency := min(s.now-inbound.startedAt, 2*s.downlink.computeTimeout())
	s.downlink.pieceLatency = smoothDuration(s.downlink.pieceLatency, latency)
	if !inbound.expired {
		s.downlink.inboundBytes -= inbound.size
	}
}

func (s *Scheduler) abandonInbound(inbound *transfer) {
	if inbound.expired {
		return
	}
	inbound.expired = true
	s.downlink.inboundBytes -= inbound.size
	if d := s.downloads.get(inbound.key); d != nil {
		d.releasePiece(inbound.pieceIndex)
	}
}

// expireInbound gives up on the pieces accepted from n no later than cutoff.
func (s *Scheduler) expireInbound(n *neighbor, cutoff time.Duration) {
	for i := range n.inbound {
		if n.inbound[i].startedAt <= cutoff {
			s.abandonInbound(&n.inbound[i])
		}
	}
}
