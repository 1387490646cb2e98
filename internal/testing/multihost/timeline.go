package multihost

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/procfs"

	"pkgswarm/internal/testing/testbed"
)

const (
	tickInterval = 100 * time.Millisecond
	// The units of a [tick] omit digits that would only enlarge the result file.
	tickTimeUnit = time.Millisecond
	tickByteUnit = 1000
)

// timeline describes a peer from the start of a publish until the end of its upgrade.
type timeline struct {
	// Start is the time at which the first tick begins. Each other tick begins at the end of the previous one.
	Start time.Duration
	Ticks []tick
}

// tick holds what a peer did in about one tickInterval, in tickTimeUnit and tickByteUnit.
type tick struct {
	Duration int64 `json:"d"`
	// RunTime and RunQueueTime are what the daemon's threads spent on a core, and waiting for one.
	RunTime      int64 `json:"c,omitempty"`
	RunQueueTime int64 `json:"q,omitempty"`
	// SentBytes and ReceivedBytes are interface counters. PieceBytes counts the verified pieces that arrived.
	SentBytes     int64 `json:"s,omitempty"`
	ReceivedBytes int64 `json:"r,omitempty"`
	PieceBytes    int64 `json:"p,omitempty"`
	// IsInDiskWait reports that a thread was in uninterruptible sleep at the end of the tick.
	IsInDiskWait bool `json:"w,omitempty"`
	// NewHead is the newest generation that the peer knows, if the previous tick had a lower one.
	NewHead uint64 `json:"h,omitempty"`
}

// startTimeline samples the peer from startTime until the returned function is called or ctx is canceled.
// That function returns nil if a sample failed.
func (d *driver) startTimeline(ctx context.Context, startTime time.Duration) (finish func() *timeline) {
	sleepContext, stop := context.WithCancel(ctx)
	result := make(chan *timeline, 1)
	go func() {
		recorded, err := d.recordTimeline(ctx, sleepContext, startTime)
		if err != nil && ctx.Err() == nil {
			d.appendRecord(record{Error: "sample the peer: " + err.Error()})
		}
		result <- recorded
	}()
	return func() *timeline {
		stop()
		return <-result
	}
}

// recordTimeline takes a last sample when sleepContext is canceled.
func (d *driver) recordTimeline(ctx, sleepContext context.Context, startTime time.Duration) (*timeline, error) {
	// The peers of one machine must not sample at the same instant.
	phase := tickInterval * time.Duration(d.HostIndex*7%20) / 20
	_ = d.sleepUntil(sleepContext, startTime+phase) // The loop handles the cancellation.
	previous, err := d.readTotals(ctx)
	recorded := &timeline{Start: time.Duration(previous.Duration) * tickTimeUnit}
	previous.NewHead = 0
	for isLast := false; !isLast && err == nil; {
		isLast = d.sleepUntil(sleepContext, time.Duration(previous.Duration)*tickTimeUnit+tickInterval) != nil
		var current tick
		current, err = d.readTotals(ctx)
		recorded.Ticks, previous = append(recorded.Ticks, current.subtract(previous)), current
	}
	if err != nil {
		return nil, err
	}
	return recorded, nil
}

// readTotals returns a tick that began at the start time.
func (d *driver) readTotals(ctx context.Context) (tick, error) {
	totals, threadError := readThreadTotals(d.node.Process())
	link, linkError := d.link.ReadCounters()
	status, statusError := d.fetchStatus(ctx)
	totals.Duration, totals.NewHead = int64(d.measureElapsed()/tickTimeUnit), status.LatestGeneration
	totals.SentBytes, totals.ReceivedBytes = link.SentBytes/tickByteUnit, link.ReceivedBytes/tickByteUnit
	totals.PieceBytes = status.sumPieceBytes() / tickByteUnit
	return totals, errors.Join(threadError, linkError, statusError)
}

func readThreadTotals(process *testbed.Process) (totals tick, err error) {
	if process == nil {
		return totals, errors.New("the daemon is not running")
	}
	threads, err := procfs.AllThreads(process.PID())
	var runTime, runQueueTime time.Duration
	for _, thread := range threads {
		// A thread that has ended since the listing has zero values.
		scheduling, _ := thread.Schedstat()
		stat, _ := thread.Stat()
		runTime += time.Duration(scheduling.RunningNanoseconds)
		runQueueTime += time.Duration(scheduling.WaitingNanoseconds)
		totals.IsInDiskWait = totals.IsInDiskWait || stat.State == "D"
	}
	totals.RunTime, totals.RunQueueTime = int64(runTime/tickTimeUnit), int64(runQueueTime/tickTimeUnit)
	return totals, err
}

// subtract returns the tick between the totals previous and t.
func (t tick) subtract(previous tick) tick {
	t.Duration -= previous.Duration
	// The sums over the threads fall when a thread ends.
	t.RunTime, t.RunQueueTime = max(0, t.RunTime-previous.RunTime), max(0, t.RunQueueTime-previous.RunQueueTime)
	t.SentBytes -= previous.SentBytes
	t.ReceivedBytes -= previous.ReceivedBytes
	t.PieceBytes -= previous.PieceBytes
	if t.NewHead <= previous.NewHead {
		t.NewHead = 0
	}
	return t
}
