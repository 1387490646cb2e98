package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// nginxSystem is stock apt with the mirrors alone. Each machine uses one mirror, or the origin if there is none.
type nginxSystem struct {
	*environment
	// origin is nil if there are mirrors.
	origin *testbed.Process
	// clients is indexed by machine. aptRoots holds the machines that run real apt.
	clients  []*testbed.Client
	aptRoots map[int]*testbed.AptRoot
	// synchronized has a channel for each timed generation, which is closed when the mirrors would get it.
	synchronized map[int]chan struct{}
	// synchronizedCount is the number of closed channels.
	synchronizedCount atomic.Int64
}

func (s *nginxSystem) prepareNodes(ctx context.Context) error {
	s.synchronized = map[int]chan struct{}{}
	for _, publish := range s.trace.Publishes {
		s.synchronized[publish.Generation] = make(chan struct{})
	}
	addresses, err := s.startServers(ctx)
	if err != nil {
		return err
	}
	s.clients, s.aptRoots = make([]*testbed.Client, len(s.hosts)), map[int]*testbed.AptRoot{}
	for upgradeIndex, mirrorIndex := range s.trace.AssignMirrors() {
		machineIndex := s.trace.Upgrades[upgradeIndex].MachineIndex
		s.clients[machineIndex] = &testbed.Client{
			Host: s.hosts[machineIndex], Address: addresses[mirrorIndex], Archive: s.trace.Archive,
		}
		if machineIndex < s.options.AptCount {
			err = errors.Join(err, s.addAptRoot(ctx, machineIndex))
		}
	}
	return err
}

// fillMirrors gives the mirrors the indexes of the final generation, and the packages of every timed one.
func (s *nginxSystem) fillMirrors() (err error) {
	// Excluding the paths that the archive has deleted keeps them on the mirrors.
	isInArchive := func(relativePath string) bool {
		_, err := os.Stat(filepath.Join(s.cluster.ArchiveDirectory, relativePath))
		return err == nil
	}
	finalGeneration := s.computeFinalGeneration()
	firstGeneration := min(s.trace.HistoryGenerationCount+1, finalGeneration)
	for generation := firstGeneration; generation <= finalGeneration && err == nil; generation++ {
		err = s.publisher.WriteGeneration(generation)
		for _, mirror := range s.cluster.Mirrors {
			err = errors.Join(err, mirror.SyncPaths(isInArchive))
		}
	}
	return err
}

func (s *nginxSystem) startServers(ctx context.Context) (addresses []string, err error) {
	if err := s.fillMirrors(); err != nil {
		return nil, err
	}
	if origin := s.cluster.Origin; len(s.cluster.Mirrors) == 0 {
		s.origin, err = origin.Host.StartNginx(ctx, origin.Address, s.cluster.ArchiveDirectory, origin.StateDirectory)
		return []string{origin.Address}, err
	}
	for _, mirror := range s.cluster.Mirrors {
		err = errors.Join(err, mirror.Start(ctx))
		addresses = append(addresses, mirror.Address)
	}
	return addresses, err
}

func (s *nginxSystem) addAptRoot(ctx context.Context, machineIndex int) error {
	client := s.clients[machineIndex]
	directory := filepath.Join(s.cluster.Config.Directory, fmt.Sprintf("apt-%d", machineIndex))
	keyring := client.Archive.ExportKeyring()
	root, err := testbed.NewStockAptRoot(client.Host, directory, keyring, "http://"+client.Address+"/")
	if err == nil && s.hasCurrentLists(machineIndex) {
		_, err = root.Refresh(ctx, client.Archive)
	}
	s.aptRoots[machineIndex] = root
	return err
}

func (s *nginxSystem) runUpgrade(ctx context.Context, upgrade workload.Upgrade, result *UpgradeResult) error {
	if synchronized, isTimed := s.synchronized[upgrade.Generation]; isTimed {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-synchronized:
		}
	}
	root := s.aptRoots[upgrade.MachineIndex]
	result.UsesApt = root != nil
	if upgrade.Generation > 0 {
		if err := s.refreshIndexes(ctx, upgrade); err != nil {
			return err
		}
		result.Refresh = result.measureElapsed()
	}
	if root == nil {
		return s.clients[upgrade.MachineIndex].Download(ctx, upgrade.Files, result.recordFile)
	}
	if len(upgrade.Files) == 0 {
		return nil
	}
	if err := root.Download(ctx, s.trace.Archive, upgrade.Files); err != nil || !s.options.SyncAfterApt {
		return err
	}
	return flushFileSystem(root.Directory)
}

// refreshIndexes requests InRelease, and then the compressed Packages file. The archive has no patches for apt,
// so a machine that has lists and does not run real apt requests as many bytes of that file as patches would have.
func (s *nginxSystem) refreshIndexes(ctx context.Context, upgrade workload.Upgrade) error {
	if root := s.aptRoots[upgrade.MachineIndex]; root != nil {
		_, err := root.Refresh(ctx, s.trace.Archive)
		return err
	}
	client := s.clients[upgrade.MachineIndex]
	transport := &http.Transport{DialContext: client.Host.DialContext, DisableCompression: true}
	defer transport.CloseIdleConnections()
	baseURL := "http://" + client.Address + "/"
	if err := discardResponse(ctx, transport, baseURL+workload.InReleasePath, http.Header{}); err != nil {
		return err
	}
	header := http.Header{}
	if generation := s.trace.Machines[upgrade.MachineIndex].Generation; generation > 0 {
		size := s.trace.Archive.CountChanges(generation, upgrade.Generation) * workload.PatchSizePerPackage
		if size == 0 {
			return nil
		}
		header.Set("Range", fmt.Sprintf("bytes=0-%d", size-1))
	}
	return discardResponse(ctx, transport, baseURL+workload.PackagesPath+".gz", header)
}

func discardResponse(ctx context.Context, transport *http.Transport, url string, header http.Header) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header = header
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("GET %s: %w", url, testbed.StatusError{StatusCode: response.StatusCode})
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func (s *nginxSystem) syncMirrors(context.Context, string) error {
	close(s.synchronized[s.trace.Publishes[s.synchronizedCount.Add(1)-1].Generation])
	return nil
}

func (*nginxSystem) publishGeneration(context.Context) error { return nil }
func (*nginxSystem) findProcess(int) *testbed.Process        { return nil }

func (s *nginxSystem) close() {
	if s.origin != nil {
		s.origin.Kill()
	}
}
