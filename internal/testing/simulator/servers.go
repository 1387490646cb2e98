package simulator

import (
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/workload"
	"pkgswarm/internal/tracker/sourcetable"
	"pkgswarm/internal/transfer/scheduler"
)

// Approximate encoded sizes, in bytes.
const (
	contactSize    = 16
	fileRecordSize = 8
	stateSize      = 600
	httpHeaderSize = 250
	// responseWindow is the number of pieces of one HTTP response in flight.
	responseWindow = 2
)

// connectRequestDelay is the time for which a tracker batches the connect requests to one peer.
const connectRequestDelay = 40 * time.Millisecond

// tracker is a source table on the origin's host. It implements [sourcetable.Effects].
type tracker struct {
	*simulation
	id    sourcetable.TrackerID
	table *sourcetable.Table
}

func (s *simulation) addTracker() {
	t := &tracker{simulation: s, id: sourcetable.TrackerID(len(s.trackers) + 1)}
	t.table = sourcetable.New(sourcetable.Config{
		ID: t.id, Effects: t, Now: func() time.Duration { return s.origin.now },
		Random: workload.NewRandom(s.trace.Archive.Config.Seed, "tracker", int(t.id)),
	})
	s.trackers = append(s.trackers, t)
	for _, other := range s.trackers[:len(s.trackers)-1] {
		t.table.AddTracker(other.id, "")
		other.table.AddTracker(t.id, "")
	}
	t.maintainTable()
}

func (t *tracker) maintainTable() {
	t.table.Maintain()
	t.origin.scheduleAt(t.origin.now+sourcetable.MaintenanceInterval, t.maintainTable)
}

func (t *tracker) SendReply(to discovery.PeerID, reply discovery.Reply) {
	n := t.nodes[to-1]
	t.origin.transmit(n.host, len(reply.Contacts)*contactSize+len(reply.Files)*fileRecordSize, func() {
		n.handle(func() { n.scheduler.HandleReply(reply) })
	})
}

func (t *tracker) SendUpdate(to sourcetable.TrackerID, update sourcetable.Update) {
	t.origin.scheduleAt(t.origin.now+time.Millisecond, func() { t.trackers[to-1].table.ApplyUpdate(t.id, update) })
}

func (t *tracker) SendConnectRequest(to discovery.PeerID, from discovery.Contact) {
	n := t.nodes[to-1]
	t.origin.scheduleAt(t.origin.now+connectRequestDelay, func() {
		t.origin.transmit(n.host, contactSize, func() { n.openSession(t.nodes[from.ID-1], scheduler.RemoteNeighbor) })
	})
}

// SendRefill is never called, because no holder leaves.
func (t *tracker) SendRefill(discovery.PeerID, []index.BlobKey) {}

// FetchFromServer streams the pieces of request from the origin or a random mirror.
func (n *node) FetchFromServer(request *scheduler.ServerRequest) {
	server, blob := n.origin.host, n.blobs[request.Key]
	if !request.FromOrigin {
		server = n.mirrors[n.scheduler.Random.IntN(len(n.mirrors))]
	}
	finish := func(result scheduler.ServerResult) {
		n.handle(func() { n.scheduler.HandleServerResult(request, result) })
	}
	delay := n.computeDelay(server)
	windowLength := responseWindow + int(2*delay.Seconds()*float64(n.downlink.rate))/blob.PieceSize()
	// nextPiece, response and sendNextPiece belong to the server's process.
	nextPiece, endPiece := request.FirstPiece, request.FirstPiece+request.PieceCount
	var response connection
	var sendNextPiece func()
	sendNextPiece = func() {
		if nextPiece == endPiece {
			return
		}
		pieceIndex := nextPiece
		nextPiece++
		_, size := blob.PieceRange(pieceIndex)
		server.transmitOn(&response, n.host, size, func() {
			n.counters.HTTPBytes += int64(size)
			n.handle(func() { n.scheduler.HandleServerPiece(request, pieceIndex) })
			if pieceIndex == endPiece-1 {
				finish(scheduler.ServerDelivered)
			} else if !n.stored[request.Key] {
				n.scheduleOn(server.process, n.now+delay, sendNextPiece)
			}
		})
	}
	n.transmit(server, httpHeaderSize, func() {
		if !request.FromOrigin && blob.isNew && server.now < epoch+n.trace.Servers.MirrorSyncDelay {
			server.transmit(n.host, httpHeaderSize, func() { finish(scheduler.ServerNotFound) })
			return
		}
		for range windowLength {
			sendNextPiece()
		}
	})
}
