package quorum

import (
	"context"
	"sync/atomic"
	"time"
)

// maxClockStep is the largest step of the wall clock that keeps a continuity.
const maxClockStep = 2 * time.Second

// continuity records that a voter has lost no vote. A disk cannot show that, because it may be a backup.
type continuity struct {
	confirmationTime atomic.Pointer[time.Time]
}

func (c *continuity) confirmContinuity() { c.confirmationTime.Store(new(time.Now())) }

// isContinuous is false again after a step of the wall clock, which follows the restore of a memory snapshot.
func (c *continuity) isContinuous() bool {
	startTime, now := c.confirmationTime.Load(), time.Now()
	return startTime != nil && (now.Round(0).Sub(startTime.Round(0))-now.Sub(*startTime)).Abs() <= maxClockStep
}

// hasContinuousMajority reports whether a majority of the voters is known to have lost no vote.
func (p *Proposer) hasContinuousMajority(ctx context.Context) bool {
	exchange, err := p.collectAnswers(ctx, p.states.Roster())
	return err == nil && exchange.continuousCount >= computeMajority(len(p.states.Roster().Voters()))
}
