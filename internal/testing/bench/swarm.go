package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/daemon/control"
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
	// reasonPrefix precedes the keys of a status's "server_bytes_by_reason".
	reasonPrefix = "reason_"
)

// swarmSystem is pkgswarm.
type swarmSystem struct {
	*environment
	peers []*swarmPeer
	// archiveMutex keeps new hard links from changing a file's ctime during a publish.
	archiveMutex sync.Mutex
}

type swarmPeer struct {
	// The machine has no AptRoot before the timed run.
	*testbed.Machine
	// aptRoot is nil unless the machine runs real apt or prefetches.
	aptRoot *testbed.AptRoot
	isHeld  bool
	// initialCounters is the peer's state before the timed run.
	initialCounters ByteCounters
	// finalCounters is set when the peer is killed or paused.
	finalCounters atomic.Pointer[ByteCounters]
}

// formatStatusLinkPath returns a hard link to dpkg's status file outside the apt root. With it, the peer selects
// its upgrades without running apt, which hundreds of peers on one host cannot do at once.
func (p *swarmPeer) formatStatusLinkPath() string { return p.StateDirectory + "-dpkg-status" }

// ByteCounters holds the fields of a peer's status whose names start with "bytes_", and its server bytes by reason.
// Relayed and duplicate bytes are not part of the bytes from any source.
type ByteCounters map[string]int64

func (c ByteCounters) sumFromServers() int64 { return c["bytes_from_origin"] + c["bytes_from_mirrors"] }
func (c ByteCounters) sumReceived() int64    { return c.sumFromServers() + c["bytes_from_peers"] }

func (c ByteCounters) mapReasons() map[string]int64 {
	byReason := map[string]int64{}
	for name, byteCount := range c {
		if reason, isReason := strings.CutPrefix(name, reasonPrefix); isReason {
			byReason[reason] = byteCount
		}
	}
	return byReason
}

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
	byReason, _ := status["server_bytes_by_reason"].(map[string]any) // f16bded has none.
	for reason, value := range byReason {
		if number, ok := value.(float64); ok {
			counters[reasonPrefix+reason] = int64(number)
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
		if err := s.runEarlierGeneration(ctx, generation); err != nil {
			return fmt.Errorf("generation %d, before the timed run: %w", generation, err)
		}
	}
	return parallel.ForEachLimited(ctx, setupConcurrency, s.peers, s.finishPreparation)
}

func (s *swarmSystem) finishPreparation(ctx context.Context, machineIndex int, peer *swarmPeer) (err error) {
	if machineIndex < s.options.AptCount {
		peer.AptRoot = peer.aptRoot
	}
	if s.trace.Machines[machineIndex].JoinTime > 0 {
		return nil
	}
	if s.options.RestartPeers {
		err = errors.Join(peer.Stop(), peer.Start(ctx))
	}
	peer.initialCounters = peer.fetchCounters(ctx)
	return err
}

