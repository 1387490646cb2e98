package headsource

import (
	"context"

	"pkgswarm/internal/concurrency/confirmation"
)

// Confirmation returns the shared query that precedes the delivery of a file, so that the peer knows every withdrawal.
func (s *Source) Confirmation() *confirmation.Shared { return s.confirmation }

// confirmWithdrawals is like [Source.Confirm], but a slow mirror does not delay the origin's answer.
func (s *Source) confirmWithdrawals(ctx context.Context) bool {
	result := s.queryState(ctx, true)
	s.areWithdrawalsCurrent.Store(result == confirmedByAuthority)
	return result != unconfirmed
}

// ConfirmWithdrawalsByAuthority waits for the shared query, and reports whether a tracker or the origin has answered
// it. A withdrawal does not change the head, so a mirror or a replica that has the head may lack it.
func (s *Source) ConfirmWithdrawalsByAuthority(ctx context.Context) bool {
	return s.confirmation.StartQuery().Wait(ctx) && s.areWithdrawalsCurrent.Load()
}

// ConfirmByAuthority reports whether a tracker or the origin answers a request that was sent during the call, with
// the peer's head. A mirror or a replica may lag.
func (s *Source) ConfirmByAuthority(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmation.Timeout)
	defer cancel()
	return s.queryState(ctx, true) == confirmedByAuthority
}
