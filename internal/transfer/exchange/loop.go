package exchange

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/network/transport"
)

// minTimerDelay lets one expiry send several pieces on a fast link.
const minTimerDelay = 500 * time.Microsecond

// Run applies events until ctx is canceled. It then closes every session and returns nil.
func (e *Exchange) Run(ctx context.Context) (err error) {
	if e.poller, err = transport.NewPoller[*session](); err == nil {
		defer e.poller.Close()
		err = e.serveEvents(ctx)
	}
	// Not deferred: after a panic in an iteration it would wait forever for loopMutex.
	e.shutDown()
	return err
}

func (e *Exchange) serveEvents(ctx context.Context) error {
	defer e.poller.Interrupt()
	pollResult := make(chan error, 1)
	e.workers.Go(func() { pollResult <- e.pollSessions() })
	for {
		e.runIteration(func() {})
		select {
		case <-ctx.Done():
			return nil
		case err := <-pollResult:
			return err
		case <-e.wake:
		}
	}
}

// pollSessions runs an iteration for each batch of input and each expiry of the timer, until the poller fails.
func (e *Exchange) pollSessions() error {
	var batch inputBatch
	var limiter wakeLimiter
	var countedUploadBytes int64
	for pollAt := time.Duration(0); ; batch.reset() {
		readableSessions, err := e.poller.Wait(pollAt == 0)
		if err != nil {
			return err
		}
		wokeAt := time.Since(e.startTime)
		var blockedSessions []*session
		for _, s := range readableSessions {
			limiter.recordInput(wokeAt, s)
			err := e.readAvailable(s, &batch)
			if err == nil {
				continue
			}
			_ = s.conn.SetPolling(false) // It fails only for a closed connection, which is not polled.
			if errors.Is(err, errMustBlock) {
				blockedSessions = append(blockedSessions, s)
			} else {
				batch.events = append(batch.events, inputEvent{s, s.inputArrivedAt, func() { e.removeSession(s, err) }})
			}
		}
		e.runIteration(func() {
			e.applyInput(batch.events)
			pollAt = 0
			if len(readableSessions) > 0 || wokeAt >= e.advanceAt {
				uploadBytes := e.bytesUploaded.Load() - countedUploadBytes
				countedUploadBytes += uploadBytes
				if allowedAt := limiter.recordWake(wokeAt, batch.byteCount+uploadBytes); allowedAt > time.Since(e.startTime) {
					pollAt = allowedAt
				}
			}
			// The timer may have expired, so it must be set again even for the same time.
			e.pollAt, e.timerExpiresAt = pollAt, 0
		})
		for _, s := range blockedSessions {
			e.startReader(s)
		}
	}
}

// applyInput applies each event at the time at which the kernel received its frame,
// so that the scheduler does not mistake the wait for a poll for network delay.
func (e *Exchange) applyInput(events []inputEvent) {
	slices.SortStableFunc(events, func(a, b inputEvent) int { return cmp.Compare(a.arrivedAt, b.arrivedAt) })
	for _, event := range events {
		if e.sessions[event.session.id] == event.session {
			e.setTime(event.arrivedAt)
			event.apply()
		}
	}
}

func (e *Exchange) setTime(now time.Duration) {
	e.now = max(e.now, now)
	e.scheduler.SetTime(e.now)
}

// runIteration runs the event loop once on the calling goroutine: it calls apply, applies
// the posted events, advances the scheduler and sends the output. The caller holds no lock.
func (e *Exchange) runIteration(apply func()) {
	e.loopMutex.Lock()
	if e.ctx.Err() != nil {
		e.loopMutex.Unlock()
		return
	}
	apply()
	now := time.Since(e.startTime)
	e.setTime(now)
	e.applyPostedEvents()
	e.advanceAt = min(e.scheduler.Advance(), e.advanceGossip(now), e.uploadFiles.releaseIdle(now), e.checkStalls(now))
	e.publishStats()
	if expiresAt := cmp.Or(e.pollAt, max(e.advanceAt, now+minTimerDelay)); expiresAt != e.timerExpiresAt {
		e.timerExpiresAt = expiresAt
		e.poller.SetTimer(expiresAt - now)
	}
	claimedSessions := e.claimedSessions
	e.claimedSessions = nil
	e.loopMutex.Unlock()
	e.startWritingAll(claimedSessions)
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
	e.workers.Wait()
	for _, d := range e.downloads {
		e.finishDownload(d, ErrStopped)
	}
	e.uploadFiles.files.Purge()
	e.workers.Wait()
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
