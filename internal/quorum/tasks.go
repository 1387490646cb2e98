package quorum

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
)

const (
	// releaseTimeout is how long a voter waits for the origin to release an accepted head.
	releaseTimeout = 2 * time.Second
	// catchUpRetryDelay separates two catch-up attempts.
	catchUpRetryDelay = 200 * time.Millisecond
)

// followStates calls handleState with the released state, which may be nil, and
// again after each change. The context of a call ends when its state is replaced.
func (v *Voter) followStates(ctx context.Context, handleState func(context.Context, *index.SignedState)) {
	for ctx.Err() == nil {
		state, replaced := v.states.Watch()
		stateContext, cancel := context.WithCancel(ctx)
		var handler sync.WaitGroup
		handler.Go(func() { handleState(stateContext, state) })
		waitForSignal(ctx, replaced)
		cancel()
		handler.Wait()
	}
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) {
	select {
	case <-signal:
	case <-ctx.Done():
	}
}

func (v *Voter) reportRelease(_ context.Context, state *index.SignedState) {
	if state != nil && v.config.OnRelease != nil {
		v.config.OnRelease(state)
	}
}

// maintainMembership votes exactly while the roster lists this tracker as voting and it has caught up.
func (v *Voter) maintainMembership(ctx context.Context) {
	if v.config.BeforeCatchUp != nil {
		v.config.BeforeCatchUp(ctx, v.states.Roster())
	}
	for ctx.Err() == nil {
		_, replaced := v.states.Watch()
		voters, isVoting := v.applyRoster()
		selfIndex := findTracker(voters, v.publicKey)
		if isVoting || selfIndex < 0 {
			waitForSignal(ctx, replaced)
		} else if err := v.runCatchUp(ctx, voters, selfIndex); err != nil && !errors.Is(err, errVotersChanged) &&
			notify.WaitForDelay(ctx, catchUpRetryDelay) {
			v.config.Logger.Warn("tracker does not vote until it has caught up from the other voting trackers",
				"error", err)
		}
	}
}

// applyRoster ends the voting if the roster no longer lists this voter, or invalidates its catch-up.
func (v *Voter) applyRoster() (voters []index.Tracker, isVoting bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	voters = v.states.Roster().Voters()
	if v.acceptor.voting && !v.isCatchUpValid(voters) {
		v.acceptor.voting = false
		if v.hasCaughtUpAlone.Load() && v.acceptor.votes == (votes{}) {
			// The other voters must count this disk as empty.
			v.acceptor.initialized = false
			if err := os.Remove(filepath.Join(v.config.Directory, voteFileName)); err != nil {
				v.config.Logger.Warn("cannot remove the empty vote file", "error", err)
			}
		}
		v.visibleAcceptor.Store(new(v.acceptor))
	}
	return voters, v.acceptor.voting
}

// isCatchUpValid reports whether the last catch-up permits a vote among voters. The only voter of a
// roster asks nobody, so it cannot find out that its swarm file or restored roster is obsolete.
func (v *Voter) isCatchUpValid(voters []index.Tracker) bool {
	return findTracker(voters, v.publicKey) >= 0 && (len(voters) == 1 || !v.hasCaughtUpAlone.Load())
}

func (v *Voter) runCatchUp(ctx context.Context, voters []index.Tracker, selfIndex int) error {
	driver := v.client.newDriver(DefaultMajorityTimeout)
	running := catchUp{voterCount: len(voters), selfIndex: selfIndex}
	if err := driver.runMachine(ctx, voters, &running); err != nil {
		return err
	}
	defer v.pinObjects()()
	current, content := v.readAcceptor()
	if running.collected.accepted.ballot > current.accepted.ballot {
		content = driver.payloads[running.collected.accepted.generation]
	}
	if err := v.fetchMissingObjects(ctx, content.objects); err != nil {
		return err
	}
	v.hasCaughtUpAlone.Store(len(voters) == 1)
	_, err := v.updateAcceptor(content, func(next *acceptor) {
		next.finishCatchUp(running.collected)
		next.clampVotes(computeEpochLimit(v.State()))
	})
	if err != nil {
		return err
	}
	if driver.continuousVoters.intersectsEveryMajority(len(voters)) {
		v.continuity.confirmContinuity()
	}
	v.config.Logger.Info("tracker caught up and votes", "accepted_generation", content.state.Version().Generation)
	return nil
}

// fetchMissingObjects skips an object that no voter holds, because only a new commit can replace it.
func (v *Voter) fetchMissingObjects(ctx context.Context, objects []index.Blob) error {
	for _, object := range objects {
		if v.objects.hasObject(object) {
			continue
		}
		err := v.objects.storeObject(object, func(file io.Writer) error {
			return v.client.fetchObject(ctx, object, file)
		})
		if errors.Is(err, ErrObjectLost) {
			v.config.Logger.Warn("index object is lost until the next publish", "sha256", object.SHA256)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// completeAbandonedCommits decides each accepted head that is not released
// within releaseTimeout: it runs the recovery of an origin and releases the result.
func (v *Voter) completeAbandonedCommits(ctx context.Context) {
	var previous proposal
	for ctx.Err() == nil {
		current, content := v.readAcceptor()
		accepted, released := content.state.Version(), v.State().Version()
		// Only the origin can release a head whose signing key has been replaced.
		isUnreleased := accepted.Generation > released.Generation &&
			accepted.CertificateSerial >= released.CertificateSerial
		switch {
		case !isUnreleased:
			waitForSignal(ctx, v.acceptedSignal)
		case current.accepted != previous:
			previous = current.accepted
			notify.WaitForDelay(ctx, releaseTimeout)
		default:
			if err := v.recoverHead(ctx); err == nil {
				waitForSignal(ctx, v.acceptedSignal)
			} else if notify.WaitForDelay(ctx, releaseTimeout) {
				v.config.Logger.Warn("cannot decide unreleased head",
					"generation", current.accepted.generation, "error", err)
			}
		}
	}
}

func (v *Voter) recoverHead(ctx context.Context) error {
	driver := v.client.newDriver(DefaultMajorityTimeout)
	result, err := driver.runOperation(ctx, operation{goal: recoverGoal})
	if err != nil || result.proposal == (proposal{}) {
		return err
	}
	v.config.Logger.Info("releasing head of an interrupted publish", "generation", result.proposal.generation)
	return v.states.Merge(driver.payloads[result.proposal.generation].state)
}
