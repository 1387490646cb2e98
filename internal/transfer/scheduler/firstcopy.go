package scheduler

import (
	"slices"
	"time"
)

const (
	// firstCopyTimeout is the time after which an unforwarded piece stops counting as backlog.
	firstCopyTimeout = 1500 * time.Millisecond
	// minFirstCopyBacklog is the backlog that a node with an unknown uplink accepts.
	minFirstCopyBacklog = 96 << 10
	// firstCopyBacklogTime, at the measured upload rate, adds to that backlog.
	firstCopyBacklogTime = 500 * time.Millisecond
	// Subscribers also supply each other, so copiesPerUpload missing copies count as one piece of backlog.
	copiesPerUpload = 4
)

// firstCopy is a piece that this node took on in order to forward it.
type firstCopy struct {
	download   *download
	pieceIndex int
	acceptedAt time.Duration
}

// countUnsentCopies returns how often the piece has yet to be sent: once, or by a relay to every subscriber.
func (c firstCopy) countUnsentCopies() int {
	copyCount := len(c.download.subscriptions)
	if !c.download.relay.active {
		copyCount = min(copyCount, 1)
	}
	return max(copyCount-c.download.countCopies(c.pieceIndex), 0)
}

// admitFirstCopy reports whether to accept a piece from the origin or as a relay,
// and records it if so. The origin sends a piece once, so a node takes only
// what its uplink can forward promptly.
func (s *Scheduler) admitFirstCopy(d *download, pieceIndex int) bool {
	if len(d.subscriptions) == 0 {
		return !d.relay.active
	}
	if d.relay.active && d.countCopies(pieceIndex) == len(d.subscriptions) {
		// The subscribers have the piece from a mirror, of which the origin knows nothing.
		return false
	}
	backlog := 0
	s.firstCopies = slices.DeleteFunc(s.firstCopies, func(c firstCopy) bool {
		if c.download.ended || s.now-c.acceptedAt > firstCopyTimeout {
			return true
		}
		unsentCount := c.countUnsentCopies()
		// A large blob needs the most time, so smaller ones do not hold it back.
		if c.download.Size >= d.Size {
			backlog += (unsentCount + copiesPerUpload - 1) / copiesPerUpload * c.download.pieceLength(c.pieceIndex)
		}
		return unsentCount == 0
	})
	if float64(backlog) >= minFirstCopyBacklog+
		s.uplinks[d.subscriptions[0].neighbor.linkClass()].Rate(s.now)*firstCopyBacklogTime.Seconds() {
		return false
	}
	s.firstCopies = append(s.firstCopies, firstCopy{d, pieceIndex, s.now})
	return true
}
