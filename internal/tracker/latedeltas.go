package tracker

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
)

const (
	// maxStoredLateDeltaCount holds the results of a mass rebuild of several architectures, in about 30 MB.
	maxStoredLateDeltaCount = 1 << 17
	// maxLateDeltaWaitCount limits the sum of all peers' waits. A peer beyond it gets only the stored results.
	maxLateDeltaWaitCount = 1 << 22
	// lateDeltaDelay batches the results that one peer waits for.
	lateDeltaDelay = 50 * time.Millisecond
)

// lateDeltaTable passes the origin's signed late deltas to the peers that ask for them. It is safe for concurrent use.
type lateDeltaTable struct {
	// mutex guards the fields below.
	mutex     sync.Mutex
	documents *simplelru.LRU[index.DeltaID, []byte]
	waiters   map[index.DeltaID]map[*trackerwire.Stream]struct{}
	// awaitedIDs holds the IDs of each peer's last query that had no result. waitCount is the sum of their lengths.
	awaitedIDs map[*trackerwire.Stream][]index.DeltaID
	waitCount  int
}

func newLateDeltaTable() *lateDeltaTable {
	documents, _ := simplelru.NewLRU[index.DeltaID, []byte](maxStoredLateDeltaCount, nil) // The size is positive.
	return &lateDeltaTable{
		documents: documents, waiters: map[index.DeltaID]map[*trackerwire.Stream]struct{}{},
		awaitedIDs: map[*trackerwire.Stream][]index.DeltaID{},
	}
}

// answerQuery sends peer the stored results of query, which may be nil, and makes it wait for exactly the others.
func (t *lateDeltaTable) answerQuery(peer *trackerwire.Stream, query *trackerpb.LateDeltaQuery) error {
	if query == nil {
		return nil
	}
	if len(query.Ids) > trackerwire.MaxLateDeltaCount {
		return fmt.Errorf("%w: late delta count: expected at most %d, actual %d",
			trackerwire.ErrMalformed, trackerwire.MaxLateDeltaCount, len(query.Ids))
	}
	t.removePeer(peer)
	answer := &trackerpb.LateDeltas{AnsweredSerial: query.Serial}
	t.mutex.Lock()
	for _, encodedID := range query.Ids {
		id := index.DeltaID(encodedID)
		if document, isStored := t.documents.Get(id); isStored {
			answer.Documents = append(answer.Documents, document)
		} else if t.waitCount < maxLateDeltaWaitCount {
			if t.waiters[id] == nil {
				t.waiters[id] = map[*trackerwire.Stream]struct{}{}
			}
			t.waiters[id][peer], t.awaitedIDs[peer] = struct{}{}, append(t.awaitedIDs[peer], id)
			t.waitCount++
		}
	}
	t.mutex.Unlock()
	peer.Send(&trackerpb.ServerMessage{LateDeltas: answer}, 0)
	return nil
}

func (t *lateDeltaTable) removePeer(peer *trackerwire.Stream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range t.awaitedIDs[peer] {
		if delete(t.waiters[id], peer); len(t.waiters[id]) == 0 {
			delete(t.waiters, id)
		}
	}
	t.waitCount -= len(t.awaitedIDs[peer])
	delete(t.awaitedIDs, peer)
}

// addDocument stores a signed late delta, and sends it to the peers that wait for it.
func (t *lateDeltaTable) addDocument(document []byte) error {
	id, err := index.ReadLateDeltaID(document)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	t.documents.Add(id, document)
	waiters := t.waiters[id]
	delete(t.waiters, id)
	t.mutex.Unlock()
	message := &trackerpb.ServerMessage{LateDeltas: &trackerpb.LateDeltas{Documents: [][]byte{document}}}
	for peer := range waiters {
		peer.Send(message, lateDeltaDelay)
	}
	return nil
}

// countWaiters returns the number of waiting peers for at most [trackerwire.MaxKeyCount] deltas with the most.
func (t *lateDeltaTable) countWaiters() map[uint64]uint32 {
	type idCount struct {
		id    index.DeltaID
		count int
	}
	t.mutex.Lock()
	counts := make([]idCount, 0, len(t.waiters))
	for id, waiters := range t.waiters {
		counts = append(counts, idCount{id, len(waiters)})
	}
	t.mutex.Unlock()
	slices.SortFunc(counts, func(a, b idCount) int { return b.count - a.count })
	waiterCounts := map[uint64]uint32{}
	for _, counted := range counts[:min(len(counts), trackerwire.MaxKeyCount)] {
		waiterCounts[uint64(counted.id)] = uint32(counted.count)
	}
	return waiterCounts
}

// serveLateDeltas receives late deltas from the owner of the signing key, until conn fails or ctx is canceled.
func (s *server) serveLateDeltas(ctx context.Context, conn *transport.Conn) error {
	stream := trackerwire.NewStream(conn, trackerwire.MaxServerMessageSize)
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	for s.hasSigningKey(conn) {
		var message trackerpb.LateDeltas
		if err := stream.Receive(&message, trackerwire.MaxClientMessageSize); err != nil {
			return err
		}
		if !s.hasSigningKey(conn) {
			break
		}
		// The answer comes first, because the origin's timeout is shorter than the delivery to a large swarm.
		answer := &trackerpb.LateDeltaDemand{HasCounts: message.RequestsDemand}
		if answer.HasCounts {
			answer.WaiterCounts = s.lateDeltas.countWaiters()
		}
		stream.Send(answer, 0)
		for _, document := range message.Documents {
			if err := s.lateDeltas.addDocument(document); err != nil {
				return err
			}
		}
	}
	return transport.ErrUnexpectedIdentity
}

// hasSigningKey reports whether the remote end of conn has proved the key of the newest certificate.
func (s *server) hasSigningKey(conn *transport.Conn) bool {
	state := s.state.Load()
	return state != nil && slices.Equal(state.Certificate.SigningKey[:], conn.RemoteKey())
}
