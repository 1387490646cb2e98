package quorum

import (
	"context"
	"time"

	"pkgswarm/internal/format/index"
)

const (
	// maxGrantCount limits the grants that a driver keeps. A dropped one can only repeat a publish.
	maxGrantCount = 16 * MaxVoterCount
	// maxRestoreTimeError is the expected difference between two measurements of one voter's restore time.
	maxRestoreTimeError = 500 * time.Millisecond
)

// grant is a voter's consent to a reservation.
type grant struct {
	voterKey    index.PublicKey
	reservation Reservation
	// restoreTime is the latest time at which the voter may have lost votes, or zero.
	restoreTime time.Time
}

func (d *driver) recordGrant(voter index.Tracker, result *delivery) {
	if result.err != nil || !result.response.granted || result.sent.reservation == (Reservation{}) {
		return
	}
	granted := grant{voterKey: voter.PublicKey, reservation: result.sent.reservation}
	if result.response.mayBeRestored {
		granted.restoreTime = time.Now().Add(-result.response.restoreAge)
	}
	select {
	case d.grants <- granted:
	default:
	}
}

// confirmRestoreTime waits until a majority of voters that have lost no vote since about restoreTime has granted
// reservation, and returns that time. Otherwise it returns d.restoreTime: a voter of the first majority may have
// been restored from a memory snapshot, which no catch-up follows.
func (d *driver) confirmRestoreTime(
	ctx context.Context, reservation Reservation, restoreTime time.Time, voters []index.Tracker,
) time.Time {
	ctx, cancel := context.WithTimeout(ctx, readLeaseDuration)
	defer cancel()
	limit := restoreTime.Add(maxRestoreTimeError)
	for confirmed := voterSet(0); confirmed.countVoters() < computeMajority(len(voters)); {
		select {
		case granted := <-d.grants:
			voterIndex := findTracker(voters, granted.voterKey)
			if voterIndex < 0 || granted.reservation != reservation || granted.restoreTime.After(limit) {
				continue
			}
			confirmed |= selectVoter(voterIndex)
			if granted.restoreTime.After(restoreTime) {
				restoreTime = granted.restoreTime
			}
		case <-ctx.Done():
			return d.restoreTime
		}
	}
	return restoreTime
}
