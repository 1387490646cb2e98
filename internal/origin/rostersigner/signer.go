// Package rostersigner orders, limits and signs the rosters of an origin. docs/internals/consensus.md has the rules.
package rostersigner

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pkgswarm/internal/format/index"
)

const (
	// A roster's sequence is its term times sequencesPerTerm, plus the Unix time in units of sequenceTimeUnit.
	sequencesPerTerm = 1_000_000_000_000
	sequenceTimeUnit = 10 * time.Millisecond
	// maxSequenceStep bounds the random step that replaces a clock which is behind.
	maxSequenceStep = 1000
)

// Signer signs the rosters of one process of the origin. It is safe for concurrent use.
type Signer struct {
	Swarm *index.Swarm
	Key   ed25519.PrivateKey
	// StartTime is the start of the process.
	StartTime time.Time
	// Countersign adds the countersignatures of a majority of the voters to a roster, and reports whether it did.
	Countersign func(context.Context, *index.Roster) bool
}

// SignRoster returns a state without a head that has roster with its next sequence. isConfirmed states that roster
// is derived from the newest one of a tracker majority. Only then are the voters asked to countersign it.
func (s Signer) SignRoster(
	ctx context.Context, certificate *index.SignedCertificate, roster index.Roster, isConfirmed bool,
) (*index.SignedState, error) {
	roster.Sequence = ComputeSequence(roster.Sequence, isConfirmed, time.Now())
	roster.JoinAncestrySince(s.StartTime)
	if isConfirmed && len(roster.Withdrawn) > 0 {
		s.Countersign(ctx, &roster)
	}
	return s.Swarm.SignState(s.Key, certificate, roster, nil)
}

// ComputeSequence returns a sequence above current that no restored or second origin repeats.
// Only a roster that a majority confirmed as the newest starts a term. An edit of any other roster
// therefore ranks below every confirmed change that the origin has missed.
func ComputeSequence(current uint64, isConfirmed bool, now time.Time) uint64 {
	term := current / sequencesPerTerm
	if isConfirmed {
		term++
	}
	clock := uint64(max(now.UnixMilli(), 0)/sequenceTimeUnit.Milliseconds()) % sequencesPerTerm
	if sequence := term*sequencesPerTerm + clock; sequence > current {
		return sequence
	}
	return current + 1 + rand.Uint64N(maxSequenceStep)
}

// DropExcessReasons removes the reasons of the earliest withdrawals until a merged roster is no longer full.
func DropExcessReasons(roster *index.Roster) {
	const batchSize = 32
	for batch := range slices.Chunk(roster.Withdrawn, batchSize) {
		if !errors.Is(roster.Validate(), index.ErrRosterFull) {
			return
		}
		for _, contentHash := range batch {
			delete(roster.WithdrawalReasons, contentHash)
		}
	}
}

// ValidateRoster accepts more than [index.MaxWithdrawnCount] withdrawals only up to previousCount, which a merge left.
func ValidateRoster(roster index.Roster, previousCount int) error {
	err := roster.Validate()
	if count := len(roster.Withdrawn); count > max(index.MaxWithdrawnCount, previousCount) {
		err = fmt.Errorf("%w: %d withdrawals exceed the limit %d", index.ErrRosterFull, count, index.MaxWithdrawnCount)
	}
	if errors.Is(err, index.ErrRosterFull) {
		return fmt.Errorf("%w; end old withdrawals with 'pkgswarm withdraw --expire'", err)
	}
	return err
}
