package mirror

import (
	"math"
	"time"

	"pkgswarm/internal/format/index"
)

const (
	// retiredLockKey is the key in Pool.generationLocks that all retired files share.
	retiredLockKey = math.MaxUint64
	// A mirror deletes retired files by age, so fewer than minRetiredMissCount misses say little about the others.
	minRetiredMissCount = 3
	// retiredDeliveryDuration is how long a mirror is asked for every retired file after it has delivered one.
	retiredDeliveryDuration = time.Minute
)

// retiredHistory holds a mirror's last results for retired files. A mirror deletes
// those whichever generation added them, so a miss says nothing about live files.
type retiredHistory struct {
	missedAt, deliveredAt time.Time
	// missCount counts the misses up to missedAt that were less than staleDuration apart.
	missCount int
}

func (h *retiredHistory) recordMiss(now time.Time) {
	if now.Sub(h.missedAt) >= staleDuration {
		h.missCount = 0
	}
	h.missedAt, h.missCount = now, h.missCount+1
}

// isAssumedEmpty reports whether the mirror has probably deleted every retired file.
func (h *retiredHistory) isAssumedEmpty(now time.Time) bool {
	return h.missCount >= minRetiredMissCount && now.Sub(h.missedAt) < staleDuration && !h.hasRecentDelivery()
}

func (h *retiredHistory) hasRecentDelivery() bool {
	return time.Since(h.deliveredAt) < retiredDeliveryDuration
}

// usesRetiredHistory is false for Generation 0, which neither reads nor records misses.
func usesRetiredHistory(location index.Location) bool {
	return location.IsRetired && location.Generation != 0
}
