package demo

import (
	"context"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// machine is one peer with its installed packages.
type machine struct {
	// Machine.AptRoot is nil if the machine uses "pkgswarm get".
	*testbed.Machine
	archive   *workload.Archive
	isLagging bool
	// status is the peer's status after the last upgrade.
	status testbed.Status
}

type upgradeResult struct {
	wait                                time.Duration
	fileCount                           int
	peerBytes, mirrorBytes, originBytes int64
}

// joinSwarm gives the machine the state of a fresh installation of generation 1: indexes, but no package files.
func (m *machine) joinSwarm(ctx context.Context, useApt bool) (err error) {
	m.Generation = 1
	if err := m.WaitForGeneration(ctx, 1); err != nil {
		return err
	}
	if useApt {
		m.AptRoot, err = m.NewAptRoot(m.archive.ExportKeyring())
		if err != nil {
			return err
		}
		if err := m.AptRoot.SetInstalled(m.archive, m.archive.ListChangedFiles(m.Installed, 0, 1)); err != nil {
			return err
		}
		if _, err := m.Refresh(ctx, m.Generation); err != nil {
			return err
		}
	}
	m.status, err = m.FetchStatus(ctx)
	if err == nil && m.isLagging {
		err = m.SetHold(ctx, true)
	}
	return err
}

// downloadUpgrade downloads and verifies the machine's changed packages of the
// archive's generation, which the swarm published as swarmGeneration.
func (m *machine) downloadUpgrade(ctx context.Context, generation int, swarmGeneration uint64) (upgradeResult, error) {
	start := time.Now()
	if m.isLagging {
		if err := m.SetHold(ctx, false); err != nil {
			return upgradeResult{}, err
		}
	}
	if err := m.WaitForGeneration(ctx, swarmGeneration); err != nil {
		return upgradeResult{}, err
	}
	files := m.archive.ListChangedFiles(m.Installed, m.Generation, generation)
	if err := m.downloadFiles(ctx, files); err != nil {
		return upgradeResult{}, err
	}
	wait, previous := time.Since(start), m.status
	status, err := m.FetchStatus(ctx)
	m.Generation, m.status = generation, status
	return upgradeResult{
		wait: wait, fileCount: len(files),
		peerBytes:   status.BytesFromPeers - previous.BytesFromPeers,
		mirrorBytes: status.BytesFromMirrors - previous.BytesFromMirrors,
		originBytes: status.BytesFromOrigin - previous.BytesFromOrigin,
	}, err
}

func (m *machine) downloadFiles(ctx context.Context, files []workload.File) error {
	if m.AptRoot != nil {
		if _, err := m.Refresh(ctx, m.Generation); err != nil {
			return err
		}
		// Machine.Download would overwrite dpkg's status, which the installation needs.
		if _, err := m.AptRoot.RunAptGet(ctx, "--download-only", "upgrade"); err != nil {
			return err
		}
		return m.AptRoot.VerifyDownloads(m.archive, files)
	}
	arguments := []string{"get"}
	for _, file := range files {
		arguments = append(arguments, m.archive.FormatPath(file))
	}
	if _, err := m.RunCommand(ctx, arguments...); err != nil {
		return err
	}
	return m.Download(ctx, files, nil)
}
