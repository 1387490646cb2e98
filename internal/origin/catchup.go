package origin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/transfer/mirror"
)

// An origin cannot tell whether its disk, or those of the trackers, came from a backup.
// Before it signs, it therefore reads every other place that may hold a newer state.

// stateExchangeTimeout limits the wait for the states of trackers and mirrors.
// It does not abort the transfer of a large state.
const stateExchangeTimeout = 3 * time.Second

// maxNewSwarmAge is the time after Init within which a first publish does not wait for peers to connect. A head that
// only they have then does not become the parent, and the number clock outranks it.
const maxNewSwarmAge = time.Minute

// receiveState merges a state that a tracker sent. Only a full disk is no error.
func (o *origin) receiveState(encodedState []byte) error {
	return ignoreUnsavedState(o.states.Receive(encodedState))
}

// ignoreUnsavedState returns nil if err reports only a failed write of the state, which its holder repeats.
func ignoreUnsavedState(err error) error {
	if errors.Is(err, index.ErrStateNotSaved) && !errors.Is(err, index.ErrConflictingHead) {
		return nil
	}
	return err
}

// exchangeStates makes the origin and the trackers that answer merge each other's states.
func (o *origin) exchangeStates(ctx context.Context) (quorum.Exchange, error) {
	ctx, cancel := context.WithTimeout(ctx, stateExchangeTimeout)
	defer cancel()
	return o.proposer.ExchangeStates(ctx, o.states.State())
}

// notifyRemovedTrackers sends the roster to the trackers that it no longer lists.
func (o *origin) notifyRemovedTrackers(ctx context.Context) {
	o.proposer.MergeState(o.states.State())
	o.proposer.NotifyRemovedTrackers(ctx, stateExchangeTimeout)
}

// runRemovalLoop reaches the removed trackers that were down or cut off at their removal.
func (o *origin) runRemovalLoop(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = notify.WaitForDelay(ctx, rosterPollInterval) {
		o.notifyRemovedTrackers(ctx)
	}
}

// mergeMirrorStates ignores invalid states, because mirrors are untrusted. o.states records a conflict.
// The replicas' states arrive with their heartbeats, so that a hung one delays no command.
func (o *origin) mergeMirrorStates(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stateExchangeTimeout)
	defer cancel()
	mirrors := mirror.NewPool(mirror.Options{Logger: o.Logger})
	defer mirrors.Close()
	mirrors.SetServers(o.states.Roster().Mirrors, nil)
	mirrors.FetchStates(ctx, func(encodedState []byte) { _ = o.states.Receive(encodedState) })
}

// mergeAllStates merges the states of the archive, the mirrors and the trackers.
func (o *origin) mergeAllStates(ctx context.Context) (quorum.Exchange, error) {
	o.archive.MergeState(ctx)
	var mirrorQuery sync.WaitGroup
	defer mirrorQuery.Wait()
	mirrorQuery.Go(func() { o.mergeMirrorStates(ctx) })
	return o.exchangeStates(ctx)
}

// catchUp finds the heads that the trackers may have lost together with the origin. The caller holds generationLock.
func (p *publication) catchUp(ctx context.Context) error {
	if err := p.loadArchiveState(ctx); err != nil || p.hasCaughtUp {
		return err
	}
	var mirrorQuery sync.WaitGroup
	defer mirrorQuery.Wait()
	mirrorQuery.Go(func() { p.mergeMirrorStates(ctx) })
	exchange, err := p.proposer.ExchangeStates(ctx, p.states.State())
	if err != nil {
		return errors.Join(p.checkConflict(), err)
	}
	isNewSwarm := p.states.State().Head == nil && time.Since(p.swarm.CreationTime()) < maxNewSwarmAge
	if exchange.PeerWait > 0 && !isNewSwarm {
		endTime := time.Now().Add(exchange.PeerWait)
		// Other failures may end when a peer has connected.
		if _, err := p.synchronizeCatalog(ctx); errors.Is(err, quorum.ErrNoMajority) {
			return err
		}
		p.startStage("waiting for peers to connect to the restarted trackers")
		notify.WaitForDelay(ctx, time.Until(endTime))
	}
	mirrorQuery.Wait()
	p.hasCaughtUp = ctx.Err() == nil
	return ctx.Err()
}

// checkConflict returns an error if the signing key has signed two heads that contradict each other.
func (o *origin) checkConflict() error {
	if generation := o.states.ConflictingGeneration(); generation != 0 {
		return o.requireNewEpoch(fmt.Errorf("%w, %d", index.ErrConflictingHead, generation))
	}
	return nil
}

// checkNumbersUnused refuses to continue from the recovered head if a later or different one exists.
func (p *publication) checkNumbersUnused() error {
	// A head of an earlier signing key is not merged, but its numbers are in use.
	archived := p.archiveState.Version().Generation
	current := p.states.State()
	if archived > current.Version().Generation && archived >= current.Certificate.Epoch.FirstGeneration() {
		return p.requireNewEpoch(fmt.Errorf(
			"%s has generation %d of an earlier signing key, but the trackers have only %d",
			index.StatePath, archived, current.Version().Generation))
	}
	return p.checkConflict()
}
