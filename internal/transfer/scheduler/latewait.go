package scheduler

import (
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
	// Once the downlink is measured, the schedule may take scheduleStretch times as long as its peak rate would.
	scheduleStretch = 1.2
	// scheduleLeadTime covers the latency of a grant and of a request.
	scheduleLeadTime = 400 * time.Millisecond
	// The downlink counts as measured once mirrors have not raised its peak rate by minPeakGrowth in peakSettleTime.
	peakSettleTime = 600 * time.Millisecond
	minPeakGrowth  = 1.15
)

// waitSchedule is the progress of one wait.
type waitSchedule struct {
	// receivedBytes counts only awaited downloads.
	receivedBytes int64
	// The peak rate was last seen to grow, to settlingRate, at settlingAt. That is zero while no mirror helps.
	settlingRate float64
	settlingAt   time.Duration
	isMeasured   bool
}

// countLateBytes returns the bytes by which the wait would be behind its schedule after the open server requests.
func (s *Scheduler) countLateBytes() int64 {
	schedule := &s.spare.schedule
	elapsed := s.now + scheduleLeadTime - s.spare.startedAt - scheduleStart
	if elapsed <= 0 {
		return 0
	}
	totalBytes := schedule.receivedBytes + s.downlink.awaitedBytes
	duration := minScheduleEnd - scheduleStart
	if schedule.isMeasured {
		duration = max(duration, pacer.ComputeTransferTime(totalBytes, s.downlink.peakRate/scheduleStretch))
	}
	dueBytes := int64(float64(totalBytes) * float64(elapsed) / float64(duration))
	return dueBytes - schedule.receivedBytes - int64(s.countOutstandingBytes())
}

// measureDownlink detects that a wait stays behind its schedule although mirrors no longer raise its rate.
func (s *Scheduler) measureDownlink() {
	schedule := &s.spare.schedule
	switch {
	case len(s.servers.requests) == 0 || s.countLateBytes() <= 0:
		schedule.settlingAt = 0
	case schedule.settlingAt == 0 || s.downlink.peakRate > minPeakGrowth*schedule.settlingRate:
		schedule.settlingAt, schedule.settlingRate = s.now, s.downlink.peakRate
	case s.now-schedule.settlingAt >= peakSettleTime && s.servers.mirrorPieceAt > schedule.settlingAt:
		schedule.isMeasured = true
	}
}
