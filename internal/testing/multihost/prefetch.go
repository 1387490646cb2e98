package multihost

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"pkgswarm/internal/testing/bench"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// listingInterval separates the listings of a peer whose prefetch seems complete. They are expensive.
const listingInterval = time.Second

func (d *driver) formatDpkgStatusPath() string { return filepath.Join(d.WorkDirectory, "dpkg-status") }

// writeDpkgStatus sets the packages that a prefetching peer keeps current. It has none until the last storm.
func (d *driver) writeDpkgStatus(files []workload.File) error {
	return renameio.WriteFile(d.formatDpkgStatusPath(), testbed.FormatDpkgStatus(d.archive, files), 0o644)
}

// enablePrefetch marks the machine's packages as installed before the last storm, and returns the peer's status.
func (m *machine) enablePrefetch(ctx context.Context) (daemonStatus, error) {
	state := m.storms[len(m.storms)-1].Machines[m.machineIndex]
	if err := m.writeDpkgStatus(m.archive.ListChangedFiles(state.Installed, 0, state.Generation)); err != nil {
		return daemonStatus{}, err
	}
	return m.fetchStatus(ctx)
}

// waitForPrefetch waits until the peer, whose status before the publish was previous,
// stores the files of upgrade. It then verifies them.
func (m *machine) waitForPrefetch(
	ctx context.Context, upgrade workload.Upgrade, previous daemonStatus,
) *bench.HostUpgrade {
	result := &bench.HostUpgrade{}
	m.user.AptRoot = nil
	var nextListingTime time.Duration
	err := m.retryUntilAudit(ctx, func(ctx context.Context) error {
		status, err := m.fetchStatus(ctx)
		if err != nil || status.Generation == previous.Generation {
			return cmp.Or(err, fmt.Errorf("the peer still has generation %d", previous.Generation))
		}
		result.Refresh = cmp.Or(result.Refresh, m.measureElapsed()-upgrade.Start)
		// The count includes relays, which may outlast the upgrade.
		receivedBytes := status.sumPieceBytes() - previous.sumPieceBytes()
		if status.DownloadCount > 0 && receivedBytes < workload.SumSizes(upgrade.Files) {
			return fmt.Errorf("%d downloads have not ended", status.DownloadCount)
		}
		if err := m.sleepUntil(ctx, nextListingTime); err != nil {
			return err
		}
		nextListingTime = m.measureElapsed() + listingInterval
		return m.checkStored(ctx, upgrade.Files)
	})
	result.Wait = m.measureElapsed() - upgrade.Start
	if err == nil {
		err = m.downloadFiles(ctx, upgrade, result)
	}
	if err != nil {
		result.Error = err.Error()
	}
	return result
}

func (m *machine) checkStored(ctx context.Context, files []workload.File) error {
	listing, err := m.listFiles(ctx)
	if err != nil {
		return err
	}
	for _, file := range files {
		path := m.archive.FormatPath(file)
		if !slices.ContainsFunc(listing, func(listed checker.ListedFile) bool {
			return listed.Complete && listed.Path == path
		}) {
			return fmt.Errorf("%s is not complete", path)
		}
	}
	return nil
}
