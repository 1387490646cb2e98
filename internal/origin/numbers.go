package origin

import (
	"context"
	"fmt"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/quorum"
)

// maxClockError is how far the clock may lag behind the numbers in use before the origin stops waiting for it.
const maxClockError = time.Minute

// reserveNumbers returns numbers for a child of the catalog's generation that no head has, even if the origin and
// the voters have lost some heads. Every new head gets its numbers here. The caller has run synchronizeCatalog.
func (p *publication) reserveNumbers(ctx context.Context, pieceCount uint64) (quorum.Reservation, error) {
	if err := p.checkNumbersUnused(); err != nil {
		return quorum.Reservation{}, err
	}
	clock := p.swarm.NewNumberClock(p.states.State().Certificate.Epoch)
	parent, _ := p.catalog.Head()
	lastLost, err := p.computeLastLostNumbers(clock)
	if err != nil {
		return quorum.Reservation{}, err
	}
	// The wait precedes the reservation, which another origin can invalidate.
	p.waitForClock(ctx, clock, index.Numbers{
		Generation:  max(lastLost.Generation, parent.Generation) + 1,
		PieceNumber: max(lastLost.PieceNumber, parent.NextPieceNumber),
	}, pieceCount)
	p.startStage("building the index")
	reservation, err := p.proposer.ReserveAbove(ctx, parent.Generation, pieceCount, lastLost)
	if err != nil {
		return quorum.Reservation{}, err
	}
	if err := p.removeNewSwarmMarker(); err != nil {
		return quorum.Reservation{}, err
	}
	first := index.Numbers{Generation: reservation.Generation, PieceNumber: reservation.FirstPieceNumber}
	if !p.waitForClock(ctx, clock, first, pieceCount) {
		p.addWarning("the origin's clock is behind the numbers in use, which belong to %s, so a restore of the origin "+
			"together with the trackers could reuse them; correct the clock or, if it is right, "+
			"run 'pkgswarm rotate-key --stolen'", clock.ComputeTime(first).UTC().Format(time.DateTime))
	}
	return reservation, ctx.Err()
}

// computeLastLostNumbers returns a bound on the numbers of the heads that the voters may have lost. The clock had
// passed those numbers before the voters started again, and so before the last synchronization.
func (p *publication) computeLastLostNumbers(clock index.NumberClock) (index.Numbers, error) {
	// An earlier restore may have lost heads of a new epoch too.
	if !p.mayBeRestored && !p.startsEpoch() {
		return index.Numbers{}, nil
	}
	now := *p.statistics.synchronizationTime.Load()
	parent, hasParent := p.catalog.Head()
	if p.mayBeRestored && clock.HasExpired(now) || !p.startsEpoch() && parent.Time.Sub(now) > maxClockError {
		return index.Numbers{}, fmt.Errorf("the trackers have restarted together, and only a correct clock excludes "+
			"the numbers that they may have lost, but the origin's shows %s and generation %d is dated %s; "+
			"correct the clock or, if it is right, run 'pkgswarm rotate-key --stolen'",
			now.UTC().Format(time.DateTime), parent.Generation, parent.Time.UTC().Format(time.DateTime))
	}
	lastLost := clock.ComputeNumbers(now)
	if !p.startsEpoch() && (!hasParent && p.isNewSwarm || p.proposer.HasLegacyPeers()) {
		// A swarm starts at generation 1, and legacy peers would delete their retired files at a jump.
		lastLost.Generation = 0
	}
	return lastLost, nil
}

// waitForClock waits until clock has passed pieceCount numbers from first, or ctx ends.
// It returns false at once if first itself is more than maxClockError ahead.
func (p *publication) waitForClock(
	ctx context.Context, clock index.NumberClock, first index.Numbers, pieceCount uint64,
) bool {
	if time.Until(clock.ComputeTime(first)) > maxClockError {
		return false
	}
	first.PieceNumber += pieceCount
	if delay := time.Until(clock.ComputeTime(first)); delay > 0 {
		p.startStage("waiting " + delay.Round(time.Second).String() + " for the clock to pass the new numbers")
		notify.WaitForDelay(ctx, delay)
	}
	return true
}
