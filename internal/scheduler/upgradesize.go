package scheduler

import "time"

// Short upgrades go first, which lowers most waits. The long ones determine when a storm
// ends, so they keep the order of their deadlines. journal/short-upgrades-first.md has the measurements.
const (
	// The bonus falls from sizeRankBonus to zero between these shares of neighbors with a smaller upgrade.
	sizeRankBonus = 26 * time.Second
	shortSizeRank = 0.55
	longSizeRank  = 0.7
	// minRankedKibibytes keeps index updates, which every machine fetches, out of the comparison.
	minRankedKibibytes = 256
	// upgradeSizeLifetime is the time for which a neighbor's upgrade counts as a part of the same storm.
	upgradeSizeLifetime = 2 * time.Minute
)

// reportedSize is a neighbor's last report of its upgrade's size.
type reportedSize struct {
	kibibytes  uint64
	reportedAt time.Duration
}

func (l *downlink) computeUpgradeKibibytes() uint64 {
	return uint64(l.receivedBytes+l.remainingBytes+1023) >> 10
}

// updateSizeRank compares the current upgrade with those of the neighbors.
func (s *Scheduler) updateSizeRank() {
	ownSize := s.downlink.computeUpgradeKibibytes()
	var smallerCount, totalCount float64
	for _, n := range s.neighbors.values {
		if size := n.upgradeSize; size.kibibytes > 0 && s.now-size.reportedAt < upgradeSizeLifetime {
			if totalCount++; size.kibibytes < ownSize {
				smallerCount++
			}
		}
	}
	s.downlink.sizeRank = (smallerCount + 0.5) / (totalCount + 1)
}

func (l *downlink) computeSizeRankBonus() time.Duration {
	return scaleDuration(sizeRankBonus, min(max((longSizeRank-l.sizeRank)/(longSizeRank-shortSizeRank), 0), 1))
}

// reportUpgradeSize returns the size to send to n, or zero if n knows it well enough.
func (s *Scheduler) reportUpgradeSize(n *neighbor) uint64 {
	size := s.downlink.computeUpgradeKibibytes()
	if size < minRankedKibibytes || (n.advertisedSize.reportedAt >= s.downlink.upgradeStartedAt && size <= n.advertisedSize.kibibytes*9/8) {
		return 0
	}
	n.advertisedSize = reportedSize{size, s.now}
	return size
}
