package exchange

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/network/transport"
)

// minTimerDelay lets one expiry send several pieces on a fast link.
const minTimerDelay = 500 * time.Microsecond

// event is a call that the event loop makes.
type event struct {
	occurredAt time.Duration
	// session is set for a received frame, which is dropped if the session has ended.
	session *session
	apply   func()
}

// Run is the event loop. It applies events until ctx is canceled, and then closes every session and returns nil.
func (e *Exchange) Run(ctx context.Context) (err error) {
	e.poller, err = transport.NewPoller()
	if err != nil {
		e.shutDown()
		return err
	}
	defer e.poller.Close()
	var advanceAt time.Duration
	for isPaused := false; ctx.Err() == nil; {
		eventCount := e.applyPostedEvents()
		e.setTime(time.Since(e.startTime))
		hasWork := eventCount > 0 || e.now >= advanceAt
		if hasWork {
			advanceAt = e.advanceState()
		}
		if !isPaused {
			isPaused = e.setTimer(advanceAt, hasWork)
		}
		frameArrived := e.frameArrived
		if isPaused {
			frameArrived = nil
		}
		select {
		case <-ctx.Done():
		case <-e.wake:
		case <-frameArrived:
		case <-e.poller.Polled:
			isPaused = false
		}
	}
	e.shutDown()
	return nil
}

// setTimer sets the timer to advanceAt, or pauses input and timers for as long as the wakeLimiter requires.
func (e *Exchange) setTimer(advanceAt time.Duration, hasWorked bool) (isPaused bool) {
	var allowedAt time.Duration
	if hasWorked {
		allowedAt = e.wakeLimiter.recordWake(e.now, e.bytesUploaded.Load()+e.bytesFromSessions.Load())
	}
	now := time.Since(e.startTime)
	if allowedAt > now {
		e.poller.SetTimer(allowedAt-now, true)
		return true
	}
	e.poller.SetTimer(advanceAt-now, false)
	return false
}

// advanceState advances the scheduler and wakes the writers. It returns the time at which it must run again.
func (e *Exchange) advanceState() time.Duration {
	e.reportServerBytes()
	e.closeBlockedSessions()
	advanceAt := min(e.scheduler.Advance(), e.advanceGossip(e.now))
	advanceAt = min(advanceAt, e.uploadFiles.releaseIdle(e.now), e.checkStalls(e.now))
	e.publishStats()
	for _, s := range e.sessionsWithOutput {
		notify.SendSignal(s.outputQueued)
	}
	clear(e.sessionsWithOutput)
	e.sessionsWithOutput = e.sessionsWithOutput[:0]
	return max(advanceAt, e.now+minTimerDelay)
}

// applyPostedEvents applies each frame at the time at which the kernel received it, so
// that the scheduler does not mistake the wait for the loop for network delay.
func (e *Exchange) applyPostedEvents() (eventCount int) {
	e.mutex.Lock()
	events := e.events
	e.events = e.spareEvents
	e.mutex.Unlock()
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.occurredAt, b.occurredAt) })
	for _, posted := range events {
		e.setTime(posted.occurredAt)
		if s := posted.session; s == nil {
			posted.apply()
		} else if e.sessions[s.id] == s {
			e.wakeLimiter.recordInput(e.now, s)
			posted.apply()
		}
	}
	clear(events)
	e.spareEvents = events[:0]
	return len(events)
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
	if posted.session == nil {
		posted.occurredAt = time.Since(e.startTime)
	}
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
