package index

import (
	"math"
	"time"
)

const (
	// A NumberClock passes numberClockShare of an epoch's numbers within numberClockLifetime.
	// The rest stays available, whatever time a wrong clock shows.
	numberClockShare    = 0.9
	numberClockLifetime = 50 * 365 * 24 * time.Hour

	// The roster sequence of a swarm file is the time of its creation, in units of creationTimeUnit.
	creationTimeUnit    = 10 * time.Millisecond
	minCreationSequence = 1_000_000_000
	maxCreationSequence = 1_000_000_000_000
	// defaultCreationTime is 2027-01-01 as a Unix time. It applies to the sequence 1 of earlier releases.
	defaultCreationTime = 1_798_761_600
)

// Numbers is a generation and a piece number.
type Numbers struct {
	Generation, PieceNumber uint64
}

// NumberClock maps a time to the numbers of an epoch that may have been signed until then. An origin signs no
// number before its time, so one that has lost all record of its signatures can continue above them.
//
// The numbers grow with the square root of the swarm's age, because its first publish is its largest.
type NumberClock struct {
	epoch        Epoch
	creationTime time.Time
}

// ComputeCreationSequence returns the roster sequence of a swarm file that is created at creationTime.
func ComputeCreationSequence(creationTime time.Time) uint64 {
	return uint64(max(creationTime.UnixMilli()/creationTimeUnit.Milliseconds(), 1)) % maxCreationSequence
}

// CreationTime returns the time that the swarm file's roster sequence encodes, or a fixed one if it encodes none.
func (s *Swarm) CreationTime() time.Time {
	if s.Roster.Sequence < minCreationSequence || s.Roster.Sequence >= maxCreationSequence {
		return time.Unix(defaultCreationTime, 0)
	}
	return time.UnixMilli(int64(s.Roster.Sequence) * creationTimeUnit.Milliseconds())
}

// NewNumberClock returns the swarm's clock for epoch.
func (s *Swarm) NewNumberClock(epoch Epoch) NumberClock { return NumberClock{epoch, s.CreationTime()} }

// HasExpired reports whether now is after the clock's lifetime.
func (c NumberClock) HasExpired(now time.Time) bool {
	return now.Sub(c.creationTime) > numberClockLifetime
}

// ComputeNumbers returns the numbers of now. A time outside the clock's lifetime gives the epoch's first ones.
func (c NumberClock) ComputeNumbers(now time.Time) Numbers {
	numbers := Numbers{c.epoch.FirstGeneration(), c.epoch.FirstPieceNumber()}
	if age := now.Sub(c.creationTime); age > 0 && !c.HasExpired(now) {
		share := numberClockShare * math.Sqrt(age.Seconds()/numberClockLifetime.Seconds())
		numbers.Generation += uint64(share * generationsPerEpoch)
		numbers.PieceNumber += uint64(share * pieceNumbersPerEpoch)
	}
	return numbers
}

// ComputeTime returns the time from which ComputeNumbers returns at least numbers.
func (c NumberClock) ComputeTime(numbers Numbers) time.Time {
	computeShare := func(number, first uint64, count float64) float64 {
		return min(float64(max(number, first)-first)/count, 1) / numberClockShare
	}
	share := max(computeShare(numbers.Generation, c.epoch.FirstGeneration(), generationsPerEpoch),
		computeShare(numbers.PieceNumber, c.epoch.FirstPieceNumber(), pieceNumbersPerEpoch))
	// The millisecond covers rounding errors.
	return c.creationTime.Add(time.Duration(share*share*float64(numberClockLifetime)) + time.Millisecond)
}
