package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// nginxSystem is the baseline without peers: the origin and the mirrors are
// static servers that have the generation at once. Each machine uses one server,
// chosen so that their loads are proportional to their uplinks.
type nginxSystem struct {
	*environment
	origin *testbed.Process
	// serverAddresses is indexed by machine.
	serverAddresses []string
}

func (s *nginxSystem) prepareNodes(ctx context.Context) (err error) {
	if err := errors.Join(s.writer.WriteGeneration(s.getFinalGeneration()), s.cluster.SyncMirrors(ctx)); err != nil {
		return err
	}
	type server struct {
		address     string
		uplink      workload.Rate
		busySeconds float64
	}
	var servers []*server
	for _, mirror := range s.cluster.Mirrors {
		if err := mirror.Start(ctx); err != nil {
			return err
		}
		servers = append(servers, &server{address: mirror.Address, uplink: s.trace.Servers.MirrorUplink})
	}
	origin := s.cluster.Origin
	if s.origin, err = origin.Host.StartNginx(ctx, origin.Address, s.cluster.ArchiveDirectory, origin.StateDirectory); err != nil {
		return err
	}
	servers = append(servers, &server{address: origin.Address, uplink: s.trace.Servers.OriginUplink})

	s.serverAddresses = make([]string, len(s.hosts))
	for _, upgrade := range s.trace.Upgrades {
		leastBusy := slices.MinFunc(servers, func(a, b *server) int { return cmp.Compare(a.busySeconds, b.busySeconds) })
		leastBusy.busySeconds += float64(workload.SumSizes(upgrade.Files)) / float64(max(leastBusy.uplink, 1))
		s.serverAddresses[upgrade.MachineIndex] = leastBusy.address
	}
	return nil
}

func (s *nginxSystem) runUpgrade(ctx context.Context, upgrade workload.Upgrade, result *UpgradeResult) error {
	host, address, archive := s.hosts[upgrade.MachineIndex], s.serverAddresses[upgrade.MachineIndex], s.trace.Archive
	if upgrade.MachineIndex >= s.options.AptCount {
		// The baseline gets its indexes free.
		client := &testbed.Client{Host: host, Address: address, Archive: archive}
		return client.Download(ctx, upgrade.Files, result.recordFile)
	}
	directory := filepath.Join(s.cluster.Config.Directory, fmt.Sprintf("apt-%d", upgrade.MachineIndex))
	root, err := testbed.NewStockAptRoot(host, directory, archive.ExportKeyring(), "http://"+address+"/")
	if err != nil {
		return err
	}
	if err := runAptUpgrade(ctx, root, archive, upgrade, result); err != nil || !s.options.SyncAfterApt {
		return err
	}
	return flushFileSystem(directory)
}

func (*nginxSystem) publishGeneration(context.Context) error   { return nil }
func (*nginxSystem) syncMirrors(context.Context, string) error { return nil }
func (*nginxSystem) getProcess(int) *testbed.Process           { return nil }

func (s *nginxSystem) close() {
	if s.origin != nil {
		s.origin.Kill()
	}
}
