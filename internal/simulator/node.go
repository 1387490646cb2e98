package simulator

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/discovery"
	"pkgswarm/internal/index"
	"pkgswarm/internal/scheduler"
	"pkgswarm/internal/wire/sessionpb"
	"pkgswarm/internal/workload"
)

// session is shared by its two ends. A message for an end that has closed it is dropped.
type session struct{ openedAt time.Duration }

// node is a peer or the origin. It implements [scheduler.Effects].
type node struct {
	*simulation
	host
	id         discovery.PeerID
	scheduler  *scheduler.Scheduler
	sessions   map[discovery.PeerID]*session
	connecting map[discovery.PeerID]bool
	stored     map[index.BlobKey]bool
	// waiters has an entry for each download, which is nil for a relay.
	waiters                  map[index.BlobKey]func()
	wakeAt                   time.Duration
	isReachable, isSymmetric bool
}

func (s *simulation) addNode(uplink, downlink workload.Rate) *node {
	n := &node{
		simulation: s, host: host{link{rate: uplink}, link{rate: downlink}}, id: discovery.PeerID(len(s.nodes) + 1),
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

func (n *node) sendFrame(id discovery.PeerID, size int, apply func(receiver *node)) {
	receiver, s := n.nodes[id-1], n.sessions[id]
	n.transmit(&n.host, &receiver.host, size, func() {
		if receiver.sessions[n.id] == s {
			receiver.handle(func() { apply(receiver) })
		}
	})
}

func (n *node) Send(id discovery.PeerID, message *sessionpb.Message) {
	size := proto.Size(message) + 1
	if n.isReachable {
		message.ListenPort = 1
	}
	n.result.ControlBytes += int64(size + tlsOverhead + 2*segmentHeader)
	n.sendFrame(id, size, func(receiver *node) { receiver.scheduler.HandleMessage(n.id, message) })
}

func (n *node) SendPiece(id discovery.PeerID, key index.BlobKey, pieceIndex, size int) {
	n.sendFrame(id, size+fileRecordSize, func(receiver *node) {
		if !receiver.scheduler.HandlePiece(n.id, key, pieceIndex, size > 0) {
			n.result.DuplicateBytes += int64(size)
		} else if receiver.waiters[key] == nil {
			n.result.RelayedBytes += int64(size)
		}
	})
}

func (n *node) Disconnect(id discovery.PeerID, reason error) {
	if errors.Is(reason, scheduler.ErrProtocol) || errors.Is(reason, scheduler.ErrWithheld) {
		n.err = fmt.Errorf("node %d banned the honest node %d: %w", n.id, id, reason)
	}
	n.sendFrame(id, 0, func(receiver *node) {
		delete(receiver.sessions, n.id)
		receiver.scheduler.RemoveNeighbor(n.id)
	})
	delete(n.sessions, id)
}

// Connect lets every hole punch succeed, except through a symmetric NAT.
func (n *node) Connect(contact discovery.Contact) {
	other := n.nodes[contact.ID-1]
	if n.connecting[other.id] || other.connecting[n.id] || (!n.isReachable && !other.isReachable && (n.isSymmetric || other.isSymmetric)) {
		return
	}
	n.connecting[other.id] = true
	if contact.Reachable {
		n.openSession(other, scheduler.RemoteNeighbor)
		return
	}
	n.transmit(&n.origin.host, &other.host, contactSize, func() { n.openSession(other, scheduler.RemoteNeighbor) })
}

func (n *node) ConnectOrigin() { n.openSession(n.origin, scheduler.OriginNeighbor) }

// openSession takes two round trips, for TCP and TLS.
func (n *node) openSession(other *node, kind scheduler.NeighborKind) {
	exchangeMessages := func(size int, onReply func()) {
		n.transmit(&n.host, &other.host, size, func() { n.transmit(&other.host, &n.host, size, onReply) })
	}
	exchangeMessages(0, func() {
		s := &session{n.now}
		exchangeMessages(handshakeSize, func() {
			delete(n.connecting, other.id)
			n.result.SessionCount++
			n.addSession(s, other, kind)
			other.addSession(s, n, scheduler.RemoteNeighbor)
		})
	})
}

func (n *node) addSession(s *session, other *node, kind scheduler.NeighborKind) {
	n.sessions[other.id] = s
	n.handle(func() {
		if !n.scheduler.AddNeighbor(other.id, kind) {
			n.Disconnect(other.id, scheduler.ErrSurplus)
		}
	})
}

func (n *node) getTracker() *tracker { return n.trackers[int(n.id)%len(n.trackers)] }

func (n *node) Announce(announce discovery.Announce) {
	recordCount := len(announce.Requests) + len(announce.Completed) + len(announce.Neighbors)
	n.transmit(&n.host, &n.origin.host, recordCount*fileRecordSize, func() { n.getTracker().table.Announce(n.id, announce) })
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
