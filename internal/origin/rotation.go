package origin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/quorum"
)

// The state of a new key replaces all earlier ones on every node that sees it. The origin therefore releases it only
// after it has taken the previous key's head and missed roster changes from a tracker majority, the trackers' peers,
// the mirrors and the archive.

var errRotationPending = errors.New("the new signing key is not in use until a majority of the voting trackers has " +
	"sent the roster of the previous key; start them, or start the origin with --discard-missed-withdrawals")

// isUnreleased reports whether state may come from a rotation that no origin has completed.
func isUnreleased(state *index.SignedState) bool {
	return state != nil && state.Head == nil && state.Certificate.Serial != initialCertificateSerial
}

// waitForCertificate returns once the state names the origin's key, or a tracker majority has another one.
func (o *origin) waitForCertificate(ctx context.Context) error {
	for isFirstAttempt := true; o.checkSigningKey() != nil; isFirstAttempt = false {
		// The key may be newer than a restored state file.
		public := o.fetchPublicState(ctx, o.Logger)
		if err := o.states.Merge(public.states.State()); err != nil {
			return err
		}
		if err := o.checkSigningKey(); err == nil || public.isConfirmed() && o.states.State() != nil {
			return err
		}
		if isFirstAttempt {
			o.Logger.Warn("waiting for a tracker or mirror that has the certificate of the signing key")
		}
		if !notify.WaitForDelay(ctx, synchronizationRetryDelay) {
			return ctx.Err()
		}
	}
	return nil
}

// attemptRelease completes a pending rotation if it can, applies the state, and closes o.stateReleased.
// It returns errRotationPending if the caller must try again.
func (o *origin) attemptRelease(ctx context.Context) error {
	if isUnreleased(o.states.State()) {
		if err := o.inheritPreviousState(ctx); err != nil {
			return err
		}
	}
	if err := o.adoptCatalogHead(); err != nil {
		return err
	}
	for _, fileName := range []string{missedChangesFileName, previousPathKeyFileName} {
		if err := os.Remove(o.joinPath(fileName)); err != nil && !errors.Is(err, os.ErrNotExist) {
			o.Logger.Warn("cannot remove an obsolete file", "error", err)
		}
	}
	close(o.stateReleased)
	return nil
}

// runReleaseAttempts calls attemptRelease until the state is released or ctx ends.
func (o *origin) runReleaseAttempts(ctx context.Context) error {
	if !o.isStateReleased() {
		o.Logger.Warn("serving files only", "reason", errRotationPending)
	}
	for !o.isStateReleased() && notify.WaitForDelay(ctx, synchronizationRetryDelay) {
		if err := o.attemptRelease(ctx); err != nil && !errors.Is(err, errRotationPending) {
			return err
		}
	}
	return nil
}

func (o *origin) isStateReleased() bool {
	select {
	case <-o.stateReleased:
		return true
	default:
		return false
	}
}

// waitForRelease waits as long for a pending rotation as a publish does for a majority.
func (o *origin) waitForRelease(ctx context.Context) error {
	select {
	case <-o.stateReleased:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(quorum.DefaultMajorityTimeout):
		return errRotationPending
	}
}

// requireRelease returns handler, preceded by waitForRelease.
func requireRelease[Request, Response any](
	o *origin, handler func(context.Context, Request, control.ProgressFunc) (Response, error),
) func(context.Context, Request, control.ProgressFunc) (Response, error) {
	return func(ctx context.Context, request Request, reportProgress control.ProgressFunc) (Response, error) {
		if err := o.waitForRelease(ctx); err != nil {
			return *new(Response), err
		}
		return handler(ctx, request, reportProgress)
	}
}

