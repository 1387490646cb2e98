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
	publisher *testbed.Publisher
	// lans holds the subnets behind the router of the machines that are on a LAN.
	lans []*testbed.LAN
	// hosts and linkHosts are indexed by machine. See [environment.addHost].
	hosts, linkHosts []*testbed.Host
	isShaped         bool
}

// openResources creates the directory and the unshaped network. The caller calls close even after an error.
func (e *environment) openResources(ctx context.Context) (err error) {
	e.network, err = testbed.NewNetwork()
	if err != nil {
		return err
	}
	// The delay precedes every connection, because TCP remembers its lowest round-trip time.
	if roundTrips := e.options.selectRoundTrips(e.trace); roundTrips.Max+e.trace.Servers.Delay > 0 {
		if err := e.network.AddDelay(roundTrips.Min, roundTrips.Max); err != nil {
			return err
		}
	}
	e.directory, err = os.MkdirTemp(e.options.Directory, "pkgswarm-bench-")
	if err != nil {
		return err
	}
	e.cluster, err = testbed.NewCluster(testbed.Config{
		Binary: e.options.Binary, Directory: e.directory, LogDirectory: e.options.LogDirectory,
		Network: e.network, UseNginx: true, ReplicaCount: e.options.ReplicaCount,
		TrackerCount: e.trace.Servers.TrackerCount, MirrorCount: e.trace.Servers.MirrorCount,
		OriginFlags: e.options.OriginFlags, TrackerFlags: e.options.TrackerFlags, PeerFlags: e.options.PeerFlags,
	})
	if err != nil {
		return err
	}
	e.publisher = e.cluster.NewPublisher(e.trace.Archive)
	return e.addHosts(ctx)
}

func (e *environment) addHosts(ctx context.Context) (err error) {
	servers, machines := e.trace.Servers, e.trace.Machines
	for _, mirror := range e.cluster.Mirrors {
		mirror.ConnectionLimit = servers.MirrorConnectionLimit
	}
	if err := e.startCountingCopies(ctx); err != nil {
		return err
	}
	if servers.Delay > 0 {
		for _, host := range e.listServerHosts() {
			host.SetDelay(servers.Delay)
		}
	}
	if slices.ContainsFunc(machines, func(machine workload.Machine) bool { return machine.IsOnLAN }) {
		if err := e.addLANs(ctx); err != nil {
			return err
		}
	}
	e.hosts, e.linkHosts = make([]*testbed.Host, len(machines)), make([]*testbed.Host, len(machines))
	return parallel.ForEachLimited(ctx, setupConcurrency, machines,
		func(ctx context.Context, machineIndex int, machine workload.Machine) (err error) {
			e.hosts[machineIndex], e.linkHosts[machineIndex], err = e.addHost(ctx, machineIndex, machine)
			return err
		})
}

// hasCurrentLists reports whether real apt refreshes its lists on the machine before the timed run.
func (e *environment) hasCurrentLists(machineIndex int) bool {
	return len(e.trace.Publishes) == 0 && e.trace.Machines[machineIndex].Generation > 0
}

// applyCongestionControl must precede the first connection.
func (e *environment) applyCongestionControl(ctx context.Context) error {
	hosts := slices.Concat(e.hosts, e.listServerHosts())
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
	for _, replica := range e.cluster.Replicas {
		errs = append(errs, replica.Host.Shape(servers.OriginUplink, 0, queueDelay))
	}
	for _, mirror := range e.cluster.Mirrors {
		errs = append(errs, mirror.Router.Shape(servers.MirrorUplink, 0, queueDelay))
	}
	for machineIndex, machine := range e.trace.Machines {
		errs = append(errs, e.linkHosts[machineIndex].Shape(machine.Class.Uplink, machine.Class.Downlink, queueDelay))
		errs = append(errs, e.hosts[machineIndex].Shape(machine.LANRate, machine.LANRate, queueDelay))
	}
	return errors.Join(errs...)
}

// copyToMirrors makes every mirror's directory equal to sourceDirectory, without network traffic.
func (e *environment) copyToMirrors(ctx context.Context, sourceDirectory string) error {
	return parallel.ForEachLimited(ctx, parallel.Unlimited, e.cluster.Mirrors,
		func(_ context.Context, _ int, mirror *testbed.Mirror) error {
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
	return errors.Join(parallel.ForEachLimited(context.Background(), setupConcurrency, entries,
		func(_ context.Context, _ int, entry os.DirEntry) error {
			return os.RemoveAll(filepath.Join(e.directory, entry.Name()))
		}), os.RemoveAll(e.directory))
}
