package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/crashfs"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
	"pkgswarm/internal/transfer/mirror/mirrortest"
)

// run is the state of one schedule. Its plain fields are immutable after startCluster.
type run struct {
	schedule       Schedule
	daemonFlags    []string
	enforcesLimits bool
	logger         *slog.Logger
	recorder       *checker.Recorder
	archive        *workload.Archive
	cluster        *testbed.Cluster
	daemons        map[Role][]*daemon
	machines       []*machine
	publisher      *publisher
	// stopExportWatch is nil without a replica.
	stopExportWatch func() error
	// probeGeneration has the current probe files. It changes only between probes.
	probeGeneration uint64
	// siteHosts are the hosts of the last peers, which share one LAN.
	siteHosts []*testbed.Host

	mirrorFaults                       [mirrorCount]atomic.Pointer[mirrortest.Fault]
	versionCount, acknowledgementCount atomic.Uint64
	upgradeCount, nameCount            atomic.Uint64
	isRoundActive, mirrorsLackProbes   atomic.Bool
	packageContents                    sync.Map // path to checker.Content
	banPatterns                        sync.Map // running *mockpeer.Peer to the *regexp.Regexp of its ban
	disks                              sync.Map // set of *crashfs.FileSystem
	versionMutex                       sync.Mutex
	backgroundTasks                    sync.WaitGroup
}

func (r *run) newDaemon() *daemon {
	return &daemon{recorder: r.recorder, faultLock: semaphore.NewWeighted(1)}
}

// attachNode makes the stopped node the machine of d, with an adjustable clock and an empty disk.
func (r *run) attachNode(d *daemon, node *testbed.Node, needsCrashFS bool) (err error) {
	node.Environment = []string{"GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0", clockVariable + "=" + formatClockPath(node)}
	d.currentNode.Store(node)
	if needsCrashFS {
		d.disk, err = crashfs.Mount(node.StateDirectory)
		if err != nil {
			return err
		}
		r.disks.Store(d.disk, true)
	}
	return errors.Join(os.MkdirAll(node.StateDirectory, 0o700), setClockOffset(node, 0))
}

func (r *run) addDaemon(role Role, node *testbed.Node) error {
	d, target := r.newDaemon(), len(r.daemons[role])
	r.daemons[role] = append(r.daemons[role], d)
	return r.attachNode(d, node, slices.ContainsFunc(r.schedule.listFaults(), func(fault Fault) bool {
		return fault.kind.role == role && slices.Contains(fault.Targets, target) && fault.kind.needsCrashFS
	}))
}

// addMachine adds a peer. The first may be an exporting replica, and every third drops inbound connections.
func (r *run) addMachine(peerIndex int) error {
	random := workload.NewRandom(r.schedule.Seed, "machine", peerIndex)
	flags := []string{"--retained-generations", drawItem(random, []string{"2", "32"})}
	var node *testbed.Node
	var err error
	if siteIndex := peerIndex - (r.schedule.PeerCount - len(r.siteHosts)); siteIndex >= 0 {
		node, err = r.cluster.AddPeerOnHost(r.siteHosts[siteIndex], flags...)
	} else {
		node, err = r.cluster.AddPeer(flags...)
	}
	if err != nil {
		return err
	}
	if peerIndex == 0 && !r.schedule.LacksReplica {
		node.Flags = append(node.Flags, listExportFlags(node)...)
	}
	err = r.addDaemon(RolePeer, node)
	installedPackages := slices.DeleteFunc(r.archive.ListPackageIndexes(), func(packageIndex int) bool {
		return packageIndex >= r.archive.Config.BasePackageCount && random.IntN(4) > 0
	})
	if peerIndex == fullInstallationIndex && r.schedule.hasLargeWorkload() {
		installedPackages = r.archive.ListPackageIndexes()
	}
	user := node.NewMachine(r.archive, installedPackages)
	user.OnEvent = r.recorder.RecordEvent
	r.machines = append(r.machines, &machine{
		daemon: r.daemons[RolePeer][peerIndex], user: user, run: r, random: random, dropsInbound: peerIndex%3 == 2,
	})
	return err
}

func (r *run) addDaemons() error {
	err := r.addDaemon(RoleOrigin, r.cluster.Origin)
	for _, node := range r.cluster.Trackers {
		err = errors.Join(err, r.addDaemon(RoleTracker, node))
	}
	for _, node := range r.cluster.Replicas {
		err = errors.Join(err, r.addDaemon(RoleReplica, node))
	}
	for peerIndex := range r.schedule.PeerCount {
		err = errors.Join(err, r.addMachine(peerIndex))
	}
	return err
}

// startCluster configures the network and starts every node.
func (r *run) startCluster(ctx context.Context) error {
	err := r.shapeLinks()
	for _, m := range r.machines {
		if m.dropsInbound {
			err = errors.Join(err, m.node().Host.DropInboundConnections(ctx))
		}
	}
	for mirrorIndex, mirror := range r.cluster.Mirrors {
		mirror.SetMiddleware(r.newMirrorMiddleware(mirrorIndex))
		err = errors.Join(err, mirror.Start(ctx))
	}
	if err := errors.Join(err, r.cluster.InitializeSwarm(ctx)); err != nil {
		return err
	}
	r.publisher = r.newPublisher(r.daemons[RoleOrigin][0], r.cluster.ArchiveDirectory)
	if !r.schedule.LacksReplica {
		r.stopExportWatch = r.startBackgroundTask(ctx, r.watchReplicaExport)
	}
	return r.runOnDaemons(ctx, func(ctx context.Context, _ Role, d *daemon) error { return d.startProcess(ctx) })
}

// runOnDaemons calls action for each daemon, concurrently within each role.
func (r *run) runOnDaemons(ctx context.Context, action func(context.Context, Role, *daemon) error) error {
	for _, role := range []Role{RoleTracker, RoleReplica, RoleOrigin, RolePeer} {
		if err := parallel.ForEachLimited(
			ctx,
			parallel.Unlimited,
			r.daemons[role],
			func(ctx context.Context, _ int, d *daemon) error { return action(ctx, role, d) },
		); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) runOnMachines(ctx context.Context, action func(*machine, context.Context) error) error {
	return runOnGroup(ctx, r.machines, action)
}

func runOnGroup(ctx context.Context, machines []*machine, action func(*machine, context.Context) error) error {
	return parallel.ForEachLimited(ctx, parallel.Unlimited, machines,
		func(ctx context.Context, _ int, m *machine) error {
			if err := action(m, ctx); err != nil {
				return fmt.Errorf("%s: %w", m.node().Name, err)
			}
			return nil
		})
}

// startBackgroundTask runs task until the result is called, which returns the task's error.
func (r *run) startBackgroundTask(ctx context.Context, task func(context.Context) error) func() error {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	r.backgroundTasks.Go(func() { result <- task(ctx) })
	return func() error {
		cancel()
		if err := <-result; !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	}
}

// searchLogs returns the path of a daemon's log and its first match of pattern, or "" if no log has one.
func (r *run) searchLogs(pattern *regexp.Regexp) string {
	for _, node := range r.cluster.Nodes() {
		log, _ := os.ReadFile(node.LogPath) // A daemon that never started has no log.
		if match := pattern.Find(log); match != nil {
			return node.LogPath + ": " + string(match)
		}
	}
	return ""
}

// stopCluster ends every process and unmounts every disk. The context of the run must be canceled.
func (r *run) stopCluster() (err error) {
	r.backgroundTasks.Wait()
	r.cluster.Close()
	for disk := range r.disks.Range {
		err = errors.Join(err, disk.(*crashfs.FileSystem).Close())
	}
	return err
}
