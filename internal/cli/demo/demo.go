// Package demo runs a whole swarm on loopback and upgrades its machines, without privileges.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/dustin/go-humanize"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	trackerCount    = 3
	replicaCount    = 2
	changedFraction = 0.02
	// laggingPeriod makes every third machine stay on generation 1 until the last publish.
	laggingPeriod = 3
)

// Config describes the size of the demonstration.
type Config struct {
	// Binary is the path of pkgswarm.
	Binary          string
	PeerCount       int
	PackageCount    int
	ArchiveSize     config.Size
	GenerationCount int
	Seed            uint64
	// UseApt selects real apt and dpkg instead of "pkgswarm get".
	UseApt bool
	// KeepRunning leaves the swarm running until the context is canceled.
	KeepRunning bool
	Output      io.Writer
	// ShowProgress calls action, and displays the progress that it reports meanwhile.
	ShowProgress func(action func(control.ProgressFunc) error) error
}

type demo struct {
	Config
	archive   *workload.Archive
	publisher *testbed.Publisher
	cluster   *testbed.Cluster
	machines  []*machine
}

// Run runs the demonstration in a temporary directory, which it removes before it returns.
func Run(ctx context.Context, configuration Config) (err error) {
	d := &demo{Config: configuration}
	if d.PeerCount < 1 || d.PackageCount < 1 || d.ArchiveSize < 1 || d.GenerationCount < 2 {
		return fmt.Errorf("expected at least 1 peer, 1 package, 1 byte and 2 generations, actual %d, %d, %d and %d",
			d.PeerCount, d.PackageCount, d.ArchiveSize, d.GenerationCount)
	}
	archiveConfig := workload.NewArchiveConfig(d.Seed, d.PackageCount, int64(d.ArchiveSize))
	archiveConfig.Content = workload.CompressedContent
	d.archive = workload.NewArchive(archiveConfig)
	for d.archive.GenerationCount() < d.GenerationCount {
		d.archive.AddGeneration(changedFraction, workload.CommonPackage)
	}

	fmt.Fprintf(d.Output, "Generating and compressing %d packages\n", d.PackageCount)
	if err := parallel.ForEach(ctx, d.archive.ListPackageIndexes(), func(_ context.Context, packageIndex int) error {
		d.archive.FileAt(packageIndex, d.GenerationCount)
		return nil
	}); err != nil {
		return err
	}

	directory, err := os.MkdirTemp("", "pkgswarm-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	fmt.Fprintf(d.Output, "Starting an origin, %d replicas, %d trackers, a mirror and %d peers on 127.0.0.1, in %s\n",
		replicaCount, trackerCount, d.PeerCount, directory)
	d.cluster, err = testbed.StartCluster(ctx, testbed.Config{
		Binary: d.Binary, Directory: directory, TrackerCount: trackerCount, ReplicaCount: replicaCount,
		MirrorCount: 1, HasBusyMirrors: true,
	})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer d.cluster.Close()
	d.publisher = d.cluster.NewPublisher(d.archive)
	if err := errors.Join(d.runGenerations(ctx), d.cluster.CheckNoCrashes()); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if d.KeepRunning {
		d.printInstructions()
		<-ctx.Done()
	}
	return nil
}

