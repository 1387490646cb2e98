package progress

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// Between authenticated servers, a transfer progresses while its connection's count of acknowledged and received
// bytes increases, at any rate. Counting the bytes that a call has written would miss those in the socket's buffer.

// pollsPerTimeout is the number of times that a count is read during one timeout.
const pollsPerTimeout = 60

// ErrStalled reports a transfer whose count has not increased for its timeout.
var ErrStalled = errors.New("no progress")

// Watch calls onStall once readCount has been unchanged for timeout. Neither is called after stop has returned.
func Watch(timeout time.Duration, readCount func() int64, onStall func()) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	isStopped, count, deadline := false, readCount(), time.Now().Add(timeout)
	interval := max(timeout/pollsPerTimeout, time.Millisecond)
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(interval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if isStopped {
			return
		}
		if current := readCount(); current != count {
			count, deadline = current, time.Now().Add(timeout)
		} else if !time.Now().Before(deadline) {
			onStall()
			return
		}
		timer.Reset(min(interval, time.Until(deadline)))
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
		timer.Stop()
	}
}

// Meter sums the progress of the transfers of one task. The zero value is ready, and safe for concurrent use.
type Meter struct {
	mutex sync.Mutex
	// endedCount is the sum of the transfers that have ended.
	endedCount int64
	running    map[*meteredTransfer]bool
}

type meteredTransfer struct {
	readCount        func() int64
	first, lastCount int64
}

// measureIncrease ignores a decrease, because a closed connection reports zero.
func (t *meteredTransfer) measureIncrease() int64 {
	t.lastCount = max(t.lastCount, t.readCount())
	return t.lastCount - t.first
}

// Track adds the increases of readCount to the meter until stop is called.
func (m *Meter) Track(readCount func() int64) (stop func()) {
	first := readCount()
	transfer := &meteredTransfer{readCount: readCount, first: first, lastCount: first}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.running == nil {
		m.running = map[*meteredTransfer]bool{}
	}
	m.running[transfer] = true
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.endedCount += transfer.measureIncrease()
		delete(m.running, transfer)
	}
}

// AddStep records progress that moves no byte.
func (m *Meter) AddStep() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.endedCount++
}

// Count never decreases.
func (m *Meter) Count() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	count := m.endedCount
	for transfer := range m.running {
		count += transfer.measureIncrease()
	}
	return count
}

type meterKey struct{}

// WithMeter returns a context whose transfers count in meter. It ends with a cause wrapping [ErrStalled] once
// readCount, which includes the meter's count, has been unchanged for timeout.
func WithMeter(
	ctx context.Context, meter *Meter, timeout time.Duration, readCount func() int64,
) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, meterKey{}, meter))
	stop := Watch(timeout, readCount, func() { cancel(fmt.Errorf("%w for %v", ErrStalled, timeout)) })
	return ctx, func(cause error) {
		cancel(cause)
		go stop() // readCount may wait for a lock of the caller.
	}
}

// WithStallTimeout is [WithMeter] for a task that only its own transfers advance.
func WithStallTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelCauseFunc) {
	meter := &Meter{}
	return WithMeter(ctx, meter, timeout, meter.Count)
}

// Track is [Meter.Track] for the innermost meter of ctx, if there is one.
func Track(ctx context.Context, readCount func() int64) (stop func()) {
	if meter, isFound := ctx.Value(meterKey{}).(*Meter); isFound {
		return meter.Track(readCount)
	}
	return func() {}
}
