package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/origin/mirrormetadata"
	"pkgswarm/internal/origin/rostersigner"
	"pkgswarm/internal/quorum"
)

// ReplicasMethod is the control method that takes a [ReplicaChange] and returns a [RosterResult].
const ReplicasMethod = "replicas"

// ReplicaChange describes an edit of the roster's replicas.
type ReplicaChange struct {
	// Add replaces a replica that has the same address.
	Add []index.Replica `json:"add,omitempty"`
	// Remove holds addresses.
	Remove []string `json:"remove,omitempty"`
}

// applyTo returns a copy of roster with the change.
func (c ReplicaChange) applyTo(roster index.Roster) (index.Roster, error) {
	next := roster.Clone()
	findReplica := func(address string) int {
		return slices.IndexFunc(next.Replicas, func(replica index.Replica) bool { return replica.Address == address })
	}
	for _, address := range c.Remove {
		replicaIndex := findReplica(address)
		if replicaIndex < 0 {
			return next, fmt.Errorf("the roster has no replica %q; see 'pkgswarm roster show'", address)
		}
		next.Replicas = slices.Delete(next.Replicas, replicaIndex, replicaIndex+1)
	}
	for _, replica := range c.Add {
		if replicaIndex := findReplica(replica.Address); replicaIndex >= 0 {
			next.Replicas[replicaIndex] = replica
		} else {
			next.Replicas = append(next.Replicas, replica)
		}
	}
	for _, replica := range c.Add {
		for _, tracker := range next.Trackers {
			if tracker.PublicKey == replica.PublicKey {
				return next, fmt.Errorf(
					"the key of replica %s is that of tracker %s; pass the name of a new file as --key",
					replica.Address, tracker.Address)
			}
		}
	}
	next.RecordChanges(roster, time.Now(), index.ReplicasSetting)
	return next, cmp.Or(rostersigner.ValidateRoster(next, len(roster.Withdrawn)), next.ValidateAddedURLs(roster))
}

// changeReplicas signs a roster with other replicas, once a majority of them and the origin is complete.
// Publishes continue while the new replicas catch up.
func (o *origin) changeReplicas(
	ctx context.Context, change ReplicaChange, reportProgress control.ProgressFunc,
) (result RosterResult, _ error) {
	synchronize := func() error {
		// No publish continues without an index until the lost replicas are removed.
		if _, err := o.synchronizeCatalog(ctx); !errors.Is(err, errIndexLost) {
			return err
		}
		return nil
	}
	if err := o.withPublishLock(ctx, synchronize); err != nil {
		return result, fmt.Errorf("a change of the replicas needs a majority of the trackers: %w", err)
	}
	planned, err := change.applyTo(o.states.Roster())
	if err == nil && len(change.Add) > 0 {
		err = o.proposer.CheckVoterVersions(ctx, wire.VersionReplicas)
	}
	if err != nil {
		return result, err
	}
	warnings, err := o.verifyRemainingCopies(ctx, planned.Replicas, reportProgress)
	if err != nil {
		return result, err
	}
	// A replica that is removed may have the only copy of a file, and one that is added needs the record.
	reportProgress(control.Progress{Stage: "fetching the files that only replicas have"})
	err = errors.Join(o.replicas.RestoreOrigin(ctx),
		o.records.updatePublishedEntries(o.catalog, mirrormetadata.Change{}))
	if err != nil {
		return result, err
	}
	onProgress := newCopyProgress(reportProgress)
	err = o.replicas.WithMajority(ctx, planned.Replicas, onProgress, func(recheck func() error) error {
		// No publish may commit with a majority of the previous replicas after this check.
		return o.withPublishLock(ctx, func() (err error) {
			if err = synchronize(); err == nil {
				err = recheck()
			}
			if err == nil {
				result, err = o.releaseReplicas(ctx, change, planned.Replicas)
			}
			return err
		})
	})
	if err != nil {
		return result, err
	}
	result.Warnings = append(result.Warnings, warnings...)
	if lostCount := o.restorer.LostFiles().Count; lostCount > 0 {
		result.Warnings = append(result.Warnings, fmt.Sprintf("the origin lacks %d files that no replica has sent; "+
			"keep the state directory of a removed replica, and see 'pkgswarm status'", lostCount))
	}
	o.deliverRoster(ctx, &result)
	return result, nil
}

// verifyRemainingCopies makes the origin and the remaining replicas hash their files if planned drops a replica.
// It returns a warning for each replica that is not verified.
func (o *origin) verifyRemainingCopies(
	ctx context.Context, planned []index.Replica, reportProgress control.ProgressFunc,
) (warnings []string, _ error) {
	listed := o.states.Roster().Replicas
	remaining := slices.DeleteFunc(slices.Clone(listed), func(replica index.Replica) bool {
		return !slices.ContainsFunc(planned, func(kept index.Replica) bool {
			return kept.Address == replica.Address && kept.PublicKey == replica.PublicKey
		})
	})
	if len(remaining) == len(listed) {
		return nil, nil
	}
	if err := o.verifyWithProgress(ctx, reportProgress); err != nil {
		return nil, fmt.Errorf("verify the origin's files before a replica is removed: %w", err)
	}
	for _, failure := range o.replicas.VerifyReplicas(ctx, remaining, func(completedBytes, totalBytes int64) {
		reportProgress(control.Progress{
			Stage: "verifying the replicas' files", Completed: completedBytes, Total: totalBytes,
			Unit: control.UnitBytes,
		})
	}) {
		warnings = append(warnings, fmt.Sprintf("a remaining copy is not verified: %v", failure))
	}
	return warnings, context.Cause(ctx)
}

// releaseReplicas signs and distributes change, if that still results in the replicas that were checked.
func (o *origin) releaseReplicas(
	ctx context.Context, change ReplicaChange, checked []index.Replica,
) (result RosterResult, err error) {
	o.rosterMutex.Lock()
	defer o.rosterMutex.Unlock()
	if exchange, err := o.mergeAllStates(ctx); !exchange.HasMajority {
		return result, fmt.Errorf("the replicas are unchanged: %w", errors.Join(quorum.ErrNoMajority, err))
	}
	previous := o.states.Roster()
	if result.Roster, err = change.applyTo(previous); err != nil {
		return result, err
	}
	if !slices.Equal(result.Roster.Replicas, checked) {
		return result, errors.New("another command has changed the replicas; see 'pkgswarm roster show'")
	}
	if err := o.announceRoster(ctx, &result, true, true); err != nil {
		return result, err
	}
	o.advanceOwnState(previous)
	if result.Unconfirmed {
		return result, fmt.Errorf("the roster is signed, and the origin keeps sending it: %w", quorum.ErrNoMajority)
	}
	return result, nil
}
