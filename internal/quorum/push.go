package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/quorumpb"
)

// pushGracePeriod is how long ExchangeStates waits for a majority after the first answer.
const pushGracePeriod = 2 * readLeaseDuration

// Exchange is the result of [Proposer.ExchangeStates].
type Exchange struct {
	// HasMajority is set if a majority of the voters answered and had caught up.
	HasMajority bool
	// PeerWait is the time until the first of the answering trackers has heard from its peers since its start.
	PeerWait time.Duration
	// continuousCount is the number of voters that answered without mayBeRestored.
	continuousCount int
	// restoreTimes holds, for each of the other voters that answered, the latest time at which it may have lost votes.
	restoreTimes      []time.Time
	countersignatures []index.Countersignature
}

// AnnounceState releases state, whose head must be committed, as ExchangeStates does.
func (p *Proposer) AnnounceState(ctx context.Context, state *index.SignedState) error {
	startTime := time.Now()
	_, err := p.ExchangeStates(ctx, state)
	// A removed tracker may hold a read lease until its next exchange tells it of the removal.
	if _, removalTime := p.states.listRemovals(); err == nil && startTime.Sub(removalTime) < replicationInterval &&
		!notify.WaitForDelay(ctx, readLeaseDuration-time.Since(startTime)) {
		return context.Cause(ctx)
	}
	return err
}

// ExchangeStates sends state to every tracker and merges theirs, following changes of the roster.
// It fails only if no tracker answers; trackers forward states to each other.
// After a success, no tracker that lacks a committed head of state confirms its own.
func (p *Proposer) ExchangeStates(ctx context.Context, state *index.SignedState) (Exchange, error) {
	for {
		roster := p.states.mergeState(state).Roster.Roster
		exchange, err := p.collectAnswers(ctx, roster, nil)
		if slices.Equal(roster.Trackers, p.states.Roster().Trackers) {
			return exchange, err
		}
	}
}

type trackerAnswer struct {
	tracker  index.Tracker
	response *quorumpb.Response
	err      error
}

// collectAnswers returns when every tracker of roster has answered. Otherwise it returns once a majority
// has answered and the others' read leases have expired, or pushGracePeriod after the first answer.
// withdrawalDigest is nil unless the voters are to countersign it.
func (p *Proposer) collectAnswers(ctx context.Context, roster index.Roster, withdrawalDigest []byte) (Exchange, error) {
	leaseEnd := time.After(readLeaseDuration)
	answers := make(chan trackerAnswer, len(roster.Trackers))
	for _, tracker := range roster.Trackers {
		p.client.startWorker(func() { answers <- p.askTracker(tracker, withdrawalDigest) })
	}
	exchange := Exchange{PeerWait: peerReconnectDuration}
	missingCount := computeMajority(len(roster.Voters()))
	var deadline <-chan time.Time
	var causes []error
	for range roster.Trackers {
		var answer trackerAnswer
		select {
		case answer = <-answers:
		case <-deadline:
			return exchange, nil
		case <-ctx.Done():
			return Exchange{}, fmt.Errorf("exchange states with the trackers: %w", context.Cause(ctx))
		}
		if answer.err != nil {
			causes = append(causes, answer.err)
			continue
		}
		peerWait := time.Duration(answer.response.PeerWaitMilliseconds) * time.Millisecond
		exchange.PeerWait = min(exchange.PeerWait, peerWait)
		deadline = cmp.Or(deadline, time.After(pushGracePeriod))
		if answer.tracker.Voting && !answer.response.CatchingUp {
			missingCount--
			if signature := answer.response.Countersignature; len(signature) == len(index.Countersignature{}) {
				exchange.countersignatures = append(exchange.countersignatures, index.Countersignature(signature))
			}
			if !answer.response.MayBeRestored {
				exchange.continuousCount++
			} else {
				restoreAge := time.Duration(answer.response.RestoreAgeMilliseconds) * time.Millisecond
				exchange.restoreTimes = append(exchange.restoreTimes, time.Now().Add(-restoreAge))
			}
		}
		if missingCount <= 0 {
			exchange.HasMajority = true
			deadline = leaseEnd
		}
	}
	if len(causes) == len(roster.Trackers) {
		return Exchange{}, fmt.Errorf("%w: none of %d trackers received the state\n%w",
			ErrNoMajority, len(causes), errors.Join(causes...))
	}
	return exchange, nil
}

// askTracker outlives its caller, so that a slow tracker still receives the state.
func (p *Proposer) askTracker(tracker index.Tracker, withdrawalDigest []byte) trackerAnswer {
	ctx, cancel := context.WithTimeout(p.client.lifetime, p.config.MajorityTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	answer := trackerAnswer{tracker: tracker}
	answer.err = wrapTrackerError(tracker, retryCall(ctx, maxVoteRetryDelay, func() (err error) {
		answer.response, err = p.client.exchangeStatesWithDigest(p.client.lifetime, tracker, deadline, withdrawalDigest)
		return err
	}))
	p.clocks.recordReading(tracker.PublicKey, answer.response.GetUnixMilliseconds())
	return answer
}

// NotifyRemovedTrackers sends the state once to each tracker that has left the roster and has not received it
// since. A replaced only voter has no other source, and would stay a majority of its own roster.
func (p *Proposer) NotifyRemovedTrackers(ctx context.Context, timeout time.Duration) {
	deadline := time.Now().Add(timeout)
	removedTrackers, _ := p.states.listRemovals()
	var requests sync.WaitGroup
	for _, tracker := range removedTrackers {
		requests.Go(func() {
			for range fetchAttemptCount {
				if _, err := p.client.exchangeStates(ctx, tracker, deadline); err == nil {
					p.states.confirmRemoval(tracker)
					return
				}
			}
		})
	}
	requests.Wait()
}
