package mirror

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"

	"pkgswarm/internal/concurrency/backoff"
)

// raiseDelayPolicy is the time after a refusal for which a server's transfer limit does not grow.
var raiseDelayPolicy = backoff.Policy{Initial: 500 * time.Millisecond, Max: time.Minute}

// connectionLimitDuration is the time for which a window stays at half of a server's proven connection limit.
const connectionLimitDuration = 10 * time.Minute

// transferWindow limits the concurrent transfers from one server. Many mirrors refuse more than a
// few connections from one address, so a refusal lowers the limit, and successes raise it again.
// Pool.mutex guards it.
type transferWindow struct {
	limit, activeCount int
	// waiters holds a channel for each queued transfer, oldest first, which is closed when it may start.
	waiters        []chan struct{}
	reductionCount int
	raiseAt        time.Time
	// isProbing is set while the limit grows after a refusal. Only a refusal at that time shows the server's
	// limit, because the refusals of a first burst lower the window further than necessary.
	isProbing bool
	// refusalCount counts those refusals, and halvedAt is when one last proved a limit.
	refusalCount int
	halvedAt     time.Time
}

// windowSlot describes a window at the start of a transfer.
type windowSlot struct {
	limit, activeCount, refusalCount int
	wasQueued                        bool
}

func (w *transferWindow) startWaiters() {
	for len(w.waiters) > 0 && w.activeCount < w.limit {
		close(w.waiters[0])
		w.waiters = w.waiters[1:]
		w.activeCount++
	}
}

// computeLoad returns the active and queued transfers, scaled to a window of maxServerTransferCount.
func (w *transferWindow) computeLoad() int {
	return (w.activeCount + len(w.waiters)) * maxServerTransferCount / w.limit
}

// lowerLimit handles the refusal of an active transfer that started under startLimit.
func (w *transferWindow) lowerLimit(startLimit int) {
	if w.isProbing {
		w.refusalCount++
	}
	w.isProbing = false
	w.limit = max(min(w.limit, w.activeCount-1, startLimit-1), 1)
	if now := time.Now(); now.After(w.raiseAt) {
		w.reductionCount++
		w.raiseAt = now.Add(raiseDelayPolicy.ComputeDelay(w.reductionCount))
	}
}

func (w *transferWindow) raiseLimit() {
	if w.limit == maxServerTransferCount {
		w.reductionCount, w.isProbing = 0, false
	} else if time.Now().After(w.raiseAt) {
		w.limit++
		w.isProbing = true
	}
}

// adjustWindow applies the result of the transfer in slot, and reports whether to repeat it under a lower limit.
//
// A mirror that delivers one transfer while it refuses another has a limit of connections, which the other programs
// at this address share. The window then keeps half of them, and closes the idle ones, so that apt gets the rest.
func (p *Pool) adjustWindow(target *server, slot windowSlot, result transferResult) (isRepeatable bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	w, now := &target.window, time.Now()
	switch {
	case result.err == nil && target.source == Mirrors && w.refusalCount > slot.refusalCount &&
		now.Sub(w.halvedAt) >= connectionLimitDuration:
		w.limit, w.halvedAt, w.raiseAt = max(w.limit/2, 1), now, now.Add(connectionLimitDuration)
		p.client.closeIdleConnections()
	case result.err == nil:
		w.raiseLimit()
	case isRefusal(result.err) && max(slot.activeCount, w.activeCount, result.requestCount) > 1:
		w.lowerLimit(slot.limit)
		return slot.limit > 1 && readRetryAfter(result.err) == 0
	}
	return false
}

// acquireSlot waits for room in the window of target. Unless it fails, the caller must call releaseSlot.
func (p *Pool) acquireSlot(ctx context.Context, target *server) (slot windowSlot, err error) {
	window := &target.window
	started := make(chan struct{})
	p.updateServers(func() {
		window.waiters = append(window.waiters, started)
		window.startWaiters()
		slot.wasQueued = len(window.waiters) > 0
	})
	select {
	case <-started:
		p.updateServers(func() {
			slot.limit, slot.activeCount, slot.refusalCount = window.limit, window.activeCount, window.refusalCount
		})
		return slot, nil
	case <-ctx.Done():
	}
	p.updateServers(func() {
		if waiterIndex := slices.Index(window.waiters, started); waiterIndex >= 0 {
			window.waiters = slices.Delete(window.waiters, waiterIndex, waiterIndex+1)
			window.activeCount++
		}
	})
	p.releaseSlot(target)
	return slot, context.Cause(ctx)
}

func (p *Pool) releaseSlot(target *server) {
	p.updateServers(func() {
		target.window.activeCount--
		target.window.startWaiters()
	})
}

// isBusyStatus reports whether err is a status with which a server refuses excess requests.
func isBusyStatus(err error) bool {
	status, isStatus := errors.AsType[*statusError](err)
	return isStatus &&
		slices.Contains([]int{http.StatusTooManyRequests, http.StatusServiceUnavailable}, status.statusCode)
}

// isRefusal reports whether err may come from a connection limit: a
// busy status, or a connection that was refused or closed before a response.
func isRefusal(err error) bool {
	if _, isBeforeResponse := errors.AsType[*url.Error](err); !isBeforeResponse {
		return isBusyStatus(err) && !isFilePending(err)
	}
	causes := []error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF}
	// net/http does not export the error of a connection that is closed before the request is written.
	return strings.HasSuffix(err.Error(), "server closed idle connection") ||
		slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