// addPeers returns the daemons that run before the timed run.
func (s *swarmSystem) addPeers() (nodes []*testbed.Node, err error) {
	for machineIndex, host := range s.hosts {
		node, err := s.cluster.AddPeerOnHost(host)
		if err != nil {
			return nil, err
		}
		peer := &swarmPeer{Machine: node.NewMachine(s.trace.Archive, nil)}
		if machineIndex < s.options.AptCount || s.trace.HasPrefetch {
			peer.aptRoot, err = node.NewAptRoot(s.trace.Archive.ExportKeyring(), s.cluster.Mirrors...)
			if err != nil {
				return nil, err
			}
		}
		if s.trace.HasPrefetch {
			node.Flags = append(node.Flags, "--prefetch", "installed", "--dpkg-status", peer.formatStatusLinkPath())
			if err := os.Link(peer.aptRoot.StatusPath(), peer.formatStatusLinkPath()); err != nil {
				return nil, err
			}
		}
		if s.trace.Machines[machineIndex].IsOnLAN {
			node.Flags = append(node.Flags, s.options.SiteFlags...)
		}
		if s.options.DisableMDNS {
			node.Flags = append(node.Flags, "--mdns=false")
		}
		s.peers = append(s.peers, peer)
		if machine := s.trace.Machines[machineIndex]; machine.JoinTime == 0 || machine.Generation > 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

// runWhileWriting calls action while it writes generation to the archive directory, if that is part of the history.
func (s *swarmSystem) runWhileWriting(generation int, action func() error) error {
	var writing errgroup.Group
	if generation <= s.trace.HistoryGenerationCount {
		writing.Go(func() error { return s.publisher.WriteGeneration(generation) })
	}
	return errors.Join(action(), writing.Wait())
}

// runEarlierGeneration publishes generation, upgrades the machines that reached it, and writes the next one.
func (s *swarmSystem) runEarlierGeneration(ctx context.Context, generation int) error {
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
		return parallel.ForEachLimited(ctx, parallel.Unlimited, s.peers,
			func(ctx context.Context, machineIndex int, peer *swarmPeer) error {
				if err := s.upgradeToEarlierGeneration(ctx, machineIndex, generation); err != nil {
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
		errs = append(errs, testbed.SyncDirectory(s.cluster.ArchiveDirectory, s.formatSnapshotDirectory(publishIndex)))
	}
	return errors.Join(errs...)
}

func (s *swarmSystem) upgradeToEarlierGeneration(ctx context.Context, machineIndex, generation int) error {
	peer, machine := s.peers[machineIndex], s.trace.Machines[machineIndex]
	isOtherGeneration := func(file workload.File) bool { return file.Generation != generation }
	files := slices.DeleteFunc(slices.Clone(machine.Stored), isOtherGeneration)
	// After the first refresh, a daemon follows apt's indexes by itself.
	lastGeneration := machine.LastPeerGeneration()
	if generation > lastGeneration || len(files) == 0 && 1 < generation && generation < lastGeneration {
		return nil
	}
	if _, err := peer.refreshUntil(ctx, generation); err != nil {
		return err
	}
	if err := peer.Download(ctx, files, nil); err != nil || generation < lastGeneration {
		return err
	}
	return s.endHistory(ctx, machineIndex)
}

// endHistory leaves a machine in its state after its last upgrade before the timed run.
func (s *swarmSystem) endHistory(ctx context.Context, machineIndex int) (err error) {
	peer, machine, archive := s.peers[machineIndex], s.trace.Machines[machineIndex], s.trace.Archive
	if s.trace.HasPrefetch {
		err = peer.aptRoot.SetInstalled(archive, archive.ListChangedFiles(machine.Installed, 0, machine.Generation))
	} else if peer.aptRoot != nil && s.hasCurrentLists(machineIndex) {
		_, err = peer.aptRoot.Refresh(ctx, archive)
	}
	if machine.JoinTime > 0 {
		return errors.Join(err, peer.Stop())
	}
	// Without a timed publish, only apt's lists lag, and the daemon follows the swarm.
	peer.isHeld = machine.LastPeerGeneration() < s.trace.HistoryGenerationCount && len(s.trace.Publishes) > 0
	if peer.isHeld {
		return errors.Join(err, peer.SetHold(ctx, true))
	}
	return err
}

// refreshUntil repeats a refresh while the peer does not serve expectedGeneration. It returns the number of retries.
func (p *swarmPeer) refreshUntil(ctx context.Context, expectedGeneration int) (retryCount int, err error) {
	for ; ; retryCount++ {
		_, err := p.Refresh(ctx, expectedGeneration)
		if !testbed.IsPeerBehind(err) {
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
	_, err := s.publisher.Publish(ctx)
	return err
}

func (s *swarmSystem) syncMirrors(ctx context.Context, sourceDirectory string) error {
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	return s.copyToMirrors(ctx, sourceDirectory)
}

// releaseHolds ends the hold of the lagging peers.
func (s *swarmSystem) releaseHolds(ctx context.Context) error {
	return parallel.ForEach(ctx, s.peers, func(ctx context.Context, peer *swarmPeer) error {
		if !peer.isHeld {
			return nil
		}
		return peer.SetHold(ctx, false)
	})
}

// disablePeer saves a peer's counters, and then kills or pauses it with action.
func (s *swarmSystem) disablePeer(ctx context.Context, machineIndex int, action func(*testbed.Node)) {
	peer := s.peers[machineIndex]
	peer.finalCounters.Store(new(peer.fetchCounters(ctx)))
	action(peer.Node)
}

func (s *swarmSystem) runUpgrade(ctx context.Context, upgrade workload.Upgrade, result *UpgradeResult) error {
	peer := s.peers[upgrade.MachineIndex]
	result.UsesApt = peer.AptRoot != nil
	var err error
	if upgrade.HasNoClient {
		err = s.waitUntilStored(ctx, peer, upgrade.Files)
	} else if upgrade.Generation > 0 {
		result.RefreshRetryCount, err = peer.refreshUntil(ctx, upgrade.Generation)
		result.Refresh = result.measureElapsed()
	}
	if err != nil || len(upgrade.Files) == 0 {
		return err
	}
	return peer.Download(ctx, upgrade.Files, result.recordFile)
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
			isComplete := func(listed testbed.ListedFile) bool { return listed.Complete && listed.Path == path }
			if !slices.ContainsFunc(listing, isComplete) {
				return fmt.Errorf("%s is not complete", path)
			}
		}
		return nil
	})
}

func (s *swarmSystem) findProcess(machineIndex int) *testbed.Process {
	return s.peers[machineIndex].Process()
}

func (*swarmSystem) close() {}
