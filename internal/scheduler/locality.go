package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/discovery"
)

// localStallTimeout is the time without progress after which a download stops relying on its LAN.
const localStallTimeout = 2 * time.Second

// removeLocalPieces removes the candidates that should not cross the wide-area
// link to this node: pieces that a neighbor on the LAN has, and pieces that
// rendezvous hashing assigns to another downloader on the LAN.
func (s *Scheduler) removeLocalPieces(d *download, candidates []int) []int {
	if s.now-s.downlink.progressAt > localStallTimeout {
		return candidates
	}
	if d.localHolderAt != 0 && s.now-d.localHolderAt < localStallTimeout {
		return nil
	}
	for _, sub := range d.subscriptions {
		if n := sub.neighbor; n.kind == LocalNeighbor && n.isResponsive() {
			candidates = slices.DeleteFunc(candidates, func(pieceIndex int) bool {
				pieceNumber := uint64(d.Key) + uint64(pieceIndex)
				return sub.excluded.Test(uint(pieceIndex)) ||
					discovery.ComputeRendezvousScore(n.id, pieceNumber) > discovery.ComputeRendezvousScore(s.ID, pieceNumber)
			})
		}
	}
	return candidates
}
