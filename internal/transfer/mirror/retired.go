package mirror

import (
	"math"
	"time"

	"pkgswarm/internal/format/index"
)

const (
	// retiredLockKey is the key in Pool.generationLocks that all retired files share.
	retiredLockKey = math.MaxUint64
	// retiredDeliveryDuration is how long a mirror is asked for every retired file after it has delivered one.
	retiredDeliveryDuration = time.Minute
)

// retiredHistory holds a mirror's last results for retired files. A mirror deletes
// those whichever generation added them, so a miss says nothing about live files.
type retiredHistory struct{ missedAt, deliveredAt time.Time }

func (h *retiredHistory) hasRecentDelivery() bool {
	return time.Since(h.deliveredAt) < retiredDeliveryDuration
}

// usesRetiredHistory is false for Generation 0, which neither reads nor records misses.
func usesRetiredHistory(location index.Location) bool {
	return location.IsRetired && location.Generation != 0
}
