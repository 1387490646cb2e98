package quorum

import "time"

// highWaterMark bounds the numbers that are in use. Ballots and generations
// share one number space: a new head's generation is its first ballot.
type highWaterMark struct {
	ballot          uint64
	nextPieceNumber uint64
}

func (m *highWaterMark) raiseTo(other highWaterMark) {
	m.ballot = max(m.ballot, other.ballot)
	m.nextPieceNumber = max(m.nextPieceNumber, other.nextPieceNumber)
}

// proposal is a head under one ballot. The generation identifies the head,
// because at most one head is signed for it. The zero value means no proposal.
type proposal struct {
	ballot          uint64
	generation      uint64
	nextPieceNumber uint64
}

// votes is the durable state of a voter, or the maximum over several voters.
type votes struct {
	reserved highWaterMark
	accepted proposal
}

func (v *votes) mergeVotes(other votes) {
	v.reserved.raiseTo(other.reserved)
	if other.accepted.ballot > v.accepted.ballot {
		v.accepted = other.accepted
	}
}

type requestKind uint8

const (
	readRequest requestKind = iota
	reserveRequest
	acceptRequest
)

type request struct {
	kind requestKind
	// reservation and parentBallot belong to a reserveRequest.
	reservation  Reservation
	parentBallot uint64
	// proposal belongs to an acceptRequest.
	proposal proposal
}

// response is the state of an acceptor after a request.
type response struct {
	acceptor
	granted bool
	// mayBeRestored is set if the voter may have lost votes that its catch-up did not find.
	mayBeRestored bool
	// restoreAge is the time since that loss, or less.
	restoreAge time.Duration
}

// acceptor is the state machine of one voter.
type acceptor struct {
	votes
	// initialized is false from an empty disk until the first catch-up.
	initialized bool
	// voting is false from each start until the catch-up.
	voting bool
	bootID uint64
}

// handleRequest applies one request. The caller makes the votes durable before it sends the response.
func (a *acceptor) handleRequest(request request) response {
	if !a.canGrant(request) {
		return response{acceptor: *a}
	}
	if request.kind == reserveRequest {
		a.reserved.raiseTo(highWaterMark{request.reservation.Generation, request.reservation.NextPieceNumber})
	} else {
		a.mergeVotes(votes{highWaterMark{request.proposal.ballot, request.proposal.nextPieceNumber}, request.proposal})
	}
	return response{acceptor: *a, granted: true}
}

func (a *acceptor) canGrant(request request) bool {
	switch request.kind {
	case reserveRequest:
		return a.voting &&
			request.reservation.Generation > a.reserved.ballot &&
			request.reservation.FirstPieceNumber >= a.reserved.nextPieceNumber &&
			request.parentBallot >= a.accepted.ballot
	case acceptRequest:
		return a.voting && request.proposal.ballot >= a.reserved.ballot
	default:
		return false
	}
}

// finishCatchUp adopts the votes that a finished catchUp collected, and starts to vote.
func (a *acceptor) finishCatchUp(collected votes) {
	a.mergeVotes(collected)
	a.initialized, a.voting = true, true
}
