package quorum

// catchUp is the state machine that collects the votes which a starting voter may have lost.
//
// It finishes when the answers from non-empty disks intersect every majority that
// includes this voter. Until then it reads the voters with empty disks in rounds.
// Two equal rounds prove that a majority of disks was empty at one instant, as
// at genesis, so that no more votes exist to collect.
type catchUp struct {
	voterCount int
	selfIndex  int

	collected                   votes
	initialized                 voterSet
	currentRound, previousRound emptyDisks
	hasStableRound              bool
}

// emptyDisks holds the answers from empty disks in one round.
type emptyDisks struct {
	voters  voterSet
	bootIDs [MaxVoterCount]uint64
}

// startMachine returns the unanswered reads of the current round.
func (c *catchUp) startMachine() []message {
	answered := selectVoter(c.selfIndex) | c.initialized | c.currentRound.voters
	return addressMessages(message{acceptsNonVoting: true}, selectAllVoters(c.voterCount)&^answered)
}

func (c *catchUp) handleResponse(sent message, response response, _ highWaterMark) []message {
	c.collected.mergeVotes(response.votes)
	if response.initialized {
		c.initialized |= selectVoter(sent.voterIndex)
	} else {
		c.currentRound.voters |= selectVoter(sent.voterIndex)
		c.currentRound.bootIDs[sent.voterIndex] = response.bootID
	}
	if c.isFinished() || len(c.startMachine()) > 0 {
		return nil
	}
	c.hasStableRound = c.currentRound == c.previousRound
	if c.hasStableRound {
		return nil
	}
	c.previousRound, c.currentRound = c.currentRound, emptyDisks{}
	return c.startMachine()
}

func (c *catchUp) isFinished() bool {
	return c.voterCount == 1 || c.hasStableRound || c.initialized.intersectsEveryMajority(c.voterCount)
}
