package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/testbed"
)

const sampleInterval = time.Second

// sample holds cumulative counters that are read from the kernel.
type sample struct {
	time time.Time
	// machines is indexed by machine.
	machines []testbed.Counters
	// originLinkBytes counts what the origin and the trackers send over their shared link.
	originLinkBytes                        int64
	originBytes, trackerBytes, mirrorBytes int64
	busyCPUSeconds, totalCPUSeconds        float64
}

// snapshot is a sample with the state of each process.
type snapshot struct {
	sample
	machineUsages, trackerUsages []testbed.Usage
	originUsage                  testbed.Usage
	peerCounters                 []ByteCounters
	// replicaCopyBytes counts the traffic among the origin and the replicas.
	replicaCopyBytes int64
}

func (r *run) takeSample() (sample, error) {
	var errs []error
	readCounters := func(host *testbed.Host) testbed.Counters {
		counters, err := host.ReadCounters()
		errs = append(errs, err)
		return counters
	}
	current := sample{
		time:            time.Now(),
		originLinkBytes: readCounters(r.cluster.ServerRouter).SentBytes,
		originBytes:     readCounters(r.cluster.Origin.Host).SentBytes,
	}
	for _, replica := range r.cluster.Replicas {
		current.originBytes += readCounters(replica.Host).SentBytes
	}
	for _, tracker := range r.cluster.Trackers {
		current.trackerBytes += readCounters(tracker.Host).SentBytes
	}
	for _, mirror := range r.cluster.Mirrors {
		current.mirrorBytes += readCounters(mirror.Router).SentBytes
	}
	for _, host := range r.linkHosts {
		current.machines = append(current.machines, readCounters(host))
	}
	var err error
	current.busyCPUSeconds, current.totalCPUSeconds, err = ReadHostCPU()
	return current, errors.Join(append(errs, err)...)
}

// collectSamples appends a sample every sampleInterval, and one when ctx is canceled.
func (r *run) collectSamples(ctx context.Context, samples *[]sample) error {
	isLast := false
	for {
		current, err := r.takeSample()
		*samples = append(*samples, current)
		if err != nil || isLast {
			return err
		}
		isLast = r.sleepUntil(ctx, time.Since(r.epoch).Truncate(sampleInterval)+sampleInterval) != nil
	}
}

func (r *run) takeSnapshot(ctx context.Context) (current snapshot, err error) {
	current.sample, err = r.takeSample()
	if err != nil {
		return current, err
	}
	current.replicaCopyBytes, err = r.readCopyBytes(ctx)
	if err != nil {
		return current, err
	}
	current.originUsage = readUsage(r.cluster.Origin.Process())
	for _, tracker := range r.cluster.Trackers {
		current.trackerUsages = append(current.trackerUsages, readUsage(tracker.Process()))
	}
	current.machineUsages = make([]testbed.Usage, len(r.hosts))
	current.peerCounters = make([]ByteCounters, len(r.hosts))
	return current, parallel.ForEachLimited(ctx, setupConcurrency, r.hosts,
		func(ctx context.Context, machineIndex int, _ *testbed.Host) error {
			current.machineUsages[machineIndex] = readUsage(r.system.findProcess(machineIndex))
			if r.swarm != nil {
				current.peerCounters[machineIndex] = r.swarm.peers[machineIndex].fetchCounters(ctx)
			}
			return nil
		})
}

// readUsage returns zero for a process that is not running.
func readUsage(process *testbed.Process) (usage testbed.Usage) {
	if process != nil {
		usage, _ = process.ReadUsage()
	}
	return usage
}

// listCopyHosts returns the hosts of the origin and the replicas, or nil without replicas.
func (e *environment) listCopyHosts() (hosts []*testbed.Host) {
	for _, replica := range e.cluster.Replicas {
		hosts = append(hosts, replica.Host)
	}
	if len(hosts) == 0 {
		return nil
	}
	return append(hosts, e.cluster.Origin.Host)
}

// startCountingCopies counts the frames among the origin and the replicas. A replica
// whose copy the origin has not finished gets the rest from another replica.
func (e *environment) startCountingCopies(ctx context.Context) (err error) {
	hosts := e.listCopyHosts()
	for hostIndex, host := range hosts {
		receivers := slices.Delete(slices.Clone(hosts), hostIndex, hostIndex+1)
		err = errors.Join(err, host.StartCountingTo(ctx, receivers...))
	}
	return err
}

func (e *environment) readCopyBytes(ctx context.Context) (totalBytes int64, err error) {
	for _, host := range e.listCopyHosts() {
		byteCount, err := host.ReadCountedBytes(ctx)
		if err != nil {
			return 0, err
		}
		totalBytes += byteCount
	}
	return totalBytes, nil
}
