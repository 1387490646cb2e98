package quorum

import (
	"errors"
	"fmt"

	"pkgswarm/internal/format/index"
)

// ErrEpochExhausted reports a ballot or piece number beyond the epoch of the signing key's certificate.
var ErrEpochExhausted = errors.New("the signing key's epoch has no unreserved numbers left")

// computeEpochLimit returns the highest numbers that the certificate of state, which may be nil, permits.
// No vote exceeds them, so the next epoch outranks whatever the holder of a stolen key has requested.
func computeEpochLimit(state *index.SignedState) highWaterMark {
	nextEpoch := index.Epoch(1)
	if state != nil {
		nextEpoch = state.Certificate.Epoch + 1
	}
	return highWaterMark{nextEpoch.FirstGeneration() - 1, nextEpoch.FirstPieceNumber()}
}

// checkLimit returns an error wrapping [ErrEpochExhausted] if granting r would raise a vote above limit.
func (r request) checkLimit(limit highWaterMark) error {
	ballot := max(r.reservation.Generation, r.proposal.ballot)
	nextPieceNumber := max(r.reservation.NextPieceNumber, r.proposal.nextPieceNumber)
	if ballot > limit.ballot || nextPieceNumber > limit.nextPieceNumber {
		return fmt.Errorf("%w: ballot %d with next piece number %d exceeds the limits %d and %d",
			ErrEpochExhausted, ballot, nextPieceNumber, limit.ballot, limit.nextPieceNumber)
	}
	return nil
}

// clampVotes lowers the votes of a faulty voter, or those that an earlier release has stored, to limit.
// The numbers of the accepted head stay, because its certificate may be newer than that of limit.
func (v *votes) clampVotes(limit highWaterMark) {
	limit.raiseTo(highWaterMark{v.accepted.generation, v.accepted.nextPieceNumber})
	v.reserved.ballot = min(v.reserved.ballot, limit.ballot)
	v.reserved.nextPieceNumber = min(v.reserved.nextPieceNumber, limit.nextPieceNumber)
	v.accepted.ballot = min(v.accepted.ballot, limit.ballot)
}
