package exchange

import (
	"context"
	"time"

	"pkgswarm/internal/concurrency/notify"
)

// minTimerDelay lets one expiry send several pieces on a fast link.
const minTimerDelay = 500 * time.Microsecond

// event is a call that the event loop makes.
type event struct {
	postedAt time.Duration
	// session is set for a received frame, which is dropped if the session has ended.
	session *session
	apply   func()
}

// Run is the event loop. It applies events until ctx is canceled, and then closes every session and returns nil.
func (e *Exchange) Run(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		advanceAt := e.runIteration()
		allowedAt := e.wakeLimiter.recordWake(e.now, e.bytesUploaded.Load()+e.bytesFromSessions.Load())
		if !e.waitUntil(ctx, timer, allowedAt, nil) {
			e.waitUntil(ctx, timer, advanceAt, e.frameArrived)
		}
	}
	e.shutDown()
	return nil
}

// waitUntil waits until deadline, and reports whether a signal or the end of ctx interrupted it.
func (e *Exchange) waitUntil(
	ctx context.Context, timer *time.Timer, deadline time.Duration, frameArrived <-chan struct{},
) (isInterrupted bool) {
	delay := deadline - time.Since(e.startTime)
	if delay <= 0 {
		return false
	}
	timer.Reset(delay)
	select {
	case <-timer.C:
		return false
	case <-ctx.Done():
	case <-e.wake:
	case <-frameArrived:
	}
	return true
}

// runIteration applies the posted events, advances the scheduler and wakes the
// writers. It returns the time at which it must run again without an event.
func (e *Exchange) runIteration() time.Duration {
	e.applyPostedEvents()
	e.setTime(time.Since(e.startTime))
	advanceAt := min(e.scheduler.Advance(), e.advanceGossip(e.now), e.uploadFiles.releaseIdle(e.now), e.checkStalls(e.now))
	e.publishStats()
	for _, s := range e.sessionsWithOutput {
		notify.SendSignal(s.outputQueued)
	}
	clear(e.sessionsWithOutput)
	e.sessionsWithOutput = e.sessionsWithOutput[:0]
	return max(advanceAt, e.now+minTimerDelay)
}

// applyPostedEvents applies each event at the time of its posting, so
// that the scheduler does not mistake the wait for the loop for network delay.
func (e *Exchange) applyPostedEvents() {
	e.mutex.Lock()
	events := e.events
	e.events = e.spareEvents
	e.mutex.Unlock()
	for _, posted := range events {
		e.setTime(posted.postedAt)
		if s := posted.session; s == nil {
			posted.apply()
		} else if e.sessions[s.id] == s {
			e.wakeLimiter.recordInput(e.now, s)
			posted.apply()
		}
	}
	clear(events)
	e.spareEvents = events[:0]
}

func (e *Exchange) setTime(now time.Duration) {
	e.now = max(e.now, now)
	e.scheduler.SetTime(e.now)
}

func (e *Exchange) shutDown() {
	e.mutex.Lock()
	e.cancel(ErrStopped)
	e.mutex.Unlock()
	// No event is accepted from here on. Pending events may own connections and files.
	e.applyPostedEvents()
	for _, s := range e.sessions {
		s.close()
	}
	e.workers.Wait()
	for _, d := range e.downloads {
		e.finishDownload(d, ErrStopped)
	}
	e.uploadFiles.files.Purge()
	e.workers.Wait()
}

// postEvent queues apply for the event loop, and never blocks. It returns false if Run has ended.
// The queue has no limit. It stays short because the loop never waits for I/O, and because
// the only remote producers, the sessions' readers, wait for their events (maxPendingInput).
func (e *Exchange) postEvent(apply func()) bool { return e.queueEvent(event{apply: apply}, e.wake) }

func (e *Exchange) queueEvent(posted event, signal chan<- struct{}) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.ctx.Err() != nil {
		return false
	}
	posted.postedAt = time.Since(e.startTime)
	e.events = append(e.events, posted)
	notify.SendSignal(signal)
	return true
}

// runOnLoop is like postEvent, but waits until apply has returned.
func (e *Exchange) runOnLoop(apply func()) {
	applied := make(chan struct{})
	isPosted := e.postEvent(func() {
		apply()
		close(applied)
	})
	if isPosted {
		<-applied
	}
}
