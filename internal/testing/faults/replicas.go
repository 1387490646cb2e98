package faults

import (
	"context"
	"fmt"
	"slices"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// addRosterReplicas lists replicaCount replicas in the roster, and starts a fault of some of them together with
// every second fault of each round. It draws from its own generator, so the other faults do not change.
func (s *Schedule) addRosterReplicas(replicaCount int) {
	if replicaCount <= 0 {
		return
	}
	s.RosterReplicaCount = replicaCount
	random := workload.NewRandom(s.Seed, "replicas")
	for roundIndex, round := range s.Rounds {
		for pair := range slices.Chunk(round, 2) {
			fault := s.drawFault(random, drawItem(random, listDaemonKinds(RoleReplica)))
			fault.Start = pair[0].Start
			s.Rounds[roundIndex] = append(s.Rounds[roundIndex], fault)
		}
	}
}

// probeRosterReplicas kills the origin after a publish, and makes each of machines fetch a file that no mirror serves.
func (r *run) probeRosterReplicas(ctx context.Context, machines []*machine) error {
	if r.schedule.RosterReplicaCount == 0 {
		return nil
	}
	r.mirrorsLackProbes.Store(true)
	defer r.mirrorsLackProbes.Store(false)
	if err := r.publishProbeFiles(ctx, machines, serverProbeSize); err != nil {
		return err
	}
	return r.applyFault(ctx, r.schedule.newSustainedFault(findKind("origin/kill")), func() error {
		return runOnGroup(ctx, machines, func(m *machine, ctx context.Context) error {
			return m.fetchProbe(ctx, m.probePath, recoveryTimeout)
		})
	})
}

// auditRosterReplicas requires that each replica, after "verify", gets every file of the last version back intact,
// and that the origin counts every copy.
func (r *run) auditRosterReplicas(ctx context.Context) error {
	replicas := r.daemons[RoleReplica]
	if len(replicas) == 0 {
		return nil
	}
	for _, d := range replicas {
		if err := d.callMethod(ctx, peer.VerifyMethod, control.Empty{}); err != nil {
			return err
		}
		if err := testbed.WaitUntil(ctx, recoveryTimeout, func(context.Context) error {
			return d.checkStoresArchive(r.recorder.Archive(r.publisher.Generation))
		}); err != nil {
			return err
		}
	}
	_, err := r.publisher.origin.waitForStatus(ctx, func(current status) bool {
		return current.CopyCount == 1+len(replicas)
	})
	return err
}

// checkStoresArchive hashes the daemon's store, and returns an error if it lacks a nonempty file of archive.
func (d *daemon) checkStoresArchive(archive checker.Archive) error {
	isStored := make(map[checker.Content]bool)
	for _, path := range d.listBlobs() {
		if content, err := checker.HashFile(path); err == nil {
			isStored[content] = true
		}
	}
	for path, content := range archive {
		if content.Size > 0 && !isStored[content] {
			return fmt.Errorf("%s has no intact copy of %s", d.node().Name, path)
		}
	}
	return nil
}
