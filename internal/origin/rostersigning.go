package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/rostersigner"
)

// rosterPollInterval is how often the origin asks the trackers for rosters that it has missed.
const rosterPollInterval = 5 * time.Second

// announceRoster signs result.Roster with a new sequence, sends it to the trackers, and
// completes result. isConfirmed states that the roster is derived from the newest one of a tracker
// majority, and hasTracker that any tracker has just answered. The caller holds rosterMutex.
func (o *origin) announceRoster(ctx context.Context, result *RosterResult, isConfirmed, hasTracker bool) error {
	previous := o.states.State()
	result.Roster.EncryptedArchivePath = ""
	signed, err := o.rosterSigner.SignRoster(ctx, previous.Certificate, result.Roster, isConfirmed)
	if err != nil {
		return err
	}
	result.Roster = signed.Roster.Roster
	if !hasTracker {
		// Only this disk can make the change durable.
		if err := o.states.Save(signed); err != nil {
			return fmt.Errorf("the roster is unchanged, and no tracker answers: %w", err)
		}
	}
	// The roster is in effect from here on, so no local failure may end its distribution.
	adoptErr := o.adoptState(signed)
	if adoptErr != nil {
		result.Warnings = append(result.Warnings, fmt.Sprintf("the origin has a storage error: %v", adoptErr))
	}
	o.Logger.Info("roster changed", "sequence", result.Roster.Sequence)
	undone := slices.DeleteFunc(slices.Clone(previous.Roster.Withdrawn), result.Roster.IsWithdrawn)
	if len(undone) > 0 {
		o.restorer.RestoreAfterUndo(ctx, undone)
	}
	exchange, err := o.exchangeStates(ctx)
	if err != nil && hasTracker && errors.Is(adoptErr, index.ErrStateNotSaved) {
		return fmt.Errorf("the roster is changed, but not durable until the disk or a tracker returns: %w", adoptErr)
	} else if err != nil {
		result.Warnings = append(result.Warnings,
			"no tracker has received the roster yet; the origin serves it and keeps sending it")
	}
	if !slices.Equal(previous.Roster.Trackers, result.Roster.Trackers) {
		o.notifyRemovedTrackers(ctx)
	}
	result.Unconfirmed = !isConfirmed || !exchange.HasMajority
	o.archive.RequestRefresh()
	return nil
}

// runRosterLoop delivers the state to the trackers, and signs the merge of
// the rosters that a restored or second origin has signed independently.
func (o *origin) runRosterLoop(ctx context.Context) {
	var mirrorQueryTime time.Time
	var checkedVersion index.StateVersion
	for {
		_, changed := o.states.Watch()
		exchange, exchangeErr := o.exchangeStates(ctx)
		if !exchange.HasMajority && time.Since(mirrorQueryTime) >= synchronizationInterval {
			// A mirror may have withdrawals that a restored disk lacks.
			mirrorQueryTime = time.Now()
			o.mergeMirrorStates(ctx)
		}
		if err := o.signMergedRoster(ctx, exchange.HasMajority, exchangeErr == nil); err != nil {
			o.Logger.Error("merged roster not released", "error", err)
		}
		if exchange.HasMajority {
			if err := o.addMissingCountersignatures(ctx); err != nil {
				o.Logger.Error("countersigned roster not released", "error", err)
			}
		}
		if version := o.states.StateVersion(); exchange.HasMajority && version != checkedVersion &&
			version.Generation == o.catalog.Generation() && o.statistics.isSynchronized.Load() {
			checkedVersion = version
			if err := o.withdrawRemainingDeltas(ctx); err != nil {
				o.Logger.Error("deltas of withdrawn files not withdrawn", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(rosterPollInterval):
		}
	}
}

func (o *origin) signMergedRoster(ctx context.Context, isConfirmed, hasTracker bool) error {
	o.rosterMutex.Lock()
	defer o.rosterMutex.Unlock()
	if len(o.states.EncodeUnmerged()) == 0 || o.checkSigningKey() != nil {
		return nil
	}
	merged := o.states.Roster().Clone()
	rostersigner.DropExcessReasons(&merged)
	if err := rostersigner.ValidateRoster(merged, len(merged.Withdrawn)); err != nil {
		return err
	}
	o.Logger.Warn("merging two rosters that were signed independently; check 'pkgswarm roster show'")
	return o.announceRoster(ctx, &RosterResult{Roster: merged}, isConfirmed, hasTracker)
}

// addMissingCountersignatures signs the roster again if the voters now countersign withdrawals that were made without
// a majority, or before their upgrade. A tracker majority has just answered.
func (o *origin) addMissingCountersignatures(ctx context.Context) error {
	o.rosterMutex.Lock()
	defer o.rosterMutex.Unlock()
	roster := o.states.Roster().Clone()
	if len(o.states.EncodeUnmerged()) > 0 || o.swarm.IsCountersigned(roster) || o.checkSigningKey() != nil ||
		!o.proposer.CountersignRoster(ctx, &roster) {
		return nil
	}
	return o.announceRoster(ctx, &RosterResult{Roster: roster}, true, true)
}

// withdrawRemainingDeltas withdraws the deltas that the catalog lacked when their target was withdrawn.
// A tracker majority has just answered.
func (o *origin) withdrawRemainingDeltas(ctx context.Context) error {
	o.rosterMutex.Lock()
	defer o.rosterMutex.Unlock()
	roster := o.states.Roster()
	deltaHashes, err := o.deltaPlanner.ListDeltasOf(roster.Withdrawn)
	var change RosterChange
	for _, deltaHash := range slices.DeleteFunc(deltaHashes, roster.IsWithdrawn) {
		change.Withdraw = append(change.Withdraw, deltaHash.String())
	}
	if err != nil || len(change.Withdraw) == 0 {
		return err
	}
	result, err := o.editRoster(ctx, change)
	if err != nil {
		return err
	}
	return o.announceRoster(ctx, &result, true, true)
}
