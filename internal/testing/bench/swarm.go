package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// historyTimeout limits the upgrades of one generation before the timed run.
	historyTimeout       = 3 * time.Minute
	refreshRetryInterval = 50 * time.Millisecond
	statusTimeout        = 5 * time.Second

	relayedCounter   = "bytes_relayed"
	duplicateCounter = "bytes_duplicate"
)

// swarmSystem is pkgswarm.
type swarmSystem struct {
	*environment
	peers []*swarmPeer
	// archiveMutex keeps new hard links from changing a file's ctime during a publish.
	archiveMutex sync.Mutex
}

type swarmPeer struct {
	*testbed.Node
	client *testbed.Client
	// aptRoot is nil unless the machine runs real apt or prefetches.
	aptRoot *testbed.AptRoot
	isHeld  bool
	// initialCounters is the peer's state before the timed run.
	initialCounters ByteCounters
	// finalCounters is set when the peer is killed or paused.
	finalCounters atomic.Pointer[ByteCounters]
}

// ByteCounters holds the fields of a peer's status whose names start with "bytes_".
// Relayed and duplicate bytes are not part of the bytes from any source.
type ByteCounters map[string]int64

func (c ByteCounters) sumFromServers() int64 { return c["bytes_from_origin"] + c["bytes_from_mirrors"] }
func (c ByteCounters) sumReceived() int64    { return c.sumFromServers() + c["bytes_from_peers"] }

// fetchCounters returns nil if the peer is offline. It uses the control socket,
// because a "status" process for each poll would load the host.
func (p *swarmPeer) fetchCounters(ctx context.Context) ByteCounters {
	if counters := p.finalCounters.Load(); counters != nil {
		return *counters
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusTimeout)
	defer cancel()
	status, err := control.Call[map[string]any](ctx, p.StateDirectory, control.StatusMethod, control.Empty{}, nil)
	if err != nil {
		return nil
	}
	counters := ByteCounters{}
	for name, value := range status {
		if number, ok := value.(float64); ok && strings.HasPrefix(name, "bytes_") {
			counters[name] = int64(number)
		}
	}
	return counters
}

func (s *swarmSystem) prepareNodes(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, s.cluster.CheckNoCrashes()) }()
	nodes, err := s.addPeers()
	if err != nil {
		return err
	}
	for _, node := range s.cluster.Nodes() {
		node.Environment = append(node.Environment, s.options.Environment...)
	}
	if err := s.cluster.InitializeSwarm(ctx); err != nil {
		return err
	}
	if err := s.cluster.StartServers(ctx); err != nil {
		return err
	}
	if err := s.runWhileWriting(1, func() error { return testbed.StartNodes(ctx, nodes) }); err != nil {
		return err
	}
	if err := s.createArchiveCopies(ctx); err != nil {
		return err
	}
	for generation := 1; generation <= s.trace.HistoryGenerationCount; generation++ {
		if err := s.playEarlierGeneration(ctx, generation); err != nil {
			return fmt.Errorf("generation %d, before the timed run: %w", generation, err)
		}
	}
	if err := s.shapeLinks(ctx); err != nil {
		return err
	}
	return parallel.ForEachLimited(ctx, setupConcurrency, s.peers, func(ctx context.Context, machineIndex int, peer *swarmPeer) (err error) {
		if s.trace.Machines[machineIndex].JoinTime > 0 {
			return peer.Stop()
		}
		if s.options.RestartPeers {
			err = errors.Join(peer.Stop(), peer.Start(ctx))
		}
		peer.initialCounters = peer.fetchCounters(ctx)
		return err
	})
}

func (s *swarmSystem) addPeers() (nodes []*testbed.Node, err error) {
	for machineIndex, host := range s.hosts {
		node, err := s.cluster.AddPeerOnHost(host)
		if err != nil {
			return nil, err
		}
		peer := &swarmPeer{Node: node, client: node.NewClient(s.trace.Archive)}
		if machineIndex < s.options.AptCount || s.options.Prefetch {
			if peer.aptRoot, err = node.NewAptRoot(s.trace.Archive.ExportKeyring(), s.cluster.Mirrors...); err != nil {
				return nil, err
			}
		}
		if s.options.Prefetch {
			node.Flags = append(node.Flags, "--prefetch", "installed", "--dpkg-status", peer.aptRoot.StatusPath())
		}
		s.peers, nodes = append(s.peers, peer), append(nodes, node)
	}
	return nodes, nil
}

