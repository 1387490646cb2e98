package tracker

import (
	"time"

	"pkgswarm/internal/format/wire/trackerpb"
)

// peerCountInterval is the least time between two reports of the peer count on a link.
const peerCountInterval = time.Second

// sendPeerCounts reports the peer count on current whenever it has changed, until that link is done.
func (s *server) sendPeerCounts(current *link) {
	ticker := time.NewTicker(peerCountInterval)
	defer ticker.Stop()
	for sentCount := int64(-1); ; {
		if peerCount := s.clientCount.Load(); peerCount != sentCount {
			encodedCount := uint32(peerCount)
			current.stream.Send(&trackerpb.LinkMessage{PeerCount: &encodedCount}, 0)
			sentCount = peerCount
		}
		select {
		case <-current.done:
			return
		case <-ticker.C:
		}
	}
}

// estimateSwarmSize adds the peers of the linked trackers to ownCount. One without a report counts as ownCount.
func (s *server) estimateSwarmSize(ownCount uint32) uint32 {
	swarmSize := ownCount
	for other := range s.newestLinks.Values() {
		if peerCount := other.peerCount.Load(); peerCount != nil {
			swarmSize += *peerCount
		} else {
			swarmSize += ownCount
		}
	}
	return swarmSize
}
