package origin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/quorum"
)

// The random step that replaces the clock is at least the minimum, and less than maxStepFactor times that.
const (
	minGenerationStep  = 1000
	minPieceNumberStep = 10_000_000
	maxStepFactor      = 100
)

// errVotersRestarted starts a publish again, with a synchronization.
var errVotersRestarted = fmt.Errorf("%w, or a majority of the voters restarted during the publish", quorum.ErrConflict)

// reserveNumbers returns numbers for a child of the newest generation that no head has, even if the origin and
// the voters have lost some heads. Every new head gets its numbers here. The caller has run synchronizeCatalog.
func (p *publication) reserveNumbers(ctx context.Context, pieceCount uint64) (quorum.Reservation, error) {
	if err := p.checkNumbersUnused(); err != nil {
		return quorum.Reservation{}, err
	}
	clock := p.swarm.NewNumberClock(p.states.State().Certificate.Epoch)
	parent := p.selectParent()
	lastLost, coveredTime, err := p.computeLastLostNumbers(clock)
	if err != nil {
		return quorum.Reservation{}, err
	}
	// The wait precedes the reservation, which another origin can invalidate.
	p.waitForClock(ctx, clock, index.Numbers{
		Generation:  max(lastLost.Generation, parent.Generation) + 1,
		PieceNumber: max(lastLost.PieceNumber, parent.NextPieceNumber),
	}, pieceCount)
	p.startStage("building the index")
	reservation, restoreTime, err := p.proposer.ReserveAbove(ctx, parent.Generation, pieceCount, lastLost)
	if errors.Is(err, quorum.ErrEpochExhausted) {
		err = p.requireNewEpoch(err)
	}
	if err != nil {
		return quorum.Reservation{}, err
	}
	// The comparison uses the wall clocks, because the monotonic one stops while this host is suspended.
	now, _ := p.proposer.ReadMedianTime()
	if !restoreTime.IsZero() && now.Add(-time.Since(restoreTime)).After(coveredTime) {
		return quorum.Reservation{}, errVotersRestarted
	}
	first := index.Numbers{Generation: reservation.Generation, PieceNumber: reservation.FirstPieceNumber}
	if !p.waitForClock(ctx, clock, first, pieceCount) {
		p.addWarning("the servers' clocks are behind the numbers in use, which belong to %s, so only a random step "+
			"protects them after a restore of the trackers; correct the clocks or, if they are right, "+
			"run 'pkgswarm rotate-key --stolen'", clock.ComputeTime(first).UTC().Format(time.DateTime))
	}
	return reservation, ctx.Err()
}

// computeLastLostNumbers returns a bound on the numbers of the heads that were signed before coveredTime, the last
// synchronization. Both results are zero if the voters had lost no head until then.
func (p *publication) computeLastLostNumbers(
	clock index.NumberClock,
) (lastLost index.Numbers, coveredTime time.Time, err error) {
	// An earlier restore may have lost heads of a new epoch too.
	if !p.mayBeRestored && !p.startsEpoch() {
		return index.Numbers{}, time.Time{}, nil
	}
	now, err := p.proposer.ReadMedianTime()
	if err != nil {
		return index.Numbers{}, time.Time{}, fmt.Errorf(
			"the next numbers come from the time, because the trackers may have lost some, but %w: correct them", err)
	}
	coveredTime = now.Add(-time.Since(*p.statistics.synchronizationTime.Load()))
	lastLost = clock.ComputeNumbers(coveredTime)
	parent := p.selectParent()
	used := index.Numbers{Generation: parent.Generation, PieceNumber: parent.NextPieceNumber}
	if clock.HasExpired(now) || clock.ComputeTime(used).Sub(now) > quorum.MaxClockError {
		// Most clocks are wrong, or were at an earlier jump. One factor keeps both numbers in the same order.
		factor := 1 + rand.Float64()*(maxStepFactor-1)
		lastLost.Generation = max(lastLost.Generation, used.Generation) + uint64(factor*minGenerationStep)
		lastLost.PieceNumber = max(lastLost.PieceNumber, used.PieceNumber) + uint64(factor*minPieceNumberStep)
	}
	return lastLost, coveredTime, nil
}

// waitForClock waits until clock has passed pieceCount numbers from first, or ctx ends.
// It returns false at once if first itself is more than [quorum.MaxClockError] ahead.
func (p *publication) waitForClock(
	ctx context.Context, clock index.NumberClock, first index.Numbers, pieceCount uint64,
) bool {
	// Clocks that disagree prevent only a jump.
	now, _ := p.proposer.ReadMedianTime()
	if clock.ComputeTime(first).Sub(now) > quorum.MaxClockError {
		return false
	}
	first.PieceNumber += pieceCount
	if delay := clock.ComputeTime(first).Sub(now); delay > 0 {
		p.startStage("waiting " + delay.Round(time.Second).String() + " for the clock to pass the new numbers")
		notify.WaitForDelay(ctx, delay)
	}
	return true
}
