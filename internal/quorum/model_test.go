package quorum

import (
	"fmt"
	"math/bits"
)

// The model connects the production acceptor, operation and catchUp machines
// through a network that loses, duplicates, delays and reorders requests. A
// response is handled at once or lost: a late response has the same effect as
// a prompt one whose resulting requests are delayed. A proposer crashes by
// taking no further step.

const (
	modelProposerLimit = 3
	modelBallotLimit   = 6
)

// model bounds one exploration.
type model struct {
	voterCount int
	// publishCounts has one element for each proposer. With zero it only recovers, as a voter does.
	publishCounts []int
	maxBallot     uint64
	// diskLossCount and restartCount limit the restarts with a lost and with an intact disk.
	diskLossCount int
	restartCount  int
	// sharesReleases makes each release known to all at once, instead of only to its proposer.
	sharesReleases bool
	// startsCommitted starts with generation 1 released and held by a bare majority.
	startsCommitted bool
	bug             plantedBug
}

type diskState uint8

const (
	intactDisk diskState = iota
	emptyDisk
	// restoredDisk is a backup from genesis, the oldest that looks valid.
	restoredDisk
)

type modelVoter struct {
	acceptor acceptor
	catchUp  catchUp
	// disk is intactDisk again after the catch-up.
	disk diskState
}

type modelProposer struct {
	operation    operation
	isRunning    bool
	isOrigin     bool
	attemptCount int
	// pending holds the recipients of unanswered messages, by message.confirmedGrantCount.
	pending  [MaxVoterCount + 1]voterSet
	released highWaterMark
	// minimumGeneration was acknowledged before the running recovery began.
	minimumGeneration uint64
	// sentReserves is indexed by ballot.
	sentReserves [modelBallotLimit + 1]sentReserve
}

type sentReserve struct{ firstPieceNumber, nextPieceNumber, parentBallot uint8 }

type modelHead struct{ parentGeneration, firstPieceNumber, nextPieceNumber uint8 }

type modelState struct {
	modelVariables
	violation string
}

type modelVariables struct {
	voters                      [MaxVoterCount]modelVoter
	proposers                   [modelProposerLimit]modelProposer
	diskLossCount, restartCount int
	// signedHeads is indexed by generation, sentAccepts (generations) by ballot.
	signedHeads [modelBallotLimit + 1]modelHead
	sentAccepts [modelBallotLimit + 1]uint8
	// releasedGenerations has one bit for each generation.
	releasedGenerations uint8
}

type stepKind string

const (
	startStep     stepKind = "start proposer"
	deliverStep   stepKind = "deliver request and response"
	duplicateStep stepKind = "deliver request without response"
	restartStep   stepKind = "restart voter"
	catchUpStep   stepKind = "read for catch-up"
)

type step struct {
	kind stepKind
	// actorIndex is the index of the sending proposer or voter.
	actorIndex int
	message    message
	disk       diskState
}

func (s step) String() string {
	return fmt.Sprintf("%s: actor %d, voter %d, disk %d, %v\n",
		s.kind, s.actorIndex, s.message.voterIndex, s.disk, s.message.request)
}

func (m model) newInitialState() modelState {
	var state modelState
	for voterIndex := range m.voterCount {
		var initial votes
		if m.startsCommitted && voterIndex < computeMajority(m.voterCount) {
			initial = votes{highWaterMark{1, 2}, proposal{1, 1, 2}}
		}
		state.voters[voterIndex].acceptor.finishCatchUp(initial)
	}
	if m.startsCommitted {
		state.signHead(Reservation{1, 1, 2}, 0)
		state.releaseHead(new(modelProposer), 1)
	}
	return state
}

// listSteps returns every step that is enabled in state.
func (m model) listSteps(state *modelState) []step {
	var steps []step
	for proposerIndex, publishCount := range m.publishCounts {
		proposer := &state.proposers[proposerIndex]
		if !proposer.isRunning && proposer.attemptCount < max(1, publishCount) {
			steps = append(steps, step{kind: startStep, actorIndex: proposerIndex})
		}
		for grantCount, recipients := range proposer.pending {
			template := message{phaseIndex: proposer.operation.phaseIndex, confirmedGrantCount: grantCount}
			if grantCount == 0 {
				template.request = proposer.operation.phase.request
			}
			for _, sent := range addressMessages(template, recipients) {
				if state.voters[sent.voterIndex].acceptor.voting {
					steps = append(steps, step{kind: deliverStep, actorIndex: proposerIndex, message: sent})
				}
			}
		}
	}
	sentRequests := m.listSentRequests(state)
	for voterIndex := range m.voterCount {
		voter := &state.voters[voterIndex]
		for _, sent := range sentRequests {
			scratch := voter.acceptor
			if m.bug.handleRequest(&scratch, sent); scratch != voter.acceptor {
				steps = append(steps, step{
					kind: duplicateStep, message: message{request: sent, voterIndex: voterIndex},
				})
			}
		}
		for _, disk := range []diskState{intactDisk, emptyDisk, restoredDisk} {
			if m.allowsRestart(state, voterIndex, disk) {
				steps = append(steps, step{kind: restartStep, actorIndex: voterIndex, disk: disk})
			}
		}
		for _, sent := range voter.catchUp.startMachine() {
			steps = append(steps, step{kind: catchUpStep, actorIndex: voterIndex, message: sent})
		}
	}
	return steps
}

