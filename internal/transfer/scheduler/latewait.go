package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/transfer/pacer"
)

// A wait for common files has a linear schedule, and mirrors send only the bytes by which it is behind. The schedule
// starts as late as the speed floor permits on any downlink. That floor is the larger of 6 s and 1.35 times the
// mirror's time plus 3 s.

const (
	// The schedule has no bytes due at scheduleStart, and all of them at minScheduleEnd.
	scheduleStart  = 3 * time.Second
	minScheduleEnd = 5500 * time.Millisecond
	// If the mirrors are known to need longer, it ends scheduleStretch times their time after scheduleStart.
	scheduleStretch = 1.3
	// scheduleLeadTime covers the latency of a grant and of a request.
	scheduleLeadTime = 400 * time.Millisecond
	// The downlink counts as measured once mirrors have not raised its peak rate by minPeakGrowth in peakSettleTime.
	// Their own rate must not have grown by minMirrorGrowth either, because the neighbors' peak can hide a slow start.
	peakSettleTime  = 600 * time.Millisecond
	minPeakGrowth   = 1.15
	minMirrorGrowth = 3
	// After minFullTime on a full downlink, its rate is at most maxPeakRatio times the mean rate of that time.
	minFullTime  = 1200 * time.Millisecond
	maxPeakRatio = 1.1
	// The large indexes of one refresh are due indexLeadTime earlier, because the peer has to process them.
	// They follow each other within maxIndexGap.
	indexLeadTime = 1500 * time.Millisecond
	maxIndexGap   = 3 * time.Second
	// Rare files wait until the common ones need only rareTimeFactor times as long, plus rareLeadTime.
	rareTimeFactor = 2
	rareLeadTime   = time.Second
)

// waitSchedule is the progress of one wait.
type waitSchedule struct {
	// receivedBytes counts only awaited downloads.
	receivedBytes int64
	// indexOffset advances the schedule while a large index is awaited.
	indexOffset time.Duration
	// hasRequested is set once the wait has been behind.
	hasRequested bool
	// The peak rate and the mirrors' rate were last seen to grow at settlingAt. That is zero while no mirror helps.
	settlingRate, settlingMirrorRate float64
	settlingAt                       time.Duration
	isMeasured                       bool
	// fullBytes have arrived in fullTime, while the mirrors' window was full and the peak rate had settled.
	fullBytes int64
	fullTime  time.Duration
	// sampledBytes had arrived for any download at the last call of measureDownlink, at sampledAt.
	sampledBytes int64
	sampledAt    time.Duration
	// coversRareFiles is set while the wait would not end sooner if its rare files arrived at once.
	coversRareFiles bool
	// sharedTime is the most time that the mirrors would have needed for the other downloaders of the awaited files.
	sharedTime time.Duration
}

// countLateBytes returns the bytes by which the wait would be behind its schedule after the open server requests.
func (s *Scheduler) countLateBytes() int64 {
	schedule := &s.spare.schedule
	start := scheduleStart + scaleDuration(schedule.sharedTime, scheduleStretch-1)
	elapsed := s.now + scheduleLeadTime - s.spare.startedAt + schedule.indexOffset
	if elapsed <= start {
		return 0
	}
	totalBytes := schedule.receivedBytes + s.downlink.awaitedBytes
	mirrorTime := schedule.sharedTime
	if schedule.isMeasured || (s.isDownlinkFull() && !schedule.hasRequested) {
		mirrorTime = max(mirrorTime, pacer.ComputeTransferTime(totalBytes, s.estimateDownlinkRate()))
	}
	end := max(minScheduleEnd, scheduleStart+scaleDuration(mirrorTime, scheduleStretch))
	dueBytes := int64(float64(totalBytes) * float64(elapsed-start) / float64(end-start))
	return dueBytes - schedule.receivedBytes - int64(s.countOutstandingBytes())
}

// indexRefresh is the time from the first to the latest wait for the large indexes of one refresh.
type indexRefresh struct{ startedAt, activeAt time.Duration }

