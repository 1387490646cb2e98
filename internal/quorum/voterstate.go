package quorum

import (
	"context"

	"pkgswarm/internal/format/index"
)

// voterStateQuery is the state machine that finishes when the answers from non-empty disks intersect every majority.
type voterStateQuery struct {
	voterCount         int
	asked, initialized voterSet
	// addsVoters requires a whole majority, without which the new voters could not catch up.
	addsVoters bool
}

func (q *voterStateQuery) startMachine() []message {
	return addressMessages(message{acceptsNonVoting: true}, q.asked)
}

func (q *voterStateQuery) handleResponse(sent message, response response, _ highWaterMark) []message {
	if response.initialized {
		q.initialized |= selectVoter(sent.voterIndex)
	}
	return nil
}

func (q *voterStateQuery) isFinished() bool {
	if q.addsVoters && q.voterCount > 1 {
		return q.initialized.countVoters() >= computeMajority(q.voterCount)
	}
	return q.voterCount == 1 || q.initialized.intersectsEveryMajority(q.voterCount)
}

// CheckVotesSurvive returns an error wrapping [ErrNoMajority] unless half of the current voters, or for
// an addition a majority, stay in nextTrackers and answer with their stored votes. Voters
// that are catching up count: after a restart they wait for a lost voter, so only
// its replacement lets them vote again. The only voter may always be replaced.
func (p *Proposer) CheckVotesSurvive(
	ctx context.Context, current *index.SignedState, nextTrackers []index.Tracker,
) error {
	voters, nextVoters := p.states.mergeState(current).Roster.Voters(), index.Roster{Trackers: nextTrackers}.Voters()
	query := voterStateQuery{voterCount: len(voters), addsVoters: len(nextVoters) > len(voters)}
	for voterIndex, voter := range voters {
		if findTracker(nextVoters, voter.PublicKey) >= 0 {
			query.asked |= selectVoter(voterIndex)
		}
	}
	return p.client.newDriver(p.config.MajorityTimeout).runMachine(ctx, voters, &query)
}
