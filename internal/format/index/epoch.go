package index

import (
	"fmt"
	"math"
)

const (
	generationsPerEpoch  = 100_000_000
	pieceNumbersPerEpoch = 1_000_000_000_000
	maxEpoch             = math.MaxInt64/pieceNumbersPerEpoch - 1
)

// Epoch is a range of generations and piece numbers. A signing key may sign heads
// only up to its certificate's epoch. After the theft of a key the swarm continues
// in the next epoch, and so above everything that the thief could have signed.
type Epoch uint64

// ComputeEpoch returns the epoch that contains generation.
func ComputeEpoch(generation uint64) Epoch { return Epoch(generation / generationsPerEpoch) }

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
