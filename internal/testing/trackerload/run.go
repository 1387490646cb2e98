// Package trackerload measures trackers under the load of many peers. It runs
// tracker processes, and the production tracker client for each peer. The peers replay
// what the production scheduler has sent in the simulator.
// docs/guides/capacity.md describes the workload.
package trackerload

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testbed"
)

// The values of [Config.Fault].
const (
	FaultNone = "none"
	// FaultRestart concerns all trackers, and the others the first. FaultStall is a pause of stallDuration.
	FaultKill    = "kill"
	FaultPause   = "pause"
	FaultStall   = "stall"
	FaultRestart = "restart"
)

const (
	// Peers connect at connectRatePerCore for each core of the trackers, which keeps these from being busy.
	connectRatePerCore = 450
	maxConnectRate     = 8000
	// spareDescriptorCount covers reachability tests and failovers.
	spareDescriptorCount = 1000
	generatorGCPercent   = 200
	stallDuration        = 8 * time.Second
	phaseTimeout         = time.Minute
	probeTimeout         = 25 * time.Second
	// replyTimeout limits the wait for replies after the last announce.
	replyTimeout = 10 * time.Second
)

// Config describes a run.
type Config struct {
	// Cluster needs Binary, Directory and TrackerCount.
	Cluster testbed.Config
	// MultiplexedTrackerBinary, if set, is a program that takes the arguments of "pkgswarm tracker"
	// and serves on [ListenMultiplexed]. Peers then have in-memory streams instead of a socket each.
	MultiplexedTrackerBinary string
	// TrackerCoreCount is the number of cores to which each tracker is pinned, or zero.
	TrackerCoreCount int
	PeerCount        int
	// WaitingCount of the peers have a client that awaits the upgrade. The others prefetch it.
	WaitingCount int
	// PrefetchWindow is the time over which the starts of the prefetches are spread.
	PrefetchWindow time.Duration
	Recording      *Recording
	// Fault happens when half of the clients have started.
	Fault  string
	Logger *slog.Logger
}

