package exchange

import "time"

const (
	// A busy node runs its event loop minWakeRate times per second, or once for each
	// bytesPerWake of traffic if that is more often. After an idle period, wakeBurst iterations are immediate.
	minWakeRate  = 50
	bytesPerWake = 64 << 10
	wakeBurst    = 64
	// trafficTimeConstant is the period over which the traffic rate is averaged.
	trafficTimeConstant = 50 * time.Millisecond
	// The limit applies while at least minActiveSessions have input within one activityPeriod.
	// Fewer have little to share, and a delay would slow the start of a fast transfer.
	minActiveSessions = 8
	activityPeriod    = time.Second
)

// wakeLimiter is a token bucket that makes the frames of different sessions share an iteration
// and its writes. With cold caches a wake-up costs several frames (journal/session-polling.md).
type wakeLimiter struct {
	usedTokens  float64
	trafficRate float64 // bytes per second, sent and received
	updatedAt   time.Duration
	totalBytes  int64

	// activeCount sessions have had input in the period that ends at periodEnd.
	activeCount  int
	periodEnd    time.Duration
	limitedUntil time.Duration
}

// recordInput counts s as active.
func (l *wakeLimiter) recordInput(now time.Duration, s *session) {
	if now >= l.periodEnd {
		l.activeCount, l.periodEnd = 0, now+activityPeriod
	}
	if s.activePeriodEnd != l.periodEnd {
		s.activePeriodEnd = l.periodEnd
		l.activeCount++
		if l.activeCount >= minActiveSessions {
			l.limitedUntil = l.periodEnd + activityPeriod
		}
	}
}

// recordWake counts a wake-up, and returns the earliest time of the next. totalBytes counts all traffic so far.
func (l *wakeLimiter) recordWake(now time.Duration, totalBytes int64) time.Duration {
	byteCount := totalBytes - l.totalBytes
	l.totalBytes = totalBytes
	elapsed, timeConstant := (now - l.updatedAt).Seconds(), trafficTimeConstant.Seconds()
	l.updatedAt = now
	l.trafficRate = (l.trafficRate*timeConstant + float64(byteCount)) / (timeConstant + elapsed)
	if now >= l.limitedUntil {
		l.usedTokens = 0
		return now
	}
	wakeRate := max(minWakeRate, l.trafficRate/bytesPerWake)
	l.usedTokens = min(max(l.usedTokens-elapsed*wakeRate, 0), wakeBurst) + 1
	return now + time.Duration(max(l.usedTokens-wakeBurst, 0)/wakeRate*float64(time.Second))
}
