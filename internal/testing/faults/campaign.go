package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"pkgswarm/internal/concurrency/parallel"
)

// minPeerCount is the smallest swarm in which peers can supply minPeerShare of an upgrade with a margin.
const minPeerCount = 10

// Campaign describes the schedules of consecutive seeds.
type Campaign struct {
	// Options.Directory receives one subdirectory for each schedule, which stays only after a failure.
	Options
	FirstSeed                                           uint64
	ScheduleCount, PeerCount, RoundCount, ParallelCount int
	// RosterReplicaCount replicas are added to each schedule, with faults of their own.
	RosterReplicaCount int
	// IsDense selects [GenerateDenseSchedule].
	IsDense bool
	// HasDeltas selects [GenerateDeltaSchedule].
	HasDeltas bool
	// KeepsDirectories keeps the subdirectories of passed schedules too.
	KeepsDirectories bool
}

func (c Campaign) generateSchedule(seed uint64) Schedule {
	shape, peerCount := drawShape(seed), c.PeerCount
	if c.HasDeltas {
		schedule := GenerateDeltaSchedule(seed, peerCount, c.RoundCount)
		schedule.Links, schedule.LacksReplica = shape.Links, shape.LacksReplica
		schedule.addRosterReplicas(c.RosterReplicaCount)
		return schedule
	}
	if shape.hasLargeWorkload() {
		peerCount = minPeerCount
	}
	schedule := GenerateSchedule(seed, peerCount, c.RoundCount)
	if c.IsDense {
		schedule = GenerateDenseSchedule(seed, peerCount, c.RoundCount)
	}
	schedule.Shape = shape
	schedule.addRosterReplicas(c.RosterReplicaCount)
	schedule.addOutageRound()
	return schedule
}

// RunCampaign writes one line for each schedule and a summary to output. It returns an error if a schedule fails.
func RunCampaign(ctx context.Context, campaign Campaign, output io.Writer) error {
	if campaign.PeerCount < minPeerCount || campaign.ScheduleCount < 1 || campaign.ParallelCount < 1 {
		return fmt.Errorf("expected at least %d peers, 1 schedule and 1 parallel run; actual %d, %d and %d",
			minPeerCount, campaign.PeerCount, campaign.ScheduleCount, campaign.ParallelCount)
	}
	if err := errors.Join(CheckSupport(), os.MkdirAll(campaign.Directory, 0o755)); err != nil {
		return err
	}
	schedules := make([]Schedule, campaign.ScheduleCount)
	for i := range schedules {
		schedules[i] = campaign.generateSchedule(campaign.FirstSeed + uint64(i))
	}
	var mutex sync.Mutex
	var results []Result
	var failedSeeds []uint64
	if err := parallel.ForEachLimited(
		ctx,
		campaign.ParallelCount,
		schedules,
		func(ctx context.Context, _ int, schedule Schedule) (err error) {
			options := campaign.Options
			options.Directory, err = os.MkdirTemp(campaign.Directory, fmt.Sprintf("faults-%d-", schedule.Seed))
			if err != nil {
				return err
			}
			result, err := RunSchedule(ctx, schedule, options)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				results = append(results, result)
				fmt.Fprintf(output,
					"seed %d passed (%s): %d upgrades, recovery %.1f s, server fetch %.1f s, upload ramp %.1f s, "+
						"sustained %s %.1f s, %.0f%% from peers\n",
					schedule.Seed, schedule.formatShape(), result.UpgradeCount,
					result.PhaseDurations[PhaseRecovery].Seconds(),
					result.MaxServerFetchDuration.Seconds(), result.MaxUploadRampDuration.Seconds(),
					schedule.SustainedFault.Name(), result.PhaseDurations[PhaseSustained].Seconds(),
					100*result.PeerShare)
			} else if ctx.Err() == nil {
				failedSeeds = append(failedSeeds, schedule.Seed)
				fmt.Fprintf(
					output,
					"seed %d FAILED (%s), see %s: %v\n",
					schedule.Seed,
					schedule.formatShape(),
					options.Directory,
					err,
				)
				return nil
			}
			if campaign.KeepsDirectories {
				return context.Cause(ctx)
			}
			return errors.Join(context.Cause(ctx), os.RemoveAll(options.Directory))
		},
	); err != nil {
		return err
	}
	if len(results) > 0 {
		writeSummary(output, schedules, results)
	}
	if len(failedSeeds) > 0 {
		return fmt.Errorf("%d of %d schedules failed: seeds %v", len(failedSeeds), len(schedules), failedSeeds)
	}
	return nil
}

func writeSummary(output io.Writer, schedules []Schedule, results []Result) {
	var faultNames []string
	for _, schedule := range schedules {
		for _, fault := range schedule.listFaults() {
			faultNames = append(faultNames, fault.Name())
		}
	}
	var eventCount, upgradeCount int
	var recoverySeconds, peerShares []float64
	for _, result := range results {
		eventCount, upgradeCount = eventCount+result.EventCount, upgradeCount+result.UpgradeCount
		recoverySeconds, peerShares = append(
			recoverySeconds,
			result.PhaseDurations[PhaseRecovery].Seconds(),
		), append(
			peerShares,
			100*result.PeerShare,
		)
	}
	slices.Sort(faultNames)
	slices.Sort(recoverySeconds)
	slices.Sort(peerShares)
	fmt.Fprintf(output, "%d schedules passed: %d faults of %d kinds, %d upgrades during faults, %d checked events\n",
		len(results), len(faultNames), len(slices.Compact(faultNames)), upgradeCount, eventCount)
	fmt.Fprintf(
		output,
		"recovery: median %.1f s, maximum %.1f s; bytes from peers afterward: median %.0f%%, minimum %.0f%%\n",
		recoverySeconds[len(results)/2],
		slices.Max(recoverySeconds),
		peerShares[len(results)/2],
		peerShares[0],
	)
}
