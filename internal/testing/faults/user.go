package faults

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
)

// A canceled client ends after a log-uniform time between these limits.
const (
	minCancelDelay = 5 * time.Millisecond
	maxCancelDelay = time.Second
)

// cancelClients makes clients of each target request all packages and disconnect early, repeatedly.
func cancelClients(ctx context.Context, r *run, fault Fault) (revertFaultFunc, error) {
	return r.startBackgroundTask(ctx, func(ctx context.Context) error {
		return parallel.ForEachLimited(
			ctx,
			parallel.Unlimited,
			fault.Targets,
			func(ctx context.Context, _, target int) error {
				for random := fault.newRandom(); ctx.Err() == nil; {
					r.runCanceledClient(ctx, r.daemons[RolePeer][target], random)
				}
				return nil
			},
		)
	}), nil
}

func (r *run) runCanceledClient(ctx context.Context, d *daemon, random *rand.Rand) {
	user := d.node().NewMachine(r.archive, nil)
	user.OnEvent = r.recorder.RecordEvent
	version, err := user.Refresh(ctx, 1)
	ctx, cancel := context.WithTimeout(ctx, drawLogUniformDuration(random, minCancelDelay, maxCancelDelay))
	defer cancel()
	// The history has the result of each request.
	if err == nil {
		files := r.archive.ListChangedFiles(r.archive.ListPackageIndexes(), 0, version)
		if random.IntN(2) == 0 {
			_ = user.Download(ctx, files, nil)
		} else {
			var request peer.GetRequest
			for _, file := range files {
				request.Paths = append(request.Paths, r.archive.FormatPath(file))
			}
			_ = d.callMethod(ctx, peer.GetMethod, request)
		}
	}
	<-ctx.Done()
}

// restartWithFlags restarts d with additional flags. The result restarts it without them.
func (d *daemon) restartWithFlags(ctx context.Context, flags ...string) (revertFaultFunc, error) {
	node := d.node()
	originalFlags := node.Flags
	restart := func(flags []string) error {
		if err := node.Stop(); err != nil {
			return err
		}
		node.Flags = flags
		return d.startProcess(ctx)
	}
	return func() error { return restart(originalFlags) }, restart(slices.Concat(originalFlags, flags))
}

func changeSettings(flags ...string) injectFunc {
	return injectOnEach(func(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
		return d.restartWithFlags(ctx, flags...)
	})
}

// lowerStoreLimit sets a limit below the size of the installed packages.
func lowerStoreLimit(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	startTime := time.Now()
	restoreFlags, err := d.restartWithFlags(ctx, "--max-store-size", "200kB")
	return func() error {
		defer d.recordEvent(startTime, checker.Event{Kind: checker.KindLowerSizeLimit})
		return restoreFlags()
	}, err
}

// enableExport follows docs/guides/mirror-operator.md on peers that are already running.
func enableExport(ctx context.Context, r *run, fault Fault) (revertFaultFunc, error) {
	return injectOnEach(func(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
		restoreFlags, err := d.restartWithFlags(ctx, listExportFlags(d.node())...)
		stopRecording := r.startBackgroundTask(ctx, func(ctx context.Context) error {
			for {
				r.recordExport(ctx, d)
				if err := testbed.SleepUntil(ctx, time.Now().Add(exportSampleInterval/4)); err != nil {
					return err
				}
			}
		})
		return combineReverts([]revertFaultFunc{stopRecording, restoreFlags}), err
	})(ctx, r, fault)
}
