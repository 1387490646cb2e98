package trackerclient

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
)

const (
	// dialStagger is the time that one tracker gets before the next is dialed as well.
	// It grows to a staggerDivisor-th of the reconnect window, because more dials would multiply a flood of handshakes.
	dialStagger    = 750 * time.Millisecond
	maxDialStagger = 3 * time.Second
	staggerDivisor = 8
	// disconnectTimeout is the time without a connection after which OnDisconnect is called.
	disconnectTimeout = 4 * time.Second
	// activityTimeout is the time after its last request for which a peer counts as active.
	activityTimeout = 10 * time.Second
	// minFailoverJitter spreads the reconnections for which clients wait.
	minFailoverJitter = 100 * time.Millisecond
	// minReportedDelay is the length from which a pause between connections is reported as a retry time.
	minReportedDelay = time.Second
	// The pause between rounds of dials doubles from minRetryInterval to maxRetryInterval, unless the swarm is large.
	minRetryInterval = 200 * time.Millisecond
	maxRetryInterval = 5 * time.Second
	// stableDuration is the lifetime of a connection that resets the pause.
	stableDuration = time.Second
)

// Run maintains the connection until ctx is canceled, and then returns nil.
func (c *Client) Run(ctx context.Context) error {
	selector := uint64(c.config.Identity.ID())
	var failedTracker index.Tracker
	retryPolicy := backoff.Policy{Initial: minRetryInterval, Max: maxRetryInterval}
	failureCount := 0
	for ctx.Err() == nil {
		trackers := c.rankTrackers(selector)
		// A tracker that has closed a stable connection may have restarted by now. Returning to it saves a migration.
		mayReturn := failureCount == 0 && c.getSilentConnection() == nil && !c.isAwaited()
		if failedIndex := slices.Index(trackers, failedTracker); failedIndex >= 0 && !mayReturn {
			trackers = append(slices.Delete(trackers, failedIndex, failedIndex+1), failedTracker)
		}
		failoverContext := c.getFailoverContext(ctx)
		conn, err := c.connectToFirst(failoverContext, trackers)
		if conn = c.selectConnection(ctx, conn); conn == nil {
			c.reportDisconnect(failoverContext, err)
		}
		connectedAt := time.Now()
		for conn != nil {
			hasNewSelector := selector != conn.selector
			selector, failedTracker = conn.selector, conn.tracker
			conn = c.serveConnection(ctx, conn, hasNewSelector)
		}
		if time.Since(connectedAt) >= stableDuration {
			failureCount = 0
			c.waitForFailover(c.getFailoverContext(ctx))
			continue
		}
		failureCount++
		c.waitForNextRound(c.getFailoverContext(ctx), retryPolicy.ComputeDelay(failureCount))
	}
	c.selectConnection(ctx, nil)
	return nil
}

// waitForFailover spreads the reconnections of a failed tracker's peers over time. A request shortens the wait.
func (c *Client) waitForFailover(ctx context.Context) {
	lostAt, fraction := time.Now(), rand.Float64()
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		delay := time.Until(lostAt.Add(time.Duration(fraction * float64(c.selectFailoverWindow()))))
		if delay <= 0 {
			return
		}
		if isFirst {
			c.reportRetryTime(delay)
		}
		waitForSignal(ctx, c.demanded, delay)
	}
}

func (c *Client) selectFailoverWindow() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.isDemanded:
		return minFailoverJitter
	case c.isActiveLocked():
		return max(discovery.ComputeReconnectWindow(c.trackerPeerCount), minFailoverJitter)
	}
	return discovery.ComputeIdleReconnectWindow(c.trackerPeerCount)
}

// waitForNextRound pauses for delay. In a large swarm, a peer for which no client waits pauses longer.
func (c *Client) waitForNextRound(ctx context.Context, delay time.Duration) {
	if !c.isAwaited() {
		delay = max(delay, backoff.AddJitter(c.computeReconnectWindow()))
	}
	c.reportRetryTime(delay)
	waitForSignal(ctx, c.changed, delay)
}

