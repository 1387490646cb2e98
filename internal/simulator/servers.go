package simulator

import (
	"fmt"
	"time"

	"pkgswarm/internal/discovery"
	"pkgswarm/internal/index"
	"pkgswarm/internal/scheduler"
	"pkgswarm/internal/sourcetable"
	"pkgswarm/internal/workload"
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

// tracker is a source table on the origin's host. It implements [sourcetable.Effects].
type tracker struct {
	*simulation
	id    sourcetable.TrackerID
	table *sourcetable.Table
}

func (s *simulation) addTracker() {
	t := &tracker{simulation: s, id: sourcetable.TrackerID(len(s.trackers) + 1)}
	t.table = sourcetable.New(sourcetable.Config{
		ID: t.id, Effects: t, Now: func() time.Duration { return s.now },
		Random: workload.NewRandom(s.trace.Archive.Config.Seed, "tracker", int(t.id)),
	})
	s.trackers = append(s.trackers, t)
	for _, other := range s.trackers[:len(s.trackers)-1] {
		t.table.AddTracker(other.id, "")
		other.table.AddTracker(t.id, "")
	}
}

func (t *tracker) SendReply(to discovery.PeerID, reply discovery.Reply) {
	n := t.nodes[to-1]
	for _, file := range reply.Files {
		if b := t.blobs[file.Key]; file.LeaseBytes > 0 && (file.HolderCount > 0 || file.LeaseBytes < b.Size) {
			fmt.Printf("supplement: size %d, generation %d, tracker %d, %d holders, %d downloaders, time %.0f s\n", b.Size, b.file.Generation, t.id, file.HolderCount, file.DownloaderCount, (t.now - epoch).Seconds())
		}
	}
	t.transmit(&t.origin.host, &n.host, len(reply.Contacts)*contactSize+len(reply.Files)*fileRecordSize, func() {
		n.handle(func() { n.scheduler.HandleReply(reply) })
	})
}

func (t *tracker) SendUpdate(to sourcetable.TrackerID, update sourcetable.Update) {
	t.scheduleAt(t.now+time.Millisecond, func() { t.trackers[to-1].table.ApplyUpdate(t.id, update) })
}

// SendConnectRequest is never called, because node.Connect models the relay.
func (t *tracker) SendConnectRequest(discovery.PeerID, discovery.Contact) {}

// SendRefill is never called, because no holder leaves.
func (t *tracker) SendRefill(discovery.PeerID, []index.BlobKey) {}

// FetchFromServer streams the pieces of request from the origin or a random mirror.
func (n *node) FetchFromServer(request *scheduler.ServerRequest) {
	server, blob := &n.origin.host, n.blobs[request.Key]
	if !request.FromOrigin {
		server = &n.mirrors[n.scheduler.Random.IntN(len(n.mirrors))]
	}
	finish := func(result scheduler.ServerResult) {
		n.handle(func() { n.scheduler.HandleServerResult(request, result) })
	}
	nextPiece, endPiece := request.FirstPiece, request.FirstPiece+request.PieceCount
	var sendNextPiece func()
	sendNextPiece = func() {
		if nextPiece == endPiece || n.stored[request.Key] {
			return
		}
		pieceIndex := nextPiece
		nextPiece++
		_, size := blob.PieceRange(pieceIndex)
		n.result.HTTPBytes += int64(size)
		n.transmit(server, &n.host, size, func() {
			n.handle(func() { n.scheduler.HandleServerPiece(request, pieceIndex) })
			if sendNextPiece(); pieceIndex == endPiece-1 {
				finish(scheduler.ServerDelivered)
			}
		})
	}
	n.transmit(&n.host, server, httpHeaderSize, func() {
		if !request.FromOrigin && blob.isNew && n.now < epoch+n.trace.Servers.MirrorSyncDelay {
			n.transmit(server, &n.host, httpHeaderSize, func() { finish(scheduler.ServerNotFound) })
			return
		}
		for range responseWindow + int(2*n.delay.Seconds()*float64(n.downlink.rate))/blob.PieceSize() {
			sendNextPiece()
		}
	})
}
