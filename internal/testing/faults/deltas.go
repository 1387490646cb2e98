package faults

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/delta"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/origin"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// deltaArchiveSize is small, because the runner compresses each version and the origin builds its deltas.
	deltaArchiveSize   = 600_000
	workerKillInterval = 10 * time.Millisecond
)

// listDeltaKinds returns the faults under which no upgrade may fail.
func listDeltaKinds() []faultKind {
	const duration = 2 * publishInterval
	return []faultKind{
		{role: RolePeer, name: "missing-base", inject: damageInstalledFiles(os.Remove), minDuration: duration},
		{role: RolePeer, name: "edited-base", inject: damageInstalledFiles(editFile), minDuration: duration},
		{role: RolePeer, name: "killed-workers", inject: killWorkers, minDuration: duration},
		{role: RoleOrigin, name: "killed-workers", inject: killWorkers, minDuration: duration},
		{role: RoleOrigin, name: "wrong-delta", inject: plantWrongDelta},
	}
}

// GenerateDeltaSchedule returns the schedule of seed for packages that have deltas. Each round also has the faults
// of deltas, corrupt stored bases and a full disk.
func GenerateDeltaSchedule(seed uint64, peerCount, roundCount int) Schedule {
	schedule := GenerateSchedule(seed, peerCount, roundCount)
	schedule.HasDeltas = true
	random := workload.NewRandom(seed, "deltas")
	for roundIndex := range schedule.Rounds {
		for _, kind := range append(listDeltaKinds(), findKind("peer/bit-rot"), findKind("peer/full-disk")) {
			schedule.Rounds[roundIndex] = append(schedule.Rounds[roundIndex], schedule.drawFault(random, kind))
		}
	}
	return schedule
}

// selectDeltaTimeout makes the deltas of an odd seed part of their publish, and those of an even seed late.
func (s Schedule) selectDeltaTimeout() time.Duration { return time.Duration(s.Seed%2) * time.Minute }

func (r *run) runDeltaSchedule(ctx context.Context, result *Result) error {
	for _, m := range r.machines {
		m.node().UseDeltas()
	}
	return r.runPhases(ctx, result, []phase{
		{"start", r.startCluster},
		{"installation", r.publishAndUpgrade},
		{"delta-faults", r.upgradeUnderDeltaFaults},
		{"faults", r.runOverlappingFaults},
		{PhaseRecovery, r.publishAndUpgrade},
		{PhaseSustained, r.runSustainedFault},
		{"idle", func(ctx context.Context) error { return r.runOnMachines(ctx, (*machine).waitUntilIdle) }},
		{"final-upgrade", r.publishAndUpgrade},
		{"audit", r.auditPeers},
	})
}

// upgradeUnderDeltaFaults checks P8: under each fault, every download succeeds at its first attempt.
func (r *run) upgradeUnderDeltaFaults(ctx context.Context) error {
	for _, kind := range listDeltaKinds() {
		if err := r.applyFault(ctx, r.schedule.newSustainedFault(kind), func() error {
			if err := r.publishAndConverge(ctx); err != nil {
				return err
			}
			if r.schedule.selectDeltaTimeout() == 0 {
				if err := r.publisher.origin.node().WaitForDeltaBuilds(ctx); err != nil {
					return err
				}
			}
			return r.runOnMachines(ctx, (*machine).upgradeOnce)
		}); err != nil {
			return err
		}
	}
	var total testbed.DeltaStatus
	for _, m := range r.machines {
		status, err := m.node().FetchDeltaStatus(ctx)
		if err != nil {
			return err
		}
		total.BytesRebuilt += status.BytesRebuilt
		total.FailureTotal += status.FailureTotal
	}
	if total.BytesRebuilt == 0 || total.FailureTotal == 0 {
		return fmt.Errorf("expected both successful and failed rebuilds, actual %+v", total)
	}
	return nil
}

// upgradeOnce does not repeat a failed download. A peer that drops inbound connections first deletes its stored bases.
func (m *machine) upgradeOnce(ctx context.Context) error {
	version := m.run.publisher.Generation
	err := testbed.WaitUntil(ctx, recoveryTimeout, func(ctx context.Context) error {
		_, err := m.user.Refresh(ctx, version)
		return err
	})
	if err == nil && m.dropsInbound {
		err = m.callMethod(ctx, peer.CleanMethod, control.Empty{})
	}
	if err != nil {
		return err
	}
	files := m.run.archive.ListChangedFiles(m.user.Installed, m.user.Generation, version)
	if err := m.user.Download(ctx, files, nil); err != nil {
		return fmt.Errorf("P8: %w", err)
	}
	m.user.Generation = version
	return nil
}

// damageInstalledFiles installs the newest version of the common package on each target, and damages one file.
func damageInstalledFiles(damage func(path string) error) injectFunc {
	return func(_ context.Context, r *run, fault Fault) (revertFaultFunc, error) {
		install := func(isDamaged bool) (err error) {
			r.versionMutex.Lock()
			defer r.versionMutex.Unlock()
			file := r.archive.FileAt(workload.CommonPackage, int(r.versionCount.Load()))
			libraryPath := "usr/lib/" + r.archive.Packages[file.PackageIndex].Name + "/lib0.so"
			for _, target := range fault.Targets {
				node := r.machines[target].node()
				err = errors.Join(err, node.InstallFiles(r.archive, []workload.File{file}))
				if isDamaged {
					err = errors.Join(err, damage(filepath.Join(node.RootDirectory(), libraryPath)))
				}
			}
			return err
		}
		return func() error { return install(false) }, install(true)
	}
}

func editFile(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(flipBit(file, 1000), file.Close())
}

// killWorkers kills the delta workers of the targets, at any stage of their work.
func killWorkers(ctx context.Context, r *run, fault Fault) (revertFaultFunc, error) {
	return r.startBackgroundTask(ctx, func(ctx context.Context) error {
		for testbed.SleepUntil(ctx, time.Now().Add(workerKillInterval)) == nil {
			for _, target := range fault.Targets {
				if process := r.daemons[fault.kind.role][target].node().Process(); process != nil {
					process.SignalDeltaWorkers(syscall.SIGKILL)
				}
			}
		}
		return nil
	}), nil
}

// plantWrongDelta gives the origin, for the next version of the common package, a valid delta that yields other bytes.
func plantWrongDelta(ctx context.Context, r *run, _ Fault) (revertFaultFunc, error) {
	r.versionMutex.Lock()
	defer r.versionMutex.Unlock()
	readVersion := func(version uint64) []byte {
		content, _ := io.ReadAll(r.archive.OpenContent(r.archive.FileAt(workload.CommonPackage, int(version))))
		return content
	}
	newReader := func(content []byte) *io.SectionReader {
		return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	}
	base, target := readVersion(r.versionCount.Load()), readVersion(r.versionCount.Load()+1)
	wrongTarget := bytes.Replace(target, []byte("100644"), []byte("100600"), 1)
	var wrongDelta bytes.Buffer
	if err := delta.Generate(ctx, &wrongDelta, newReader(base), newReader(wrongTarget), 1); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s/%x-%x", origin.DeltaDirectoryName, sha256.Sum256(target), sha256.Sum256(base))
	d := r.publisher.origin
	if d.faultLock.TryAcquire(1) {
		defer d.faultLock.Release(1)
		if err := durable.WriteFile(d.formatPath(name), wrongDelta.Bytes(), 0o644); ignoreNotExist(err) != nil {
			return nil, err
		}
	}
	return func() error { return nil }, nil
}
