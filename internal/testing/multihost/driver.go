package multihost

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// HostOptions describes how one host plays its part.
type HostOptions struct {
	// Host is where the driver runs, normally [testbed.NewLoopbackHost].
	Host          *testbed.Host
	Binary        string
	PlanDirectory string
	// HostIndex is the host's position in [Plan.Hosts].
	HostIndex int
	StartTime time.Time
	// Interface carries the host's address. The driver replaces its queueing disciplines.
	Interface string
	// StateDirectory is the daemon's. WorkDirectory holds the journal, the archive and
	// the daemon's log. On separate file systems, the journal's writes cannot flush the daemon's.
	StateDirectory, WorkDirectory string
	// OutputDirectory receives the result file.
	OutputDirectory string
	// DaemonFlags are for every role, and PeerFlags only for peers.
	DaemonFlags, PeerFlags []string
}

// driver plays one host's part of a plan.
type driver struct {
	// acknowledgement is the last publish that an origin has acknowledged, or nil.
	acknowledgement atomic.Pointer[checker.Event]
	// acknowledgementTimes is used only by an origin.
	acknowledgementTimes *acknowledgementTimes

	HostOptions
	plan    *Plan
	spec    HostSpec
	name    string
	storms  []*workload.Trace
	archive *workload.Archive
	journal *journal
	// earlierRecords is what the journal held when this process started.
	earlierRecords []record
	link           *testbed.AccessLink
	// node is nil on a mirror.
	node *testbed.Node
}

// RunHost plays a host's part until the plan ends, and then writes its result file,
// also after a failure. After a power loss, a call with the same options resumes the run.
func RunHost(ctx context.Context, options HostOptions) error {
	plan, err := LoadPlan(options.PlanDirectory)
	if err != nil {
		return err
	}
	if options.HostIndex < 0 || options.HostIndex >= len(plan.Hosts) {
		return fmt.Errorf("host index %d is outside the range 0 to %d", options.HostIndex, len(plan.Hosts)-1)
	}
	d := &driver{
		HostOptions: options, plan: plan, spec: plan.Hosts[options.HostIndex],
		name: plan.formatHostName(options.HostIndex), storms: plan.generateStorms(),
	}
	d.archive, d.acknowledgementTimes = d.storms[0].Archive, newAcknowledgementTimes(plan)
	for _, directory := range []*string{&d.WorkDirectory, &d.OutputDirectory} {
		*directory, err = filepath.Abs(*directory)
		if err := errors.Join(err, os.MkdirAll(*directory, 0o755)); err != nil {
			return err
		}
	}
	// The name keeps a run from resuming the journal of another one.
	journalPath := filepath.Join(d.WorkDirectory, fmt.Sprintf("%s-%d.jsonl", d.name, d.StartTime.Unix()))
	d.journal, d.earlierRecords, err = openJournal(journalPath)
	if err != nil {
		return err
	}
	d.appendRecord(record{StartTime: d.StartTime})
	if err = d.runPlan(ctx); err != nil && ctx.Err() == nil {
		d.appendRecord(record{Error: err.Error()})
	}
	return errors.Join(err, d.journal.writeResult(filepath.Join(d.OutputDirectory, d.name+resultSuffix)))
}

