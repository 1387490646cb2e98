package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/rotation"
	"pkgswarm/internal/quorum"
)

const (
	// synchronizationInterval is how often an idle origin looks for another origin's changes.
	synchronizationInterval = time.Minute
	// synchronizationRetryDelay separates attempts while there is no tracker majority.
	synchronizationRetryDelay = time.Second
	// preemptionDelay is how long a background task waits for a tracker majority while a publish waits for it.
	preemptionDelay = time.Second
)

// loadState completes the signed state after a loss of the disk or a key rotation.
func (o *origin) loadState(ctx context.Context) error {
	if err := o.waitForCertificate(ctx); err != nil {
		return err
	}
	if err := o.attemptRelease(ctx); !errors.Is(err, rotation.ErrPending) {
		return err
	}
	return nil
}

// adoptCatalogHead applies the state, with the catalog's head if that is newer.
func (o *origin) adoptCatalogHead() error {
	state := o.states.State()
	if head, found := o.catalog.Head(); found && head.Generation > state.Version().Generation {
		signed, err := o.swarm.SignState(o.key, state.Certificate, state.Roster.Roster, &head)
		if err != nil {
			return err
		}
		state = signed
	}
	// A full disk must not stop the start: the catalog keeps the head, and the write is repeated.
	return errors.Join(ignoreUnsavedState(o.states.Merge(state)), o.applyState())
}

// checkSigningKey returns an error unless the newest certificate names this origin's key.
func (o *origin) checkSigningKey() error {
	if state := o.states.State(); state == nil || state.Certificate.SigningKey != index.DerivePublicKey(o.key) {
		return fmt.Errorf("signing key %s is revoked: certificate %d names another key; "+
			"restore that key or run 'pkgswarm rotate-key'",
			o.joinPath(SigningKeyFileName), state.Version().CertificateSerial)
	}
	return nil
}

// adoptState stores the newer parts of state, and applies the resulting roster.
func (o *origin) adoptState(state *index.SignedState) error {
	return errors.Join(o.states.Merge(state), o.applyState())
}

func (o *origin) applyState() error {
	o.adoptionMutex.Lock()
	defer o.adoptionMutex.Unlock()
	roster := o.states.Roster()
	o.mirrors.SetServers(roster.Mirrors, listReplicaURLs(roster))
	o.exchange.NotifyStateChanged()
	defer o.lateDeltas.NotifyChange()
	return o.store.Withdraw(roster.Withdrawn)
}