// runWhileWriting calls action while it writes generation to the archive directory, if that is part of the history.
func (s *swarmSystem) runWhileWriting(generation int, action func() error) error {
	var writing errgroup.Group
	if generation <= s.trace.HistoryGenerationCount {
		writing.Go(func() error { return s.writer.WriteGeneration(generation) })
	}
	return errors.Join(action(), writing.Wait())
}

// playEarlierGeneration publishes generation, upgrades the machines that reached it, and writes the next one.
func (s *swarmSystem) playEarlierGeneration(ctx context.Context, generation int) error {
	if generation > s.trace.HistoryGenerationCount-s.options.ShapedHistoryCount {
		if err := s.shapeLinks(ctx); err != nil {
			return err
		}
	}
	start := time.Now()
	if err := s.publishGeneration(ctx); err != nil {
		return err
	}
	publishTime := time.Since(start)
	if err := s.cluster.SyncMirrors(ctx); err != nil {
		return err
	}
	start = time.Now()
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	err := s.runWhileWriting(generation+1, func() error {
		return parallel.ForEachLimited(ctx, parallel.Unlimited, s.peers, func(ctx context.Context, machineIndex int, peer *swarmPeer) error {
			if err := s.upgradeToEarlierGeneration(ctx, peer, s.trace.Machines[machineIndex], generation); err != nil {
				return peer.AttachLog(err)
			}
			return nil
		})
	})
	s.options.Logger.Info("played generation", "generation", generation,
		"publish", publishTime.Round(time.Millisecond), "upgrades", time.Since(start).Round(time.Millisecond))
	return err
}

// createArchiveCopies makes every copy of the archive before the first publish. A
// new hard link changes a file's ctime, which would make the origin hash it again.
func (s *swarmSystem) createArchiveCopies(ctx context.Context) error {
	errs := []error{s.cluster.SyncMirrors(ctx)}
	for publishIndex := range len(s.trace.Publishes) - 1 {
		errs = append(errs, testbed.SyncDirectory(s.cluster.ArchiveDirectory, s.getSnapshotDirectory(publishIndex)))
	}
	return errors.Join(errs...)
}

func (s *swarmSystem) upgradeToEarlierGeneration(ctx context.Context, peer *swarmPeer, machine workload.Machine, generation int) error {
	if generation > machine.Generation {
		return nil
	}
	if _, err := refreshUntil(ctx, peer.client.Refresh, generation); err != nil {
		return err
	}
	files := slices.DeleteFunc(slices.Clone(machine.Stored), func(file workload.File) bool { return file.Generation != generation })
	if err := peer.client.Download(ctx, files, nil); err != nil || generation < machine.Generation {
		return err
	}
	if s.options.Prefetch {
		if err := peer.aptRoot.SetInstalled(s.trace.Archive, s.trace.Archive.ListChangedFiles(machine.Installed, 0, generation)); err != nil {
			return err
		}
	}
	// Without a timed publish, only apt's lists lag, and the daemon follows the swarm.
	if peer.isHeld = generation < s.trace.HistoryGenerationCount && len(s.trace.Publishes) > 0; peer.isHeld {
		return peer.setHold(ctx, true)
	}
	return nil
}

// refreshUntil repeats refresh while it shows less than expectedGeneration or
// gets status 503. It returns the number of repetitions.
func refreshUntil(ctx context.Context, refresh func(context.Context) (int, error), expectedGeneration int) (retryCount int, err error) {
	for ; ; retryCount++ {
		generation, err := refresh(ctx)
		if err == nil && generation < expectedGeneration {
			err = fmt.Errorf("InRelease: expected generation %d, actual %d", expectedGeneration, generation)
		} else if !errors.Is(err, testbed.StatusError{StatusCode: http.StatusServiceUnavailable}) {
			return retryCount, err
		}
		if cause := testbed.SleepUntil(ctx, time.Now().Add(refreshRetryInterval)); cause != nil {
			return retryCount, fmt.Errorf("%w: %w", cause, err)
		}
	}
}