func (d *driver) runPlan(ctx context.Context) error {
	d.link = d.newAccessLink()
	defer d.link.Remove(context.WithoutCancel(ctx))
	if err := d.link.Apply(ctx); err != nil {
		return err
	}
	tasks := []func(context.Context) error{d.shapeLink, d.collectSamples}
	switch d.spec.Role {
	case RoleOrigin:
		tasks = append(tasks, d.runOrigin, d.serveMetadata)
	case RoleReplica, RoleTracker:
		tasks = append(tasks, d.recordFinalStatus)
	case RoleMirror:
		tasks = append(tasks, d.runMirror, d.serveArchive)
	case RolePeer:
		tasks = append(tasks, d.runPeer)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if d.spec.Role != RoleMirror {
		d.node = d.newNode()
		defer d.node.Kill()
		if err := d.startDaemon(ctx); err != nil {
			return err
		}
		go func(exited <-chan struct{}) {
			<-exited
			cancel(d.node.CheckNotCrashed())
		}(d.node.Process().Exited())
	}
	group, groupContext := errgroup.WithContext(ctx)
	for _, task := range append(tasks, d.waitForEnd) {
		group.Go(func() error { return task(groupContext) })
	}
	if err := group.Wait(); err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	d.appendRecord(record{Finished: true})
	return nil
}

func (d *driver) newNode() *testbed.Node {
	role := d.spec.Role
	if role == RoleReplica {
		role = RolePeer
	}
	node := testbed.NewNode(string(role))
	node.Name, node.Host, node.Binary, node.Address = d.name, d.Host, d.Binary, d.spec.formatAddress(servicePort)
	node.StateDirectory, node.LogPath = d.StateDirectory, filepath.Join(d.WorkDirectory, "daemon.log")
	initDirectory := filepath.Join(d.PlanDirectory, initDirectoryName)
	swarmFlag := "--swarm=" + filepath.Join(initDirectory, "swarm.toml")
	keyFlag := fmt.Sprintf("--key=%s/%ss/%d.key", initDirectory, d.spec.Role, d.plan.findRoleIndex(d.HostIndex))
	switch d.spec.Role {
	case RoleTracker:
		node.Flags = []string{swarmFlag, keyFlag}
	case RoleReplica, RolePeer:
		node.Flags, node.GatewayAddress = append([]string{swarmFlag}, d.PeerFlags...), gatewayAddress
		if d.spec.Role == RoleReplica {
			node.Flags = append(node.Flags, "--prefetch=all", keyFlag)
		} else if d.plan.EndsWithPrefetch {
			node.Flags = append(node.Flags, "--prefetch=installed", "--dpkg-status="+d.formatDpkgStatusPath())
		}
		// Without the machine's system bus, its battery and metered connections do not affect the peer.
		node.Environment = []string{"DBUS_SYSTEM_BUS_ADDRESS=unix:path=" + filepath.Join(d.WorkDirectory, "bus")}
	case RoleOrigin, RoleMirror:
	}
	node.Flags = append(node.Flags, d.DaemonFlags...)
	return node
}

func (d *driver) startDaemon(ctx context.Context) error {
	if slices.ContainsFunc(d.earlierRecords, func(earlier record) bool {
		return earlier.Error == "" && !earlier.isStart()
	}) {
		return d.restartDaemon(ctx)
	}
	if _, err := os.Lstat(d.StateDirectory); err == nil {
		return fmt.Errorf("the state directory %s exists before the run", d.StateDirectory)
	}
	var err error
	switch d.spec.Role {
	case RoleOrigin:
		err = d.copyOriginState(ctx)
	case RolePeer:
		// Peers start after the servers, and spread their first connections.
		startTime := d.plan.SetupTime / 3 * time.Duration(d.HostIndex) / time.Duration(len(d.plan.Hosts))
		err = errors.Join(d.writeDpkgStatus(nil), d.sleepUntil(ctx, startTime))
	case RoleReplica, RoleTracker, RoleMirror:
	}
	if err != nil {
		return err
	}
	return d.node.Start(ctx)
}

// restartDaemon examines a peer's store before the daemon can fetch any lost file again.
func (d *driver) restartDaemon(ctx context.Context) error {
	if d.spec.Role != RolePeer {
		return d.node.Start(ctx)
	}
	intactHashes := d.hashStore()
	if err := d.node.Start(ctx); err != nil {
		return err
	}
	return d.recordListing(ctx, intactHashes)
}

// measureElapsed reads the wall clock, which unlike the monotonic one continues after a reboot.
func (d *driver) measureElapsed() time.Duration {
	return time.Since(d.StartTime.Round(0)).Truncate(time.Microsecond)
}

func (d *driver) sleepUntil(ctx context.Context, planTime time.Duration) error {
	return testbed.SleepUntil(ctx, d.StartTime.Add(planTime))
}

func (d *driver) waitForEnd(ctx context.Context) error {
	return d.sleepUntil(ctx, d.plan.computeAuditStart()+d.plan.AuditTime)
}

// retryUntilAudit repeats action until it succeeds or the audit starts.
func (d *driver) retryUntilAudit(ctx context.Context, action func(context.Context) error) error {
	return testbed.WaitUntil(ctx, d.plan.computeAuditStart()-d.measureElapsed(), action)
}

func (d *driver) appendRecord(current record) {
	current.Time = d.measureElapsed()
	d.journal.appendRecord(current)
}

// recordObservation is a [testbed.EventFunc].
func (d *driver) recordObservation(startTime time.Time, event checker.Event) {
	d.recordEvent(startTime.Sub(d.StartTime.Round(0)).Truncate(time.Microsecond), event)
}

// recordEvent adds an event that began at start and ends now.
func (d *driver) recordEvent(start time.Duration, event checker.Event) {
	event.Start = start
	d.appendRecord(record{Event: &event})
}
