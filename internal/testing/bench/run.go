package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// system is one way to distribute a trace's files.
type system interface {
	// prepareNodes brings all nodes to their state before the timed run.
	prepareNodes(ctx context.Context) error
	// publishGeneration returns when the content of the archive directory is acknowledged.
	publishGeneration(ctx context.Context) error
	// syncMirrors gives the mirrors the generation in sourceDirectory.
	syncMirrors(ctx context.Context, sourceDirectory string) error
	// runUpgrade returns when all files of upgrade are delivered and verified.
	runUpgrade(ctx context.Context, upgrade workload.Upgrade, result *UpgradeResult) error
	// findProcess returns the daemon of a machine, or nil.
	findProcess(machineIndex int) *testbed.Process
	// close ends the processes that are not part of the cluster.
	close()
}

// run is one execution of a trace.
type run struct {
	*environment
	system system
	// swarm is system if that is pkgswarm, which alone supports holds, churn and faults.
	swarm      *swarmSystem
	bound      workload.Bound
	results    []UpgradeResult
	roundTrips []Seconds
	// epoch is time zero of the trace.
	epoch time.Time
}

// Run plays trace and returns the measurements. A failed upgrade is part of the
// report, not an error. It requires root, and removes everything that it creates.
func Run(ctx context.Context, trace *workload.Trace, options Options) (report *Report, err error) {
	r := &run{
		environment: &environment{options: options, trace: trace}, bound: trace.ComputeBound(),
		results: make([]UpgradeResult, len(trace.Upgrades)),
	}
	if err := r.selectSystem(); err != nil {
		return nil, err
	}
	defer func() {
		r.system.close()
		err = errors.Join(err, r.close())
	}()
	options.Logger.Info("preparing", "system", options.System, "machines", len(trace.Machines),
		"seed", trace.Archive.Config.Seed, "bound", r.bound.Wait())
	for _, step := range []func(context.Context) error{
		r.openResources, r.applyCongestionControl, r.system.prepareNodes, r.shapeLinks,
	} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return r.measureTrace(ctx)
}

func (r *run) selectSystem() error {
	if len(r.trace.Upgrades) == 0 {
		return fmt.Errorf("the trace of %d machines has no upgrade", len(r.trace.Machines))
	}
	boundsPerTimeout := 100.0
	switch r.options.System {
	case Pkgswarm:
		r.swarm = &swarmSystem{environment: r.environment}
		r.system, boundsPerTimeout = r.swarm, 3
	case Nginx:
		r.system = &nginxSystem{environment: r.environment}
	case Libtorrent:
		r.system = &torrentSystem{environment: r.environment}
	default:
		return fmt.Errorf("unknown system %q", r.options.System)
	}
	hasFaults := r.options.InjectFaults || r.options.DestroyOrigin || r.options.HasTrackerOutage
	if r.swarm == nil && (r.trace.HasPrefetch || hasFaults) {
		return fmt.Errorf("system %s supports neither prefetch nor faults", r.options.System)
	}
	if len(r.trace.Publishes) > 1 && r.options.System == Libtorrent {
		return fmt.Errorf("system libtorrent supports 1 publish, the trace has %d", len(r.trace.Publishes))
	}
	// The mirrors of system nginx have only the final indexes, which real apt would follow too early.
	if len(r.trace.Publishes) > 1 && r.options.System == Nginx && r.options.AptCount > 0 {
		return fmt.Errorf("system nginx supports real apt with 1 publish, the trace has %d", len(r.trace.Publishes))
	}
	if r.options.System == Libtorrent && r.trace.Upgrades[0].Generation == 0 {
		return errors.New("system libtorrent supports only upgrades that refresh their indexes")
	}
	r.options.Timeout = cmp.Or(r.options.Timeout,
		2*time.Minute+time.Duration(boundsPerTimeout*float64(r.bound.HolderAwareWait())))
	return nil
}

