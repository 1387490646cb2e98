package simulator

import (
	"container/heap"
	"context"
	"math"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/parallel"
)

const (
	// never is the next event time of a process without events.
	never = time.Duration(math.MaxInt64)
	// minParallelProcessCount is the number of active processes from which a window is worth several goroutines.
	minParallelProcessCount = 48
	// sequenceBits is the width of the scheduling process's counter in event.order.
	sequenceBits = 40
)

type event struct {
	time time.Duration
	// order breaks ties by the scheduling process and its counter, whatever the goroutines' interleaving.
	order uint64
	apply func()
}

// eventQueue implements [heap.Interface]. Its users append and read events themselves, which avoids an allocation.
type eventQueue []event

func (q *eventQueue) Len() int      { return len(*q) }
func (q *eventQueue) Swap(i, j int) { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *eventQueue) Less(i, j int) bool {
	a, b := &(*q)[i], &(*q)[j]
	return a.time < b.time || (a.time == b.time && a.order < b.order)
}
func (q *eventQueue) Push(any) {}
func (q *eventQueue) Pop() any {
	(*q)[len(*q)-1] = event{}
	*q = (*q)[:len(*q)-1]
	return nil
}

// engine is a conservative parallel discrete-event simulator. An event affects another
// process after lookahead at the earliest, so within a window of that length all processes run concurrently.
type engine struct {
	lookahead  time.Duration
	isParallel bool
	processes  []*process
	// nextTimes[i] is the time of the first event of processes[i], whose mutex guards it.
	nextTimes []time.Duration
	active    []*process
}

// process is a sequence of events that share state. An event may only access the state of its own process.
type process struct {
	engine   *engine
	index    int
	now      time.Duration
	sequence uint64
	// err ends the run.
	err error

	mutex  sync.Mutex
	events eventQueue
}

func (e *engine) addProcess() *process {
	p := &process{engine: e, index: len(e.processes)}
	e.processes, e.nextTimes = append(e.processes, p), append(e.nextTimes, never)
	return p
}

// scheduleAt adds an event to p.
func (p *process) scheduleAt(at time.Duration, apply func()) { p.scheduleOn(p, at, apply) }

// scheduleOn adds an event to target. Unless target is p, at must be at least the lookahead after p.now.
func (p *process) scheduleOn(target *process, at time.Duration, apply func()) {
	p.sequence++
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.events = append(target.events, event{at, uint64(p.index)<<sequenceBits | p.sequence, apply})
	heap.Push(&target.events, nil)
	if at == target.events[0].time {
		p.engine.nextTimes[target.index] = at
	}
}

// takeEventBefore removes and returns the first event, if it is earlier than end.
func (p *process) takeEventBefore(end time.Duration) (next event, exists bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next.time = never
	if len(p.events) > 0 {
		next = p.events[0]
	}
	if next.time >= end {
		p.engine.nextTimes[p.index] = next.time
		return event{}, false
	}
	heap.Pop(&p.events)
	return next, true
}

func (p *process) runUntil(end time.Duration) error {
	for p.err == nil {
		next, exists := p.takeEventBefore(end)
		if !exists {
			break
		}
		p.now = next.time
		next.apply()
	}
	return p.err
}

// runUntil applies the events before end. It returns early after a window in which isDone became true.
func (e *engine) runUntil(ctx context.Context, end time.Duration, isDone func() bool) error {
	for !isDone() {
		start := never
		for _, nextTime := range e.nextTimes {
			start = min(start, nextTime)
		}
		if start >= end {
			break
		}
		if err := e.runWindow(ctx, min(start+e.lookahead, end)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (e *engine) runWindow(ctx context.Context, end time.Duration) error {
	e.active = e.active[:0]
	for processIndex, nextTime := range e.nextTimes {
		if nextTime < end {
			e.active = append(e.active, e.processes[processIndex])
		}
	}
	if e.isParallel && len(e.active) >= minParallelProcessCount {
		return parallel.ForEach(ctx, e.active, func(_ context.Context, p *process) error { return p.runUntil(end) })
	}
	for _, p := range e.active {
		if err := p.runUntil(end); err != nil {
			return err
		}
	}
	return nil
}
