package origin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/rotation"
	"pkgswarm/internal/quorum"
)

// waitForCertificate returns once the state names the origin's key, or a tracker majority has another one.
func (o *origin) waitForCertificate(ctx context.Context) error {
	for isFirstAttempt := true; o.checkSigningKey() != nil; isFirstAttempt = false {
		// The key may be newer than a restored state file.
		public := o.fetchPublicState(ctx, o.Logger)
		if err := o.states.Merge(public.States.State()); err != nil {
			return err
		}
		if err := o.checkSigningKey(); err == nil || public.IsConfirmed() && o.states.State() != nil {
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
// It returns rotation.ErrPending if the caller must try again.
func (o *origin) attemptRelease(ctx context.Context) error {
	if rotation.IsUnreleased(o.states.State()) {
		if err := o.inheritPreviousState(ctx); err != nil {
			return err
		}
	}
	if err := o.adoptCatalogHead(); err != nil {
		return err
	}
	for _, fileName := range []string{rotationConflictFileName, previousPathKeyFileName} {
		if err := os.Remove(o.joinPath(fileName)); err != nil && !errors.Is(err, os.ErrNotExist) {
			o.Logger.Warn("cannot remove an obsolete file", "error", err)
		}
	}
	if o.readState(ownStateFileName) == nil {
		o.saveOwnState(o.states.State())
	}
	close(o.stateReleased)
	return nil
}

// runReleaseAttempts calls attemptRelease until the state is released or ctx ends.
func (o *origin) runReleaseAttempts(ctx context.Context) error {
	for !o.isStateReleased() && notify.WaitForDelay(ctx, synchronizationRetryDelay) {
		if err := o.attemptRelease(ctx); err != nil && !errors.Is(err, rotation.ErrPending) {
			return err
		}
	}
	return nil
}

// recordPendingCause logs cause unless it is unchanged.
func (o *origin) recordPendingCause(cause error) {
	if previous := o.pendingCause.Swap(&cause); previous == nil || (*previous).Error() != cause.Error() {
		o.Logger.Warn("serving files only", "reason", cause)
	}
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
		if cause := o.pendingCause.Load(); cause != nil {
			return *cause
		}
		return rotation.ErrPending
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
	archived, _ := o.archive.ReadState(ctx, stateExchangeTimeout)
	// A conflicting head must not block the rotation that ends the conflict.
	_ = public.States.Merge(archived)
	previous := public.States.State()
	if ctx.Err() != nil {
		return rotation.ErrPending
	} else if previous != nil && previous.Certificate.SigningKey == state.Certificate.SigningKey {
		// The state is already released.
		return o.states.Merge(previous)
	}
	state = rotation.ResolveFlags(state, previous)
	discards := rotation.Discards{Withdrawals: o.DiscardMissedWithdrawals, Generations: o.DiscardMissedGenerations}
	completion, err := rotation.Complete(state, public, discards, time.Now())
	if conflict, isConflict := errors.AsType[*rotation.Conflict](err); isConflict {
		path := o.joinPath(rotationConflictFileName)
		return errors.Join(fmt.Errorf("%w. To continue with the swarm's values, which are now in %s, repeat the same "+
			"'pkgswarm rotate-key' command", conflict, path), conflict.Save(path))
	} else if errors.Is(err, rotation.ErrPending) {
		o.recordPendingCause(err)
		if err := o.store.Withdraw(completion.Roster.Withdrawn); err != nil {
			o.Logger.Error("cannot delete withdrawn files", "error", err)
		}
	}
	if err != nil {
		return err
	}
	o.pendingCause.Store(nil)
	if err := o.inheritLaterHead(ctx, &completion); err != nil {
		return err
	}
	o.logCompletion(completion)
	previousEpoch := index.ComputeEpoch(o.catalog.Generation())
	if previous != nil {
		previousEpoch = previous.Certificate.Epoch
	}
	if err := o.saveTrustedEpochs(state, previousEpoch); err != nil {
		return err
	}
	if head := completion.Head; head != nil && index.ComputeEpoch(head.Generation) < state.Certificate.Epoch {
		trusted, err := o.loadTrustedEpochs()
		if err != nil {
			return err
		}
		completion.Roster.Rotation.TrustsPreviousKey = trusted.containsEpochs(index.ComputeEpoch(head.Generation),
			state.Certificate.Epoch)
	}
	signed, err := o.swarm.SignState(o.key, state.Certificate, completion.Roster, completion.Head)
	if err != nil {
		return err
	}
	o.saveOwnState(signed)
	return o.states.Merge(signed)
}

// inheritLaterHead makes the LaterHead of completion its Head, if a server has that index.
func (o *origin) inheritLaterHead(ctx context.Context, completion *rotation.Completion) error {
	if completion.LaterHead == nil {
		return nil
	}
	if o.restorer == nil {
		// This attempt precedes the services, which must not wait for a download.
		return rotation.ErrPending
	}
	o.mirrors.SetServers(completion.Roster.Mirrors, listReplicaURLs(completion.Roster))
	switch err := o.fetchIndex(ctx, *completion.LaterHead); {
	case ctx.Err() != nil:
		return rotation.ErrPending
	case err != nil:
		o.Logger.Warn("the trackers have lost a generation whose index no server has; its retired files end",
			"generation", completion.LaterHead.Generation, "error", err)
	default:
		completion.Head = completion.LaterHead
	}
	return nil
}

// fetchIndex stores the objects of head, and returns nil if the catalog can load them. The catalog stays unchanged.
func (o *origin) fetchIndex(ctx context.Context, head index.Head) error {
	for _, object := range head.Objects() {
		if err := o.restorer.RestoreObjectFromServers(ctx, object); err != nil {
			return err
		}
	}
	if !o.catalog.NeedsCatchUp(head, nil) {
		return nil
	}
	incoming, err := o.catalog.CatchUp(ctx, head, nil, o.openObject)
	if err == nil {
		incoming.Abort()
	}
	return err
}

func (o *origin) logCompletion(completion rotation.Completion) {
	o.logMissedWithdrawals(completion.MissedWithdrawals)
	if len(completion.IgnoredChanges) > 0 {
		o.Logger.Warn("ignoring roster changes of the stolen key; repeat those that are yours",
			"changes", completion.IgnoredChanges)
	}
	if len(completion.UnansweredVoters) > 0 {
		o.Logger.Warn("no majority of the voters in the stolen key's roster answers; if they are yours, "+
			"repeat the withdrawals that only they have", "voters", completion.UnansweredVoters)
	}
}

func (o *origin) logMissedWithdrawals(hashes []index.Hash) {
	if len(hashes) > 0 {
		o.Logger.Warn("keeping withdrawals that the key rotation missed; if a thief signed them, "+
			"end them with 'pkgswarm withdraw --undo'", "sha256", hashes)
	}
}

// inheritArchivedWithdrawals takes the withdrawals of an earlier key from the archive, whose directory a restored
// origin may learn only after the release. Other sources then need countersignatures, because a revoked key can sign.
func (o *origin) inheritArchivedWithdrawals(archived *index.SignedState) error {
	certificate := o.states.State().Certificate
	roster, missed := rotation.InheritWithdrawals(o.states.Roster(), certificate.KeyCertificate, archived, time.Now())
	if len(missed) == 0 || o.DiscardMissedWithdrawals {
		return nil
	}
	// With its sequence unchanged, the roster applies as an unmerged one, which runRosterLoop releases.
	signed, err := o.swarm.SignState(o.key, certificate, roster, nil)
	if err != nil {
		return err
	}
	o.logMissedWithdrawals(missed)
	return o.adoptState(signed)
}
