package origin

import (
	"context"
	"fmt"
	"time"

	"pkgswarm/internal/format/index"
)

// previousStateTimeout limits one search for the previous key's roster, which a thief's trackers could prolong.
const previousStateTimeout = 4 * publicStateTimeout

// inheritPreviousState adds the withdrawals that the previous key signed, and the rotation missed, to the
// roster of a new key, and signs the previous head again. It must precede the release of the new key's
// state, which replaces all earlier ones.
func (o *origin) inheritPreviousState(ctx context.Context) error {
	state := o.states.State()
	// A key has a head from its first recovery on.
	if state.Head != nil || state.Certificate.Serial == initialCertificateSerial || o.DiscardMissedWithdrawals {
		return nil
	}
	previous, err := o.fetchPreviousState(ctx)
	if err != nil || previous == nil {
		return err
	}
	roster := state.Roster.Clone()
	for _, contentHash := range previous.Roster.Withdrawn {
		roster.SetWithdrawal(contentHash, previous.Roster.WithdrawalReasons[contentHash])
	}
	roster.RecordChanges(state.Roster.Roster, time.Now())
	if err := roster.Validate(); err != nil {
		return fmt.Errorf("keep the withdrawals of the previous signing key: %w; use --discard-missed-withdrawals", err)
	}
	if missed := roster.Withdrawn[len(state.Roster.Withdrawn):]; len(missed) > 0 {
		o.Logger.Warn("keeping withdrawals that the key rotation missed; if a thief signed them, "+
			"repeat the rotation from the backup and start with --discard-missed-withdrawals", "sha256", missed)
	}
	roster.Sequence = computeRosterSequence(roster.Sequence, false, time.Now())
	// A mirror may have a head that restored trackers have lost. After a theft, it may be the thief's.
	var head *index.Head
	if previous.Head != nil && previous.Certificate.Epoch == state.Certificate.Epoch {
		head = &previous.Head.Head
	}
	signed, err := o.swarm.SignState(o.key, state.Certificate, roster, head)
	if err != nil {
		return err
	}
	return o.states.Merge(signed)
}

// fetchPreviousState waits for a tracker majority and returns the newest state of an earlier
// key. The result is nil if the swarm already has the certificate of this key or a later one.
func (o *origin) fetchPreviousState(ctx context.Context) (_ *index.SignedState, err error) {
	// o.states ignores everything under an earlier certificate.
	previous := *o.stateDirectory
	swarm := *o.swarm
	swarm.Roster = o.states.Roster()
	previous.states = index.NewStateHolder(&swarm)
	const warning = "waiting for a tracker majority, which has the withdrawals of the previous signing key; " +
		"--discard-missed-withdrawals skips this"
	err = o.waitForServers(ctx, warning, func() bool {
		ctx, cancel := context.WithTimeout(ctx, previousStateTimeout)
		defer cancel()
		_, isConfirmed := previous.fetchPublicState(ctx, o.Logger)
		// Trackers that have this key's certificate confirm nothing until the origin has signed their head again.
		return isConfirmed ||
			previous.states.StateVersion().CertificateSerial >= o.states.StateVersion().CertificateSerial
	})
	if state := previous.states.State(); state.Version().CertificateSerial < o.states.StateVersion().CertificateSerial {
		return state, err
	}
	return nil, err
}
