// Package simulator plays a publish storm through the production scheduler and
// source table on a modeled network. A run uses every core, but its result depends
// only on its inputs. docs/internals/simulation.md describes the model.
package simulator

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/workload"
	"pkgswarm/internal/tracker/sourcetable"
)

const (
	// epoch is the simulated time of the publish. Sessions are opened before it.
	epoch = 10 * time.Second
	// commitTime stands for the local work between two stages of an upgrade.
	commitTime = 20 * time.Millisecond
	// progressInterval is the real time between two progress messages.
	progressInterval = 30 * time.Second
	// warmSessionCount is the number of sessions that each peer has opened in earlier upgrades.
	warmSessionCount = 8

	// Sizes of the index objects, in bytes.
	deltaSizePerPackage = 90
	patchSizePerPackage = 110
	releaseSize         = 1500
)

// Config describes the network and the limit of a run.
type Config struct {
	// The round-trip times of the pairs of hosts are uniform from MinRoundTrip to MaxRoundTrip.
	MinRoundTrip, MaxRoundTrip time.Duration
	// Timeout is the simulated time after the publish at which the run ends.
	Timeout time.Duration
	// Logger receives the progress of a long run. It may be nil.
	Logger *slog.Logger
}

// Counters holds sums over nodes.
type Counters struct {
	// HTTPBytes is the piece data that the origin and the mirrors delivered over HTTP.
	HTTPBytes                                  int64
	ControlBytes, DuplicateBytes, RelayedBytes int64
	SessionCount                               int
	// BanCount counts the bans for withheld pieces. Every node is honest, so each is a mistake.
	BanCount int
}

// UpgradeResult is the outcome of one upgrade.
type UpgradeResult struct {
	workload.Upgrade
	// The times count from the upgrade's start. A stage that did not end has the largest Duration.
	Refresh, Wait time.Duration
	// LastFile is the file that arrived last.
	LastFile workload.File
}

// Result holds the outcome of a run.
type Result struct {
	// Upgrades is ordered by descending wait.
	Upgrades []UpgradeResult
	// UnfinishedCount is the number of upgrades that did not end within the timeout.
	UnfinishedCount int
	// ServerBytes is what the origin, the trackers and the mirrors sent to peers.
	ServerBytes int64
	Counters
	// The utilizations of all peers' uplinks and of the origin's have one element for each second.
	PeerUtilizations, OriginUtilizations []float64
}

// blob is a package file or an index object.
type blob struct {
	index.Blob
	file  workload.File
	isNew bool
}

type simulation struct {
	network  network
	trace    *workload.Trace
	nodes    []*node // indexed by ID - 1
	origin   *node
	trackers []*tracker
	mirrors  []*host
	blobs    map[index.BlobKey]*blob
	files    map[workload.File]*blob
	nextKey  index.BlobKey
	result   Result
	// finishedCount counts the elements of result.Upgrades that are final.
	finishedCount atomic.Int64
}

// Run simulates trace, which has at most one publish and one upgrade for each machine.
// A run that fails or is canceled after its start returns its partial result with the error.
func Run(ctx context.Context, trace *workload.Trace, config Config) (*Result, error) {
	if config.MinRoundTrip < time.Microsecond || config.MaxRoundTrip < config.MinRoundTrip {
		return nil, fmt.Errorf("round-trip times from %v to %v, expected an ascending range from at least 1µs", config.MinRoundTrip, config.MaxRoundTrip)
	}
	s := &simulation{
		network: network{engine{lookahead: config.MinRoundTrip / 2}, (config.MaxRoundTrip - config.MinRoundTrip) / 2},
		trace:   trace, nextKey: 1, blobs: map[index.BlobKey]*blob{}, files: map[workload.File]*blob{},
	}
	s.addHosts()
	s.schedulePublish()
	err := s.runStorm(ctx, config)
	return s.collectResult(), err
}

func (s *simulation) addHosts() {
	trace := s.trace
	s.origin = s.addNode(trace.Servers.OriginUplink, 0)
	for range trace.Servers.MirrorCount {
		s.mirrors = append(s.mirrors, s.network.addHost(trace.Servers.MirrorUplink, 0))
	}
	for range trace.Servers.TrackerCount {
		s.addTracker()
	}
	for _, machine := range trace.Machines {
		s.addPeer(machine)
	}
	for _, n := range s.nodes[1:] {
		for range warmSessionCount {
			if other := s.nodes[1+n.scheduler.Random.IntN(len(trace.Machines))]; other != n {
				n.Connect(discovery.Contact{ID: other.id, Reachable: true})
			}
		}
	}
}

// runStorm advances by seconds, and samples the uplinks after each.
func (s *simulation) runStorm(ctx context.Context, config Config) error {
	isDone := func() bool { return int(s.finishedCount.Load()) == len(s.trace.Upgrades) }
	var previousPeers, previousOrigin link
	loggedAt := time.Now()
	for elapsed := time.Duration(0); elapsed <= config.Timeout && !isDone(); elapsed += time.Second {
		if err := s.network.runUntil(ctx, epoch+elapsed, isDone); err != nil {
			return err
		}
		var peers link
		for _, n := range s.nodes[1:] {
			peers.sentBytes, peers.rate = peers.sentBytes+n.uplink.sentBytes, peers.rate+n.uplink.rate
		}
		origin := s.origin.uplink
		if elapsed > 0 {
			s.result.PeerUtilizations = append(s.result.PeerUtilizations, float64(peers.sentBytes-previousPeers.sentBytes)/float64(peers.rate))
			s.result.OriginUtilizations = append(s.result.OriginUtilizations, float64(origin.sentBytes-previousOrigin.sentBytes)/float64(origin.rate))
		}
		previousPeers, previousOrigin = peers, origin
		if config.Logger != nil && time.Since(loggedAt) >= progressInterval {
			loggedAt = time.Now()
			config.Logger.Info("simulating", "simulated_time", elapsed, "finished_upgrade_count", s.finishedCount.Load())
		}
	}
	return nil
}