// inheritPreviousState signs the new key's roster again, with the previous key's head and the changes that the
// rotation missed.
func (o *origin) inheritPreviousState(ctx context.Context) error {
	state := o.states.State()
	public := o.fetchPublicState(ctx, o.Logger)
	// inheritArchivedWithdrawals covers an archive that answers later.
	archived, _ := o.readArchiveState(ctx, stateExchangeTimeout)
	// A conflicting head must not block the rotation that ends the conflict.
	_ = public.states.Merge(archived)
	previous := public.states.State()
	switch serial := previous.Version().CertificateSerial; {
	case ctx.Err() != nil:
		return errRotationPending
	case serial < state.Certificate.Serial:
	case previous.Certificate.SigningKey == state.Certificate.SigningKey:
		// The state is already released.
		return o.states.Merge(previous)
	default:
		return o.refuseRotation(missedChanges{Serial: serial, Epoch: previous.Certificate.Epoch},
			fmt.Sprintf("it is revoked by certificate %d of another key", serial))
	}
	if err := o.checkRotation(state, public); err != nil {
		return err
	}
	roster := o.inheritRoster(state, public.states)
	// The voters of a stolen key's roster may be the thief's, who could block the recovery by stopping them.
	hasMajority := public.isConfirmed() || !isPreviousKeyTrusted(state, previous) && public.hasMajority(roster)
	if (!hasMajority || !public.hasPeerStates) && !o.DiscardMissedWithdrawals {
		if err := o.store.Withdraw(roster.Withdrawn); err != nil {
			o.Logger.Error("cannot delete withdrawn files", "error", err)
		}
		return errRotationPending
	}
	if err := roster.Validate(); err != nil {
		return fmt.Errorf("keep the roster changes of the previous signing key: %w; use --discard-missed-withdrawals",
			err)
	}
	o.logMissedWithdrawals(slices.DeleteFunc(slices.Clone(roster.Withdrawn), state.Roster.IsWithdrawn))
	if hasMajority && !public.isConfirmed() {
		o.Logger.Warn("no majority of the voters in the stolen key's roster answers; if they are yours, "+
			"repeat the withdrawals that only they have", "voters", listAddresses(public.states.Roster().Voters()))
	}
	previousEpoch := index.ComputeEpoch(o.catalog.Generation())
	if previous != nil {
		previousEpoch = previous.Certificate.Epoch
	}
	if err := o.saveTrustedEpochs(state, previousEpoch); err != nil {
		return err
	}
	roster.Rotation = index.Rotation{}
	roster.Sequence = computeRosterSequence(state.Roster.Sequence, false, time.Now())
	var head *index.Head
	// Without a majority, peers could take an outdated head for the newest.
	if hasMajority {
		head = selectInheritedHead(state, roster, public)
	}
	signed, err := o.swarm.SignState(o.key, state.Certificate, roster, head)
	if err != nil {
		return err
	}
	return o.states.Merge(signed)
}

// checkRotation refuses a certificate that would lower or repeat the epoch, and a roster of replaced voters.
func (o *origin) checkRotation(state *index.SignedState, public *publicState) error {
	previous := public.states.State()
	if previous == nil {
		return nil
	}
	missed := missedChanges{Serial: previous.Certificate.Serial, Epoch: previous.Certificate.Epoch}
	if missed.Epoch > state.Certificate.Epoch ||
		missed.Epoch == state.Certificate.Epoch && state.Roster.Rotation.StartsEpoch {
		return o.refuseRotation(missed, fmt.Sprintf("the previous key has epoch %d, and the new one has epoch %d",
			missed.Epoch, state.Certificate.Epoch))
	}
	if isPreviousKeyTrusted(state, previous) && !o.DiscardMissedWithdrawals ||
		!public.isConfirmed() || public.hasMajority(state.Roster.Roster) {
		return nil
	}
	missed.Voters = public.states.Roster().Voters()
	return o.refuseRotation(missed, fmt.Sprintf("no majority of its voters answers, and the previous key has "+
		"replaced them with %q. If a thief did that, start your own voters and then the origin",
		listAddresses(missed.Voters)))
}

