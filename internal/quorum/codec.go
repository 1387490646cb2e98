package quorum

import (
	"errors"
	"fmt"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/quorumpb"
)

// Limits of a message.
const (
	// MaxObjectCount is the limit on the index objects of one commit.
	MaxObjectCount = 4096
	// MaxObjectsSize is the limit on their total size in bytes.
	MaxObjectsSize = 4 << 30
	// maxMessageSize fits two states and MaxObjectCount object descriptions.
	maxMessageSize = 1 << 20
)

// payload is the content of a proposal, which the state machines do not inspect.
type payload struct {
	// state contains the proposed head.
	state   *index.SignedState
	objects []index.Blob
	// isNew is set by the origin that has just signed the head.
	isNew bool
	// isFromOrigin is set if the sender has the objects itself.
	isFromOrigin bool
}

func (p payload) describeProposal(ballot uint64) proposal {
	return proposal{ballot, p.state.Head.Generation, p.state.Head.NextPieceNumber}
}

// describeRelease returns the numbers that the head of state uses. state and its head may be nil.
func describeRelease(state *index.SignedState) highWaterMark {
	if state == nil || state.Head == nil {
		return highWaterMark{}
	}
	return highWaterMark{state.Head.Generation, state.Head.NextPieceNumber}
}

func checkObjectLimits(objects []index.Blob) error {
	var totalSize int64
	for _, object := range objects {
		totalSize += object.Size
	}
	if len(objects) > MaxObjectCount || totalSize > MaxObjectsSize {
		return fmt.Errorf("%d index objects of %d bytes exceed the limit of %d objects and %d bytes",
			len(objects), totalSize, MaxObjectCount, int64(MaxObjectsSize))
	}
	return nil
}

func encodeObject(object index.Blob) *quorumpb.Object {
	return &quorumpb.Object{
		Key: uint64(object.Key), Size: object.Size, Sha256: object.SHA256[:], PieceRoot: object.PieceRoot[:],
	}
}

func decodeObject(encoded *quorumpb.Object) (index.Blob, error) {
	object := index.Blob{Key: index.BlobKey(encoded.GetKey()), Size: encoded.GetSize()}
	if object.Size < 0 || object.Size > MaxObjectsSize {
		return object, fmt.Errorf("object size %d is outside the range 0 to %d", object.Size, int64(MaxObjectsSize))
	}
	if len(encoded.GetSha256()) != len(object.SHA256) || len(encoded.GetPieceRoot()) != len(object.PieceRoot) {
		return object, fmt.Errorf("object hashes have %d and %d bytes, expected %d",
			len(encoded.GetSha256()), len(encoded.GetPieceRoot()), len(object.SHA256))
	}
	object.SHA256, object.PieceRoot = index.Hash(encoded.Sha256), index.Hash(encoded.PieceRoot)
	return object, nil
}

func encodeProposal(ballot uint64, content payload) *quorumpb.Proposal {
	if ballot == 0 {
		return nil
	}
	encoded := &quorumpb.Proposal{Ballot: ballot, SignedState: content.state.Encode()}
	for _, object := range content.objects {
		encoded.Objects = append(encoded.Objects, encodeObject(object))
	}
	return encoded
}

func decodeProposal(swarm *index.Swarm, encoded *quorumpb.Proposal) (proposal, payload, error) {
	state, err := swarm.VerifyState(encoded.GetSignedState())
	if err != nil {
		return proposal{}, payload{}, fmt.Errorf("proposal: %w", err)
	}
	if state.Head == nil {
		return proposal{}, payload{}, errors.New("proposal has no head")
	}
	if encoded.Ballot < state.Head.Generation {
		return proposal{}, payload{}, fmt.Errorf("ballot %d is invalid for generation %d",
			encoded.Ballot, state.Head.Generation)
	}
	content := payload{state: state}
	for _, encodedObject := range encoded.Objects {
		object, err := decodeObject(encodedObject)
		if err != nil {
			return proposal{}, payload{}, err
		}
		content.objects = append(content.objects, object)
	}
	return content.describeProposal(encoded.Ballot), content, checkObjectLimits(content.objects)
}

func encodeVotes(votes votes, content payload) *quorumpb.Votes {
	return &quorumpb.Votes{
		ReservedBallot:  votes.reserved.ballot,
		NextPieceNumber: votes.reserved.nextPieceNumber,
		Accepted:        encodeProposal(votes.accepted.ballot, content),
	}
}

func decodeVotes(swarm *index.Swarm, encoded *quorumpb.Votes) (decoded votes, content payload, err error) {
	decoded.reserved = highWaterMark{encoded.GetReservedBallot(), encoded.GetNextPieceNumber()}
	if encoded.GetAccepted() != nil {
		decoded.accepted, content, err = decodeProposal(swarm, encoded.Accepted)
	}
	return decoded, content, err
}

func encodeRequest(request request, content payload) *quorumpb.Request {
	switch request.kind {
	case reserveRequest:
		return &quorumpb.Request{Action: &quorumpb.Request_Reserve{Reserve: &quorumpb.Reserve{
			Ballot:           request.reservation.Generation,
			FirstPieceNumber: request.reservation.FirstPieceNumber,
			NextPieceNumber:  request.reservation.NextPieceNumber,
			ParentBallot:     request.parentBallot,
		}}}
	case acceptRequest:
		return &quorumpb.Request{
			Action:     &quorumpb.Request_Accept{Accept: encodeProposal(request.proposal.ballot, content)},
			HasNewHead: content.isNew, HasObjects: content.isFromOrigin,
		}
	default:
		return &quorumpb.Request{Action: &quorumpb.Request_Read{Read: &quorumpb.Read{}}}
	}
}

func decodeRequest(swarm *index.Swarm, encoded *quorumpb.Request) (decoded request, content payload, err error) {
	switch action := encoded.Action.(type) {
	case *quorumpb.Request_Reserve:
		reservation := Reservation{
			action.Reserve.GetBallot(), action.Reserve.GetFirstPieceNumber(), action.Reserve.GetNextPieceNumber(),
		}
		decoded = request{
			kind: reserveRequest, reservation: reservation, parentBallot: action.Reserve.GetParentBallot(),
		}
		if reservation.FirstPieceNumber > reservation.NextPieceNumber {
			err = fmt.Errorf("reservation %+v is out of range", reservation)
		}
	case *quorumpb.Request_Accept:
		decoded.kind = acceptRequest
		decoded.proposal, content, err = decodeProposal(swarm, action.Accept)
	}
	return decoded, content, err
}

func encodeResponse(response response, content payload) *quorumpb.Response {
	encoded := &quorumpb.Response{BootId: response.bootID, Voting: response.voting, Granted: response.granted}
	if response.initialized {
		encoded.Votes = encodeVotes(response.votes, content)
	}
	return encoded
}

func decodeResponse(swarm *index.Swarm, encoded *quorumpb.Response) (response, payload, error) {
	votes, content, err := decodeVotes(swarm, encoded.Votes)
	voter := acceptor{votes: votes, initialized: encoded.Votes != nil, voting: encoded.Voting, bootID: encoded.BootId}
	return response{
		acceptor: voter, granted: encoded.Granted, mayBeRestored: encoded.MayBeRestored,
		restoreAge: time.Duration(encoded.RestoreAgeMilliseconds) * time.Millisecond,
	}, content, err
}
