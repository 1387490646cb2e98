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
	dialStagger = 750 * time.Millisecond
	// disconnectTimeout is the time without a connection after which OnDisconnect is called.
	disconnectTimeout = 4 * time.Second
	// activityTimeout is the time after its last request for which a peer counts as active.
	activityTimeout = 10 * time.Second
	// After the loss of a tracker, active peers reconnect before idle ones.
	activeFailoverJitter  = 100 * time.Millisecond
	minIdleFailoverJitter = 4 * time.Second
	maxIdleFailoverJitter = time.Minute
	// idleFailoverRate is the number of a tracker's idle peers that reconnect per second. Each costs a
	// survivor about 1 ms of CPU time, for its handshake and its reachability test.
	idleFailoverRate = 2000
	// The pause between rounds of dials doubles from minRetryInterval to maxRetryInterval.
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
		if failedIndex := slices.Index(trackers, failedTracker); failedIndex >= 0 {
			trackers = append(slices.Delete(trackers, failedIndex, failedIndex+1), failedTracker)
		}
		conn, err := c.connectToFirst(ctx, trackers)
		if conn == nil {
			c.reportDisconnect(ctx, err)
		}
		connectedAt := time.Now()
		for conn != nil {
			selector, failedTracker = conn.selector, conn.tracker
			conn = c.serveConnection(ctx, conn)
		}
		if time.Since(connectedAt) >= stableDuration {
			failureCount = 0
			c.waitForFailover(ctx)
			continue
		}
		failureCount++
		waitForSignal(ctx, c.changed, retryPolicy.ComputeDelay(failureCount))
	}
	return nil
}

// waitForFailover spreads the reconnections of a failed tracker's peers over time.
func (c *Client) waitForFailover(ctx context.Context) {
	c.mutex.Lock()
	jitter := computeIdleFailoverJitter(c.trackerPeerCount)
	c.mutex.Unlock()
	if c.isActive() {
		jitter = activeFailoverJitter
	}
	waitForSignal(ctx, c.demanded, rand.N(jitter))
}

func computeIdleFailoverJitter(trackerPeerCount int) time.Duration {
	return min(max(time.Duration(trackerPeerCount)*time.Second/idleFailoverRate, minIdleFailoverJitter),
		maxIdleFailoverJitter)
}

func (c *Client) isActive() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.lastRequestAt) < activityTimeout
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
		case <-time.After(dialStagger):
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
	c.failureCount++
	c.mutex.Unlock()
	c.answers.NotifyAll()
}
