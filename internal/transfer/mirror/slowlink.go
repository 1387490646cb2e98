package mirror

import (
	"sync"
	"time"
)

const (
	// A response that shares a slow link with others gets up to maxSharedTimeouts stall timeouts.
	maxSharedTimeouts = 6
	// A link is slow if it gives the average response less than slowShareBytes in each stall timeout.
	slowShareBytes = 8 * minProgressBytes
	// Once slowMirrorCount mirrors have missed the preferred rate within slowDuration, the local link is the likely
	// cause.
	slowMirrorCount = 2
	slowDuration    = 10 * time.Minute
)

// linkMeter observes all responses together, to tell a server that has stalled from a busy local link.
type linkMeter struct {
	mutex         sync.Mutex
	receivedBytes int64
	receivedAt    time.Time
	// periods holds the start of each open response's current stall timeout.
	periods map[*response]linkSample
}

type linkSample struct {
	takenAt       time.Time
	receivedBytes int64
}

// recordBytes counts byteCount bytes of r. startsPeriod restarts the stall timeout of r.
func (m *linkMeter) recordBytes(r *response, byteCount int, startsPeriod bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if byteCount > 0 {
		m.receivedBytes += int64(byteCount)
		m.receivedAt = now
	}
	if startsPeriod {
		m.periods[r] = linkSample{now, m.receivedBytes}
	}
}

func (m *linkMeter) removeResponse(r *response) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.periods, r)
}

// isSharingSlowLink reports whether other responses explain that r has reached its stall timeout.
func (m *linkMeter) isSharingSlowLink(r *response, timeout time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	start, isOpen := m.periods[r]
	if !isOpen || len(m.periods) == 1 || time.Since(m.receivedAt) > timeout/4 {
		return false
	}
	timeoutCount := float64(time.Since(start.takenAt)) / float64(timeout)
	bytesPerTimeout := int(float64(m.receivedBytes-start.receivedBytes) / timeoutCount)
	isSlow := bytesPerTimeout >= 2*minProgressBytes && bytesPerTimeout < len(m.periods)*slowShareBytes
	return isSlow && timeoutCount < maxSharedTimeouts
}

// isLinkSlow reports whether a change of mirror is unlikely to reach the preferred rate.
func (p *Pool) isLinkSlow() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slowCount := 0
	for _, mirror := range p.servers[Mirrors] {
		if time.Since(mirror.slowAt) < slowDuration {
			slowCount++
		}
	}
	return slowCount >= slowMirrorCount
}
