package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pkgswarm/internal/testing/faults/mockpeer"
	"pkgswarm/internal/transfer/mirror/mirrortest"
)

// revertFaultFunc ends a fault.
type revertFaultFunc func() error

// injectFunc starts a fault. After an error, the run ends without healing.
type injectFunc func(ctx context.Context, r *run, fault Fault) (revertFaultFunc, error)

// exclusionGroup names kinds of which a schedule has at most one fault.
type exclusionGroup int

const (
	noGroup exclusionGroup = iota
	// trackerDiskGroup loses votes. Losing those of a majority is outside the guarantee.
	trackerDiskGroup
	// signingKeyGroup copies or replaces the signing key. A copy would be void after a rotation.
	signingKeyGroup
)

type faultKind struct {
	role   Role
	name   string
	inject injectFunc
	group  exclusionGroup
	// needsCrashFS puts the state directories of the targets on a crashfs file system.
	needsCrashFS bool
	// isSustainable is set if upgrades must finish while the fault affects every node of its role.
	isSustainable bool
	// minDuration leaves time for a publish to a fault that has no effect without one.
	minDuration time.Duration
	isVariant   bool
}

// computeWeight returns the kind's relative frequency. Otherwise the many variants of
// mirrors and mock peers would dominate, and most publishes would fail.
func (k faultKind) computeWeight() float64 {
	switch {
	case k.isVariant:
		return 0.3
	case k.role.isNeededToPublish() && k.group == noGroup:
		return 0.4
	}
	return 1
}

// listKinds returns every kind of fault except those of RoleReplica.
// A change to the list changes the schedule of every seed.
func listKinds() []faultKind {
	kinds := []faultKind{
		{role: RolePeer, name: "hold", inject: injectOnEach(holdGeneration)},
		{role: RolePeer, name: "no-sessions", inject: separatePeers, isSustainable: true},
		{role: RolePeer, name: "no-servers", inject: separateFromServers},
		{role: RolePeer, name: "canceled-clients", inject: cancelClients, minDuration: 2 * publishInterval},
		{role: RolePeer, name: "enable-export", inject: enableExport, minDuration: publishInterval},
		{
			role: RolePeer, name: "lower-store-limit", inject: injectOnEach(lowerStoreLimit),
			minDuration: publishInterval,
		},
		{
			role: RolePeer, name: "mixed-misbehavior", inject: startMockPeers(mockpeer.ListBehaviors()...),
			isSustainable: true,
		},
		{role: RoleTracker, name: "replacement", inject: replaceTracker, group: trackerDiskGroup},
		{role: RoleOrigin, name: "concurrent-publishes", inject: publishConcurrently, minDuration: 2 * publishInterval},
		{
			role:        RoleOrigin,
			name:        "second-origin",
			inject:      startSecondOrigin,
			minDuration: 2 * publishInterval,
			group:       signingKeyGroup,
		},
		{role: RoleOrigin, name: "rebuild-with-new-key", inject: rebuildOrigin, group: signingKeyGroup},
	}
	for _, role := range []Role{RolePeer, RoleTracker, RoleOrigin} {
		kinds = append(kinds, listDaemonKinds(role)...)
	}
	for _, setting := range []string{
		"sharing=off", "sharing=lan", "prefetch=all", "max-upload-rate=20kB/s", "retained-generations=1",
	} {
		kinds = append(
			kinds,
			faultKind{role: RolePeer, name: setting, inject: changeSettings("--" + setting), isVariant: true},
		)
	}
	for _, behavior := range mockpeer.ListBehaviors() {
		kinds = append(
			kinds,
			faultKind{
				role:          RolePeer,
				name:          string(behavior),
				inject:        startMockPeers(behavior),
				isSustainable: true,
				isVariant:     true,
			},
		)
	}
	for _, fault := range mirrortest.ListFaults() {
		kinds = append(
			kinds,
			faultKind{
				role:          RoleMirror,
				name:          fault.Name,
				inject:        setMirrorFault(fault.Apply),
				isSustainable: true,
				isVariant:     true,
			},
		)
	}
	return kinds
}

