package index

import (
	"fmt"
	"math"
	"time"
)

const (
	generationsPerEpoch  = 100_000_000
	pieceNumbersPerEpoch = 1_000_000_000_000
	maxEpoch             = math.MaxInt64/pieceNumbersPerEpoch - 1
	// maxClockEpoch is reached in 2047. The numbers of the next 1,006 epochs are below 2^53, and so exact in JSON.
	maxClockEpoch = 8000
)

// Epoch is a range of generations and piece numbers. A signing key may sign heads
// only up to its certificate's epoch. After the theft of a key the swarm continues
// in a later epoch, and so above everything that the thief could have signed.
type Epoch uint64

// ComputeEpoch returns the epoch that contains generation.
func ComputeEpoch(generation uint64) Epoch { return Epoch(generation / generationsPerEpoch) }

// ComputeClockEpoch returns the number of days from 2026 to now, up to maxClockEpoch.
func ComputeClockEpoch(now time.Time) Epoch {
	const secondsPerDay = 24 * 60 * 60
	dayCount := (now.Unix() - time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC).Unix()) / secondsPerDay
	return Epoch(min(max(dayCount, 0), maxClockEpoch))
}

// ComputeNext returns the epoch after e, or that of the clock if it is higher. The clock keeps a rotation from
// continuing below one that it has missed.
func (e Epoch) ComputeNext(now time.Time) Epoch { return max(e+1, ComputeClockEpoch(now)) }

// FirstGeneration returns the epoch's lowest generation.
func (e Epoch) FirstGeneration() uint64 { return max(1, uint64(e)*generationsPerEpoch) }

// FirstPieceNumber returns the epoch's lowest piece number.
func (e Epoch) FirstPieceNumber() uint64 { return uint64(e)*pieceNumbersPerEpoch + 1 }

// checkHead returns an error if head reaches beyond the epoch.
func (e Epoch) checkHead(head Head) error {
	if ComputeEpoch(head.Generation) > e || head.NextPieceNumber > (e+1).FirstPieceNumber() {
		return fmt.Errorf("%w: generation %d with next piece number %d is beyond epoch %d of its signing key",
			ErrMalformed, head.Generation, head.NextPieceNumber, e)
	}
	return nil
}
