package aptmethod

import (
	"sync/atomic"
	"time"
)

const outageRetryDelay = time.Second

// outageTimer gives downloads the time for which the stock method's open connection would survive a network outage.
// It does not start on a machine that is offline from the beginning. It is safe for concurrent use.
type outageTimer struct {
	timeout          time.Duration
	interruptionTime atomic.Pointer[time.Time]
}

// recordInterruption starts the timer, because the peer has ended a transfer that had begun.
func (t *outageTimer) recordInterruption() {
	now := time.Now()
	t.interruptionTime.Store(&now)
}

func (t *outageTimer) isRunning() bool {
	interruptionTime := t.interruptionTime.Load()
	return interruptionTime != nil && time.Since(*interruptionTime) < t.timeout
}
