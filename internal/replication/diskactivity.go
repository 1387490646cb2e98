package replication

import (
	"sync"
	"time"
)

// maxWritingAge is the time for which a completed disk operation counts as progress. It exceeds heartbeatInterval, so
// that each origin sees it.
const maxWritingAge = 2 * heartbeatInterval

// diskActivity tells a disk that works for the origin's requests from one that hangs. The zero value is ready, and
// safe for concurrent use.
type diskActivity struct {
	mutex sync.Mutex
	// writerCount is the number of requests that wait for the disk, since busyTime.
	writerCount int
	busyTime    time.Time
	// operationCount is the last argument of observe, and operationTime is when it last changed.
	operationCount int64
	operationTime  time.Time
}

// beginWrite counts a request as waiting for the disk until endWrite is called.
func (a *diskActivity) beginWrite() (endWrite func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.writerCount++; a.writerCount == 1 {
		a.busyTime = time.Now()
	}
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.writerCount--
		a.operationTime = time.Now()
	}
}

// observe takes the number of completed disk operations. While a request waits, it reports whether one has just
// completed, and the time without any.
func (a *diskActivity) observe(operationCount int64) (isWriting bool, blockedTime time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if operationCount != a.operationCount {
		a.operationCount, a.operationTime = operationCount, time.Now()
	}
	if a.writerCount == 0 {
		return false, 0
	}
	return time.Since(a.operationTime) < maxWritingAge, min(time.Since(a.operationTime), time.Since(a.busyTime))
}