func (c Config) validate() error {
	if min(c.Cluster.TrackerCount, c.PeerCount) < 1 || min(c.TrackerCoreCount, c.WaitingCount) < 0 ||
		c.WaitingCount > c.PeerCount {
		return fmt.Errorf("%d trackers of %d cores, and %d peers of which %d wait: expected positive counts, "+
			"and no more waiting peers than peers",
			c.Cluster.TrackerCount, c.TrackerCoreCount, c.PeerCount, c.WaitingCount)
	}
	faults := []string{FaultNone, FaultKill, FaultPause, FaultStall, FaultRestart}
	if !slices.Contains(faults, c.Fault) {
		return fmt.Errorf("unknown fault %q, expected one of %q", c.Fault, faults)
	}
	if c.MultiplexedTrackerBinary != "" {
		return nil
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if required := uint64(c.PeerCount + spareDescriptorCount); limit.Max < required {
		return fmt.Errorf("%d peers need %d file descriptors, but the limit (ulimit -Hn) is %d",
			c.PeerCount, required, limit.Max)
	}
	return nil
}

type run struct {
	Config
	cluster  *testbed.Cluster
	keys     *keyMapping
	states   *stateCache
	peers    []*peer
	result   Result
	trackers *trackerSet
	// peerTraffic is counted at the peers' ends.
	peerTraffic trafficCounters
	dialCount   atomic.Int64
}

// Run connects the peers, publishes a head, and replays the recording.
func Run(ctx context.Context, config Config) (Result, error) {
	if err := config.validate(); err != nil {
		return Result{}, err
	}
	// The generator's own garbage collection would count as latency.
	defer debug.SetGCPercent(debug.SetGCPercent(generatorGCPercent))
	cluster, err := testbed.NewCluster(config.Cluster)
	if err != nil {
		return Result{}, err
	}
	defer cluster.Close()
	roster, err := initializeSwarm(ctx, cluster)
	if err != nil {
		return Result{}, err
	}
	swarm, err := index.LoadSwarm(cluster.SwarmPath)
	if err != nil {
		return Result{}, err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &run{
		Config: config, cluster: cluster, keys: newKeyMapping(config.Recording),
		states: &stateCache{swarm: swarm, versions: map[string]index.StateVersion{}},
		result: Result{PeerCount: config.PeerCount, WaitingCount: config.WaitingCount},
	}
	r.trackers, err = startTrackers(ctx, cluster.Trackers, config)
	if err != nil {
		return Result{}, err
	}
	if firstCore := len(cluster.Trackers) * config.TrackerCoreCount; 0 < firstCore && firstCore < runtime.NumCPU() {
		// The generator keeps off the trackers' cores.
		coreCount := runtime.NumCPU() - firstCore
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
		// The result is complete when this can fail.
		defer func() { _ = testbed.PinProcess(os.Getpid(), 0, runtime.NumCPU()) }()
		if err := testbed.PinProcess(os.Getpid(), firstCore, coreCount); err != nil {
			return Result{}, err
		}
	}
	if err := cluster.Origin.Start(ctx); err != nil {
		return Result{}, err
	}
	// The first publish waits for the trackers' genesis, so it is not the timed one.
	if err := r.publishHead(ctx, "first"); err != nil {
		return Result{}, err
	}
	if err := addTrackers(ctx, cluster, roster); err != nil {
		return Result{}, err
	}
	if err := r.connectPeers(ctx, &tasks, roster); err != nil {
		return Result{}, fmt.Errorf("connect peers: %w", err)
	}
	if err := r.runStorm(ctx); err != nil {
		return Result{}, fmt.Errorf("replay the storm: %w", err)
	}
	return r.result, cluster.CheckNoCrashes()
}

func (r *run) connectPeers(ctx context.Context, tasks *sync.WaitGroup, roster []index.Tracker) error {
	listener, err := listenOnLoopback(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	r.peers = make([]*peer, r.PeerCount)
	if err := parallel.ForEachLimited(ctx, runtime.NumCPU(), r.peers,
		func(_ context.Context, peerIndex int, _ *peer) (err error) {
			r.peers[peerIndex], err = r.newPeer(peerIndex, listener.Addr().(*net.TCPAddr).AddrPort().Port())
			return err
		}); err != nil {
		return err
	}
	tasks.Go(func() { answerProbes(ctx, listener, r.peers) })

	r.Logger.Info("connecting", "peer_count", r.PeerCount)
	start, connectRate := time.Now(), maxConnectRate
	if coreCount := len(roster) * r.TrackerCoreCount; coreCount > 0 {
		connectRate = min(connectRate, coreCount*connectRatePerCore)
	}
	for peerIndex, p := range r.peers {
		delay := time.Second * time.Duration(peerIndex) / time.Duration(connectRate)
		if err := testbed.SleepUntil(ctx, start.Add(delay)); err != nil {
			return err
		}
		p.client.SetTrackers(roster)
		tasks.Go(func() { _ = p.client.Run(ctx) }) // Run only returns nil.
	}
	err = r.waitForPeers(ctx, func(p *peer) bool { return p.client.Status().Connected })
	r.result.ConnectSeconds = time.Since(start).Seconds()
	if err != nil {
		return err
	}
	// A reachability test that fails leaves its peer unreachable, which the result shows.
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_ = r.waitForPeers(probeContext, func(p *peer) bool {
		return p.client.Status().Self.Reachable == p.machine.IsReachable
	})
	return nil
}

func (r *run) dialTracker(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	conn, err := r.trackers.dialTracker(ctx, source, address)
	if err != nil {
		return nil, err
	}
	r.dialCount.Add(1)
	return countingConn{conn, &r.peerTraffic}, nil
}

func (r *run) waitForPeers(ctx context.Context, isReady func(*peer) bool) error {
	remaining := r.peers
	return testbed.WaitUntil(ctx, phaseTimeout, func(context.Context) error {
		for ; len(remaining) > 0; remaining = remaining[1:] {
			if !isReady(remaining[0]) {
				return fmt.Errorf("peer %s is not ready", remaining[0].address)
			}
		}
		return nil
	})
}

// publishHead returns when every peer has the new head.
func (r *run) publishHead(ctx context.Context, name string) error {
	if err := os.MkdirAll(r.cluster.ArchiveDirectory, 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(r.cluster.ArchiveDirectory, name), []byte(name), 0o644); err != nil {
		return err
	}
	start := time.Now()
	if _, err := r.cluster.Publish(ctx); err != nil {
		return err
	}
	return r.waitForPeers(ctx, func(p *peer) bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		r.result.HeadDeliverySeconds = max(r.result.HeadDeliverySeconds, p.stateAt.Sub(start).Seconds())
		return p.stateAt.After(start)
	})
}

// runStorm publishes a head. Each peer starts its replay when it receives that.
func (r *run) runStorm(ctx context.Context) error {
	sizes := mapFileSizes(r.peers)
	runtime.GC()
	// Only GOMEMLIMIT starts a collection during the replay.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	initialUsage, err := r.trackers.readUsage()
	if err != nil {
		return err
	}
	r.peerTraffic.readBytes.Store(0)
	r.peerTraffic.readCount.Store(0)
	r.dialCount.Store(0)
	r.Logger.Info("replaying", "duration", r.Recording.Config.Duration)
	start := time.Now()
	faultAt, end := start.Add(r.Recording.Config.Window/2), start.Add(r.Recording.Config.Duration)
	var group errgroup.Group
	for _, p := range r.peers {
		p.runLocked(func() {
			p.disconnectCount = 0
			p.onNextState = func() { go p.replayAnnounces(ctx, time.Now(), end) }
		})
	}
	group.Go(func() error { return r.publishHead(ctx, "second") })
	group.Go(func() error { return r.watchTrackers(ctx, faultAt, end) })
	if err := group.Wait(); err != nil {
		return err
	}
	// An announce that remains without a reply is part of the result.
	replyContext, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	_ = r.waitForPeers(replyContext, func(p *peer) (isAnswered bool) {
		p.runLocked(func() { isAnswered = len(p.pending) == 0 })
		return isAnswered
	})
	finalUsage, err := r.trackers.readUsage()
	peerCount := float64(r.PeerCount)
	r.result.TrackerPeakResidentBytes = r.trackers.peakResidentBytes
	r.result.TrackerMicrosecondsPerPeer = (finalUsage.cpuTime - initialUsage.cpuTime).Seconds() * 1e6 / peerCount
	r.result.LinkBytesPerPeer = float64(finalUsage.linkBytes-initialUsage.linkBytes) / peerCount
	r.result.PeerBytesPerPeer = float64(r.peerTraffic.readBytes.Load()) / peerCount
	r.result.ReadsPerPeer = float64(r.peerTraffic.readCount.Load()) / peerCount
	r.result.DialsPerPeer = float64(r.dialCount.Load()) / peerCount
	r.result.addPeerMeasurements(r.peers, sizes, faultAt)
	return err
}

// watchTrackers reads the usage once a second until end, and injects the fault.
func (r *run) watchTrackers(ctx context.Context, faultAt, end time.Time) error {
	fault := r.Fault
	previousAt, previousTime := time.Now(), readOwnCPUTime()
	for previousAt.Before(end) {
		nextAt := previousAt.Add(time.Second)
		isFaultDue := fault != FaultNone && faultAt.Before(nextAt.Add(time.Second/2))
		if isFaultDue {
			nextAt = faultAt
		}
		if err := testbed.SleepUntil(ctx, nextAt); err != nil {
			return err
		}
		if _, err := r.trackers.readUsage(); err != nil {
			return err
		}
		now, cpuTime := time.Now(), readOwnCPUTime()
		coreCount := (cpuTime - previousTime).Seconds() / now.Sub(previousAt).Seconds()
		r.result.GeneratorPeakCoreCount = max(r.result.GeneratorPeakCoreCount, coreCount)
		r.result.TrackerPeakCoreCount = max(r.result.TrackerPeakCoreCount, r.trackers.busiestCoreCount)
		r.Logger.Debug("load", "tracker_cores", r.trackers.busiestCoreCount, "generator_cores", coreCount)
		previousAt, previousTime = now, cpuTime
		if isFaultDue {
			if err := r.trackers.injectFault(ctx, fault); err != nil {
				return err
			}
			fault = FaultNone
		}
	}
	return nil
}

func readOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
