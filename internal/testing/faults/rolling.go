package faults

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// The peers of a rolling upgrade are replaced in peerBatchCount steps.
const peerBatchCount = 2

var rebuildPattern = regexp.MustCompile(`.*damaged.*`)

// RunRollingUpgrade starts every role with releasedBinary. It then restarts the trackers, the origin and every second
// peer with options.Binary, each step during a publish and its upgrades. Besides the promises, it requires that
// no database is rebuilt, and that old and new peers upload to each other.
func RunRollingUpgrade(
	ctx context.Context, seed uint64, peerCount int, releasedBinary string, options Options,
) (Result, error) {
	if peerCount < 2*peerBatchCount {
		return Result{}, fmt.Errorf("expected at least %d peers, actual %d", 2*peerBatchCount, peerCount)
	}
	newBinary := options.Binary
	options.Binary = releasedBinary
	schedule := Schedule{Seed: seed, PeerCount: peerCount, TrackerCount: 3}
	if options.EnforcesLimits {
		schedule.Links = slowLinks
	}
	return runAndCheck(ctx, schedule, options, func(r *run, ctx context.Context, result *Result) error {
		for _, m := range r.machines {
			m.runsPreviousRelease = true
		}
		return r.runPhases(ctx, result, []phase{
			{"start", r.startCluster},
			{"installation", r.publishAndUpgrade},
			{"replacement", func(ctx context.Context) error { return r.replaceBinaries(ctx, newBinary) }},
			{"uploads", func(ctx context.Context) error { return r.runProbes(ctx, r.probeUploads) }},
			{"upgrade", r.publishAndUpgrade},
			{"audit", r.auditPeers},
		})
	})
}

func (r *run) replaceBinaries(ctx context.Context, binary string) error {
	var peers []*daemon
	for peerIndex := 0; peerIndex < len(r.machines); peerIndex += 2 {
		peers = append(peers, r.machines[peerIndex].daemon)
	}
	steps := slices.Collect(slices.Chunk(slices.Concat(r.daemons[RoleTracker], r.daemons[RoleOrigin]), 1))
	steps = slices.AppendSeq(steps, slices.Chunk(peers, (len(peers)+peerBatchCount-1)/peerBatchCount))
	random := workload.NewRandom(r.schedule.Seed, "rolling upgrade")
	for _, step := range steps {
		stopTime, stepResult := time.Now().Add(drawDuration(random, publishInterval)), make(chan error, 1)
		r.backgroundTasks.Go(func() {
			err := testbed.SleepUntil(ctx, stopTime)
			for _, d := range step {
				err = errors.Join(err, d.replaceBinary(ctx, binary))
			}
			stepResult <- err
		})
		for len(stepResult) == 0 {
			if err := r.upgradeBetweenRestarts(ctx); err != nil {
				return err
			}
		}
		if err := <-stepResult; err != nil {
			return err
		}
	}
	if match := r.searchLogs(rebuildPattern); match != "" {
		return errors.New(match)
	}
	return nil
}

func (d *daemon) replaceBinary(ctx context.Context, binary string) error {
	if err := d.faultLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.faultLock.Release(1)
	if err := d.node().Stop(); err != nil {
		return err
	}
	d.node().ReplaceBinary(binary)
	d.runsPreviousRelease = false
	return d.startProcess(ctx)
}

// upgradeBetweenRestarts publishes and upgrades once. As with dpkg, no peer restarts during its own machine's
// download. Each upgrade must succeed at the first attempt that sees the new generation.
func (r *run) upgradeBetweenRestarts(ctx context.Context) error {
	endTime := time.Now().Add(publishInterval)
	if _, err := r.publisher.publishNextVersion(ctx); err != nil {
		return err
	}
	err := r.runOnMachines(ctx, func(m *machine, ctx context.Context) error {
		if err := m.faultLock.Acquire(ctx, 1); err != nil {
			return err
		}
		defer m.faultLock.Release(1)
		var failures error
		err := m.user.UpgradeWithRetries(ctx, r.publisher.Generation, recoveryTimeout, func(err error) {
			if !errors.Is(err, testbed.ErrStaleRefresh) {
				failures = errors.Join(failures, err)
			}
		})
		r.upgradeCount.Add(1)
		_, listError := m.user.RecordState(ctx, checker.KindStatus)
		return errors.Join(err, failures, listError)
	})
	return errors.Join(err, testbed.SleepUntil(ctx, endTime))
}
