package quorum

// message is a request to one voter, with what its machine needs to interpret the response.
type message struct {
	request
	voterIndex int
	// phaseIndex increases whenever the machine abandons its earlier messages.
	phaseIndex int
	// confirmedGrantCount is set on a read that confirms grants: their number when it was sent.
	confirmedGrantCount int
	// acceptsNonVoting is set if the answer of a voter that is catching up is useful.
	acceptsNonVoting bool
}

func addressMessages(template message, recipients voterSet) []message {
	var messages []message
	for template.voterIndex = range MaxVoterCount {
		if recipients&selectVoter(template.voterIndex) != 0 {
			messages = append(messages, template)
		}
	}
	return messages
}

type goal uint8

const (
	// recoverGoal commits the highest accepted proposal, unless it is already released.
	recoverGoal goal = iota
	// reserveGoal reserves pieceCount numbers for a child of parentGeneration.
	reserveGoal
	// commitGoal commits the operation's initial proposal.
	commitGoal
	// fenceGoal is recoverGoal, but commits the released head again if a later ballot is reserved.
	// A proposal of that ballot, which only voters that did not answer hold, can then never be released.
	fenceGoal
)

type outcome uint8

const (
	pendingOutcome outcome = iota
	successOutcome
	conflictOutcome
)

// maxPhaseCount ends an operation that competing proposers keep preempting.
const maxPhaseCount = 32

// operation is the state machine of a proposer. It runs a sequence of phases,
// each of which sends one request to every voter.
type operation struct {
	voterCount       int
	goal             goal
	parentGeneration uint64
	pieceCount       uint64
	// floor bounds the numbers that may be in use although no voter knows them. A reservation lies above it.
	floor highWaterMark

	outcome outcome
	// proposal is the subject of the next accept phase. After a success it is committed, or zero.
	proposal proposal
	// observed is the maximum over all responses.
	observed votes
	// released describes the newest head known to be committed.
	released   highWaterMark
	phaseIndex int
	phase      phase
}

// phase counts the responses to one request.
//
// A majority of grants is not enough: a voter may lose its disk after its grant
// and catch up before the other grants exist. Whenever a grant completes or
// extends a majority, the granting voters are therefore read again. A majority
// of unchanged boot IDs proves that these grants all existed at one instant.
type phase struct {
	request  request
	answered voterSet
	granted  voterSet
	bootIDs  [MaxVoterCount]uint64
	// confirmed is indexed by message.confirmedGrantCount.
	confirmed [MaxVoterCount + 1]voterSet
}

func (o *operation) isFinished() bool { return o.outcome != pendingOutcome }

func (o *operation) startMachine() []message {
	if o.goal == commitGoal {
		return o.startAcceptPhase()
	}
	return o.startPhase(request{kind: readRequest})
}

func (o *operation) handleResponse(sent message, response response, released highWaterMark) []message {
	if o.isFinished() || sent.phaseIndex != o.phaseIndex || !response.voting {
		return nil
	}
	o.observed.mergeVotes(response.votes)
	o.released.raiseTo(released)
	if sent.confirmedGrantCount > 0 {
		return o.handleConfirmation(sent, response)
	}
	o.phase.answered |= selectVoter(sent.voterIndex)
	if response.granted {
		o.phase.granted |= selectVoter(sent.voterIndex)
		o.phase.bootIDs[sent.voterIndex] = response.bootID
		if o.isMajority(o.phase.granted) {
			return addressMessages(message{
				phaseIndex: o.phaseIndex, confirmedGrantCount: o.phase.granted.countVoters(),
			}, o.phase.granted)
		}
	}
	if o.isMajority(o.phase.answered) && !o.isMajority(o.phase.granted) {
		// Either a read is complete or a voter refused. The other voters may be paused, so do not wait for them.
		return o.planPhase()
	}
	return nil
}

func (o *operation) handleConfirmation(sent message, response response) []message {
	if response.bootID != o.phase.bootIDs[sent.voterIndex] {
		return o.planPhase()
	}
	confirmed := &o.phase.confirmed[sent.confirmedGrantCount]
	*confirmed |= selectVoter(sent.voterIndex)
	if !o.isMajority(*confirmed) {
		return nil
	}
	if o.phase.request.kind == reserveRequest && o.goal != reserveGoal {
		return o.startAcceptPhase()
	}
	o.outcome = successOutcome
	return nil
}

// planPhase decides the next phase or the outcome from the votes of at least a majority.
func (o *operation) planPhase() []message {
	accepted := o.observed.accepted
	newestGeneration := max(accepted.generation, o.released.ballot)
	needsFence := o.goal == fenceGoal && accepted != (proposal{}) && accepted.generation == o.released.ballot &&
		o.observed.reserved.ballot > o.released.ballot
	switch {
	case o.phaseIndex >= maxPhaseCount,
		o.goal == reserveGoal && newestGeneration != o.parentGeneration,
		o.goal == commitGoal && newestGeneration != o.proposal.generation:
		o.outcome = conflictOutcome
		return nil
	case o.goal == reserveGoal:
		return o.startReservePhase()
	case newestGeneration == o.released.ballot && !needsFence:
		o.outcome, o.proposal = successOutcome, proposal{}
		return nil
	case accepted.ballot == o.observed.reserved.ballot:
		// Anyone may repeat a proposal under its own ballot. That preempts no other proposer.
		o.proposal = accepted
		return o.startAcceptPhase()
	default:
		messages := o.startReservePhase()
		o.proposal = accepted
		o.proposal.ballot = o.phase.request.reservation.Generation
		return messages
	}
}

func (o *operation) startReservePhase() []message {
	used := highWaterMark{nextPieceNumber: 1}
	used.raiseTo(o.observed.reserved)
	used.raiseTo(o.released)
	used.raiseTo(o.floor)
	return o.startPhase(request{
		kind:         reserveRequest,
		reservation:  Reservation{used.ballot + 1, used.nextPieceNumber, used.nextPieceNumber + o.pieceCount},
		parentBallot: o.observed.accepted.ballot,
	})
}

func (o *operation) startAcceptPhase() []message {
	return o.startPhase(request{kind: acceptRequest, proposal: o.proposal})
}

func (o *operation) startPhase(request request) []message {
	o.phaseIndex++
	o.phase = phase{request: request}
	return addressMessages(message{request: request, phaseIndex: o.phaseIndex}, selectAllVoters(o.voterCount))
}

func (o *operation) isMajority(voters voterSet) bool {
	return voters.countVoters() >= computeMajority(o.voterCount)
}