func (s *swarmSystem) publishGeneration(ctx context.Context) error {
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	_, err := s.cluster.Publish(ctx)
	return err
}

func (s *swarmSystem) syncMirrors(ctx context.Context, sourceDirectory string) error {
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	return s.copyToMirrors(ctx, sourceDirectory)
}

// releaseHolds ends the hold of the lagging peers that are online.
func (s *swarmSystem) releaseHolds(ctx context.Context) error {
	return parallel.ForEachLimited(ctx, runtime.GOMAXPROCS(0), s.peers, func(ctx context.Context, machineIndex int, peer *swarmPeer) error {
		if s.trace.Machines[machineIndex].JoinTime > 0 {
			return nil
		}
		return peer.releaseHold(ctx)
	})
}

func (p *swarmPeer) releaseHold(ctx context.Context) error {
	if !p.isHeld {
		return nil
	}
	return p.setHold(ctx, false)
}

// setHold uses the control socket, because a process for each peer would load the host.
func (p *swarmPeer) setHold(ctx context.Context, isOnHold bool) error {
	_, err := control.Call[peer.HoldResponse](ctx, p.StateDirectory, peer.HoldMethod, peer.HoldRequest{OnHold: isOnHold}, nil)
	return err
}

// joinSwarm starts a peer that was offline.
func (p *swarmPeer) joinSwarm(ctx context.Context) error {
	if err := p.Start(ctx); err != nil {
		return err
	}
	return p.releaseHold(ctx)
}

// disablePeer saves a peer's counters, and then kills or pauses it with action.
func (s *swarmSystem) disablePeer(ctx context.Context, machineIndex int, action func(*testbed.Node)) {
	peer := s.peers[machineIndex]
	peer.finalCounters.Store(new(peer.fetchCounters(ctx)))
	action(peer.Node)
}

func (s *swarmSystem) runUpgrade(ctx context.Context, upgrade workload.Upgrade, result *UpgradeResult) error {
	peer := s.peers[upgrade.MachineIndex]
	switch {
	case s.options.Prefetch:
		if err := s.waitUntilStored(ctx, peer, upgrade.Files); err != nil {
			return err
		}
	case peer.aptRoot != nil:
		return runAptUpgrade(ctx, peer.aptRoot, s.trace.Archive, upgrade, result)
	case upgrade.Generation > 0:
		if err := result.timeRefresh(ctx, peer.client.Refresh, upgrade.Generation); err != nil {
			return err
		}
	}
	return peer.client.Download(ctx, upgrade.Files, result.recordFile)
}

func runAptUpgrade(ctx context.Context, root *testbed.AptRoot, archive *workload.Archive, upgrade workload.Upgrade, result *UpgradeResult) error {
	result.UsesApt = true
	refresh := func(ctx context.Context) (int, error) { return root.Refresh(ctx, archive) }
	if err := result.timeRefresh(ctx, refresh, upgrade.Generation); err != nil {
		return err
	}
	return root.Download(ctx, archive, upgrade.Files)
}

// waitUntilStored waits, without requesting them, until the peer lists files as complete.
func (s *swarmSystem) waitUntilStored(ctx context.Context, peer *swarmPeer, files []workload.File) error {
	return testbed.WaitUntil(ctx, s.options.Timeout, func(ctx context.Context) error {
		// A listing is expensive, so it waits until enough bytes have arrived.
		current, initial := peer.fetchCounters(ctx), peer.initialCounters
		received := current.sumReceived() + current[relayedCounter] - initial.sumReceived() - initial[relayedCounter]
		if needed := workload.SumSizes(files); received < needed {
			return fmt.Errorf("prefetched %d of %d bytes", received, needed)
		}
		listing, err := peer.ListFiles(ctx)
		if err != nil {
			return err
		}
		for _, file := range files {
			path := s.trace.Archive.FormatPath(file)
			if !slices.ContainsFunc(listing, func(listed testbed.ListedFile) bool { return listed.Complete && listed.Path == path }) {
				return fmt.Errorf("%s is not complete", path)
			}
		}
		return nil
	})
}

func (s *swarmSystem) getProcess(machineIndex int) *testbed.Process {
	return s.peers[machineIndex].Process()
}

func (*swarmSystem) close() {}
