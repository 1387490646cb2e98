package origin

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/transfer/mirror"
)

const (
	// publicStateTimeout limits one round of requests for the signed state.
	publicStateTimeout = 5 * time.Second
	// maxPublicStateRounds limits the rosters that one query follows, which a thief's trackers could prolong.
	maxPublicStateRounds = 8
	// remainingTrackersTimeout limits the wait for the other trackers once a majority has answered.
	remainingTrackersTimeout = time.Second
)

// publicState is what the trackers and mirrors hold, independently of the state directory.
type publicState struct {
	states *index.StateHolder
	// mutex guards the fields below during the query.
	mutex     sync.Mutex
	hasAnswer bool
	// hasPeerStates is set if a tracker has run long enough for its peers to send what a restore has lost.
	hasPeerStates bool
	// acceptedStates has a key for each tracker that answered with its votes. The value
	// is its released state if it has accepted that generation or a later one, else nil.
	acceptedStates map[index.PublicKey]*index.SignedState
}

// fetchPublicState asks the servers of the directory's roster, and of each newer one that it finds. It sends no state.
func (d *stateDirectory) fetchPublicState(ctx context.Context, logger *slog.Logger) *publicState {
	swarm := *d.swarm
	swarm.Roster = d.states.Roster()
	public := &publicState{
		states: index.NewStateHolder(&swarm), acceptedStates: map[index.PublicKey]*index.SignedState{},
	}
	for range maxPublicStateRounds {
		asked := public.states.Roster()
		d.queryServers(ctx, public, asked, logger)
		newest := public.states.Roster()
		if slices.Equal(asked.Trackers, newest.Trackers) && slices.Equal(asked.Mirrors, newest.Mirrors) {
			break
		}
	}
	return public
}

func (d *stateDirectory) queryServers(
	ctx context.Context, public *publicState, roster index.Roster, logger *slog.Logger,
) {
	ctx, cancel := context.WithTimeout(ctx, publicStateTimeout)
	defer cancel()
	trackerContext, cancelTrackers := context.WithCancel(ctx)
	defer cancelTrackers()
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, tracker := range roster.Trackers {
		requests.Go(func() {
			answer, err := quorum.QueryState(trackerContext, d.identity, tracker, index.StateVersion{})
			if err == nil {
				err = public.recordAnswer(d.swarm, tracker, answer)
			}
			if err != nil {
				logger.Debug("tracker sent no state", "tracker", tracker.Address, "error", err)
			} else if public.hasMajority(roster) {
				time.AfterFunc(remainingTrackersTimeout, cancelTrackers)
			}
		})
	}
	mirrors := mirror.NewPool(mirror.Options{Logger: logger})
	defer mirrors.Close()
	mirrors.SetServers(roster.Mirrors, nil)
	mirrors.FetchStates(ctx, func(encodedState []byte) {
		public.mutex.Lock()
		defer public.mutex.Unlock()
		public.hasAnswer = public.states.Receive(encodedState) == nil || public.hasAnswer
	})
}

func (p *publicState) recordAnswer(swarm *index.Swarm, tracker index.Tracker, answer quorum.StateAnswer) (err error) {
	var state *index.SignedState
	if len(answer.EncodedState) > 0 {
		if state, err = swarm.VerifyState(answer.EncodedState); err != nil {
			return err
		}
	}
	// A conflicting head must not block the rotation that ends the conflict.
	_ = p.states.Merge(state)
	for _, encodedState := range answer.UnmergedStates {
		_ = p.states.Receive(encodedState)
	}
	if state.Version().Generation > answer.AcceptedGeneration {
		state = nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasAnswer = true
	p.hasPeerStates = p.hasPeerStates || answer.PeerWait == 0
	if answer.HasVotes {
		p.acceptedStates[tracker.PublicKey] = state
	}
	return nil
}

// hasMajority reports whether a majority of the voters of roster has answered with its votes.
func (p *publicState) hasMajority(roster index.Roster) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	voters, answerCount := roster.Voters(), 0
	for _, voter := range voters {
		if _, hasAnswered := p.acceptedStates[voter.PublicKey]; hasAnswered {
			answerCount++
		}
	}
	return 2*answerCount > len(voters)
}

// isConfirmed reports whether p.states has every change that a tracker majority had stored before the query.
func (p *publicState) isConfirmed() bool { return p.hasMajority(p.states.Roster()) }

// findAcceptedHead returns the newest released head whose index a voter of roster has received, or nil.
func (p *publicState) findAcceptedHead(roster index.Roster) *index.SignedHead {
	var newest *index.SignedState
	for _, voter := range roster.Voters() {
		if state := p.acceptedStates[voter.PublicKey]; state.Version().Generation > newest.Version().Generation {
			newest = state
		}
	}
	if newest == nil {
		return nil
	}
	return newest.Head
}