// runStateLoop applies the states that arrive by gossip.
func (o *origin) runStateLoop(ctx context.Context) {
	for {
		state, changed := o.states.Watch()
		if err := o.adoptState(state); err != nil {
			o.Logger.Error("apply signed state", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

// runSynchronizationLoop recovers after a start, and follows other origins.
func (o *origin) runSynchronizationLoop(ctx context.Context) {
	o.archive.MergeState(ctx)
	for hasRecovered, isFailing := false, false; ; {
		_, changed := o.states.Watch()
		var err error
		if !hasRecovered || o.needsSynchronization() {
			err = o.withGenerationLock(ctx, func() error { return o.synchronizeInBackground(ctx) })
		}
		delay := synchronizationInterval
		if err != nil {
			delay = synchronizationRetryDelay
			if !isFailing && ctx.Err() == nil {
				o.Logger.Warn("publishing is unavailable; downloads continue", "error", err)
			}
		} else if !hasRecovered {
			hasRecovered = true
			notify.SendSignal(o.restoreRequests)
		}
		isFailing = err != nil
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-o.synchronizationRequests:
		case <-time.After(delay):
		}
	}
}

func (o *origin) needsSynchronization() bool {
	return !o.statistics.isSynchronized.Load() || o.states.StateVersion().Generation != o.catalog.Generation() ||
		time.Since(*o.statistics.synchronizationTime.Load()) >= synchronizationInterval
}

func (o *origin) withGenerationLock(ctx context.Context, run func() error) error {
	if err := o.generationLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer o.generationLock.Release(1)
	return run()
}

// withPublishLock is withGenerationLock, but ends the lock holder's wait in synchronizeInBackground.
func (o *origin) withPublishLock(ctx context.Context, run func() error) error {
	o.waitingPublishCount.Add(1)
	err := o.generationLock.Acquire(ctx, 1)
	o.waitingPublishCount.Add(-1)
	if err != nil {
		return err
	}
	defer o.generationLock.Release(1)
	return run()
}

// synchronizeInBackground is synchronizeCatalog, but does not add its wait for a majority to that of a publish.
func (o *origin) synchronizeInBackground(ctx context.Context) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	recoveryContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watcher.Go(func() {
		for notify.WaitForDelay(recoveryContext, preemptionDelay) {
			if o.waitingPublishCount.Load() > 0 {
				cancel(errors.New("a publish repeats the request"))
			}
		}
	})
	_, err := o.runSynchronization(ctx, recoveryContext)
	return err
}

// synchronizeCatalog brings the state and the catalog to the newest head that a
// tracker majority has committed. The caller holds generationLock.
func (o *origin) synchronizeCatalog(ctx context.Context) (quorum.Recovery, error) {
	return o.runSynchronization(ctx, ctx)
}

// runSynchronization is synchronizeCatalog, with recoveryContext for the votes.
func (o *origin) runSynchronization(ctx, recoveryContext context.Context) (recovery quorum.Recovery, err error) {
	defer func() {
		o.statistics.synchronizationTime.Store(new(time.Now()))
		o.statistics.isSynchronized.Store(err == nil)
		if errors.Is(err, errIndexLost) {
			o.statistics.indexLossTime.CompareAndSwap(nil, new(time.Now()))
		} else if ctx.Err() == nil {
			o.statistics.indexLossTime.Store(nil)
		}
	}()
	if err := o.checkSigningKey(); err != nil {
		return recovery, err
	}
	if err := o.markPublishedGenerations(ctx); err != nil {
		return recovery, err
	}
	o.proposer.MergeState(o.states.State())
	needsFence := !o.statistics.isSynchronized.Load()
	if !needsFence {
		recovery, err = o.proposer.Recover(recoveryContext)
	} else {
		// The files of a failed commit become garbage only once its head can no longer be released.
		recovery, err = o.proposer.RecoverAndFence(recoveryContext)
	}
	adoptErr := o.adoptState(o.proposer.State())
	if err := errors.Join(o.checkSigningKey(), o.checkConflict(), err, adoptErr); err != nil {
		return recovery, err
	}
	o.mayBeRestored = recovery.MayBeRestored
	head := recovery.State.Head
	if head != nil && o.catalog.NeedsCatchUp(head.Head, nil) {
		err = o.recoverIndex(ctx, recovery)
	}
	if err == nil && head != nil {
		// Catching up by a delta does not fetch the snapshot, which new peers and mirrors need.
		err = o.restorer.RestoreHeadObjects(ctx, recovery)
	}
	if err == nil && needsFence {
		// The revoked key of an earlier epoch commits no generation.
		lastRevoked := recovery.State.Certificate.Epoch.FirstGeneration() - 1
		o.statistics.lastDecided.Store(max(recovery.LastDecidedGeneration(), lastRevoked))
	}
	if err == nil {
		// A lost retired list never blocks a publish.
		if err := o.catalog.LoadRetired(ctx, o.openObject); err != nil {
			o.Logger.Warn("retired paths are not recovered", "error", err)
		}
	}
	return recovery, err
}

// recoverIndex commits the recovered head to the catalog.
func (o *origin) recoverIndex(ctx context.Context, recovery quorum.Recovery) error {
	head := recovery.State.Head
	fetchObject := func(ctx context.Context, object index.Location) (io.ReadCloser, error) {
		if err := o.restorer.RestoreIndexObject(ctx, recovery, object); err != nil {
			return nil, err
		}
		return o.openBlob(object.Blob)
	}
	incoming, err := o.catalog.CatchUp(ctx, head.Head, nil, fetchObject)
	if err == nil {
		err = incoming.Commit()
	}
	if o.isIndexLost(ctx, recovery, err) {
		err = fmt.Errorf("%w: %w", err, errIndexLost)
	}
	if err != nil {
		return fmt.Errorf("recover the index of generation %d: %w", head.Generation, err)
	}
	o.Logger.Info("recovered the index", "generation", head.Generation)
	o.restorer.HandleRecoveredIndex()
	notify.SendSignal(o.collectionRequests)
	return nil
}
