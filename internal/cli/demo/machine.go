package demo

import (
	"context"
	"errors"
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
	// status and savedBytes are the peer's after the last upgrade.
	status     testbed.Status
	savedBytes int64
}

type upgradeResult struct {
	wait                                time.Duration
	fileCount                           int
	peerBytes, mirrorBytes, originBytes int64
	packageBytes, savedBytes            int64
}

// joinSwarm gives the machine the state of a fresh installation of generation 1: indexes, but no package files.
func (m *machine) joinSwarm(ctx context.Context, swarmGeneration uint64, useApt bool) (err error) {
	m.Generation = 1
	if err := errors.Join(m.installPackages(), m.Start(ctx)); err != nil {
		return err
	}
	if err := m.WaitForGeneration(ctx, swarmGeneration); err != nil {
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

// installPackages unpacks generation 1 of those installed packages that a later generation replaces.
func (m *machine) installPackages() error {
	files := m.archive.ListChangedFiles(m.Installed, 1, m.archive.GenerationCount())
	for fileIndex, file := range files {
		files[fileIndex] = m.archive.FileAt(file.PackageIndex, 1)
	}
	return m.InstallFiles(m.archive, files)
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
	deltaStatus, deltaErr := m.FetchDeltaStatus(ctx)
	savedBytes := deltaStatus.BytesSaved - m.savedBytes
	m.Generation, m.status, m.savedBytes = generation, status, deltaStatus.BytesSaved
	return upgradeResult{
		wait: wait, fileCount: len(files), packageBytes: workload.SumSizes(files), savedBytes: savedBytes,
		peerBytes:   status.BytesFromPeers - previous.BytesFromPeers,
		mirrorBytes: status.BytesFromMirrors - previous.BytesFromMirrors,
		originBytes: status.BytesFromOrigin - previous.BytesFromOrigin,
	}, errors.Join(err, deltaErr)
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
