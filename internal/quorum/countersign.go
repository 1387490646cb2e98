package quorum

import (
	"context"

	"pkgswarm/internal/format/index"
)

// countersignWithdrawals returns the voter's signature of digest, or nil. It signs only after its catch-up, in which
// it learns of revocations, and only for the certified key.
func (v *Voter) countersignWithdrawals(digest []byte, clientKey index.PublicKey, isCatchingUp bool) []byte {
	state := v.State()
	if len(digest) != len(index.Hash{}) || isCatchingUp || state == nil || state.Certificate.SigningKey != clientKey {
		return nil
	}
	signature := v.config.Swarm.CountersignWithdrawals(v.config.Key, state.Certificate.Serial, index.Hash(digest))
	return signature[:]
}

// CountersignRoster asks the voters to countersign the withdrawals of roster, and stores their signatures in it.
// It returns false, and changes nothing, if no majority signs or roster has no space for the signatures.
func (p *Proposer) CountersignRoster(ctx context.Context, roster *index.Roster) bool {
	state, digest := p.State(), roster.ComputeWithdrawalDigest()
	exchange, err := p.collectAnswers(ctx, state.Roster.Roster, digest[:])
	return err == nil &&
		p.config.Swarm.AddCountersignatures(roster, state.Certificate.Serial, exchange.countersignatures)
}
