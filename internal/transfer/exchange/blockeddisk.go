package exchange

import (
	"errors"
	"sync/atomic"
	"time"

	"pkgswarm/internal/transfer/scheduler"
)

var errDiskBlocked = errors.New("a disk operation does not return")

// inputProgress tracks the frames of one session that are read and not yet posted to the event loop.
type inputProgress struct {
	pendingCount atomic.Int32
	// advancedAt is when a frame was last posted, or read while none was pending.
	advancedAt atomic.Int64
}

// startFrame must be called only by the session's reader.
func (p *inputProgress) startFrame(now time.Duration) {
	if p.pendingCount.Load() == 0 {
		p.advancedAt.Store(int64(now))
	}
	p.pendingCount.Add(1)
}

func (p *inputProgress) finishFrame(now time.Duration) {
	p.advancedAt.Store(int64(now))
	p.pendingCount.Add(-1)
}

func (p *inputProgress) isBlocked(now time.Duration) bool {
	return p.pendingCount.Load() > 0 && now-time.Duration(p.advancedAt.Load()) > scheduler.MaxDiskWaitTime
}

// closeBlockedSessions ends the sessions whose writer or reader waits for the disk, so that their neighbors use
// other sources. A blocked reader also misses the answers to its offers, which would look like withheld pieces.
func (e *Exchange) closeBlockedSessions() {
	if e.now < e.diskCheckAt {
		return
	}
	e.diskCheckAt = e.now + stallCheckInterval
	for _, s := range e.sessions {
		start := time.Duration(s.diskReadStart.Load())
		if start > 0 && e.now-start > scheduler.MaxDiskWaitTime || s.input.isBlocked(e.now) {
			e.removeSession(s, errDiskBlocked)
		}
	}
}
