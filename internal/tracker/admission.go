package tracker

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/trackerwire"
)

const (
	// A tracker is busy if it has used over maxUtilizationPercent of its cores during the last utilizationInterval,
	// or if more than maxQueueLengthPerCore announces for each core wait for the table.
	maxUtilizationPercent = 70
	utilizationInterval   = 50 * time.Millisecond
	maxQueueLengthPerCore = 32
	// A busy tracker halves each source count, down to minBusySourceCount. Contacts are most of its work.
	minBusySourceCount = 3
	// Shed work returns after minRetryDelay at the earliest, at retryRatePerCore per second.
	minRetryDelay    = time.Second
	retryRatePerCore = 500
	// The connect requests for one peer are batched for connectDelayPerPercent of utilization, within these limits.
	// They are most of a tracker's writes.
	connectDelayPerPercent = 5 * time.Millisecond
	minConnectDelay        = 40 * time.Millisecond
	maxConnectDelay        = 250 * time.Millisecond
)

// admission keeps a tracker's cores for the announces that clients await. It is safe for concurrent use.
type admission struct {
	coreCount int
	// now reads a monotonic clock, and readCPUTime that of the process.
	now, readCPUTime func() time.Duration
	// slots limits the concurrent announces and handshakes. It leaves a core to read and to acknowledge the others.
	slots       chan struct{}
	queueLength atomic.Int64
	shedCount   atomic.Uint64
	// serverHandshakes replaces slots for servers. backgroundHandshakes limits those that have or wait for a slot.
	serverHandshakes, backgroundHandshakes *semaphore.Weighted
	// utilizationPercent is the last measurement of isBusy.
	utilizationPercent atomic.Int64

	mutex                    sync.Mutex
	measuredAt, measuredTime time.Duration
	// nextRetryAt is the end of the schedule of shed work.
	nextRetryAt time.Duration
}

func newAdmission(coreCount int, now, readCPUTime func() time.Duration) *admission {
	return &admission{
		coreCount: coreCount, now: now, readCPUTime: readCPUTime, slots: make(chan struct{}, max(coreCount-1, 1)),
		measuredAt: now(), measuredTime: readCPUTime(),
		serverHandshakes:     semaphore.NewWeighted(int64(max(coreCount/2, 1))),
		backgroundHandshakes: semaphore.NewWeighted(int64(max(coreCount/2, 1))),
	}
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// isBusy reports whether work that no client awaits must be shed. The queue also shows a host that withholds cores.
func (a *admission) isBusy() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now := a.now(); now-a.measuredAt >= utilizationInterval {
		cpuTime := a.readCPUTime()
		a.utilizationPercent.Store(int64(100*(cpuTime-a.measuredTime)/(now-a.measuredAt)) / int64(a.coreCount))
		a.measuredAt, a.measuredTime = now, cpuTime
	}
	return a.utilizationPercent.Load() > maxUtilizationPercent ||
		a.queueLength.Load() > int64(maxQueueLengthPerCore*a.coreCount)
}

// computeConnectDelay returns the time for which a connect request may wait for others to the same peer.
func (a *admission) computeConnectDelay() time.Duration {
	return min(max(time.Duration(a.utilizationPercent.Load())*connectDelayPerPercent, minConnectDelay), maxConnectDelay)
}

// reserveRetryDelay returns the time after which one item of shed work returns. It grows with their number.
func (a *admission) reserveRetryDelay() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.now()
	a.nextRetryAt = max(a.nextRetryAt+time.Second/time.Duration(retryRatePerCore*a.coreCount), now+minRetryDelay)
	if a.nextRetryAt > now+discovery.MaxRetryDelay {
		// The schedule is full, so it gets a second pass.
		a.nextRetryAt = now + minRetryDelay
	}
	return a.nextRetryAt - now
}

// acquireSlot waits for a slot, and calls acknowledge repeatedly if that takes long. A peer that took
// a busy tracker for a failed one would add a handshake and all its keys to the load.
func (a *admission) acquireSlot(ctx context.Context, acknowledge func()) error {
	select {
	case a.slots <- struct{}{}:
		return nil
	default:
	}
	a.queueLength.Add(1)
	defer a.queueLength.Add(-1)
	// A select with a timer would put each announce that is acknowledged at the end of the queue.
	defer repeatUntilStopped(trackerwire.ResponseTimeout/2, acknowledge)()
	select {
	case a.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// repeatUntilStopped calls action after each interval. A call may still begin just after stop.
func repeatUntilStopped(interval time.Duration, action func()) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(interval, func() {
		action()
		mutex.Lock()
		defer mutex.Unlock()
		if timer != nil {
			timer.Reset(interval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}

// releaseSlot first lets the runnable goroutines run. The backlog of an overloaded tracker then
// forms in front of the slots, where it is acknowledged, and not in the sockets, where peers time out.
func (a *admission) releaseSlot() {
	runtime.Gosched()
	<-a.slots
}
