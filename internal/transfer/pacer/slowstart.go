package pacer

import "time"

const (
	// initialCongestionWindow is TCP's, of 10 segments.
	initialCongestionWindow = 14 << 10
	// TCP returns to that window about minRestartTime after its last acknowledgement.
	minRestartTime = 200 * time.Millisecond
)

// slowStart follows the congestion window of a path's TCP connection, as it grows without losses. A probe beyond that
// window waits in the socket for a round trip or more, which is no queue of the uplink.
type slowStart struct {
	unconfirmedBytes, addedBytes int
	confirmedAt                  time.Duration
}

// RecordSend records a piece of size bytes on this path.
func (p *Path) RecordSend(now time.Duration, size int) {
	if s := &p.slowStart; s.unconfirmedBytes == 0 && now-s.confirmedAt > minRestartTime {
		s.addedBytes = 0
	}
	p.slowStart.unconfirmedBytes += size
}

// RecordDelivery records the acknowledgement of size bytes on this path.
func (p *Path) RecordDelivery(now time.Duration, size int) {
	s := &p.slowStart
	if 2*s.unconfirmedBytes > initialCongestionWindow+s.addedBytes {
		s.addedBytes += size
	}
	s.unconfirmedBytes, s.confirmedAt = s.unconfirmedBytes-size, now
}

func (s *slowStart) isWindowFull() bool {
	return s.unconfirmedBytes > initialCongestionWindow+s.addedBytes
}
