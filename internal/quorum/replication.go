package quorum

import (
	"context"
	"maps"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/quorumpb"
)

const (
	// readLeaseDuration is how long after the start of an exchange its answer confirms a tracker's state.
	// AnnounceState waits as long for a tracker that does not answer, so no lease outlives an acknowledgement.
	readLeaseDuration = 500 * time.Millisecond
	// minExchangeInterval separates the starts of two exchanges of one state with one tracker.
	minExchangeInterval = readLeaseDuration / 4
	// replicationInterval separates two exchanges while nobody needs a confirmation.
	replicationInterval = 10 * time.Second
	// replicationRetryDelay replaces it after a failure.
	replicationRetryDelay = 500 * time.Millisecond
	exchangeTimeout       = 5 * time.Second
	// peerReconnectDuration is the time after a tracker's start within which its running peers connect again.
	peerReconnectDuration = 6 * time.Second
)

// exchangeResults holds the result of the last exchange of states with each other tracker.
type exchangeResults struct {
	mutex     sync.Mutex
	byTracker map[index.PublicKey]*exchangeResult
	// changed is closed and replaced after each exchange.
	changed chan struct{}
}

type exchangeResult struct {
	startTime time.Time
	// response is nil if the exchange failed.
	response *quorumpb.Response
	// requests holds a token if another exchange is needed.
	requests chan struct{}
}

// findResult returns the result for key, and creates it if necessary. The caller holds r.mutex.
func (r *exchangeResults) findResult(key index.PublicKey) *exchangeResult {
	if r.byTracker[key] == nil {
		r.byTracker[key] = &exchangeResult{requests: make(chan struct{}, 1)}
	}
	return r.byTracker[key]
}

// recordExchange stores a result and returns the channel of the requests for the next exchange.
func (r *exchangeResults) recordExchange(
	key index.PublicKey, startTime time.Time, response *quorumpb.Response,
) <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.findResult(key)
	result.startTime = startTime
	result.response = response
	close(r.changed)
	r.changed = make(chan struct{})
	return result.requests
}

// replicateState exchanges states with each other tracker, at once and then repeatedly, until ctx ends.
// The repetition tells a removed tracker that the origin could not reach, and through it its peers.
func (v *Voter) replicateState(ctx context.Context, _ *index.SignedState) {
	trackers := v.states.Roster().Trackers
	v.exchanges.mutex.Lock()
	maps.DeleteFunc(v.exchanges.byTracker, func(key index.PublicKey, _ *exchangeResult) bool {
		return findTracker(trackers, key) < 0
	})
	v.exchanges.mutex.Unlock()
	for _, tracker := range trackers {
		if tracker.PublicKey != v.publicKey {
			v.client.startWorker(func() { v.runExchangeLoop(ctx, tracker) })
		}
	}
}

func (v *Voter) runExchangeLoop(ctx context.Context, tracker index.Tracker) {
	for {
		startTime := time.Now()
		response, err := v.client.exchangeStates(ctx, tracker, startTime.Add(exchangeTimeout))
		if err != nil {
			// The first attempt may have used a connection from before the tracker's restart.
			response, err = v.client.exchangeStates(ctx, tracker, startTime.Add(exchangeTimeout))
		}
		if ctx.Err() != nil {
			return
		}
		delay := replicationInterval
		if err != nil {
			delay = replicationRetryDelay
			v.config.Logger.Debug("state was not replicated", "tracker", tracker.Address, "error", err)
		}
		select {
		case <-v.exchanges.recordExchange(tracker.PublicKey, startTime, response):
		case <-time.After(delay):
		case <-ctx.Done():
		}
		if !notify.WaitForDelay(ctx, minExchangeInterval-time.Since(startTime)) {
			return
		}
	}
}

// describeExchange returns the answer to a request without an action. It never waits for the disk.
func (v *Voter) describeExchange() *quorumpb.Response {
	current := v.visibleAcceptor.Load()
	response := &quorumpb.Response{
		CatchingUp:         !current.voting || !v.isCatchUpValid(v.states.Roster().Voters()),
		AcceptedGeneration: current.accepted.generation,
		UnixMilliseconds:   time.Now().UnixMilli(),
	}
	if !v.hasAcceptedFromOrigin.Load() {
		response.PeerWaitMilliseconds = uint32(max(0, peerReconnectDuration-time.Since(v.startTime)).Milliseconds())
	}
	return response
}

// ConfirmState reports whether State has every head and roster that a majority of voters had acknowledged
// before the call. That needs recent answers from a majority, for which it waits until ctx ends.
func (v *Voter) ConfirmState(ctx context.Context) bool {
	callTime := time.Now()
	for {
		_, replaced := v.states.Watch()
		isConfirmed, exchanged := v.checkLeases(callTime)
		if isConfirmed || exchanged == nil {
			return isConfirmed
		}
		select {
		case <-exchanged:
		case <-replaced:
		case <-time.After(minExchangeInterval): // This voter may have caught up.
		case <-ctx.Done():
			return false
		}
	}
}

// IsStateConfirmed is ConfirmState without the wait.
func (v *Voter) IsStateConfirmed() bool {
	isConfirmed, _ := v.checkLeases(time.Now())
	return isConfirmed
}

// checkLeases requests new exchanges and evaluates the past ones. exchanged is closed
// after the next one. It is nil if too many of those since callTime have failed.
func (v *Voter) checkLeases(callTime time.Time) (isConfirmed bool, exchanged <-chan struct{}) {
	roster := v.states.Roster()
	if findTracker(roster.Trackers, v.publicKey) < 0 {
		// The origin does not wait for the lease of an unlisted tracker.
		return false, nil
	}
	voters := roster.Voters()
	releasedGeneration := v.State().Version().Generation
	v.exchanges.mutex.Lock()
	defer v.exchanges.mutex.Unlock()
	var confirmedCount, failedCount int
	for _, voter := range voters {
		if voter.PublicKey == v.publicKey {
			own := v.visibleAcceptor.Load()
			if own.voting && v.isCatchUpValid(voters) && own.accepted.generation <= releasedGeneration {
				confirmedCount++
			}
			continue
		}
		result := v.exchanges.findResult(voter.PublicKey)
		notify.SendSignal(result.requests)
		switch {
		case result.response == nil && result.startTime.After(callTime):
			failedCount++
		case result.response == nil || isLeaseExpired(result.startTime, callTime):
		case !result.response.CatchingUp && result.response.AcceptedGeneration <= releasedGeneration:
			confirmedCount++
		}
	}
	if len(voters)-failedCount < computeMajority(len(voters)) {
		return false, nil
	}
	return confirmedCount >= computeMajority(len(voters)), v.exchanges.changed
}

// isLeaseExpired also compares the wall clock, because the monotonic clock stops while the host is suspended.
func isLeaseExpired(startTime, now time.Time) bool {
	return max(now.Sub(startTime), now.Round(0).Sub(startTime.Round(0))) >= readLeaseDuration
}
