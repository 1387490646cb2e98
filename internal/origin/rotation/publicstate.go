package rotation

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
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

// PublicState is what the trackers, mirrors and replicas hold, independently of the state directory.
type PublicState struct {
	States *index.StateHolder
	// mutex guards the fields below during the query.
	mutex     sync.Mutex
	hasAnswer bool
	// hasPeerStates is set if a tracker has run long enough for its peers to send what a restore has lost.
	hasPeerStates bool
	// continuousTrackers holds the trackers that have lost no vote.
	continuousTrackers []index.PublicKey
	// answeredURLs holds the mirrors and replicas that have answered.
	answeredURLs []string
	// acceptedStates has a key for each tracker that answered with its votes. The value
	// is its released state if it has accepted that generation or a later one, else nil.
	acceptedStates map[index.PublicKey]*index.SignedState
}

// FetchPublicState asks the servers of swarm.Roster, and of each newer roster that it finds. It sends no state.
func FetchPublicState(
	ctx context.Context, swarm index.Swarm, identity *transport.Identity, logger *slog.Logger,
) *PublicState {
	public := &PublicState{
		States: index.NewStateHolder(&swarm), acceptedStates: map[index.PublicKey]*index.SignedState{},
	}
	for range maxPublicStateRounds {
		asked := public.States.Roster()
		queryServers(ctx, public, &swarm, identity, logger)
		newest := public.States.Roster()
		if slices.Equal(asked.Trackers, newest.Trackers) && slices.Equal(listStateURLs(asked), listStateURLs(newest)) {
			break
		}
	}
	return public
}

// queryServers asks each server of the roster in public once.
func queryServers(
	ctx context.Context, public *PublicState, swarm *index.Swarm, identity *transport.Identity, logger *slog.Logger,
) {
	roster := public.States.Roster()
	ctx, cancel := context.WithTimeout(ctx, publicStateTimeout)
	defer cancel()
	trackerContext, cancelTrackers := context.WithCancel(ctx)
	defer cancelTrackers()
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, tracker := range roster.Trackers {
		requests.Go(func() {
			answer, err := quorum.QueryState(trackerContext, identity, tracker, index.StateVersion{})
			if err == nil {
				err = public.recordAnswer(swarm, tracker, answer)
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
	mirrors.SetServers(listStateURLs(roster), nil)
	answeredURLs := mirrors.FetchStates(ctx, func(encodedState []byte) {
		public.mutex.Lock()
		defer public.mutex.Unlock()
		public.hasAnswer = public.States.Receive(encodedState) == nil || public.hasAnswer
	})
	public.answeredURLs = append(public.answeredURLs, answeredURLs...)
}

// listStateURLs returns the URLs of the mirrors, the replicas and their proxies.
func listStateURLs(roster index.Roster) []string {
	urls := slices.Clone(roster.Mirrors)
	for _, replica := range roster.Replicas {
		urls = append(urls, replica.BaseURL(), replica.DirectURL())
	}
	return slices.Compact(urls)
}

// HasAnswer reports whether any server has answered.
func (p *PublicState) HasAnswer() bool { return p.hasAnswer }

func (p *PublicState) recordAnswer(swarm *index.Swarm, tracker index.Tracker, answer quorum.StateAnswer) (err error) {
	var state *index.SignedState
	if len(answer.EncodedState) > 0 {
		if state, err = swarm.VerifyState(answer.EncodedState); err != nil {
			return err
		}
	}
	// A conflicting head must not block the rotation that ends the conflict.
	_ = p.States.Merge(state)
	for _, encodedState := range answer.UnmergedStates {
		_ = p.States.Receive(encodedState)
	}
	if state.Version().Generation > answer.AcceptedGeneration {
		state = nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasAnswer = true
	p.hasPeerStates = p.hasPeerStates || answer.PeerWait == 0
	if !answer.MayBeRestored {
		p.continuousTrackers = append(p.continuousTrackers, tracker.PublicKey)
	}
	if answer.HasVotes {
		p.acceptedStates[tracker.PublicKey] = state
	}
	return nil
}

// hasMajority reports whether a majority of the voters of roster has answered with its votes.
func (p *PublicState) hasMajority(roster index.Roster) bool {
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

// IsConfirmed reports whether p.States has every change that a tracker majority had stored before the query.
func (p *PublicState) IsConfirmed() bool { return p.hasMajority(p.States.Roster()) }

// listAwaitedReplicas returns the addresses of the silent replicas of roster, if its voters may have lost heads and
// fewer replicas have answered than a publish needs. A proxy's answer does not count.
func (p *PublicState) listAwaitedReplicas(roster index.Roster) (addresses []string) {
	voters, continuousCount := roster.Voters(), 0
	for _, voter := range voters {
		if slices.Contains(p.continuousTrackers, voter.PublicKey) {
			continuousCount++
		}
	}
	for _, replica := range roster.Replicas {
		if !slices.Contains(p.answeredURLs, replica.DirectURL()) {
			addresses = append(addresses, replica.Address)
		}
	}
	copyCount := 1 + len(roster.Replicas)
	if 2*continuousCount > len(voters) || 2*(copyCount-len(addresses)) > copyCount {
		return nil
	}
	return addresses
}

// findAcceptedHead returns the newest released head whose index a voter of roster has received, or nil.
func (p *PublicState) findAcceptedHead(roster index.Roster) *index.SignedHead {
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