// trackIndexes gives the indexes of one refresh one schedule, although their processing separates the waits for them.
func (s *Scheduler) trackIndexes() {
	refresh, schedule := &s.indexRefresh, &s.spare.schedule
	schedule.indexOffset = 0
	if !slices.ContainsFunc(s.downloads.values, func(d *download) bool {
		return d.isIndex && d.hasClient() && !d.ended && d.Size > maxIndexUpdateSize
	}) {
		return
	}
	if refresh.activeAt == 0 || s.now-refresh.activeAt > maxIndexGap {
		refresh.startedAt = s.spare.startedAt
	}
	refresh.activeAt = s.now
	schedule.indexOffset = indexLeadTime + s.spare.startedAt - refresh.startedAt
}

// measureSharing accounts for the other downloaders, with which a client without pkgswarm would share the mirrors.
func (s *Scheduler) measureSharing() {
	var sharedBytes int64
	for _, d := range s.downloads.values {
		if d.hasClient() && len(d.subscriptions) > 0 {
			// The subscribers show which share of the downloaders has a client too.
			otherCount := d.countOtherDownloaders() * d.countAwaitingSubscribers() / len(d.subscriptions)
			sharedBytes += d.Size * int64(otherCount)
		}
	}
	sharedTime := pacer.ComputeTransferTime(sharedBytes, s.mirrorPolicy.estimateCapacity())
	s.spare.schedule.sharedTime = max(s.spare.schedule.sharedTime, sharedTime)
}

func (d *download) countOtherDownloaders() int {
	return max(d.request.downloaderCount, d.peakSubscriberCount)
}

// measureDownlink detects that a wait stays behind its schedule although mirrors no longer raise its rate.
func (s *Scheduler) measureDownlink() {
	schedule := &s.spare.schedule
	mirrorRate := s.servers.rate.Read(s.now)
	hasGrown := s.downlink.peakRate > minPeakGrowth*schedule.settlingRate
	switch {
	case s.hasServerCapacity() || s.countLateBytes() <= 0:
		schedule.settlingAt = 0
	case schedule.settlingAt == 0 || hasGrown || mirrorRate > minMirrorGrowth*schedule.settlingMirrorRate:
		schedule.settlingAt, schedule.settlingRate, schedule.settlingMirrorRate = s.now, s.downlink.peakRate, mirrorRate
		if hasGrown {
			schedule.fullBytes, schedule.fullTime = 0, 0
		}
	case s.now-schedule.settlingAt >= peakSettleTime && s.servers.mirrorPieceAt > schedule.settlingAt:
		schedule.isMeasured = true
		schedule.fullBytes += s.spare.receivedBytes - schedule.sampledBytes
		schedule.fullTime += s.now - schedule.sampledAt
	}
	schedule.sampledBytes, schedule.sampledAt = s.spare.receivedBytes, s.now
}

// estimateDownlinkRate returns the peak rate, as far as the mean rate of the full downlink confirms it.
// The peak can be three times too high, because a retransmission releases many pieces at once.
// While others share the mirrors for that long, the mean is this node's share of those, and not its downlink's rate.
func (s *Scheduler) estimateDownlinkRate() float64 {
	schedule := &s.spare.schedule
	if schedule.fullTime < minFullTime || schedule.sharedTime > minFullTime {
		return s.downlink.peakRate
	}
	return min(s.downlink.peakRate, maxPeakRatio*float64(schedule.fullBytes)/schedule.fullTime.Seconds())
}

// compareRareAndCommonBytes leaves the rare files of a wait to their holders while the common ones need much longer.
func (s *Scheduler) compareRareAndCommonBytes() {
	var rareBytes int64
	for _, d := range s.downloads.values {
		if d.hasClient() && (d.request.answered || !s.hasResponsiveTracker()) && !d.isCommon() {
			rareBytes += d.countNetworkBytes()
		}
	}
	leadBytes := float64(rareTimeFactor*rareBytes) + rareLeadTime.Seconds()*s.downlink.totalRate.Read(s.now)
	s.spare.schedule.coversRareFiles = float64(s.downlink.awaitedBytes-rareBytes) > leadBytes
}
