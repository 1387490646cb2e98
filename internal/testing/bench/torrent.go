package bench

import (
	"bufio"
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"path/filepath"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// pythonPath is Debian's interpreter, which has the python3-libtorrent module.
const pythonPath = "/usr/bin/python3"

const torrentPort = 6881

//go:embed torrent_node.py
var torrentNodeScript string

// torrentSystem is the BitTorrent baseline: one torrent of the final generation,
// which every node gets free. The origin and the mirrors are seeds.
type torrentSystem struct {
	*environment
	tracker *http.Server
	// nodes holds the machines, then the origin, then the mirrors.
	nodes []*torrentNode
}

// torrentNode is a process that runs torrentNodeScript.
type torrentNode struct {
	name                        string
	host                        *testbed.Host
	storedFiles, requestedFiles []workload.File

	process  *testbed.Process
	requests *json.Encoder
	replies  *bufio.Reader
}

func (s *torrentSystem) prepareNodes(ctx context.Context) error {
	archive := s.trace.Archive
	var unreachableAddresses []netip.Addr
	for machineIndex, machine := range s.trace.Machines {
		s.nodes = append(s.nodes, &torrentNode{
			name: fmt.Sprintf("peer-%d", machineIndex), host: s.hosts[machineIndex], storedFiles: machine.Stored,
		})
		if machine.Class.Unreachable {
			unreachableAddresses = append(unreachableAddresses, s.hosts[machineIndex].Address)
		}
	}
	for _, upgrade := range s.trace.Upgrades {
		s.nodes[upgrade.MachineIndex].requestedFiles = upgrade.Files
	}
	origin := &torrentNode{
		name: "origin", host: s.cluster.Origin.Host,
		storedFiles: archive.ListChangedFiles(archive.ListPackageIndexes(), 0, s.computeFinalGeneration()),
	}
	s.nodes = append(s.nodes, origin)
	mirroredFiles := archive.ListChangedFiles(archive.ListPackageIndexes(), 0, s.trace.HistoryGenerationCount)
	for _, mirror := range s.cluster.Mirrors {
		s.nodes = append(s.nodes, &torrentNode{name: mirror.Name, host: mirror.Host, storedFiles: mirroredFiles})
	}

	trackerNode := s.cluster.Trackers[0]
	listener, err := trackerNode.Host.Listen(trackerNode.Address)
	if err != nil {
		return err
	}
	s.tracker = &http.Server{Handler: &torrentTracker{unreachableAddresses: unreachableAddresses}}
	go func() { _ = s.tracker.Serve(listener) }() // Serve returns when the server is closed.

	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	if err := errors.Join(s.publisher.WriteGeneration(s.computeFinalGeneration()),
		parallel.ForEachLimited(ctx, setupConcurrency, s.nodes, s.startNode)); err != nil {
		return err
	}
	if err := origin.callMethod(ctx, map[string]any{
		"method": "create_torrent", "torrent_path": s.formatTorrentPath(), "directory": s.cluster.ArchiveDirectory,
		"tracker_url": "http://" + trackerNode.Address + "/announce",
	}); err != nil {
		return err
	}
	return parallel.ForEachLimited(ctx, setupConcurrency, s.nodes,
		func(ctx context.Context, nodeIndex int, node *torrentNode) error {
			if err := s.loadTorrent(ctx, node); err != nil || nodeIndex < len(s.hosts) && len(node.requestedFiles) > 0 {
				return err
			}
			return node.joinSwarm(ctx)
		})
}

func (s *torrentSystem) formatTorrentPath() string {
	return filepath.Join(s.directory, "generation.torrent")
}

func (s *torrentSystem) startNode(_ context.Context, _ int, node *torrentNode) error {
	command := testbed.NewCommand(context.Background(), pythonPath, "-c", torrentNodeScript,
		netip.AddrPortFrom(node.host.Address, torrentPort).String())
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	err := errors.Join(inputError, outputError)
	if err == nil {
		node.requests, node.replies = json.NewEncoder(input), bufio.NewReader(output)
		node.process, err = node.host.StartProcess(command,
			filepath.Join(s.cluster.Config.LogDirectory, node.name+".log"))
	}
	return err
}

// loadTorrent gives node its stored files that are still live, and the torrent.
func (s *torrentSystem) loadTorrent(ctx context.Context, node *torrentNode) error {
	archive, directory := s.trace.Archive, filepath.Join(s.directory, node.name)
	storedPaths, requestedPaths := []string{}, []string{}
	for _, file := range node.storedFiles {
		if file != archive.FileAt(file.PackageIndex, s.computeFinalGeneration()) {
			continue
		}
		path := archive.FormatPath(file)
		storedPaths = append(storedPaths, path)
		err := testbed.LinkFile(filepath.Join(s.cluster.ArchiveDirectory, path), filepath.Join(directory, path))
		if err != nil {
			return err
		}
	}
	for _, file := range node.requestedFiles {
		requestedPaths = append(requestedPaths, archive.FormatPath(file))
	}
	return node.callMethod(ctx, map[string]any{
		"method": "load_torrent", "torrent_path": s.formatTorrentPath(), "directory": directory,
		"stored_paths": storedPaths, "requested_paths": requestedPaths,
	})
}

// callMethod sends request and waits for the reply. Canceling ctx kills the node.
func (n *torrentNode) callMethod(ctx context.Context, request map[string]any) error {
	defer context.AfterFunc(ctx, n.process.Kill)()
	err := n.requests.Encode(request)
	if err == nil {
		_, err = n.replies.ReadString('\n')
	}
	if err != nil {
		n.process.Kill()
		return fmt.Errorf("%s on %s: %w",
			request["method"], n.name, cmp.Or(context.Cause(ctx), n.process.CheckRunning()))
	}
	return nil
}

func (n *torrentNode) joinSwarm(ctx context.Context) error {
	return n.callMethod(ctx, map[string]any{"method": "join_swarm"})
}

// publishGeneration does nothing: a machine joins the torrent when its upgrade starts. See
// journal/benchmark-baselines.md.
func (*torrentSystem) publishGeneration(context.Context) error { return nil }

func (s *torrentSystem) syncMirrors(ctx context.Context, _ string) error {
	origin, mirrors := s.nodes[len(s.hosts)], s.nodes[len(s.hosts)+1:]
	return parallel.ForEachLimited(ctx, parallel.Unlimited, mirrors,
		func(ctx context.Context, _ int, mirror *torrentNode) error {
			mirror.storedFiles = origin.storedFiles
			if err := s.loadTorrent(ctx, mirror); err != nil {
				return err
			}
			return mirror.joinSwarm(ctx)
		})
}

func (s *torrentSystem) runUpgrade(ctx context.Context, upgrade workload.Upgrade, _ *UpgradeResult) error {
	node := s.nodes[upgrade.MachineIndex]
	if err := node.callMethod(ctx, map[string]any{"method": "download_files"}); err != nil {
		return err
	}
	// libtorrent reports completion when the last piece is hashed, which may precede its write.
	return testbed.WaitUntil(ctx, time.Second, func(context.Context) (err error) {
		for _, file := range upgrade.Files {
			err = cmp.Or(err, testbed.VerifyFile(s.trace.Archive, file,
				filepath.Join(s.directory, node.name, s.trace.Archive.FormatPath(file))))
		}
		return err
	})
}

func (s *torrentSystem) findProcess(machineIndex int) *testbed.Process {
	return s.nodes[machineIndex].process
}

func (s *torrentSystem) close() {
	var group sync.WaitGroup
	for _, node := range s.nodes {
		if node.process != nil {
			group.Go(node.process.Kill)
		}
	}
	group.Wait()
	if s.tracker != nil {
		s.tracker.Close()
	}
}
