package quorum

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
)

const (
	// DefaultMajorityTimeout is how long a request is repeated to a voter that is down or catching up.
	DefaultMajorityTimeout = 10 * time.Second

	initialRetryDelay = 5 * time.Millisecond
	maxVoteRetryDelay = 200 * time.Millisecond
	// uncontendedPhaseCount is the most phases that an operation needs alone.
	// Each further phase adds preemptionJitter to a random delay, to separate competing proposers.
	uncontendedPhaseCount = 3
	preemptionJitter      = 20 * time.Millisecond
)

var (
	errCatchingUp    = errors.New("catching up from the other trackers")
	errVotersChanged = errors.New("the voting trackers changed")
)

// machine is a state machine that exchanges messages with voters.
type machine interface {
	startMachine() []message
	// handleResponse is called at most once for each message. released describes
	// this node's released state, into which the voter's has been merged.
	handleResponse(sent message, response response, released highWaterMark) []message
	isFinished() bool
}

// driver connects one machine to the network.
type driver struct {
	*client
	retryTimeout time.Duration
	writeObject  writeObjectFunc
	// payloads holds the content of every proposal seen, by generation.
	payloads map[uint64]payload
	// continuousVoters answered the last machine without mayBeRestored.
	continuousVoters voterSet
	// restoreTime is the latest time at which one of the others may have lost votes, or zero.
	restoreTime time.Time
	// grants, if not nil, receives each granted reservation, also after the machine has finished.
	grants chan grant
}

func (c *client) newDriver(retryTimeout time.Duration) *driver {
	return &driver{
		client: c, retryTimeout: retryTimeout, writeObject: c.fetchObject, payloads: make(map[uint64]payload),
	}
}

type delivery struct {
	sent     message
	response response
	content  payload
	err      error
}

// isRefusedAsDuplicate reports whether the voter refused a reservation because it has exactly these numbers reserved.
func (d *delivery) isRefusedAsDuplicate() bool {
	return d.err == nil && d.sent.kind == reserveRequest && !d.response.granted &&
		d.response.reserved == highWaterMark{d.sent.reservation.Generation, d.sent.reservation.NextPieceNumber}
}

// runOperation runs initial to its outcome, from the start again whenever the voters change.
func (d *driver) runOperation(ctx context.Context, initial operation) (operation, error) {
	for {
		voters := d.states.Roster().Voters()
		running := initial
		running.voterCount = len(voters)
		err := d.runMachine(ctx, voters, &running)
		if err == nil && running.outcome == conflictOutcome {
			err = fmt.Errorf("%w: trackers hold generation %d and reservation %d", ErrConflict,
				max(running.observed.accepted.generation, running.released.ballot), running.observed.reserved.ballot)
		}
		if !errors.Is(err, errVotersChanged) {
			return running, err
		}
	}
}

// runMachine delivers messages until running is finished. It fails once every
// message of the current phase is answered or has timed out. It stops with
// errVotersChanged before it counts a response that brought other voters; that
// rule keeps a replaced voter out of every later majority.
func (d *driver) runMachine(ctx context.Context, voters []index.Tracker, running machine) error {
	if err := checkVoterCount(len(voters)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.lifetime, cancel)()

	deliveries := make(chan *delivery)
	var phaseIndex, pendingCount int
	var caughtUp voterSet
	d.continuousVoters, d.restoreTime = 0, time.Time{}
	failures := make([]error, len(voters))
	for messages := running.startMachine(); !running.isFinished(); {
		var delay time.Duration
		if len(messages) > 0 && messages[0].phaseIndex != phaseIndex {
			phaseIndex, pendingCount = messages[0].phaseIndex, 0
			delay = time.Duration(max(0, phaseIndex-uncontendedPhaseCount)) * rand.N(preemptionJitter)
		}
		for _, sent := range messages {
			if err := sent.checkLimit(computeEpochLimit(d.states.State())); err != nil {
				return err
			}
			pendingCount++
			content := d.payloads[sent.proposal.generation]
			mayCatchUp := caughtUp&selectVoter(sent.voterIndex) == 0
			d.startWorker(func() {
				notify.WaitForDelay(ctx, delay)
				result := d.deliverMessage(ctx, voters[sent.voterIndex], sent, content)
				d.recordGrant(voters[sent.voterIndex], result)
				if mayCatchUp && result.isRefusedAsDuplicate() {
					// The voter's catch-up may have copied this very reservation. Its refusal would
					// abandon the numbers, so the majority that answered the previous phase goes first.
					notify.WaitForDelay(ctx, d.retryTimeout/2)
				}
				select {
				case deliveries <- result:
				case <-ctx.Done():
				}
			})
		}
		if messages = nil; pendingCount == 0 {
			return errors.Join(fmt.Errorf("%w among %d voting trackers", ErrNoMajority, len(voters)),
				errors.Join(failures...))
		}

		var result *delivery
		select {
		case result = <-deliveries:
		case <-time.After(maxVoteRetryDelay): // A new roster may replace the voter that does not answer.
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrNoMajority, context.Cause(ctx))
		}
		if !slices.Equal(voters, d.states.Roster().Voters()) {
			return errVotersChanged
		}
		if result == nil || result.sent.phaseIndex != phaseIndex {
			continue
		}
		pendingCount--
		failures[result.sent.voterIndex] = result.err
		if result.err == nil {
			if result.response.voting {
				caughtUp |= selectVoter(result.sent.voterIndex)
			}
			if result.response.mayBeRestored {
				if restoreTime := time.Now().Add(-result.response.restoreAge); restoreTime.After(d.restoreTime) {
					d.restoreTime = restoreTime
				}
			} else if result.response.initialized {
				d.continuousVoters |= selectVoter(result.sent.voterIndex)
			}
			if generation := result.response.accepted.generation; !d.payloads[generation].isFromOrigin {
				d.payloads[generation] = result.content
			}
			messages = running.handleResponse(result.sent, result.response, describeRelease(d.states.State()))
		}
	}
	return nil
}

// deliverMessage repeats sent until voter answers. The end of ctx stops the
// retries but not a running attempt, so a slow voter still receives each commit.
func (d *driver) deliverMessage(ctx context.Context, voter index.Tracker, sent message, content payload) *delivery {
	ctx, cancel := context.WithTimeout(ctx, d.retryTimeout)
	defer cancel()
	result := &delivery{sent: sent}
	result.err = wrapTrackerError(voter, retryCall(ctx, maxVoteRetryDelay, func() error {
		err := d.useStream(d.lifetime, ctx, voter, func(active *stream) (err error) {
			result.response, result.content, err = d.requestVote(active, sent.request, content, d.writeObject)
			result.response.clampVotes(computeEpochLimit(d.states.State()))
			return err
		})
		if err == nil && !result.response.voting && !sent.acceptsNonVoting {
			return errCatchingUp
		}
		return err
	}))
	return result
}

// retryCall repeats call with exponential backoff until it succeeds or ctx ends, and returns its last result.
func retryCall(ctx context.Context, maxDelay time.Duration, call func() error) error {
	retryPolicy := backoff.Policy{Initial: initialRetryDelay, Max: maxDelay}
	for failureCount := 1; ; failureCount++ {
		if err := call(); err == nil || !notify.WaitForDelay(ctx, retryPolicy.ComputeDelay(failureCount)) {
			return err
		}
	}
}

func wrapTrackerError(tracker index.Tracker, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("tracker %s: %w", tracker.Address, err)
}
