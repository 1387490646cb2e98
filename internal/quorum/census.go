package quorum

import (
	"context"

	"pkgswarm/internal/format/index"
)

// diskCensus is the state machine that finishes when a majority of voters has answered from a non-empty disk.
type diskCensus struct {
	voterCount         int
	asked, initialized voterSet
}

func (c *diskCensus) startMachine() []message {
	return addressMessages(message{acceptsNonVoting: true}, c.asked)
}

func (c *diskCensus) handleResponse(sent message, response response, _ highWaterMark) []message {
	if response.initialized {
		c.initialized |= selectVoter(sent.voterIndex)
	}
	return nil
}

func (c *diskCensus) isFinished() bool {
	return c.voterCount == 1 || c.initialized.countVoters() >= computeMajority(c.voterCount)
}

// CheckVotesSurvive returns an error wrapping [ErrNoMajority] unless a majority of
// the current voters stays in nextTrackers and answers with its stored votes. Voters
// that are catching up count: after a restart they wait for a lost voter, so only
// its replacement lets them vote again. The only voter may always be replaced.
func (p *Proposer) CheckVotesSurvive(ctx context.Context, current *index.SignedState, nextTrackers []index.Tracker) error {
	voters, nextVoters := p.states.mergeState(current).Roster.Voters(), index.Roster{Trackers: nextTrackers}.Voters()
	census := diskCensus{voterCount: len(voters)}
	for voterIndex, voter := range voters {
		if findTracker(nextVoters, voter.PublicKey) >= 0 {
			census.asked |= selectVoter(voterIndex)
		}
	}
	return p.client.newDriver(p.config.MajorityTimeout).runMachine(ctx, voters, &census)
}
