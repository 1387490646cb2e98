package faults

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"strings"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
)

// formatInitPath returns the path of a file that "pkgswarm init" wrote.
func (r *run) formatInitPath(name string) string {
	return filepath.Join(filepath.Dir(r.cluster.SwarmPath), name)
}

// startSecondOrigin publishes other archive versions through another origin with the same key.
func startSecondOrigin(ctx context.Context, r *run, _ Fault) (revertFaultFunc, error) {
	node, err := r.cluster.AddServer(string(RoleOrigin))
	if err != nil {
		return nil, err
	}
	d := r.newDaemon()
	if err := errors.Join(r.attachNode(d, node, false),
		copyFiles(ctx, r.formatInitPath("")+"/.", node.StateDirectory), d.startProcess(ctx)); err != nil {
		return nil, err
	}
	return combineReverts([]revertFaultFunc{r.startPublisher(ctx, d), d.killProcess}), nil
}

// replaceMachine kills d for good, and gives it a stopped node with a new address and an empty disk.
func (r *run) replaceMachine(d *daemon, role Role, flags ...string) error {
	if err := d.killProcess(); err != nil {
		return err
	}
	node, err := r.cluster.AddServer(string(role), append(flags, r.daemonFlags...)...)
	if err != nil {
		return err
	}
	return r.attachNode(d, node, d.disk != nil)
}

// rebuildOrigin follows docs/guides/recovery.md with only swarm.toml and the root key.
func rebuildOrigin(ctx context.Context, r *run, fault Fault) (revertFaultFunc, error) {
	return injectOnEach(func(ctx context.Context, d *daemon, random *rand.Rand) (revertFaultFunc, error) {
		stolenFlag := drawItem(random, []string{"--stolen=false", "--stolen"})
		rotateKey := func(ctx context.Context) error {
			arguments := []string{
				"rotate-key", stolenFlag, "--root-key", r.formatInitPath("root.key"),
				"--origin", "http://" + d.node().Address,
			}
			_, err := d.node().RunCommand(ctx, arguments...)
			// swarm.toml lacks replicas and replaced trackers, so the operator must confirm them after a theft.
			if err != nil && strings.Contains(err.Error(), "--accept-roster") {
				_, err = d.node().RunCommand(ctx, append(arguments, "--accept-roster")...)
			}
			return err
		}
		return func() error {
			return errors.Join(
				d.editDisk(
					checker.KindDiskReplacement,
					func() error { return copyFiles(ctx, r.cluster.SwarmPath, d.node().StateDirectory) },
				),
				testbed.WaitUntil(ctx, recoveryTimeout, rotateKey),
				d.startProcess(ctx),
			)
		}, r.replaceMachine(d, RoleOrigin)
	})(ctx, r, fault)
}

// replaceTracker follows docs/guides/recovery.md for a tracker whose key and address are lost.
func replaceTracker(ctx context.Context, r *run, fault Fault) (revertFaultFunc, error) {
	return injectOnEach(func(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
		lostAddress, keyPath := d.node().Address, r.formatInitPath(d.node().Name+"-replacement.key")
		changeRoster := func(ctx context.Context) error {
			origin := r.publisher.origin.node()
			// An earlier attempt may have taken effect although it failed.
			roster, err := origin.RunCommand(ctx, "roster", "show")
			if err == nil && !strings.Contains(string(roster), d.node().Address) {
				_, err = origin.RunCommand(ctx, "roster", "replace-tracker", "--key", keyPath, lostAddress,
					d.node().Address)
			}
			return err
		}
		return func() error {
			return errors.Join(testbed.WaitUntil(ctx, recoveryTimeout, changeRoster), d.startProcess(ctx))
		}, r.replaceMachine(d, RoleTracker, "--swarm", r.cluster.SwarmPath, "--key", keyPath)
	})(ctx, r, fault)
}