// listDaemonKinds returns the faults of the process, the network and the disk of a daemon with role.
func listDaemonKinds(role Role) []faultKind {
	isServer := role != RolePeer
	diskGroup := map[Role]exclusionGroup{RoleTracker: trackerDiskGroup, RoleOrigin: signingKeyGroup}[role]
	kinds := []faultKind{
		{role: role, name: "kill", inject: injectOnEach(killDaemon), isSustainable: isServer},
		{role: role, name: "terminate", inject: injectOnEach(terminateDaemon)},
		{role: role, name: "pause", inject: injectOnEach(pauseDaemon), isSustainable: isServer},
		{role: role, name: "clock-jump", inject: injectOnEach(jumpClock)},
		{role: role, name: "second-daemon", inject: injectOnEach(startSecondDaemon)},
		{role: role, name: "partition", inject: partitionTargets(true, true), isSustainable: isServer},
		{role: role, name: "partition-inbound", inject: partitionTargets(true, false)},
		{role: role, name: "partition-outbound", inject: partitionTargets(false, true)},
		{role: role, name: "power-loss", inject: injectOnEach(cutPower), needsCrashFS: true},
		{role: role, name: "fsync-errors", inject: injectOnEach(failSyncs), needsCrashFS: true},
		{role: role, name: "full-disk", inject: injectOnEach(fillDisk), needsCrashFS: true},
		{role: role, name: "hung-disk", inject: injectOnEach(hangDisk), needsCrashFS: true},
		{
			role:        role,
			name:        "old-disk",
			inject:      injectOnEach(restoreOldDisk),
			minDuration: 2 * publishInterval,
			group:       diskGroup,
		},
		{role: role, name: "empty-disk", inject: injectOnEach(emptyDisk), group: diskGroup},
		{role: role, name: "metadata-bit-rot", inject: injectOnEach(damageMetadata), group: diskGroup},
	}
	if role != RoleTracker {
		kinds = append(kinds, []faultKind{
			{role: role, name: "bit-rot", inject: injectOnEach(damageBlobs(flipBit))},
			{role: role, name: "truncated-store", inject: injectOnEach(damageBlobs(truncateFile))},
			{role: role, name: "bit-rot-without-database", inject: injectOnEach(damageBlobsAndDeleteDatabase)},
			{role: role, name: "deleted-store", inject: injectOnEach(deleteStore)},
		}...)
	}
	return kinds
}

// findKind returns the kind with the given [Fault.Name], which must exist.
func findKind(name string) faultKind {
	kinds := slices.Concat(listKinds(), listDaemonKinds(RoleReplica))
	return kinds[slices.IndexFunc(kinds, func(kind faultKind) bool { return Fault{kind: kind}.Name() == name })]
}

// daemonFault starts a fault of one daemon. Its revertFaultFunc may be nil.
type daemonFault func(ctx context.Context, d *daemon, random *rand.Rand) (revertFaultFunc, error)

// injectOnEach applies inject to each target. A daemon has one such fault at a
// time. All targets are locked first, in ascending order, because the fault that
// holds one of them may need the others running in order to heal.
func injectOnEach(inject daemonFault) injectFunc {
	return func(ctx context.Context, r *run, fault Fault) (revertFaultFunc, error) {
		var reverts []revertFaultFunc
		random := fault.newRandom()
		for _, target := range fault.Targets {
			if err := r.daemons[fault.kind.role][target].faultLock.Acquire(ctx, 1); err != nil {
				return nil, err
			}
		}
		for _, target := range fault.Targets {
			d := r.daemons[fault.kind.role][target]
			r.logger.Info("injecting", "fault", fault.Name(), "node", d.node().Name)
			revert, err := inject(ctx, d, random)
			if err != nil {
				return nil, err
			}
			if revert == nil {
				d.faultLock.Release(1)
				continue
			}
			reverts = append(reverts, func() error {
				defer d.faultLock.Release(1)
				return revert()
			})
		}
		return combineReverts(reverts), nil
	}
}

func combineReverts(reverts []revertFaultFunc) revertFaultFunc {
	return func() (err error) {
		for _, revert := range reverts {
			err = errors.Join(err, revert())
		}
		return err
	}
}

// applyFault calls action while fault is active.
func (r *run) applyFault(ctx context.Context, fault Fault, action func() error) error {
	revert, err := fault.kind.inject(ctx, r, fault)
	if err == nil {
		r.logger.Info("fault is active", "fault", fault)
		err = action()
	}
	if err == nil {
		r.logger.Info("healing", "fault", fault)
		err = revert()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", fault, err)
	}
	return nil
}
