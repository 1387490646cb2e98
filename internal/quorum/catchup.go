package quorum

// catchUp is the state machine that collects the votes which a starting voter may have lost.
type catchUp struct {
	voterCount int
	selfIndex  int

	answered    voterSet
	initialized voterSet
	collected   votes
}

func (c *catchUp) startMachine() []message {
	return addressMessages(message{acceptsNonVoting: true}, selectAllVoters(c.voterCount)&^selectVoter(c.selfIndex))
}

func (c *catchUp) handleResponse(sent message, response response, _ highWaterMark) []message {
	c.answered |= selectVoter(sent.voterIndex)
	if response.initialized {
		c.initialized |= selectVoter(sent.voterIndex)
	}
	c.collected.mergeVotes(response.votes)
	return nil
}

// isFinished reports whether the answers from non-empty disks intersect every
// majority that includes this voter, or no voter is left to ask. Genesis is the
// second case with every disk empty.
func (c *catchUp) isFinished() bool {
	return c.initialized.countVoters() > c.voterCount-computeMajority(c.voterCount) ||
		c.answered.countVoters() == c.voterCount-1
}
