package scheduler

import "time"

// Without a tracker, and while the peers of restarted trackers reconnect, no count of holders is complete. Every file
// would look rare, and the mirrors would send the whole storm. The neighbors then serve as a sample of the swarm.

const (
	// trackerSilenceTime is how long a client waits for a tracker's reply before it uses spare capacity without one.
	trackerSilenceTime = 500 * time.Millisecond
	// The load time extends that by at most maxStormSilenceTime, because the queues of a storm delay the reply.
	maxStormSilenceTime = 1500 * time.Millisecond
	// The counts are incomplete while the reported swarm has less than minRecoveredShare of its earlier size,
	// for at most maxRecoveryTime.
	minRecoveredShare = 0.75
	maxRecoveryTime   = 2 * time.Minute
	// That requires a new tracker connection within maxSizeReportDelay of the report, before or after it.
	maxSizeReportDelay = 5 * time.Second
	// In a swarm below minSampledSwarmSize, the neighbors are too large a part of it to be a sample.
	minSampledSwarmSize = 32
)

// swarmRecovery describes a fall of the swarm's reported size, and the last new tracker connection.
type swarmRecovery struct {
	earlierSize                     int
	reportedAt, connectedAt, endsAt time.Duration
}

// recordSwarmSize applies a tracker's report.
func (s *Scheduler) recordSwarmSize(size int) {
	r, earlierSize := &s.recovery, s.estimateSwarmSize()
	if earlierSize < minSampledSwarmSize || float64(size) >= minRecoveredShare*float64(earlierSize) {
		*r = swarmRecovery{connectedAt: r.connectedAt}
	} else if s.now >= r.endsAt {
		r.earlierSize, r.reportedAt = earlierSize, s.now
		r.detectRestart()
	}
	s.tracker.swarmSize = size
}

// detectRestart starts the recovery if the fall came with a new connection. On an old one, the peers have left.
func (r *swarmRecovery) detectRestart() {
	if r.earlierSize > 0 && (r.reportedAt-r.connectedAt).Abs() <= maxSizeReportDelay {
		r.endsAt = r.reportedAt + maxRecoveryTime
	}
}

// estimateSwarmSize includes the peers that have yet to reconnect.
func (s *Scheduler) estimateSwarmSize() int {
	if s.now < s.recovery.endsAt {
		return s.recovery.earlierSize
	}
	return s.tracker.swarmSize
}

// hasResponsiveTracker is false without a tracker, and while a client's request has had no reply for too long.
func (s *Scheduler) hasResponsiveTracker() bool {
	return s.tracker.connected &&
		s.tracker.silenceTime <= trackerSilenceTime+min(s.scale.loadTime, maxStormSilenceTime)
}

// measureSilence counts maintenance intervals, so that a pause of this process is no silence of the tracker.
func (s *Scheduler) measureSilence() {
	if s.tracker.awaitsReply {
		s.tracker.silenceTime += activeMaintenanceInterval
	}
}

func (s *Scheduler) hasCompleteCounts() bool {
	return s.hasResponsiveTracker() && s.now >= s.recovery.endsAt
}

// sampleHolders keeps d common, or makes it so if enough neighbors offer or fetch it. The neighbors that a tracker
// has selected for d, from all of its holders, are no sample.
func (s *Scheduler) sampleHolders(d *download) {
	if s.hasCompleteCounts() {
		return
	}
	estimate := 0
	if swarmSize := s.estimateSwarmSize(); swarmSize >= minSampledSwarmSize && !d.request.wasCounted {
		estimate = max(len(d.sources), d.peakSubscriberCount) * swarmSize / max(len(s.neighbors.values), 1)
	}
	d.request.isCommonInSample = d.isCommon() || estimate >= minCommonHolderCount
}

// awaitsSample reports whether the neighbors may still offer d, which would make it common.
func (s *Scheduler) awaitsSample(d *download) bool {
	return !s.hasCompleteCounts() && !d.isCommon() && !d.isIndex && !d.request.wasCounted &&
		s.estimateSwarmSize() >= minSampledSwarmSize && len(s.neighbors.values) >= minCommonHolderCount &&
		s.now-s.spare.startedAt < baseSlack
}
