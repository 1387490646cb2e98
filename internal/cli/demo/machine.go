package demo

import (
	"context"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// machine is one peer with its installed packages.
type machine struct {
	peer      *testbed.Node
	archive   *workload.Archive
	installed []int
	isLagging bool
	// aptRoot is nil if the machine uses "pkgswarm get".
	aptRoot *testbed.AptRoot
	// generation and status describe the machine after its last upgrade.
	generation int
	status     testbed.Status
}

type upgradeResult struct {
	wait                                time.Duration
	fileCount                           int
	peerBytes, mirrorBytes, originBytes int64
}

// joinSwarm gives the machine the state of a fresh installation of generation 1: indexes, but no package files.
func (m *machine) joinSwarm(ctx context.Context, useApt bool) (err error) {
	m.generation = 1
	if err := m.peer.WaitForGeneration(ctx, 1); err != nil {
		return err
	}
	if useApt {
		if m.aptRoot, err = m.peer.NewAptRoot(m.archive.ExportKeyring()); err != nil {
			return err
		}
		if err := m.aptRoot.SetInstalled(m.archive, m.archive.ListChangedFiles(m.installed, 0, 1)); err != nil {
			return err
		}
		if _, err := m.aptRoot.Refresh(ctx, m.archive); err != nil {
			return err
		}
	}
	if m.status, err = m.peer.FetchStatus(ctx); err == nil && m.isLagging {
		_, err = m.peer.RunCommand(ctx, "hold")
	}
	return err
}

// downloadUpgrade downloads and verifies the machine's changed packages of the
// archive's generation, which the swarm published as swarmGeneration.
func (m *machine) downloadUpgrade(ctx context.Context, generation int, swarmGeneration uint64) (upgradeResult, error) {
	start := time.Now()
	if m.isLagging {
		if _, err := m.peer.RunCommand(ctx, "unhold"); err != nil {
			return upgradeResult{}, err
		}
	}
	if err := m.peer.WaitForGeneration(ctx, swarmGeneration); err != nil {
		return upgradeResult{}, err
	}
	files := m.archive.ListChangedFiles(m.installed, m.generation, generation)
	if err := m.downloadFiles(ctx, files); err != nil {
		return upgradeResult{}, err
	}
	wait, previous := time.Since(start), m.status
	status, err := m.peer.FetchStatus(ctx)
	m.generation, m.status = generation, status
	return upgradeResult{
		wait: wait, fileCount: len(files),
		peerBytes:   status.BytesFromPeers - previous.BytesFromPeers,
		mirrorBytes: status.BytesFromMirrors - previous.BytesFromMirrors,
		originBytes: status.BytesFromOrigin - previous.BytesFromOrigin,
	}, err
}

func (m *machine) downloadFiles(ctx context.Context, files []workload.File) error {
	if m.aptRoot != nil {
		if _, err := m.aptRoot.Refresh(ctx, m.archive); err != nil {
			return err
		}
		if _, err := m.aptRoot.RunAptGet(ctx, "--download-only", "upgrade"); err != nil {
			return err
		}
		return m.aptRoot.VerifyDownloads(m.archive, files)
	}
	arguments := []string{"get"}
	for _, file := range files {
		arguments = append(arguments, m.archive.FormatPath(file))
	}
	if _, err := m.peer.RunCommand(ctx, arguments...); err != nil {
		return err
	}
	return m.peer.NewClient(m.archive).Download(ctx, files, nil)
}