func listAddresses(trackers []index.Tracker) (addresses []string) {
	for _, tracker := range trackers {
		addresses = append(addresses, tracker.Address)
	}
	return addresses
}

// isPreviousKeyTrusted reports whether every change of previous, which may be nil, applies to the unreleased state.
func isPreviousKeyTrusted(state, previous *index.SignedState) bool {
	if state.Roster.Rotation != (index.Rotation{}) {
		return state.Roster.Rotation.TrustsPreviousKey
	}
	// Earlier releases set no flags, and keep the epoch unless the key is stolen.
	return previous == nil || previous.Certificate.Epoch == state.Certificate.Epoch
}

// inheritRoster returns the roster of state with the changes of the previous key.
// Those of a stolen key can only add withdrawals.
func (o *origin) inheritRoster(state *index.SignedState, previous *index.StateHolder) index.Roster {
	own := state.Roster.Roster
	roster := own.Clone()
	if previous.State() == nil {
		return roster
	}
	missed := slices.DeleteFunc(slices.Clone(previous.Roster().Withdrawn), own.IsWithdrawn)
	switch {
	case o.DiscardMissedWithdrawals:
		// The change times keep inheritArchivedWithdrawals from restoring them after a restart.
		var discarded []index.Setting
		for _, contentHash := range missed {
			discarded = append(discarded, index.NewWithdrawalSetting(contentHash))
		}
		roster.RecordChanges(own, time.Now(), discarded...)
	case isPreviousKeyTrusted(state, previous.State()):
		roster = own.InheritChanges(previous.Roster())
	default:
		roster = addWithdrawals(own, missed, previous.Roster())
	}
	dropExcessReasons(&roster)
	return roster
}

// addWithdrawals returns a copy of base that withdraws hashes from now on, with the reasons of source.
func addWithdrawals(base index.Roster, hashes []index.Hash, source index.Roster) index.Roster {
	roster := base.Clone()
	for _, contentHash := range hashes {
		roster.SetWithdrawal(contentHash, source.WithdrawalReasons[contentHash])
	}
	roster.RecordChanges(base, time.Now())
	return roster
}

func (o *origin) logMissedWithdrawals(hashes []index.Hash) {
	if len(hashes) > 0 {
		o.Logger.Warn("keeping withdrawals that the key rotation missed; if a thief signed them, "+
			"end them with 'pkgswarm withdraw --undo'", "sha256", hashes)
	}
}

// inheritArchivedWithdrawals takes the withdrawals of an earlier key from the archive, whose directory a restored
// origin may learn only after the release. No other source is read that late, because a revoked key can still sign.
func (o *origin) inheritArchivedWithdrawals(archived *index.SignedState) error {
	certificate, own := o.states.State().Certificate, o.states.Roster()
	if archived.Certificate.Serial >= certificate.Serial || o.DiscardMissedWithdrawals {
		return nil
	}
	missed := own.ListMissedWithdrawals(archived.Roster.Roster, time.Unix(int64(certificate.Serial), 0))
	if len(missed) == 0 {
		return nil
	}
	roster := addWithdrawals(own, missed, archived.Roster.Roster)
	dropExcessReasons(&roster)
	// With its sequence unchanged, the roster applies as an unmerged one, which runRosterLoop releases.
	signed, err := o.swarm.SignState(o.key, certificate, roster, nil)
	if err != nil {
		return err
	}
	o.logMissedWithdrawals(missed)
	return o.adoptState(signed)
}

// selectInheritedHead returns the head that the first release of state has, or nil.
func selectInheritedHead(state *index.SignedState, roster index.Roster, public *publicState) *index.Head {
	previous := public.states.State()
	if previous == nil {
		return nil
	}
	// A mirror may have a head that restored trackers have lost. After a theft, it may be one without an index.
	head := previous.Head
	if previous.Certificate.Epoch != state.Certificate.Epoch {
		head = public.findAcceptedHead(roster)
	}
	if head == nil {
		return nil
	}
	return &head.Head
}
