package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/transfer/pacer"
)

const (
	// defaultUploadRate, in bytes per second, counts as one more report of an uplink.
	defaultUploadRate = 250_000
	// maxReportRatio limits a report's part in a mean to this multiple of the upper quartile. Reports may be false.
	maxReportRatio = 5
	// fullLoadShare is the share of downloading neighbors from which every uplink counts as full.
	fullLoadShare = 0.75
	// upgradeSizeLifetime is the time for which a neighbor's upgrade counts as a part of the same storm.
	upgradeSizeLifetime = 2 * time.Minute
)

// swarmScale summarizes the neighbors' reports. The policy measures rates and times in these units.
type swarmScale struct {
	// The uplinks are in bytes per second.
	medianUplink, meanUplink float64
	// observedRate is the highest rate at which this node has sent or received.
	observedRate float64
	// upgradeTime is the time of the mean upgrade at meanUplink. It is the length of a storm that fills every uplink.
	upgradeTime time.Duration
	// loadTime is upgradeTime, reduced in proportion if fewer than fullLoadShare of the neighbors download.
	loadTime time.Duration
	// sizeRank is the share of the upgrades that are smaller than this node's.
	sizeRank float64
}

// reportedSize is a neighbor's last report of its upgrade's size.
type reportedSize struct {
	kibibytes  uint64
	reportedAt time.Duration
}

func (l *downlink) computeUpgradeKibibytes() uint64 {
	return uint64(l.receivedBytes+l.remainingBytes+1023) >> 10
}

func (s *Scheduler) measureSwarm() {
	ownSize := float64(s.downlink.computeUpgradeKibibytes())
	rates := append(make([]float64, 0, maxNeighbors+2), defaultUploadRate)
	// This node counts as an empty upgrade, so that its own size never extends its deadline.
	sizes := append(make([]float64, 0, maxNeighbors+2), 0)
	// High reports shorten every deadline, so they count only as far as this node's own transfers support them.
	s.scale.observedRate = max(s.scale.observedRate, s.downlink.peakRate, s.uplinks[wideAreaLink].PeakRate())
	maxRate := max(defaultUploadRate, maxReportRatio*s.scale.observedRate)
	for _, n := range s.neighbors.values {
		if n.uploadRate > 0 && n.kind == RemoteNeighbor {
			rates = append(rates, min(n.uploadRate, maxRate))
		}
		if size := n.upgradeSize; size.kibibytes > 0 && s.now-size.reportedAt < upgradeSizeLifetime {
			sizes = append(sizes, float64(size.kibibytes))
		}
	}
	s.scale.medianUplink, s.scale.meanUplink = summarizeReports(rates)
	_, meanSize := summarizeReports(sizes)
	s.scale.upgradeTime = pacer.ComputeTransferTime(int64(meanSize)<<10, s.scale.meanUplink)
	downloadingShare := float64(s.countDownloadingNeighbors()) / float64(max(len(s.neighbors.values), 1))
	s.scale.loadTime = scaleDuration(s.scale.upgradeTime, min(downloadingShare/fullLoadShare, 1))
	smallerCount, _ := slices.BinarySearch(sizes, ownSize)
	s.scale.sizeRank = (float64(smallerCount) - 0.5) / float64(len(sizes))
}

// summarizeReports sorts values, and returns their median and their winsorized mean.
func summarizeReports(values []float64) (median, mean float64) {
	slices.Sort(values)
	median = values[len(values)/2]
	for _, value := range values {
		mean += min(value, maxReportRatio*values[len(values)*3/4]) / float64(len(values))
	}
	return median, mean
}

// reportUpgradeSize returns the size to send to n, or zero if n knows it well enough.
// Index updates, which every machine fetches, are too small to be reported.
func (s *Scheduler) reportUpgradeSize(n *neighbor) uint64 {
	size := s.downlink.computeUpgradeKibibytes()
	isKnown := n.advertisedSize.reportedAt >= s.downlink.upgradeStartedAt && size <= n.advertisedSize.kibibytes*9/8
	if size < maxIndexUpdateSize>>10 || isKnown {
		return 0
	}
	n.advertisedSize = reportedSize{size, s.now}
	return size
}

func (s *Scheduler) countDownloadingNeighbors() (neighborCount int) {
	for _, n := range s.neighbors.values {
		if slices.ContainsFunc(n.subscriptions.values, func(sub *subscription) bool { return !sub.isRelay }) {
			neighborCount++
		}
	}
	return neighborCount
}
