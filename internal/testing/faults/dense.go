package faults

import (
	"math/rand/v2"
	"time"
)

// A dense schedule has one long round, so the swarm gets no time to recover between
// faults. Server faults are as likely as peer faults, and many publishes fail.
const (
	meanDenseFaultGap     = time.Second
	maxDenseFaultDuration = 8 * time.Second
	densePublishInterval  = 1500 * time.Millisecond
	denseVariantWeight    = 1.0 / 3
)

// GenerateDenseSchedule returns the dense schedule of seed, which has as many faults as roundCount rounds.
func GenerateDenseSchedule(seed uint64, peerCount, roundCount int) Schedule {
	schedule := Schedule{Seed: seed, PeerCount: peerCount, IsDense: true}
	faultCount := roundCount * faultsPerRound
	schedule.drawRounds(1, faultCount, faultKind.computeDenseWeight, func(random *rand.Rand, kind faultKind) Fault {
		return Fault{
			kind, schedule.drawTargets(random, kind), drawDuration(random, time.Duration(faultCount)*meanDenseFaultGap),
			kind.minDuration + drawDuration(random, maxDenseFaultDuration), random.Uint64(),
		}
	})
	return schedule
}

func (k faultKind) computeDenseWeight() float64 {
	if k.isVariant {
		return denseVariantWeight
	}
	return 1
}