// isAwaited reports whether a client waits for the next connection, or has just needed the tracker.
func (c *Client) isAwaited() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isWaiting || time.Since(c.lastDemandAt) < activityTimeout
}

func (c *Client) computeReconnectWindow() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return discovery.ComputeReconnectWindow(c.trackerPeerCount)
}

// reportRetryTime keeps the background downloads of a large swarm from the servers until the next dial.
func (c *Client) reportRetryTime(delay time.Duration) {
	if c.computeReconnectWindow() >= minReportedDelay {
		c.config.OnReply(discovery.Reply{RetryAfter: delay})
	}
}

// hasJustFailedLocked reports whether a round of dials has failed within the dial stagger of a large swarm. Each
// confirmation of each waiting client would otherwise dial every tracker.
func (c *Client) hasJustFailedLocked() bool {
	window := discovery.ComputeReconnectWindow(c.trackerPeerCount)
	return c.isDisconnected && c.current == nil && window >= minReportedDelay &&
		time.Since(c.failedAt) < computeDialStagger(window)
}

func computeDialStagger(reconnectWindow time.Duration) time.Duration {
	return min(max(reconnectWindow/staggerDivisor, dialStagger), maxDialStagger)
}

func (c *Client) isActive() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isActiveLocked()
}

func (c *Client) isActiveLocked() bool {
	return c.isWaiting || time.Since(c.lastRequestAt) < activityTimeout
}

func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) {
	select {
	case <-ctx.Done():
	case <-signal:
	case <-time.After(timeout):
	}
}

// rankTrackers orders the trackers by region and then by their rendezvous score for selector.
func (c *Client) rankTrackers(selector uint64) []index.Tracker {
	computeRank := func(tracker index.Tracker) uint64 {
		rank := discovery.ComputeRendezvousScore(transport.DeriveID(tracker.PublicKey[:]), selector) >> 1
		if c.config.Region != "" && tracker.Region == c.config.Region {
			rank |= 1 << 63
		}
		return rank
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.SortedFunc(slices.Values(c.trackers), func(a, b index.Tracker) int {
		return cmp.Compare(computeRank(b), computeRank(a))
	})
}

// connectToFirst dials trackers in order, with overlap, and returns the first connection that is established.
func (c *Client) connectToFirst(ctx context.Context, trackers []index.Tracker) (*connection, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	dialContext, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult)
	disconnectTimer := time.After(disconnectTimeout)
	var established *connection
	var failures error
	for pendingCount := 0; pendingCount > 0 || len(trackers) > 0; {
		if len(trackers) > 0 {
			go c.sendDialResult(dialContext, trackers[0], results)
			trackers, pendingCount = trackers[1:], pendingCount+1
		}
		select {
		case <-time.After(computeDialStagger(c.computeReconnectWindow())):
		case <-disconnectTimer:
			c.reportDisconnect(dialContext, errors.Join(failures, context.DeadlineExceeded))
		case result := <-results:
			pendingCount--
			switch {
			case result.err != nil:
				failures = errors.Join(failures, result.err)
			case established != nil:
				result.conn.stream.Close()
			default:
				established, trackers = result.conn, nil
				cancel()
			}
		}
	}
	return established, failures
}

// reportDisconnect calls OnDisconnect once per outage.
func (c *Client) reportDisconnect(ctx context.Context, cause error) {
	if ctx.Err() != nil {
		return
	}
	c.mutex.Lock()
	wasDisconnected := c.isDisconnected
	c.isDisconnected = true
	c.mutex.Unlock()
	if !wasDisconnected {
		c.config.Logger.Warn("no tracker is reachable", "error", cause)
		c.config.OnDisconnect()
	}
	c.mutex.Lock()
	c.failureCount, c.failedAt = c.failureCount+1, time.Now()
	c.mutex.Unlock()
	c.answers.NotifyAll()
}
