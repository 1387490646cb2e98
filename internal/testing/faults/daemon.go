package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/crashfs"
	"pkgswarm/internal/testing/testbed"
)

// daemon is one origin, tracker, replica or peer of a run.
type daemon struct {
	recorder *checker.Recorder
	// currentNode changes when a lost machine is replaced.
	currentNode atomic.Pointer[testbed.Node]
	launchTime  atomic.Pointer[time.Time]

	// faultLock is held during a fault of the process or its disk. It guards the fields below.
	faultLock *semaphore.Weighted
	// disk is nil unless the schedule needs it.
	disk *crashfs.FileSystem
	// runsPreviousRelease is set in a rolling upgrade until the binary is replaced.
	runsPreviousRelease bool
}

// status holds the fields of all roles that the runner reads.
type status struct {
	testbed.Status
	CopyCount        int  `json:"copy_count"`
	TrackerConnected bool `json:"tracker_connected"`
	Voting           bool `json:"voting"`

	LatestGeneration      uint64 `json:"latest_generation"`
	ConflictingGeneration uint64 `json:"conflicting_generation"`
	// ExportedGeneration is nil in releases that lack the field.
	ExportedGeneration      *uint64          `json:"exported_generation"`
	NeighborCount           int              `json:"neighbor_count"`
	DownloadCount           int              `json:"download_count"`
	Resources               map[string]int64 `json:"resources"`
	BytesFromSpareMirrors   int64            `json:"bytes_from_spare_mirrors"`
	BytesFromExportingPeers int64            `json:"bytes_from_exporting_peers"`
	SwitchError             string           `json:"switch_error"`
}

// selectExportedGeneration returns the generation whose export an exporting peer reports as complete, or zero.
func (s status) selectExportedGeneration() uint64 {
	switch {
	case s.ExportedGeneration != nil:
		return *s.ExportedGeneration
	case s.Generation == s.LatestGeneration:
		return s.Generation
	}
	return 0
}

func (d *daemon) node() *testbed.Node { return d.currentNode.Load() }

func (d *daemon) recordEvent(startTime time.Time, event checker.Event) {
	event.Node = d.node().Name
	d.recorder.RecordEvent(startTime, event)
}

// callMethod does what a command does, without the CPU time of a process start.
func (d *daemon) callMethod(ctx context.Context, method string, request any) error {
	_, err := control.Call[control.Empty](ctx, d.node().StateDirectory, method, request, nil)
	return err
}

func (d *daemon) fetchStatus(ctx context.Context) (status, error) {
	startTime := time.Now()
	current, err := control.Call[status](ctx, d.node().StateDirectory, control.StatusMethod, control.Empty{}, nil)
	if current.ConflictingGeneration != 0 {
		d.recordEvent(startTime, checker.Event{
			Kind: checker.KindHeadConflict, Generation: current.ConflictingGeneration,
		})
	}
	return current, err
}

// waitForStatus returns the first status that isReached accepts, or else the last one.
func (d *daemon) waitForStatus(ctx context.Context, isReached func(status) bool) (last status, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err = testbed.WaitUntil(ctx, recoveryTimeout, func(ctx context.Context) error {
		if err := d.node().CheckNotCrashed(); err != nil {
			cancel(err)
		}
		current, err := d.fetchStatus(ctx)
		if err != nil {
			return err
		}
		if last = current; !isReached(current) {
			return fmt.Errorf("%s has the status %+v", d.node().Name, current)
		}
		return nil
	})
	return last, err
}

func (d *daemon) startProcess(ctx context.Context) error {
	d.launchTime.Store(new(time.Now()))
	if err := d.node().Launch(); err != nil {
		return err
	}
	_, err := d.waitForStatus(ctx, func(status) bool { return true })
	return err
}

// killProcess sends SIGKILL. It returns an error if the process had already ended by itself.
func (d *daemon) killProcess() error {
	defer d.node().Kill()
	return d.node().CheckNotCrashed()
}

func (d *daemon) newRestart(ctx context.Context) revertFaultFunc {
	return func() error { return d.startProcess(ctx) }
}

func killDaemon(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	return d.newRestart(ctx), d.killProcess()
}

func terminateDaemon(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	return d.newRestart(ctx), d.node().Stop()
}

func pauseDaemon(_ context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	d.node().Pause()
	return func() error {
		d.node().Resume()
		return nil
	}, nil
}

func holdGeneration(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	setHold := func(onHold bool) error { return d.callMethod(ctx, peer.HoldMethod, peer.HoldRequest{OnHold: onHold}) }
	return func() error { return setHold(false) }, setHold(true)
}

// startSecondDaemon requires that a second daemon on other ports refuses the state directory.
func startSecondDaemon(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	node := d.node()
	role, _, _ := strings.Cut(node.Name, "-")
	if Role(role) == RoleReplica {
		role = string(RolePeer)
	}
	arguments := append([]string{role, "--listen", netip.AddrPortFrom(node.Host.Address, 9000).String()}, node.Flags...)
	if node.GatewayAddress != "" {
		arguments = append(arguments, "--http-listen", "127.0.0.1:9001")
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	_, err := node.RunCommand(ctx, arguments...)
	if err != nil && strings.Contains(err.Error(), "another") {
		return nil, nil
	}
	return nil, errors.Join(fmt.Errorf("a second daemon did not refuse %s", node.StateDirectory), err)
}
