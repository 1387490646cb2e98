package quorum

import (
	"context"
	"slices"
	"sync"
	"time"
)

// maxClockStep is the largest step of the wall clock that keeps a continuity.
const maxClockStep = 2 * time.Second

// continuity records that a voter has lost no vote. A disk cannot show that, because it may be a backup.
type continuity struct {
	mutex sync.Mutex
	// restoreTime is the voter's start, or the detection of the last step of its wall clock.
	restoreTime time.Time
	isConfirmed bool
	// reservation is the highest that the voter has received since restoreTime.
	reservation Reservation
}

// detectClockStep starts again after a step of the wall clock, which follows the restore of a memory snapshot.
// The caller holds c.mutex.
func (c *continuity) detectClockStep() {
	if now := time.Now(); (now.Round(0).Sub(c.restoreTime.Round(0)) - now.Sub(c.restoreTime)).Abs() > maxClockStep {
		c.restoreTime, c.isConfirmed, c.reservation = now, false, Reservation{}
	}
}

func (c *continuity) confirmContinuity() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detectClockStep()
	c.isConfirmed = true
}

func (c *continuity) recordReservation(reservation Reservation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detectClockStep()
	if reservation.Generation >= c.reservation.Generation {
		c.reservation = reservation
	}
}

// recordNewHead confirms the continuity if the accepted head was reserved after restoreTime.
// An earlier reservation may lie below a lost head.
func (c *continuity) recordNewHead(accepted proposal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detectClockStep()
	if accepted.generation == c.reservation.Generation && accepted.nextPieceNumber == c.reservation.NextPieceNumber {
		c.isConfirmed = true
	}
}

// readRestoreAge returns the time since the voter may have lost votes, and false if it has lost none.
func (c *continuity) readRestoreAge() (age time.Duration, mayBeRestored bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detectClockStep()
	if c.isConfirmed {
		return 0, false
	}
	return time.Since(c.restoreTime), true
}

// findRestoreTime returns the latest time at which the voters that answered finished may have lost a head.
// It is zero if all of them, or a majority of the voters, are known to have lost no vote.
func (p *Proposer) findRestoreTime(ctx context.Context, finished *driver) time.Time {
	if finished.restoreTime.IsZero() {
		return time.Time{}
	}
	exchange, err := p.collectAnswers(ctx, p.states.Roster(), nil)
	if err != nil {
		return finished.restoreTime
	}
	return exchange.limitRestoreTime(finished.restoreTime, len(p.states.Roster().Voters()))
}

// limitRestoreTime lowers restoreTime to the time since which a majority, and all voters but one, have lost no vote.
// The catch-up of that one voter finds every later head. Two voters could catch up from each other's backups.
func (e Exchange) limitRestoreTime(restoreTime time.Time, voterCount int) time.Time {
	majority := computeMajority(voterCount)
	if e.continuousCount >= majority {
		return time.Time{}
	}
	restoreTimes := slices.SortedFunc(slices.Values(e.restoreTimes), time.Time.Compare)
	missingCount := max(majority, voterCount-1) - e.continuousCount
	if missingCount <= len(restoreTimes) && restoreTimes[missingCount-1].Before(restoreTime) {
		return restoreTimes[missingCount-1]
	}
	return restoreTime
}
