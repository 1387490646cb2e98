package exchange

import (
	"context"
	"math"
	"time"

	"pkgswarm/internal/notify"
)

// pieceBatchInterval is the least time between two runs of the scheduler for
// received pieces, so that on a fast link one message confirms many.
const pieceBatchInterval = 250 * time.Microsecond

// Run applies events until ctx is canceled. It then closes every session and returns nil.
func (e *Exchange) Run(ctx context.Context) (err error) {
	if e.timer, err = newKernelTimer(); err == nil {
		e.serveEvents(ctx)
	}
	// Not deferred: after a panic in an iteration it would wait forever for loopMutex.
	e.shutDown()
	return err
}

func (e *Exchange) serveEvents(ctx context.Context) {
	e.workers.Go(func() {
		e.timer.watchExpiries(func() { e.runIteration(0, func() { e.timerExpiresAt = math.MaxInt64 }) })
	})
	for {
		e.runIteration(0, func() {})
		select {
		case <-ctx.Done():
			return
		case <-e.wake:
		}
	}
}

// runIteration runs the event loop once on the calling goroutine: it applies the
// posted events and then apply, advances the scheduler as soon as minInterval has
// passed since the last time, and sends the output. The caller holds no lock.
func (e *Exchange) runIteration(minInterval time.Duration, apply func()) {
	e.loopMutex.Lock()
	if e.ctx.Err() != nil {
		e.loopMutex.Unlock()
		return
	}
	now := time.Since(e.startTime)
	e.scheduler.SetTime(now)
	e.applyPostedEvents()
	apply()
	wakeTime := min(e.advancedAt+minInterval, e.timerExpiresAt)
	if now >= wakeTime {
		e.advancedAt = now
		wakeTime = min(e.scheduler.Advance(), e.advanceGossip(now), e.uploadFiles.releaseIdle(now))
		e.publishStats()
	}
	if wakeTime != e.timerExpiresAt {
		e.timerExpiresAt = wakeTime
		e.timer.setDelay(wakeTime - now)
	}
	claimedSessions := e.claimedSessions
	e.claimedSessions = nil
	e.loopMutex.Unlock()
	for _, s := range claimedSessions {
		e.startWriting(s)
	}
}

func (e *Exchange) applyPostedEvents() {
	e.mutex.Lock()
	events := e.events
	e.events = nil
	e.mutex.Unlock()
	for _, apply := range events {
		apply()
	}
}

func (e *Exchange) shutDown() {
	e.loopMutex.Lock()
	e.mutex.Lock()
	e.cancel(ErrStopped)
	e.mutex.Unlock()
	e.loopMutex.Unlock()
	// No iteration runs from here on. Pending events may own connections and files.
	e.applyPostedEvents()
	for _, s := range e.sessions {
		s.close()
	}
	if e.timer != nil {
		_ = e.timer.file.Close()
	}
	e.workers.Wait()
	for _, d := range e.downloads {
		e.finishDownload(d, ErrStopped)
	}
	e.workers.Wait()
	e.uploadFiles.files.Purge()
}

// postEvent queues apply for the event loop. It returns false if Run has ended. The
// queue is bounded because each producer waits for its events or holds a download slot.
func (e *Exchange) postEvent(apply func()) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.ctx.Err() != nil {
		return false
	}
	e.events = append(e.events, apply)
	notify.SendSignal(e.wake)
	return true
}
