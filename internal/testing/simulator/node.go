package simulator

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/testing/workload"
	"pkgswarm/internal/transfer/scheduler"
)

// node is a peer or the origin. It implements [scheduler.Effects].
type node struct {
	*simulation
	*host
	id         discovery.PeerID
	scheduler  *scheduler.Scheduler
	sessions   map[discovery.PeerID]*session
	connecting map[discovery.PeerID]bool
	stored     map[index.BlobKey]bool
	// waiters has an entry for each download, which is nil for a relay.
	waiters  map[index.BlobKey]func()
	wakeAt   time.Duration
	counters Counters
	// isReachable and isSymmetric never change during a run, so other nodes may read them.
	isReachable, isSymmetric bool
}

func (s *simulation) addNode(uplink, downlink workload.Rate) *node {
	n := &node{
		simulation: s, host: s.network.addHost(uplink, downlink), id: discovery.PeerID(len(s.nodes) + 1),
		sessions: map[discovery.PeerID]*session{}, connecting: map[discovery.PeerID]bool{},
		stored: map[index.BlobKey]bool{}, waiters: map[index.BlobKey]func(){},
	}
	n.scheduler = scheduler.New(scheduler.Config{
		ID: n.id, Effects: n, Seed: len(s.nodes) == 0,
		Random: workload.NewRandom(s.trace.Archive.Config.Seed, "scheduler", len(s.nodes)),
	})
	s.nodes = append(s.nodes, n)
	return n
}

// handle applies one event to the scheduler, as the exchange's event loop does.
func (n *node) handle(apply func()) {
	n.scheduler.SetTime(n.now)
	apply()
	if wakeAt := n.scheduler.Advance(); wakeAt < n.wakeAt || n.wakeAt <= n.now {
		n.wakeAt = wakeAt
		n.scheduleAt(wakeAt, func() {
			if n.wakeAt == wakeAt {
				n.handle(func() {})
			}
		})
	}
}

// fetchBlobs downloads blobs concurrently and then calls onComplete with the one that finished last.
func (n *node) fetchBlobs(blobs []*blob, onComplete func(*blob)) {
	remainingCount := len(blobs)
	n.handle(func() {
		for _, b := range blobs {
			onBlob := func() {
				if remainingCount--; remainingCount == 0 {
					n.scheduleAt(n.now+commitTime, func() { onComplete(b) })
				}
			}
			if n.stored[b.Key] {
				onBlob()
				continue
			}
			n.waiters[b.Key] = onBlob
			n.scheduler.StartDownload(scheduler.Download{Blob: b.Blob})
		}
	})
}

func (n *node) Send(id discovery.PeerID, message *sessionpb.Message) {
	size := proto.Size(message) + 1
	if n.isReachable {
		message.ListenPort = 1
	}
	n.counters.ControlBytes += int64(size + tlsOverhead + 2*segmentHeader)
	n.sendFrame(id, size, func(receiver *node) { receiver.scheduler.HandleMessage(n.id, message) })
}

func (n *node) SendPiece(id discovery.PeerID, key index.BlobKey, pieceIndex, size int) {
	n.sendFrame(id, size+fileRecordSize, func(receiver *node) {
		if !receiver.scheduler.HandlePiece(n.id, key, pieceIndex, size > 0) {
			receiver.counters.DuplicateBytes += int64(size)
		} else if receiver.waiters[key] == nil {
			receiver.counters.RelayedBytes += int64(size)
		}
	})
}

func (n *node) getTracker() *tracker { return n.trackers[int(n.id)%len(n.trackers)] }

func (n *node) Announce(announce discovery.Announce) {
	recordCount := len(announce.Requests) + len(announce.Completed) + len(announce.Neighbors)
	n.transmit(n.origin.host, recordCount*fileRecordSize, func() { n.getTracker().table.Announce(n.id, announce) })
}

func (n *node) LookupComplete(key index.BlobKey) (index.Blob, bool) {
	return n.blobs[key].Blob, n.stored[key] || n == n.origin
}

func (n *node) StartRelay(key index.BlobKey) {
	n.scheduleAt(n.now, func() {
		if _, isActive := n.waiters[key]; !isActive && !n.stored[key] && n.scheduler.CanRelay() {
			n.waiters[key] = nil
			n.handle(func() { n.scheduler.StartDownload(scheduler.Download{Blob: n.blobs[key].Blob, Relay: true}) })
		}
	})
}

func (n *node) EndDownload(key index.BlobKey, err error) {
	n.scheduleAt(n.now, func() {
		onBlob := n.waiters[key]
		delete(n.waiters, key)
		n.stored[key] = err == nil
		n.handle(func() { n.scheduler.StopDownload(key, err == nil) })
		if onBlob != nil && err != nil {
			n.err = fmt.Errorf("node %d, blob %d: %w", n.id, key, err)
		} else if onBlob != nil {
			onBlob()
		}
	})
}