func (m model) listSentRequests(state *modelState) []request {
	var requests []request
	for ballot := range m.maxBallot + 1 {
		if generation := state.sentAccepts[ballot]; generation != 0 {
			requests = append(requests, request{
				kind:     acceptRequest,
				proposal: proposal{ballot, uint64(generation), uint64(state.signedHeads[generation].nextPieceNumber)},
			})
		}
		for proposerIndex := range m.publishCounts {
			if sent := state.proposers[proposerIndex].sentReserves[ballot]; sent != (sentReserve{}) {
				reservation := Reservation{ballot, uint64(sent.firstPieceNumber), uint64(sent.nextPieceNumber)}
				requests = append(requests, request{
					kind: reserveRequest, reservation: reservation, parentBallot: uint64(sent.parentBallot),
				})
			}
		}
	}
	return requests
}

// allowsRestart applies the fault assumption: among voters that have not caught
// up, either one has a restored disk, or at most a minority has empty disks.
func (m model) allowsRestart(state *modelState, voterIndex int, disk diskState) bool {
	if disk == intactDisk {
		return state.restartCount < m.restartCount
	}
	var diskCounts [restoredDisk + 1]int
	diskCounts[disk]++
	for otherIndex := range m.voterCount {
		if otherIndex != voterIndex {
			diskCounts[state.voters[otherIndex].disk]++
		}
	}
	return state.diskLossCount < m.diskLossCount && diskCounts[intactDisk] >= computeMajority(m.voterCount) &&
		(diskCounts[restoredDisk] == 0 || diskCounts[intactDisk] == m.voterCount-1)
}

func (m model) applyStep(state *modelState, next step) {
	recipient := &state.voters[next.message.voterIndex].acceptor
	switch next.kind {
	case startStep:
		proposer := &state.proposers[next.actorIndex]
		proposer.attemptCount++
		proposer.isOrigin = m.publishCounts[next.actorIndex] > 0
		proposer.isRunning, proposer.minimumGeneration = true, state.newestRelease().ballot
		m.startOperation(state, proposer, operation{goal: recoverGoal})
	case deliverStep:
		proposer := &state.proposers[next.actorIndex]
		proposer.pending[next.message.confirmedGrantCount] &^= selectVoter(next.message.voterIndex)
		if m.sharesReleases {
			proposer.released = state.newestRelease()
		}
		response := m.bug.handleRequest(recipient, next.message.request)
		if m.bug == releaseOnFirstGrant && next.message.kind == acceptRequest && response.granted {
			state.releaseHead(proposer, next.message.proposal.generation)
		}
		m.sendMessages(state, proposer, proposer.operation.handleResponse(next.message, response, proposer.released))
		if proposer.operation.isFinished() {
			m.finishOperation(state, proposer)
		}
	case duplicateStep:
		m.bug.handleRequest(recipient, next.message.request)
	case restartStep:
		m.restartVoter(state, next.actorIndex, next.disk)
	case catchUpStep:
		voter := &state.voters[next.actorIndex]
		voter.catchUp.handleResponse(next.message, m.bug.handleRequest(recipient, next.message.request),
			highWaterMark{})
		if voter.catchUp.isFinished() || m.bug == catchUpFromOneVoter ||
			m.bug == readEmptyDisksOnce && voter.catchUp.previousRound.voters != 0 {
			voter.startVoting()
		}
	}
	m.checkDurability(state)
}

// checkDurability requires every majority of voting voters to include the newest released head or a later one.
func (m model) checkDurability(state *modelState) {
	outdatedCount := 0
	for voterIndex := range m.voterCount {
		voter := &state.voters[voterIndex].acceptor
		if voter.voting && voter.accepted.generation < state.newestRelease().ballot {
			outdatedCount++
		}
	}
	if outdatedCount >= computeMajority(m.voterCount) {
		state.violation = "a majority lacks a released head"
	}
}