func (d *demo) runGenerations(ctx context.Context) error {
	var currentMachines []*machine
	for machineIndex := range d.PeerCount {
		peer, err := d.cluster.AddPeer()
		if err != nil {
			return err
		}
		// Loopback is faster than a rebuild, so by default a peer would download whole files.
		peer.UseDeltas()
		m := &machine{
			Machine: peer.NewMachine(d.archive, d.archive.GenerateInstalled(machineIndex)), archive: d.archive,
		}
		m.isLagging = (machineIndex+1)%laggingPeriod == 0
		d.machines = append(d.machines, m)
		if !m.isLagging {
			currentMachines = append(currentMachines, m)
		}
	}
	if _, err := d.publishGeneration(ctx, 1); err != nil {
		return err
	}
	err := d.runOnMachines(ctx, "joining", d.machines, func(ctx context.Context, _ int, m *machine) error {
		return m.joinSwarm(ctx, d.cluster.ComputeGeneration(1), d.UseApt)
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(d.Output, "  installed on %d machines, %d of them held there until generation %d\n",
		len(d.machines), len(d.machines)-len(currentMachines), d.GenerationCount)

	var allResults []upgradeResult
	for generation := 2; generation <= d.GenerationCount; generation++ {
		if generation == d.GenerationCount {
			currentMachines = d.machines
		}
		results, err := d.runGeneration(ctx, generation, currentMachines)
		if err != nil {
			return err
		}
		d.printResults(results)
		allResults = append(allResults, results...)
	}
	method := `downloaded with "pkgswarm get" and verified`
	if d.UseApt {
		method = "downloaded by apt, verified, and installed by dpkg"
	}
	fmt.Fprintf(d.Output, "\nDone: every file was %s\n", method)
	d.printResults(allResults)
	return nil
}

func (d *demo) publishGeneration(ctx context.Context, generation int) (published testbed.PublishResult, err error) {
	files := d.archive.ListChangedFiles(d.archive.ListPackageIndexes(), generation-1, generation)
	fmt.Fprintf(d.Output, "\nGeneration %d: %d new packages, %s\n",
		generation, len(files), formatSize(workload.SumSizes(files)))
	published, duration, err := d.publisher.PublishGeneration(ctx, generation)
	if err != nil {
		return published, d.cluster.Origin.AttachLog(err)
	}
	fmt.Fprintf(d.Output, "  published %d pieces in %.2f s\n", published.AddedPieceCount, duration.Seconds())
	// A client never waits for a late delta, so an earlier upgrade would download whole files.
	if err := d.cluster.Origin.WaitForDeltaBuilds(ctx); err != nil {
		return published, d.cluster.Origin.AttachLog(err)
	}
	return published, d.cluster.SyncMirrors(ctx)
}

func (d *demo) runGeneration(ctx context.Context, generation int, machines []*machine) ([]upgradeResult, error) {
	published, err := d.publishGeneration(ctx, generation)
	if err != nil {
		return nil, err
	}
	results := make([]upgradeResult, len(machines))
	err = d.runOnMachines(ctx, "downloading", machines,
		func(ctx context.Context, machineIndex int, m *machine) (err error) {
			results[machineIndex], err = m.downloadUpgrade(ctx, generation, published.Generation)
			return err
		})
	if err != nil || !d.UseApt {
		return results, err
	}
	return results, d.runOnMachines(ctx, "installing", machines, func(ctx context.Context, _ int, m *machine) error {
		_, err := m.AptRoot.RunAptGet(ctx, "--no-download", "--option", "DPkg::Options::=--force-unsafe-io", "upgrade")
		return err
	})
}

// runOnMachines calls action on all machines at once, and shows how many have finished.
func (d *demo) runOnMachines(
	ctx context.Context, stage string, machines []*machine, action func(context.Context, int, *machine) error,
) error {
	return d.ShowProgress(func(onProgress control.ProgressFunc) error {
		var mutex sync.Mutex
		progress := control.Progress{Stage: "  " + stage, Total: int64(len(machines)), Unit: "machines"}
		onProgress(progress)
		return parallel.ForEachLimited(ctx, parallel.Unlimited, machines,
			func(ctx context.Context, machineIndex int, m *machine) error {
				if err := action(ctx, machineIndex, m); err != nil {
					return m.AttachLog(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				progress.Completed++
				onProgress(progress)
				return nil
			})
	})
}

func (d *demo) printResults(results []upgradeResult) {
	var total upgradeResult
	var waits []float64
	for _, result := range results {
		waits = append(waits, result.wait.Seconds())
		total.fileCount += result.fileCount
		total.peerBytes += result.peerBytes
		total.mirrorBytes += result.mirrorBytes
		total.originBytes += result.originBytes
		total.packageBytes += result.packageBytes
		total.savedBytes += result.savedBytes
	}
	fmt.Fprintf(d.Output, "  %d upgrades, %d files; wait: median %.2f s, p99 %.2f s, maximum %.2f s\n",
		len(results), total.fileCount,
		workload.ComputePercentile(waits, 50), workload.ComputePercentile(waits, 99),
		workload.ComputePercentile(waits, 100))
	fmt.Fprintf(d.Output, "  from peers %s (%d%%), from the mirror %s, from the origin and its replicas %s\n",
		formatSize(total.peerBytes),
		100*total.peerBytes/max(1, total.peerBytes+total.mirrorBytes+total.originBytes), formatSize(total.mirrorBytes),
		formatSize(total.originBytes))
	fmt.Fprintf(d.Output, "  deltas saved %s of %s (%d%%)\n",
		formatSize(total.savedBytes), formatSize(total.packageBytes), 100*total.savedBytes/max(1, total.packageBytes))
}

func (d *demo) printInstructions() {
	first := d.machines[0]
	fmt.Fprintf(d.Output, "\nThe swarm runs until you press Ctrl-C. Its logs are in %s. Try:\n",
		d.cluster.Config.LogDirectory)
	fmt.Fprintf(d.Output, "  http://%s/-/\n  %s status --state-directory %s\n",
		first.GatewayAddress, d.Binary, first.StateDirectory)
	if d.UseApt {
		fmt.Fprintf(d.Output, "  PATH=$PATH:/usr/sbin:/sbin APT_CONFIG=%s/apt.conf apt-get install %s\n",
			first.AptRoot.Directory, d.archive.Packages[d.PackageCount-1].Name)
	}
}

func formatSize(size int64) string { return humanize.Bytes(uint64(size)) }
