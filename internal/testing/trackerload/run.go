// Package trackerload measures trackers under the load of many peers. It runs
// tracker processes, and the production tracker client for each peer.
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
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// The values of [Config.Fault].
const (
	FaultNone  = "none"
	FaultKill  = "kill"
	FaultPause = "pause"
)

const (
	connectRate = 4000
	// spareDescriptorCount covers reachability tests and failovers.
	spareDescriptorCount = 1000
	generatorGCPercent   = 800
	phaseTimeout         = time.Minute
	maxUpgradeDuration   = 8 * time.Second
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
	// AnnounceCount upgrades start within Window. If it exceeds PeerCount, peers upgrade to successive generations.
	AnnounceCount int
	Window        time.Duration
	// Fault happens to the first tracker after a third of Window.
	Fault  string
	Seed   uint64
	Logger *slog.Logger
}

func (c Config) validate() error {
	if min(c.Cluster.TrackerCount, c.PeerCount, c.AnnounceCount) < 1 || c.Window <= 0 || c.TrackerCoreCount < 0 {
		return fmt.Errorf("%d trackers of %d cores, %d peers, %d announces and a window of %v: each must be positive",
			c.Cluster.TrackerCount, c.TrackerCoreCount, c.PeerCount, c.AnnounceCount, c.Window)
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

type upgrade struct {
	start    time.Duration
	requests []discovery.FileRequest
}

type run struct {
	Config
	cluster   *testbed.Cluster
	interests *interests
	peers     []*peer
	result    Result
	trackers  *trackerSet
	// peerTraffic is counted at the peers' ends.
	peerTraffic trafficCounters
}

// Run connects the peers, publishes a head, and then sends the announces.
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
	if err := cluster.InitializeSwarm(ctx); err != nil {
		return Result{}, err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &run{
		Config: config, cluster: cluster,
		result: Result{PeerCount: config.PeerCount, AnnounceCount: config.AnnounceCount},
	}
	r.interests = newInterests(config.Seed, heldGenerationCount+r.countRounds())
	r.trackers, err = startTrackers(ctx, cluster.Trackers, config)
	if err != nil {
		return Result{}, err
	}
	if err := cluster.Origin.Start(ctx); err != nil {
		return Result{}, err
	}
	if err := r.connectPeers(ctx, &tasks); err != nil {
		return Result{}, fmt.Errorf("connect peers: %w", err)
	}
	if err := r.publishHead(ctx); err != nil {
		return Result{}, fmt.Errorf("deliver head: %w", err)
	}
	if err := r.runUpgrades(ctx); err != nil {
		return Result{}, fmt.Errorf("send announces: %w", err)
	}
	return r.result, cluster.CheckNoCrashes()
}

func (r *run) countRounds() int { return (r.AnnounceCount + r.PeerCount - 1) / r.PeerCount }

func (r *run) connectPeers(ctx context.Context, tasks *sync.WaitGroup) error {
	swarm, err := index.LoadSwarm(r.cluster.SwarmPath)
	if err != nil {
		return err
	}
	listener, err := listenOnLoopback(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	r.peers = make([]*peer, r.PeerCount)
	if err := parallel.ForEachLimited(ctx, runtime.NumCPU(), r.peers,
		func(_ context.Context, peerIndex int, _ *peer) (err error) {
			r.peers[peerIndex], err = newPeer(peerIndex, listener.Addr().(*net.TCPAddr).AddrPort().Port(),
				r.interests.listHeldKeys(peerIndex), r.dialTracker)
			return err
		}); err != nil {
		return err
	}
	tasks.Go(func() { answerProbes(ctx, listener, r.peers) })

	r.Logger.Info("connecting", "peer_count", r.PeerCount)
	start := time.Now()
	for peerIndex, p := range r.peers {
		if err := testbed.SleepUntil(ctx, start.Add(time.Duration(peerIndex)*time.Second/connectRate)); err != nil {
			return err
		}
		p.client.SetTrackers(swarm.Roster.Trackers)
		tasks.Go(func() { _ = p.client.Run(ctx) }) // Run only returns nil.
	}
	err = r.waitForPeers(ctx, func(p *peer) bool { return p.client.Status().Connected })
	r.result.ConnectSeconds = time.Since(start).Seconds()
	return err
}

func (r *run) dialTracker(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	conn, err := r.trackers.dialTracker(ctx, source, address)
	if err != nil {
		return nil, err
	}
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

// publishHead publishes twice, and times the second one: the first waits for the trackers' genesis.
func (r *run) publishHead(ctx context.Context) error {
	r.Logger.Info("publishing")
	if err := os.MkdirAll(r.cluster.ArchiveDirectory, 0o755); err != nil {
		return err
	}
	for _, name := range []string{"first", "second"} {
		if err := os.WriteFile(filepath.Join(r.cluster.ArchiveDirectory, name), []byte(name), 0o644); err != nil {
			return err
		}
		start := time.Now()
		if _, err := r.cluster.Publish(ctx); err != nil {
			return err
		}
		r.result.HeadDeliverySeconds = 0
		if err := r.waitForPeers(ctx, func(p *peer) bool {
			p.mu.Lock()
			defer p.mu.Unlock()
			r.result.HeadDeliverySeconds = max(r.result.HeadDeliverySeconds, p.stateAt.Sub(start).Seconds())
			return p.stateAt.After(start)
		}); err != nil {
			return err
		}
	}
	return nil
}

// scheduleUpgrades spreads the starts uniformly at random. Upgrade i belongs to peer i modulo PeerCount.
func (r *run) scheduleUpgrades() (upgrades []upgrade, upgradeDuration time.Duration) {
	random := workload.NewRandom(r.Seed, "starts")
	starts := make([]time.Duration, r.AnnounceCount)
	for upgradeIndex := range starts {
		starts[upgradeIndex] = time.Duration(random.Int64N(int64(r.Window)))
	}
	slices.Sort(starts)
	upgradeDuration = maxUpgradeDuration
	for upgradeIndex, start := range starts {
		upgrades = append(upgrades, upgrade{
			start, r.interests.listUpgrade(upgradeIndex%r.PeerCount, upgradeIndex/r.PeerCount),
		})
		r.result.FilesPerAnnounce += float64(len(upgrades[upgradeIndex].requests))
		if upgradeIndex >= r.PeerCount {
			upgradeDuration = min(upgradeDuration, start-starts[upgradeIndex-r.PeerCount])
		}
	}
	r.result.FilesPerAnnounce /= float64(r.AnnounceCount)
	return upgrades, upgradeDuration
}

func (r *run) runUpgrades(ctx context.Context) error {
	upgrades, upgradeDuration := r.scheduleUpgrades()
	compulsoryBytes := sumCompulsoryBytes(r.peers, upgrades)
	runtime.GC()
	initialUsage, err := r.trackers.readUsage()
	if err != nil {
		return err
	}
	r.peerTraffic.readBytes.Store(0)
	r.peerTraffic.readCount.Store(0)
	r.Logger.Info("announcing", "announce_count", r.AnnounceCount, "window", r.Window)
	start := time.Now().Add(time.Second)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.injectFault(ctx, start.Add(r.Window/3)) })
	for peerIndex, p := range r.peers {
		p.runLocked(func() { p.disconnectCount = 0 })
		group.Go(func() error {
			for upgradeIndex := peerIndex; upgradeIndex < len(upgrades); upgradeIndex += r.PeerCount {
				scheduledAt := start.Add(upgrades[upgradeIndex].start)
				if err := testbed.SleepUntil(ctx, scheduledAt); err != nil {
					return err
				}
				p.startUpgrade(upgrades[upgradeIndex].requests, scheduledAt)
				if err := testbed.SleepUntil(ctx, scheduledAt.Add(upgradeDuration)); err != nil {
					return err
				}
				p.completeUpgrade()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	finalUsage, err := r.trackers.readUsage()
	r.result.TrackerPeakResidentBytes = r.trackers.peakResidentBytes
	announceCount := float64(r.AnnounceCount)
	r.result.TrackerMicrosecondsPerAnnounce = float64((finalUsage.cpuTime - initialUsage.cpuTime).Microseconds()) /
		announceCount
	r.result.LinkBytesPerAnnounce = float64(finalUsage.linkBytes-initialUsage.linkBytes) / announceCount
	r.result.PeerBytesPerAnnounce = float64(r.peerTraffic.readBytes.Load()) / announceCount
	r.result.PeerReadsPerAnnounce = float64(r.peerTraffic.readCount.Load()) / announceCount
	r.result.addPeerMeasurements(r.peers, compulsoryBytes, upgradeDuration)
	return err
}

// injectFault reads the usage first, because a killed tracker has none afterward.
func (r *run) injectFault(ctx context.Context, faultAt time.Time) error {
	if err := testbed.SleepUntil(ctx, faultAt); err != nil {
		return err
	}
	if _, err := r.trackers.readUsage(); err != nil {
		return err
	}
	r.trackers.injectFault(r.Fault)
	return nil
}
