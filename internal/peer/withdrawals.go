package peer

import (
	"bytes"
	"maps"
	"slices"

	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
)

// A withdrawal expires once the origin no longer retains the file. A held generation may still list it, and a stale
// mirror may still have it, so a peer on hold keeps such a withdrawal until the hold ends.

// findWithdrawal reports whether this peer refuses contentHash, and the publisher's reason. It does not use the disk.
func (p *peer) findWithdrawal(contentHash index.Hash) (reason string, isWithdrawn bool) {
	roster := p.states.Roster()
	if roster.IsWithdrawn(contentHash) {
		return roster.WithdrawalReasons[contentHash], true
	}
	if last := p.lastWithdrawals.Load(); last != nil {
		reason, isWithdrawn = (*last)[contentHash]
	}
	return reason, isWithdrawn && p.keepsWithdrawal(roster, contentHash)
}

// keepsWithdrawal reports whether an earlier withdrawal of contentHash, which roster lacks, still applies.
func (p *peer) keepsWithdrawal(roster index.Roster, contentHash index.Hash) bool {
	return p.isOnHold() && (p.states.State() == nil || roster.MayHaveExpired(contentHash))
}

// readExpiry returns zero on hold, because no source may have the index of the held generation.
func (p *peer) readExpiry() index.Expiry {
	if p.isOnHold() {
		return index.Expiry{}
	}
	return p.states.Roster().LastExpiry()
}

// listWithdrawals maps each hash that this peer refuses under roster to the publisher's reason.
func (p *peer) listWithdrawals(roster index.Roster) map[index.Hash]string {
	withdrawals := map[index.Hash]string{}
	if last := p.lastWithdrawals.Load(); last != nil {
		maps.Copy(withdrawals, *last)
	} else {
		for encodedHash, reason := range aptprotocol.ReadOverrides(p.config.StateDirectory).Withdrawals {
			if contentHash, err := index.ParseHash(encodedHash); err == nil {
				withdrawals[contentHash] = reason
			}
		}
	}
	maps.DeleteFunc(withdrawals, func(contentHash index.Hash, _ string) bool {
		return !p.keepsWithdrawal(roster, contentHash)
	})
	for _, contentHash := range roster.Withdrawn {
		withdrawals[contentHash] = roster.WithdrawalReasons[contentHash]
	}
	return withdrawals
}

// updateWithdrawals records the result of listWithdrawals, and returns its sorted hashes. The caller holds
// p.policy.mutex.
func (p *peer) updateWithdrawals(roster index.Roster) []index.Hash {
	withdrawals := p.listWithdrawals(roster)
	p.lastWithdrawals.Store(&withdrawals)
	return slices.SortedFunc(maps.Keys(withdrawals), func(left, right index.Hash) int {
		return bytes.Compare(left[:], right[:])
	})
}
