package scheduler

import "time"

// Short upgrades go first, which lowers most waits. The long ones determine when a storm
// ends, so they keep the order of their deadlines. journal/short-upgrades-first.md has the measurements.
const (
	// The full bonus is the time of the mean upgrade at sizeRankRate, in KiB per second, because a longer storm has more slack.
	sizeRankRate     = 600
	maxSizeRankBonus = time.Minute
	// The bonus falls to zero between these shares of neighbors with a smaller upgrade.
	shortSizeRank = 0.45
	longSizeRank  = 0.62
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
	// The upgrade itself counts as half a smaller one.
	smallerCount, totalCount, totalSize := 0.5, 1.0, float64(ownSize)
	for _, n := range s.neighbors.values {
		if size := n.upgradeSize; size.kibibytes > 0 && s.now-size.reportedAt < upgradeSizeLifetime {
			totalCount, totalSize = totalCount+1, totalSize+float64(size.kibibytes)
			if size.kibibytes < ownSize {
				smallerCount++
			}
		}
	}
	share := min(max((longSizeRank-smallerCount/totalCount)/(longSizeRank-shortSizeRank), 0), 1)
	s.downlink.sizeRankBonus = scaleDuration(time.Second, share*min(totalSize/totalCount/sizeRankRate, maxSizeRankBonus.Seconds()))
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