func (s *simulation) collectResult() *Result {
	for _, n := range s.nodes {
		s.result.HTTPBytes += n.counters.HTTPBytes
		s.result.ControlBytes += n.counters.ControlBytes
		s.result.DuplicateBytes += n.counters.DuplicateBytes
		s.result.RelayedBytes += n.counters.RelayedBytes
		s.result.BanCount += n.counters.BanCount
		s.result.SessionCount += n.counters.SessionCount
	}
	s.result.UnfinishedCount = len(s.trace.Upgrades) - int(s.finishedCount.Load())
	s.result.ServerBytes = s.origin.uplink.sentBytes
	for _, mirror := range s.mirrors {
		s.result.ServerBytes += mirror.uplink.sentBytes
	}
	slices.SortStableFunc(s.result.Upgrades, func(a, b UpgradeResult) int { return cmp.Compare(b.Wait, a.Wait) })
	result := s.result
	return &result
}

func (s *simulation) addPeer(machine workload.Machine) {
	n := s.addNode(machine.Class.Uplink, machine.Class.Downlink)
	address := netip.AddrFrom4([4]byte{198, 18 + byte(n.id>>16), byte(n.id >> 8), byte(n.id)})
	n.isReachable, n.isSymmetric = !machine.Class.Unreachable, machine.Class.HasSymmetricNAT
	table := n.getTracker().table
	table.AddPeer(n.id, sourcetable.Profile{
		Description: sourcetable.Description{Address: netip.AddrPortFrom(address, 1), Reachable: n.isReachable, IsPortTranslated: n.isSymmetric},
	})
	var announce discovery.Announce
	for _, b := range s.resolveFiles(machine.Stored) {
		n.stored[b.Key] = true
		announce.Completed = append(announce.Completed, b.Key)
	}
	table.Announce(n.id, announce)
	n.scheduler.SetTrackerConnected(true)
}

func (s *simulation) addBlob(key index.BlobKey, size int64, isNew bool) *blob {
	b := &blob{Blob: index.Blob{Key: key, Size: size}, isNew: isNew && len(s.trace.Publishes) > 0}
	s.nextKey += index.BlobKey(b.PieceCount())
	s.blobs[b.Key] = b
	return b
}

func (s *simulation) addIndexObject(size int64) *blob {
	return s.addBlob(index.DeriveUnnumberedKey(index.Hash{})|s.nextKey, size, true)
}

func (s *simulation) resolveFiles(files []workload.File) (blobs []*blob) {
	for _, file := range files {
		if s.files[file] == nil {
			s.files[file] = s.addBlob(s.nextKey, file.Size, file.Generation > s.trace.HistoryGenerationCount)
			s.files[file].file = file
		}
		blobs = append(blobs, s.files[file])
	}
	return blobs
}

// schedulePublish sends the head to every peer, which then fetches the index delta, and after it apt's indexes.
func (s *simulation) schedulePublish() {
	archive := s.trace.Archive
	changeCount := int64(1 + len(archive.ListChangedFiles(archive.ListPackageIndexes(), s.trace.HistoryGenerationCount, archive.GenerationCount())))
	delta := []*blob{s.addIndexObject(changeCount * deltaSizePerPackage)}
	aptIndexes := []*blob{s.addBlob(s.nextKey, releaseSize, true), s.addIndexObject(changeCount * patchSizePerPackage)}
	for _, t := range s.trackers {
		s.origin.scheduleAt(epoch, t.table.StartGeneration)
	}
	s.result.Upgrades = make([]UpgradeResult, len(s.trace.Upgrades))
	for upgradeIndex, upgrade := range s.trace.Upgrades {
		n, result, files := s.nodes[1+upgrade.MachineIndex], &s.result.Upgrades[upgradeIndex], s.resolveFiles(upgrade.Files)
		*result = UpgradeResult{Upgrade: upgrade, Refresh: never, Wait: never}
		refreshIndexes := func() {
			n.fetchBlobs(delta, func(*blob) {
				n.fetchBlobs(aptIndexes, func(*blob) {
					n.scheduleAt(max(n.now, epoch+upgrade.Start), func() { n.runUpgrade(result, files) })
				})
			})
		}
		s.origin.scheduleAt(epoch, func() { s.origin.transmit(n.host, stateSize, refreshIndexes) })
	}
}

func (n *node) runUpgrade(result *UpgradeResult, files []*blob) {
	result.Refresh = n.now - epoch - result.Start
	n.fetchBlobs(files, func(last *blob) {
		result.Wait, result.LastFile = n.now-epoch-result.Start, last.file
		n.finishedCount.Add(1)
	})
}
