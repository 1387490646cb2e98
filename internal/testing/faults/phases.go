package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
)

// recoveryTimeout limits every wait for progress. It equals apt's configured timeout.
const recoveryTimeout = 2 * time.Minute

type phase struct {
	name string
	run  func(context.Context) error
}

// runSchedule executes the schedule and adds its measurements to result.
func (r *run) runSchedule(ctx context.Context, result *Result) error {
	return r.runPhases(ctx, result, []phase{
		{"start", r.startCluster},
		{"installation", r.publishAndUpgrade},
		{"upload-rates", r.measureUploadRates},
		{"faults", r.runOverlappingFaults},
		{PhaseRecovery, r.publishAndUpgrade},
		{"liveness", r.checkLiveness},
		{"neighbor-only", r.checkHeadCrossesSessions},
		{PhaseSustained, r.runSustainedFault},
		{"peer-share", func(ctx context.Context) error { return r.measurePeerShare(ctx, result) }},
		{"audit", r.auditPeers},
	})
}

func (r *run) runPhases(ctx context.Context, result *Result, phases []phase) error {
	for _, phase := range phases {
		r.logger.Info("starting phase", "phase", phase.name)
		startTime := time.Now()
		if err := phase.run(ctx); err != nil {
			return fmt.Errorf("phase %s: %w", phase.name, err)
		}
		result.PhaseDurations[phase.name] = time.Since(startTime)
	}
	for _, m := range r.machines {
		result.MaxServerFetchDuration = max(result.MaxServerFetchDuration, m.serverFetchDuration)
		result.MaxUploadRampDuration = max(result.MaxUploadRampDuration, m.uploadRampDuration)
	}
	return nil
}

// publishAndConverge publishes, and waits without sending a request to any gateway until
// every daemon shows the generation, every tracker votes and every peer has a tracker.
func (r *run) publishAndConverge(ctx context.Context) error {
	generation, err := r.publisher.publishNextVersion(ctx)
	if err != nil {
		return err
	}
	return r.runOnDaemons(ctx, func(ctx context.Context, role Role, d *daemon) error {
		startTime := time.Now()
		last, err := d.waitForStatus(ctx, func(current status) bool {
			return current.Generation >= generation &&
				(role == RoleOrigin || current.Voting || current.TrackerConnected)
		})
		if err != nil && ctx.Err() == nil {
			d.recordEvent(startTime, checker.Event{Kind: checker.KindFinalStatus, Generation: last.Generation})
		}
		return err
	})
}

func (r *run) upgradeMachines(ctx context.Context) error {
	return r.runOnMachines(ctx, (*machine).upgradeToLastVersion)
}

func (r *run) publishAndUpgrade(ctx context.Context) error {
	if err := r.publishAndConverge(ctx); err != nil {
		return err
	}
	return r.upgradeMachines(ctx)
}

func (r *run) runOverlappingFaults(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	random := Fault{Seed: r.schedule.Seed}.newRandom()
	stopPublishes := r.startBackgroundTask(ctx, func(ctx context.Context) error {
		return r.publisher.publishContinuously(ctx, func() error { return r.syncMirrorsPartially(random) })
	})
	stopUpgrades := r.startBackgroundTask(
		ctx,
		func(ctx context.Context) error { return r.runOnMachines(ctx, (*machine).upgradeContinuously) },
	)
	err := parallel.ForEachLimited(
		ctx,
		1,
		r.schedule.Rounds,
		func(ctx context.Context, _ int, round []Fault) error { return r.runRound(ctx, round) },
	)
	return errors.Join(err, stopPublishes(), stopUpgrades())
}

// runRound waits for an acknowledgement, so that its faults meet a generation in transit however slow the host is.
func (r *run) runRound(ctx context.Context, round []Fault) error {
	previousCount := r.acknowledgementCount.Load()
	if err := testbed.WaitUntil(ctx, recoveryTimeout, func(context.Context) error {
		if r.acknowledgementCount.Load() == previousCount {
			return errors.New("no publish is acknowledged although no fault is active")
		}
		return nil
	}); err != nil {
		return err
	}
	r.isRoundActive.Store(true)
	defer r.isRoundActive.Store(false)
	startTime := time.Now()
	return parallel.ForEachLimited(ctx, parallel.Unlimited, round, func(ctx context.Context, _ int, fault Fault) error {
		if err := testbed.SleepUntil(ctx, startTime.Add(fault.Start)); err != nil {
			return err
		}
		return r.applyFault(ctx, fault, func() error { return testbed.SleepUntil(ctx, time.Now().Add(fault.Duration)) })
	})
}

func (r *run) runSustainedFault(ctx context.Context) error {
	fault := r.schedule.SustainedFault
	if _, err := r.publisher.publishNextVersion(ctx); err != nil {
		return err
	}
	return r.applyFault(ctx, fault, func() error {
		if !fault.kind.role.isNeededToPublish() {
			if _, err := r.publisher.publishNextVersion(ctx); err != nil {
				return err
			}
		}
		if err := r.upgradeMachines(ctx); err != nil {
			return err
		}
		r.logger.Info("upgrades finished")
		return testbed.WaitUntil(ctx, recoveryTimeout, r.checkOffendersAreBanned)
	})
}

func (r *run) auditPeers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := r.runOnDaemons(ctx, func(ctx context.Context, _ Role, d *daemon) error {
		startTime := time.Now()
		current, err := d.fetchStatus(ctx)
		d.recordEvent(startTime, checker.Event{Kind: checker.KindFinalStatus, Generation: current.Generation})
		return err
	}); err != nil {
		return err
	}
	if err := errors.Join(r.runOnMachines(ctx, (*machine).auditStore), r.auditRosterReplicas(ctx)); err != nil {
		return err
	}
	if !r.schedule.LacksReplica {
		if err := errors.Join(r.stopExportWatch(), r.auditExport(ctx, r.machines[0].daemon)); err != nil {
			return err
		}
	}
	if _, err := r.dropPackets(ctx, "ip version 4"); err != nil {
		return err
	}
	if err := r.runOnMachines(ctx, (*machine).auditOfflineRefresh); err != nil {
		return err
	}
	return r.runOnMachines(ctx, (*machine).auditDurability)
}
