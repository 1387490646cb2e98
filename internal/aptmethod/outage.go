package aptmethod

import (
	"slices"
	"sync/atomic"
	"time"

	"pkgswarm/internal/aptmethod/child"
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

// isOutageFailure reports whether result, a message of the stock method, is a failure during such an outage.
func (m *method) isOutageFailure(d *download, result child.Message) bool {
	return d.isPeerCutOff && result.HasStatus(child.StatusFailure) && m.outage.isRunning() &&
		!slices.Contains(missingFileReasons, result.LookupValue("FailReason"))
}

// scheduleOutageRetry makes d start again at the peer. It does not block.
func (m *method) scheduleOutageRetry(d *download) {
	d.isPeerCutOff, d.connectionFailureCount = false, 0
	time.AfterFunc(outageRetryDelay, func() { m.repeatAtPeer(d) })
}