func (m model) restartVoter(state *modelState, voterIndex int, disk diskState) {
	voter := &state.voters[voterIndex]
	if disk == intactDisk {
		state.restartCount++
	} else {
		state.diskLossCount++
		voter.disk, voter.acceptor.votes, voter.acceptor.initialized = disk, votes{}, disk == restoredDisk
	}
	voter.acceptor.voting = false
	voter.acceptor.bootID++
	voter.catchUp = catchUp{voterCount: m.voterCount, selfIndex: voterIndex}
	if voter.catchUp.isFinished() || m.bug == voteWithoutCatchUp {
		voter.startVoting()
	}
}

func (v *modelVoter) startVoting() {
	v.acceptor.finishCatchUp(v.catchUp.collected)
	v.catchUp, v.disk = catchUp{}, intactDisk
}

func (m model) startOperation(state *modelState, proposer *modelProposer, initial operation) {
	proposer.operation = initial
	proposer.operation.voterCount = m.voterCount
	m.sendMessages(state, proposer, proposer.operation.startMachine())
}

func (m model) sendMessages(state *modelState, proposer *modelProposer, messages []message) {
	if len(messages) > 0 && messages[0].confirmedGrantCount == 0 {
		clear(proposer.pending[:])
		// No response of an earlier phase remains, so equal states need not differ in their phase index.
		proposer.operation.phaseIndex = 1
	}
	for _, sent := range messages {
		proposer.pending[sent.confirmedGrantCount] |= selectVoter(sent.voterIndex)
		switch reservation := sent.reservation; {
		case reservation.Generation > m.maxBallot:
			proposer.stopProposer()
			return
		case sent.kind == reserveRequest:
			proposer.sentReserves[reservation.Generation] = sentReserve{
				uint8(reservation.FirstPieceNumber), uint8(reservation.NextPieceNumber), uint8(sent.parentBallot),
			}
		case sent.kind == acceptRequest:
			generation := &state.sentAccepts[sent.proposal.ballot]
			if *generation != 0 && *generation != uint8(sent.proposal.generation) {
				state.violation = "one ballot carries two heads"
			}
			*generation = uint8(sent.proposal.generation)
		}
	}
}

func (p *modelProposer) stopProposer() {
	*p = modelProposer{attemptCount: p.attemptCount, sentReserves: p.sentReserves}
}

// finishOperation continues a publish as the origin does. Each publish starts from an empty origin disk.
func (m model) finishOperation(state *modelState, proposer *modelProposer) {
	finished := proposer.operation
	switch {
	case finished.outcome == conflictOutcome:
		proposer.stopProposer()
	case finished.goal == reserveGoal:
		reservation := finished.phase.request.reservation
		state.signHead(reservation, finished.parentGeneration)
		m.startOperation(state, proposer, operation{
			goal:     commitGoal,
			proposal: proposal{reservation.Generation, reservation.Generation, reservation.NextPieceNumber},
		})
	default:
		generation := max(finished.proposal.generation, finished.released.ballot)
		if generation < proposer.minimumGeneration {
			state.violation = "recovery missed an acknowledged generation"
		}
		proposer.minimumGeneration = 0
		state.releaseHead(proposer, generation)
		if finished.goal == recoverGoal && proposer.isOrigin {
			m.startOperation(state, proposer, operation{goal: reserveGoal, parentGeneration: generation, pieceCount: 1})
		} else {
			proposer.stopProposer()
		}
	}
}

func (s *modelState) signHead(reservation Reservation, parentGeneration uint64) {
	head := modelHead{uint8(parentGeneration), uint8(reservation.FirstPieceNumber), uint8(reservation.NextPieceNumber)}
	for _, other := range s.signedHeads {
		if other.firstPieceNumber < head.nextPieceNumber && head.firstPieceNumber < other.nextPieceNumber {
			s.violation = "a piece number was signed twice"
		}
	}
	if s.signedHeads[reservation.Generation] != (modelHead{}) {
		s.violation = "a generation was signed twice"
	}
	s.signedHeads[reservation.Generation] = head
}

func (s *modelState) releaseHead(proposer *modelProposer, generation uint64) {
	if generation == 0 {
		return
	}
	proposer.released = highWaterMark{generation, uint64(s.signedHeads[generation].nextPieceNumber)}
	s.releasedGenerations |= 1 << generation
	outsideChain := s.releasedGenerations
	newestBallot := uint8(s.newestRelease().ballot)
	for ancestor := newestBallot; ancestor != 0; ancestor = s.signedHeads[ancestor].parentGeneration {
		outsideChain &^= 1 << ancestor
	}
	if outsideChain != 0 {
		s.violation = "released heads fork"
	}
}

func (s *modelState) newestRelease() highWaterMark {
	generation := max(0, bits.Len8(s.releasedGenerations)-1)
	return highWaterMark{uint64(generation), uint64(s.signedHeads[generation].nextPieceNumber)}
}
