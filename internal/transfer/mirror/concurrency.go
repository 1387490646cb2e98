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

// transferWindow limits the concurrent transfers from one server. Many mirrors refuse more than a
// few connections from one address, so a refusal lowers the limit, and successes raise it again.
// Pool.mutex guards it.
type transferWindow struct {
	limit, activeCount int
	// waiters holds a channel for each queued transfer, oldest first, which is closed when it may start.
	waiters        []chan struct{}
	reductionCount int
	raiseAt        time.Time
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
	w.limit = max(min(w.limit, w.activeCount-1, startLimit-1), 1)
	if now := time.Now(); now.After(w.raiseAt) {
		w.reductionCount++
		w.raiseAt = now.Add(raiseDelayPolicy.ComputeDelay(w.reductionCount))
	}
}

func (w *transferWindow) raiseLimit() {
	if w.limit == maxServerTransferCount {
		w.reductionCount = 0
	} else if time.Now().After(w.raiseAt) {
		w.limit++
	}
}

// startTransfer waits for room in the window of target. Unless it fails, the caller must call endTransfer.
func (p *Pool) startTransfer(ctx context.Context, target *server) (wasQueued bool, err error) {
	window := &target.window
	started := make(chan struct{})
	p.updateServers(func() {
		window.waiters = append(window.waiters, started)
		window.startWaiters()
		wasQueued = len(window.waiters) > 0
	})
	select {
	case <-started:
		return wasQueued, nil
	case <-ctx.Done():
	}
	p.updateServers(func() {
		if waiterIndex := slices.Index(window.waiters, started); waiterIndex >= 0 {
			window.waiters = slices.Delete(window.waiters, waiterIndex, waiterIndex+1)
			window.activeCount++
		}
	})
	p.endTransfer(target)
	return wasQueued, context.Cause(ctx)
}

func (p *Pool) endTransfer(target *server) {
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
