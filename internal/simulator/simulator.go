// Package simulator plays a publish storm through the production scheduler and
// source table on a modeled network. A run depends only on its inputs.
package simulator

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"pkgswarm/internal/discovery"
	"pkgswarm/internal/index"
	"pkgswarm/internal/sourcetable"
	"pkgswarm/internal/workload"
)

const (
	// epoch is the simulated time of the publish. Sessions are opened before it.
	epoch = 10 * time.Second
	// commitTime stands for the local work between two stages of an upgrade.
	commitTime = 20 * time.Millisecond
	// timeLimit ends a run whose upgrades do not finish.
	timeLimit = time.Hour
	// warmSessionCount is the number of sessions that each peer has opened in earlier upgrades.
	warmSessionCount = 8

	// Sizes of the index objects, in bytes.
	deltaSizePerPackage = 90
	patchSizePerPackage = 110
	releaseSize         = 1500
)

// UpgradeResult is the outcome of one upgrade.
type UpgradeResult struct {
	workload.Upgrade
	// The times count from the upgrade's start.
	Refresh, Wait time.Duration
	// LastFile is the file that arrived last.
	LastFile workload.File
}

// Result holds the outcome of a run.
type Result struct {
	// Upgrades is ordered by descending wait.
	Upgrades []UpgradeResult
	// ServerBytes is what the origin, the trackers and the mirrors sent to peers. HTTPBytes is the piece data of it sent over HTTP.
	ServerBytes, HTTPBytes                     int64
	ControlBytes, DuplicateBytes, RelayedBytes int64
	SessionCount                               int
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
	network
	trace    *workload.Trace
	nodes    []*node // indexed by ID - 1
	origin   *node
	trackers []*tracker
	mirrors  []host
	blobs    map[index.BlobKey]*blob
	files    map[workload.File]*blob
	nextKey  index.BlobKey
	result   Result
	err      error
}

// Run simulates trace, which has at most one publish and one upgrade for each machine.
func Run(trace *workload.Trace, roundTrip time.Duration) (*Result, error) {
	s := &simulation{
		network: network{delay: roundTrip / 2}, trace: trace, nextKey: 1,
		mirrors: slices.Repeat([]host{{uplink: link{rate: trace.Servers.MirrorUplink}}}, trace.Servers.MirrorCount),
		blobs:   map[index.BlobKey]*blob{}, files: map[workload.File]*blob{},
	}
	s.origin = s.addNode(trace.Servers.OriginUplink, 0)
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
	s.scheduleAt(epoch, s.publish)
	for len(s.result.Upgrades) < len(trace.Upgrades) && s.err == nil {
		if s.applyNextEvent(); s.now > timeLimit {
			s.err = fmt.Errorf("%d of %d upgrades finished within %v", len(s.result.Upgrades), len(trace.Upgrades), timeLimit)
		}
	}
	s.result.ServerBytes = s.origin.uplink.sentBytes
	for _, mirror := range s.mirrors {
		s.result.ServerBytes += mirror.uplink.sentBytes
	}
	slices.SortStableFunc(s.result.Upgrades, func(a, b UpgradeResult) int { return cmp.Compare(b.Wait, a.Wait) })
	return &s.result, s.err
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

func (s *simulation) addBlob(size int64, isNew bool) *blob {
	b := &blob{Blob: index.Blob{Key: s.nextKey, Size: size}, isNew: isNew && len(s.trace.Publishes) > 0}
	s.nextKey += index.BlobKey(b.PieceCount())
	s.blobs[b.Key] = b
	return b
}

func (s *simulation) resolveFiles(files []workload.File) (blobs []*blob) {
	for _, file := range files {
		if s.files[file] == nil {
			s.files[file] = s.addBlob(file.Size, file.Generation > s.trace.HistoryGenerationCount)
			s.files[file].file = file
		}
		blobs = append(blobs, s.files[file])
	}
	return blobs
}

// publish sends the head to every peer, which then fetches the index delta, and after it apt's indexes.
func (s *simulation) publish() {
	archive := s.trace.Archive
	changeCount := int64(1 + len(archive.ListChangedFiles(archive.ListPackageIndexes(), s.trace.HistoryGenerationCount, archive.GenerationCount())))
	delta := []*blob{s.addBlob(changeCount*deltaSizePerPackage, true)}
	aptIndexes := []*blob{s.addBlob(releaseSize, true), s.addBlob(changeCount*patchSizePerPackage, true)}
	for _, upgrade := range s.trace.Upgrades {
		n := s.nodes[1+upgrade.MachineIndex]
		s.transmit(&s.origin.host, &n.host, stateSize, func() {
			n.fetchBlobs(delta, func(*blob) {
				n.fetchBlobs(aptIndexes, func(*blob) {
					s.scheduleAt(max(s.now, epoch+upgrade.Start), func() { n.runUpgrade(upgrade) })
				})
			})
		})
	}
	s.sampleUtilization(0, 0)
}

func (n *node) runUpgrade(upgrade workload.Upgrade) {
	getElapsed := func() time.Duration { return n.now - epoch - upgrade.Start }
	result := UpgradeResult{Upgrade: upgrade, Refresh: getElapsed()}
	n.fetchBlobs(n.resolveFiles(upgrade.Files), func(last *blob) {
		result.Wait, result.LastFile = getElapsed(), last.file
		n.result.Upgrades = append(n.result.Upgrades, result)
	})
}

func (s *simulation) sampleUtilization(previousPeerBytes, previousOriginBytes int64) {
	var peerBytes int64
	var peerRate workload.Rate
	for _, n := range s.nodes[1:] {
		peerBytes, peerRate = peerBytes+n.uplink.sentBytes, peerRate+n.uplink.rate
	}
	origin := s.origin.uplink
	if s.now > epoch {
		s.result.PeerUtilizations = append(s.result.PeerUtilizations, float64(peerBytes-previousPeerBytes)/float64(peerRate))
		s.result.OriginUtilizations = append(s.result.OriginUtilizations, float64(origin.sentBytes-previousOriginBytes)/float64(origin.rate))
	}
	s.scheduleAt(s.now+time.Second, func() { s.sampleUtilization(peerBytes, origin.sentBytes) })
}
