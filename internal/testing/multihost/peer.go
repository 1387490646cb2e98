package multihost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"pkgswarm/internal/testing/bench"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// maxRecordedErrorCount limits the failed attempts that are recorded for one upgrade.
const maxRecordedErrorCount = 3

// machine is the user of a peer.
type machine struct {
	*driver
	machineIndex int
	user         *testbed.Machine
	// aptRoot is nil unless the machine runs real apt.
	aptRoot *testbed.AptRoot
}

func (d *driver) runPeer(ctx context.Context) (err error) {
	m := &machine{driver: d, machineIndex: d.plan.findRoleIndex(d.HostIndex), user: d.node.NewMachine(d.archive, nil)}
	m.user.OnEvent = d.recordObservation
	if workload.NewRandom(d.plan.Seed, "apt").Perm(len(d.storms[0].Machines))[m.machineIndex] < d.plan.AptCount {
		// apt's files belong on the work directory's file system, not beside the daemon's.
		owner := testbed.Node{
			Host: d.Host, Binary: d.Binary, GatewayAddress: gatewayAddress,
			StateDirectory: filepath.Join(d.WorkDirectory, d.name),
		}
		m.aptRoot, err = owner.NewAptRoot(d.archive.ExportKeyring())
		if err != nil {
			return err
		}
	}
	firstGeneration := 1
	for _, earlier := range d.earlierRecords {
		if earlier.Upgrade != nil {
			firstGeneration = earlier.Generation + 1
		}
	}
	for generation := firstGeneration; generation <= d.plan.computeFinalGeneration(); generation++ {
		if err := m.runGeneration(ctx, generation); err != nil {
			return fmt.Errorf("generation %d: %w", generation, err)
		}
	}
	if err := d.recordFinalStatus(ctx); err != nil {
		return err
	}
	return d.recordListing(ctx, d.hashStore())
}

// findUpgrade returns the machine's upgrade to generation, with a Start that counts from the acknowledgement.
func (m *machine) findUpgrade(generation int) (workload.Upgrade, bool) {
	if generation <= m.plan.HistoryCount {
		initial := m.storms[0].Machines[m.machineIndex]
		start := time.Duration(workload.NewRandom(m.plan.Seed, "history", generation, m.machineIndex).Float64() *
			float64(m.plan.HistoryInterval/4))
		files := m.archive.ListChangedFiles(initial.Installed, max(1, generation-1), generation)
		return workload.Upgrade{Start: start, Generation: generation, Files: files}, generation <= initial.Generation
	}
	for _, upgrade := range m.storms[generation-m.plan.HistoryCount-1].Upgrades {
		if upgrade.MachineIndex == m.machineIndex {
			return upgrade, true
		}
	}
	return workload.Upgrade{}, false
}

// runGeneration upgrades to generation, or holds the daemon back if the machine skips it.
func (m *machine) runGeneration(ctx context.Context, generation int) (err error) {
	upgrade, isUpgrading := m.findUpgrade(generation)
	if !isUpgrading {
		return m.user.SetHold(ctx, true)
	}
	isTimed, finishTimeline := generation > m.plan.HistoryCount, func() *timeline { return nil }
	if isTimed {
		timelineContext, cancel := context.WithCancel(ctx)
		defer cancel()
		finishTimeline = m.startTimeline(timelineContext, m.plan.computePublishStart(generation))
	}
	var previous daemonStatus
	if upgrade.HasNoClient {
		if previous, err = m.enablePrefetch(ctx); err != nil {
			return err
		}
	}
	acknowledgementTime, err := m.waitForAcknowledgement(ctx, generation)
	if err != nil {
		return err
	}
	if _, isCurrent := m.findUpgrade(max(1, generation-1)); !isCurrent {
		if err := m.user.SetHold(ctx, false); err != nil {
			return err
		}
	}
	upgrade.Start += acknowledgementTime
	if err := m.sleepUntil(ctx, upgrade.Start); err != nil {
		return err
	}
	var result *bench.HostUpgrade
	if upgrade.HasNoClient {
		result = m.waitForPrefetch(ctx, upgrade, previous)
	} else {
		result = m.runUpgrade(ctx, upgrade)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if result.Error != "" {
		m.recordEvent(upgrade.Start, checker.Event{Kind: checker.KindUnfinishedUpgrade, Error: result.Error})
	}
	if !isTimed {
		result.Files, result.DeliveryTimes = nil, nil
	}
	m.appendRecord(record{Generation: generation, Upgrade: result, Timeline: finishTimeline()})
	return m.recordStatus(ctx, checker.KindStatus)
}

// runUpgrade repeats the unfinished part of upgrade until it succeeds, like a user during an outage.
func (m *machine) runUpgrade(ctx context.Context, upgrade workload.Upgrade) *bench.HostUpgrade {
	result := &bench.HostUpgrade{UsesApt: m.aptRoot != nil && upgrade.Generation > m.plan.HistoryCount}
	if result.UsesApt {
		m.user.AptRoot = m.aptRoot
	}
	var errorCount int
	err := m.retryUntilAudit(ctx, func(ctx context.Context) (err error) {
		if result.Refresh == 0 {
			_, err = m.user.Refresh(ctx, upgrade.Generation)
		}
		if testbed.IsPeerBehind(err) {
			result.RefreshRetryCount++
			return err
		}
		if err == nil {
			result.Refresh = cmp.Or(result.Refresh, m.measureElapsed()-upgrade.Start)
			err = m.downloadFiles(ctx, upgrade, result)
		}
		if errors.Is(err, testbed.ErrWrongContent) {
			result.Error = err.Error()
			return nil
		}
		if errorCount++; err != nil && ctx.Err() == nil && errorCount <= maxRecordedErrorCount {
			m.appendRecord(record{Generation: upgrade.Generation, RetriedError: err.Error()})
		}
		return err
	})
	result.Wait = m.measureElapsed() - upgrade.Start
	if err != nil {
		result.Error = err.Error()
	}
	return result
}

func (m *machine) downloadFiles(ctx context.Context, upgrade workload.Upgrade, result *bench.HostUpgrade) error {
	isDelivered := func(file workload.File) bool { return slices.Contains(result.Files, file) }
	return m.user.Download(ctx, slices.DeleteFunc(slices.Clone(upgrade.Files), isDelivered), func(file workload.File) {
		result.Files = append(result.Files, file)
		result.DeliveryTimes = append(result.DeliveryTimes, m.measureElapsed()-upgrade.Start)
	})
}
