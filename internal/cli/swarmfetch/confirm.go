package swarmfetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/quorum"
)

const (
	confirmationTimeout = 15 * time.Second
	// remainingTrackersTimeout limits the wait for the other trackers once one has answered.
	remainingTrackersTimeout = time.Second
)

var trackerRetryPolicy = backoff.Policy{Initial: 100 * time.Millisecond, Max: 2 * time.Second}

// trackerAnswer is the result of the requests to one tracker.
type trackerAnswer struct {
	quorum.StateAnswer
	err error
}

// ConfirmSwarm replaces the servers of swarm, a result of [FetchSwarm], with the newest ones that its trackers know.
// It fails unless a tracker of that newest roster answers, because http lets the network replay a signed roster and
// change the creation time. isCreationTimeConfirmed is false if only trackers of release 0.3.0 answer, which send none.
func ConfirmSwarm(
	ctx context.Context, swarm *index.Swarm, fetched *index.SignedState,
) (isCreationTimeConfirmed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	identity, err := transport.NewIdentityFromKey(index.GenerateKey())
	if err != nil {
		return false, err
	}
	states := index.NewStateHolder(swarm)
	if err := states.Merge(fetched); err != nil {
		return false, err
	}
	for {
		trackers := states.Roster().Trackers
		answers := queryTrackers(ctx, identity, swarm, states, trackers)
		if slices.Equal(trackers, states.Roster().Trackers) {
			setServers(swarm, states.Roster())
			return checkAnswers(swarm, answers)
		}
	}
}

// queryTrackers merges the state of each of trackers into states. The result is parallel to trackers.
func queryTrackers(
	ctx context.Context, identity *transport.Identity, swarm *index.Swarm, states *index.StateHolder,
	trackers []index.Tracker,
) []trackerAnswer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make([]trackerAnswer, len(trackers))
	var requests sync.WaitGroup
	for trackerIndex, tracker := range trackers {
		requests.Go(func() {
			answer := &answers[trackerIndex]
			for failureCount := 1; ; failureCount++ {
				answer.StateAnswer, answer.err = quorum.QueryState(ctx, identity, tracker, index.StateVersion{})
				if answer.err == nil {
					answer.err = mergeAnswer(swarm, states, answer.StateAnswer)
				}
				if answer.err == nil {
					time.AfterFunc(remainingTrackersTimeout, cancel)
					return
				}
				if !notify.WaitForDelay(ctx, trackerRetryPolicy.ComputeFullJitterDelay(failureCount)) {
					return
				}
			}
		})
	}
	requests.Wait()
	return answers
}

func mergeAnswer(swarm *index.Swarm, states *index.StateHolder, answer quorum.StateAnswer) error {
	if len(answer.EncodedState) == 0 {
		return errors.New("it has no signed roster yet")
	}
	state, err := swarm.VerifyState(answer.EncodedState)
	if err != nil {
		return err
	}
	// Only the rosters matter here. They are merged even if two heads conflict.
	_ = states.Merge(state)
	for _, encodedState := range answer.UnmergedStates {
		_ = states.Receive(encodedState)
	}
	return nil
}

// checkAnswers has the results of [ConfirmSwarm]. answers is parallel to the trackers of swarm.
func checkAnswers(swarm *index.Swarm, answers []trackerAnswer) (isCreationTimeConfirmed bool, err error) {
	var failures, contradictions []error
	for trackerIndex, answer := range answers {
		address := swarm.Roster.Trackers[trackerIndex].Address
		switch {
		case answer.err != nil:
			failures = append(failures, fmt.Errorf("tracker %s: %w", address, answer.err))
		case answer.CreationTime.Equal(swarm.CreationTime()):
			return true, nil
		case !answer.CreationTime.IsZero():
			contradictions = append(contradictions, fmt.Errorf(
				"the creation time of the downloaded swarm file is %s, but that of tracker %s is %s",
				swarm.CreationTime().UTC(), address, answer.CreationTime.UTC()))
		}
	}
	if len(failures) == len(answers) {
		return false, fmt.Errorf("no tracker has confirmed the roster that http delivered; "+
			"make one reachable, or use an https URL:\n%w", errors.Join(failures...))
	}
	return false, errors.Join(contradictions...)
}
