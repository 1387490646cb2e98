package origin

import (
	"context"
	"fmt"
	"os"

	"pkgswarm/internal/format/index"
)

// previousStateTimeout limits one search for the previous key's roster, which a thief's trackers could prolong.
const previousStateTimeout = 4 * publicStateTimeout

// inheritWithdrawals adds the withdrawals that the previous key signed, and the rotation missed,
// to the roster of a new key. It must precede the release of that roster, which replaces all earlier ones.
func (o *origin) inheritWithdrawals(ctx context.Context) error {
	state := o.states.State()
	// A key has a head from its first recovery on.
	if state.Head != nil || state.Certificate.Serial == initialCertificateSerial || o.DiscardMissedWithdrawals {
		return nil
	}
	previous, err := o.fetchPreviousRoster(ctx)
	if err != nil {
		return err
	}
	roster, err := applyRosterChange(state.Roster.Roster, RosterChange{}, previous.Withdrawn)
	if err != nil {
		return fmt.Errorf("keep the withdrawals of the previous signing key: %w; use --discard-missed-withdrawals", err)
	}
	missed := roster.Withdrawn[len(state.Roster.Withdrawn):]
	if len(missed) == 0 {
		return nil
	}
	o.Logger.Warn("keeping withdrawals that the key rotation missed; if a thief signed them, repeat the rotation from the backup and start with --discard-missed-withdrawals", "sha256", missed)
	roster.Sequence++
	signed, err := o.swarm.SignState(o.key, state.Certificate, roster, nil)
	if err != nil {
		return err
	}
	return o.states.Merge(signed)
}

// fetchPreviousRoster waits for a tracker's answer and returns the newest roster of an earlier
// key. The result is empty if the swarm already has the certificate of this key or a later one.
func (o *origin) fetchPreviousRoster(ctx context.Context) (roster index.Roster, err error) {
	// o.states ignores everything under an earlier certificate.
	swarm, previous, path := *o.swarm, *o.stateDirectory, o.joinPath(previousStateFileName)
	swarm.Roster = o.states.Roster()
	if previous.states, err = index.OpenStateHolder(&swarm, path); err != nil {
		return roster, err
	}
	defer os.Remove(path)
	err = o.waitForServers(ctx, "waiting for a tracker that has the withdrawals of the previous signing key; --discard-missed-withdrawals skips this", func() bool {
		ctx, cancel := context.WithTimeout(ctx, previousStateTimeout)
		defer cancel()
		_, hasTrackerAnswer := previous.fetchPublicState(ctx, o.Logger)
		return hasTrackerAnswer
	})
	if state := previous.states.State(); state != nil && state.Certificate.Serial < o.states.StateVersion().CertificateSerial {
		roster = state.Roster.Roster
	}
	return roster, err
}
