package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// setupConcurrency limits concurrent set-up steps, which mostly wait for the kernel.
const setupConcurrency = 32

// environment holds what all systems share: the hosts, their links and the archive.
type environment struct {
	options   Options
	trace     *workload.Trace
	directory string
	network   *testbed.Network
	cluster   *testbed.Cluster
	writer    *workload.Writer
	// hosts and linkHosts are indexed by machine. See [Options.AddHost].
	hosts, linkHosts []*testbed.Host
	isShaped         bool
}

// openResources creates the directory and the unshaped network. The caller calls close even after an error.
func (e *environment) openResources(ctx context.Context) (err error) {
	if e.network, err = testbed.NewNetwork(); err != nil {
		return err
	}
	// The delay precedes every connection, because TCP remembers its lowest round-trip time.
	if e.options.MaxRoundTrip > 0 {
		if err := e.network.AddDelay(e.options.MinRoundTrip, e.options.MaxRoundTrip); err != nil {
			return err
		}
	}
	if e.directory, err = os.MkdirTemp(e.options.Directory, "pkgswarm-bench-"); err != nil {
		return err
	}
	e.cluster, err = testbed.NewCluster(testbed.Config{
		Binary: e.options.Binary, Directory: e.directory, LogDirectory: e.options.LogDirectory, Network: e.network, UseNginx: true,
		TrackerCount: e.trace.Servers.TrackerCount, MirrorCount: e.trace.Servers.MirrorCount,
		OriginFlags: e.options.OriginFlags, TrackerFlags: e.options.TrackerFlags, PeerFlags: e.options.PeerFlags,
	})
	if err != nil {
		return err
	}
	e.writer = workload.NewWriter(e.trace.Archive, e.cluster.ArchiveDirectory)
	addHost := e.options.AddHost
	if addHost == nil {
		addHost = e.addHost
	}
	e.hosts, e.linkHosts = make([]*testbed.Host, len(e.trace.Machines)), make([]*testbed.Host, len(e.trace.Machines))
	return parallel.ForEachLimited(ctx, setupConcurrency, e.trace.Machines, func(ctx context.Context, machineIndex int, _ workload.Machine) (err error) {
		e.hosts[machineIndex], e.linkHosts[machineIndex], err = addHost(ctx, e.network.Router, machineIndex)
		return err
	})
}

func (e *environment) addHost(ctx context.Context, router *testbed.Host, machineIndex int) (host, linkHost *testbed.Host, err error) {
	linkHost, err = router.AddHost()
	if host = linkHost; err == nil && e.options.UseAccessRouters {
		host, err = linkHost.AddHost()
	}
	if err == nil && e.trace.Machines[machineIndex].Class.Unreachable {
		err = host.DropInboundConnections(ctx)
	}
	return host, linkHost, err
}

// applyCongestionControl must precede the first connection.
func (e *environment) applyCongestionControl(ctx context.Context) error {
	hosts := slices.Clone(e.hosts)
	for _, node := range e.cluster.Nodes() {
		hosts = append(hosts, node.Host)
	}
	for _, mirror := range e.cluster.Mirrors {
		hosts = append(hosts, mirror.Host)
	}
	return parallel.ForEachLimited(ctx, 1, hosts, func(_ context.Context, _ int, host *testbed.Host) error {
		return host.SetCongestionControl(e.options.CongestionControl)
	})
}

// shapeLinks applies the trace's rates. Later calls do nothing.
func (e *environment) shapeLinks(context.Context) error {
	if e.isShaped {
		return nil
	}
	e.isShaped = true
	servers, queueDelay := e.trace.Servers, e.options.QueueDelay
	errs := []error{e.cluster.ServerRouter.Shape(servers.OriginUplink, 0, queueDelay)}
	for _, mirror := range e.cluster.Mirrors {
		errs = append(errs, mirror.Router.Shape(servers.MirrorUplink, 0, queueDelay))
	}
	for machineIndex, machine := range e.trace.Machines {
		errs = append(errs, e.linkHosts[machineIndex].Shape(machine.Class.Uplink, machine.Class.Downlink, queueDelay))
	}
	return errors.Join(errs...)
}

// copyToMirrors makes every mirror's directory equal to sourceDirectory, without network traffic.
func (e *environment) copyToMirrors(ctx context.Context, sourceDirectory string) error {
	return parallel.ForEachLimited(ctx, parallel.Unlimited, e.cluster.Mirrors, func(_ context.Context, _ int, mirror *testbed.Mirror) error {
		return testbed.SyncDirectory(sourceDirectory, mirror.Directory)
	})
}

func (e *environment) close() error {
	if e.cluster != nil {
		e.cluster.Close()
	}
	if e.network != nil {
		e.network.Close()
	}
	// Removing the directories of 1,000 peers one at a time takes half a minute.
	entries, _ := os.ReadDir(e.directory) // The final RemoveAll reports any error.
	return errors.Join(parallel.ForEachLimited(context.Background(), setupConcurrency, entries, func(_ context.Context, _ int, entry os.DirEntry) error {
		return os.RemoveAll(filepath.Join(e.directory, entry.Name()))
	}), os.RemoveAll(e.directory))
}