func (r *run) measureTrace(ctx context.Context) (*Report, error) {
	if len(r.trace.Publishes) > 0 {
		if err := r.publisher.WriteGeneration(r.trace.Publishes[0].Generation); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(flushFileSystem(r.directory),
		testbed.SleepUntil(ctx, time.Now().Add(r.options.IdleTime))); err != nil {
		return nil, err
	}
	initial, err := r.takeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	publishStart := time.Now()
	if len(r.trace.Publishes) > 0 {
		if err := r.system.publishGeneration(ctx); err != nil {
			return nil, err
		}
	}
	r.epoch = time.Now()
	r.options.Logger.Info("timed run started")
	samples, err := r.runTrace(ctx)
	if err != nil {
		return nil, err
	}
	final, err := r.takeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	r.options.Logger.Info("timed run finished")
	report := r.buildReport(initial, final, samples)
	report.PublishSeconds = r.epoch.Sub(publishStart).Seconds()
	return report, nil
}

// runTrace runs until the last upgrade ends, and returns the samples taken meanwhile.
func (r *run) runTrace(ctx context.Context) (samples []sample, err error) {
	errFinished := errors.New("all upgrades have finished")
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return r.collectSamples(groupContext, &samples) })
	group.Go(func() error { return r.probeRoundTrips(groupContext) })
	group.Go(func() error { return r.runPublishes(groupContext, group) })

	cancelFunctions := make([]context.CancelCauseFunc, len(r.trace.Machines))
	var upgrading sync.WaitGroup
	upgrading.Add(len(r.trace.Machines))
	for machineIndex := range r.trace.Machines {
		var upgradeContext context.Context
		upgradeContext, cancelFunctions[machineIndex] = context.WithCancelCause(groupContext)
		group.Go(func() error { return r.runMachine(groupContext, upgradeContext, machineIndex, upgrading.Done) })
	}
	if r.swarm != nil {
		group.Go(func() error { return r.swarm.releaseHolds(groupContext) })
	}
	if r.trace.Partition.End > 0 {
		group.Go(func() error { return r.runPartition(groupContext) })
	}
	if r.options.InjectFaults {
		group.Go(func() error { return r.injectFaults(groupContext, cancelFunctions) })
	}
	if r.options.HasTrackerOutage {
		group.Go(func() error { return r.runTrackerOutage(groupContext) })
	}
	if r.options.DestroyOrigin {
		group.Go(func() error { return r.destroyOrigin(groupContext) })
	}
	group.Go(func() error {
		upgrading.Wait()
		return errFinished
	})
	if err := group.Wait(); !errors.Is(err, errFinished) {
		return nil, err
	}
	return samples, context.Cause(ctx)
}

// runPublishes makes every publish after the first, and adds their mirror synchronizations to group.
func (r *run) runPublishes(ctx context.Context, group *errgroup.Group) error {
	for publishIndex, publish := range r.trace.Publishes {
		if publishIndex > 0 {
			err := errors.Join(r.publisher.WriteGeneration(publish.Generation), r.sleepUntil(ctx, publish.Time))
			if err != nil {
				return err
			}
			if err := r.system.publishGeneration(ctx); err != nil {
				return err
			}
		}
		syncTime := time.Since(r.epoch) + r.trace.Servers.MirrorSyncDelay
		sourceDirectory := r.cluster.ArchiveDirectory
		if publishIndex < len(r.trace.Publishes)-1 {
			sourceDirectory = r.formatSnapshotDirectory(publishIndex)
			if err := testbed.SyncDirectory(r.cluster.ArchiveDirectory, sourceDirectory); err != nil {
				return err
			}
		}
		group.Go(func() error {
			if err := r.sleepUntil(ctx, syncTime); err != nil {
				return err
			}
			return r.system.syncMirrors(ctx, sourceDirectory)
		})
	}
	return nil
}

// runMachine brings a machine online, runs its upgrades under upgradeContext,
// calls onUpgraded, and takes the machine offline.
func (r *run) runMachine(ctx, upgradeContext context.Context, machineIndex int, onUpgraded func()) error {
	machine := r.trace.Machines[machineIndex]
	var joinError error
	if r.swarm != nil && machine.JoinTime > 0 && r.sleepUntil(ctx, machine.JoinTime) == nil {
		joinError = r.swarm.peers[machineIndex].Start(ctx)
	}
	for upgradeIndex, upgrade := range r.trace.Upgrades {
		if upgrade.MachineIndex != machineIndex {
			continue
		}
		result := &r.results[upgradeIndex]
		result.start = r.epoch.Add(upgrade.Start)
		err := cmp.Or(joinError, r.sleepUntil(upgradeContext, upgrade.Start))
		if err == nil {
			timeoutContext, cancel := context.WithDeadline(upgradeContext, result.start.Add(r.options.Timeout))
			err = r.runMeasuredUpgrade(timeoutContext, upgrade, result)
			cancel()
		}
		result.recordEnd(err)
	}
	onUpgraded()
	isLeaving := machine.LeaveTime > 0 || machine.LeavesAfterUpgrades
	if r.swarm != nil && isLeaving && r.sleepUntil(ctx, machine.LeaveTime) == nil {
		r.swarm.disablePeer(ctx, machineIndex, (*testbed.Node).Kill)
	}
	return nil
}

func (r *run) sleepUntil(ctx context.Context, traceTime time.Duration) error {
	return testbed.SleepUntil(ctx, r.epoch.Add(traceTime))
}

// formatSnapshotDirectory returns where a timed publish is kept until the mirrors get it.
func (e *environment) formatSnapshotDirectory(publishIndex int) string {
	return filepath.Join(e.directory, fmt.Sprintf("snapshot-%d", publishIndex))
}

// computeFinalGeneration returns the generation that the archive has at the end of the trace.
func (e *environment) computeFinalGeneration() int {
	return e.trace.HistoryGenerationCount + len(e.trace.Publishes)
}

// flushFileSystem writes the dirty data of the file system that holds directory.
func flushFileSystem(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(file.Fd())), file.Close())
}
